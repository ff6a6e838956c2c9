//! Messages from other threads to the event loop. A sender makes a system call only if the loop sleeps.

use std::any::Any;
use std::sync::mpsc::SyncSender;
use std::sync::{Mutex, MutexGuard, PoisonError};

use mio::Waker;
use rushkv_metrics::Report;
use rushkv_types::driver::{Host, JobOutput};

use crate::faults::NetworkFaults;
use crate::peers::LinkIndex;

/// A function that receives the node.
pub(crate) type NodeUpdate = Box<dyn FnOnce(&mut dyn Any, &mut dyn Host) + Send>;

/// Each message answers one outstanding request or comes from a thread that waits between messages, which
/// bounds the queue.
pub(crate) enum Message {
    JobFinished(JobOutput),
    /// Only wakes the loop, which takes the transfers before its next poll.
    TransfersFinished,
    NameDialed(LinkIndex, std::io::Result<mio::net::TcpStream>),
    FaultsChanged(NetworkFaults),
    ReportRequested(SyncSender<Report>),
    UpdateRequested(NodeUpdate),
    ShutdownRequested,
}

#[derive(Default)]
struct State {
    messages: Vec<Message>,
    is_loop_sleeping: bool,
}

pub(crate) struct Mailbox {
    state: Mutex<State>,
    waker: Waker,
}

impl Mailbox {
    pub fn new(waker: Waker) -> Self {
        Self { state: Mutex::default(), waker }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn post_message(&self, message: Message) {
        let mut state = self.lock_state();
        state.messages.push(message);
        if std::mem::take(&mut state.is_loop_sleeping) {
            drop(state);
            self.waker.wake().expect("writing to an eventfd cannot fail");
        }
    }

    /// Announces that the loop will sleep. Returns false if it must not, because a message is waiting.
    pub fn begin_sleep(&self) -> bool {
        let mut state = self.lock_state();
        state.is_loop_sleeping = state.messages.is_empty();
        state.is_loop_sleeping
    }

    /// Moves the waiting messages into `messages`, which must be empty.
    pub fn take_messages(&self, messages: &mut Vec<Message>) {
        let mut state = self.lock_state();
        state.is_loop_sleeping = false;
        std::mem::swap(&mut state.messages, messages);
    }
}
