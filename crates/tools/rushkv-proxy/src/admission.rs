//! Keeps the backlog of a busy connection in its own input, and sheds it under overload. See [`rushkv_admission`].

use std::cell::RefCell;
use std::ops::Range;

use rushkv_admission::tuning::{MAX_CALL_QUEUE_DELAY, MAX_THREAD_DELAY};
use rushkv_admission::{Capacity, ConcurrencyLimit, Contention, InputQueue, PacingWindow};
use rushkv_client::Client;
use rushkv_runtime::read_clock;
use rushkv_types::{Duration, Instant};

use super::requests::Requests;

/// What the connections of one thread share.
#[derive(Default)]
struct ThreadLoad {
    /// The time that a task has recently waited for all other runnable ones.
    delay: Duration,
    is_measuring: bool,
    activity: Contention,
    surges: Contention,
}

thread_local! {
    static THREAD_LOAD: RefCell<ThreadLoad> = RefCell::default();
}

/// Returns the latest delay of this thread, and starts the next measurement.
fn measure_thread_delay() -> Duration {
    THREAD_LOAD.with_borrow_mut(|load| {
        if !std::mem::replace(&mut load.is_measuring, true) {
            let started_at = read_clock();
            tokio::task::spawn_local(async move {
                THREAD_LOAD.with_borrow_mut(|load| {
                    (load.delay, load.is_measuring) = (read_clock() - started_at, false)
                });
            });
        }
        load.delay
    })
}

/// The size of the unanswered commands that a connection may have beside others, however slowly they are answered. Many connections
/// with megabytes each would make one of them wait beyond its reply timeout.
const MAX_UNPACED_BYTES: usize = 128 << 10;

/// What one pass over the input may do.
pub struct Allowance {
    max_step_count: usize,
    /// The limit that applies instead while the unanswered commands have [`MAX_UNPACED_BYTES`] or more.
    max_paced_step_count: usize,
    /// The offsets in the input at which a command is shed.
    pub refused_offsets: Range<usize>,
}

impl Allowance {
    /// Returns whether a connection with `requests` may start another command.
    #[inline]
    pub fn permits_command(&self, requests: &Requests) -> bool {
        let is_paced = requests.get_request_bytes() >= MAX_UNPACED_BYTES;
        requests.get_step_count() < if is_paced { self.max_paced_step_count } else { self.max_step_count }
    }
}

/// The admission state of one connection.
#[derive(Default)]
pub struct Admission {
    pub input: InputQueue,
    limit: ConcurrencyLimit,
    pacing: PacingWindow,
    capacity: Capacity,
}

impl Admission {
    /// Starts a pass over `input_bytes` of the connection `id`.
    pub fn begin_pass(
        &mut self,
        id: u64,
        client: Option<&Client>,
        requests: &Requests,
        input_bytes: usize,
        now: Instant,
    ) -> Allowance {
        self.input.record_input(input_bytes, now);
        let is_contended = THREAD_LOAD.with_borrow_mut(|load| load.activity.record_activity(id, now));
        // A connection that sheds yields first, so that those that could still keep up do.
        let factor = if self.input.is_shedding(now) { 2 } else { 1 };
        let max_step_count = self.limit.update_limit(requests.get_step_count(), now, || {
            let queue = client.map(Client::get_queue_state).unwrap_or_default();
            self.capacity = queue.capacity;
            queue.delay * factor > MAX_CALL_QUEUE_DELAY
                || (is_contended && measure_thread_delay() * factor > MAX_THREAD_DELAY)
        });
        let paced_count = max_step_count.min(self.pacing.update_limit(requests.finished_count, now));
        let max_step_count =
            if client.is_some_and(Client::may_be_rate_limited) { paced_count } else { max_step_count };
        let max_paced_step_count = if is_contended { paced_count } else { max_step_count };
        let refused_offsets = THREAD_LOAD
            .with_borrow_mut(|load| self.input.find_refused_input(id, &mut load.surges, self.capacity, now));
        Allowance { max_step_count, max_paced_step_count, refused_offsets }
    }
}
