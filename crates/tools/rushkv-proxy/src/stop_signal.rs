//! Tells the connections of one thread that the proxy is stopping, and shows when all of them have finished.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

#[derive(Default)]
pub struct StopSignal {
    is_raised: Cell<bool>,
    /// The task of each connection that may have replies to deliver, by connection id.
    wakers: RefCell<BTreeMap<u64, Waker>>,
}

impl StopSignal {
    pub fn raise_signal(&self) {
        self.is_raised.set(true);
        self.wakers.borrow().values().for_each(Waker::wake_by_ref);
    }

    pub fn has_listeners(&self) -> bool {
        !self.wakers.borrow().is_empty()
    }

    /// Makes the signal wake the current task, which serves the connection `id`.
    pub async fn add_listener(self: Rc<Self>, id: u64) -> StopListener {
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        self.wakers.borrow_mut().insert(id, waker);
        StopListener { signal: self, id }
    }
}

/// Delays the exit until it is dropped.
pub struct StopListener {
    signal: Rc<StopSignal>,
    id: u64,
}

impl StopListener {
    pub fn is_stopping(&self) -> bool {
        self.signal.is_raised.get()
    }
}

impl Drop for StopListener {
    fn drop(&mut self) {
        self.signal.wakers.borrow_mut().remove(&self.id);
    }
}
