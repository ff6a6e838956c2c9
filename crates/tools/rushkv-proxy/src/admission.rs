//! Keeps the backlog of a busy connection in its own input, and sheds it under overload. See [`rushkv_admission`].

use std::cell::RefCell;
use std::ops::Range;

use rushkv_admission::tuning::{MAX_CALL_QUEUE_DELAY, MAX_THREAD_DELAY};
use rushkv_admission::{Capacity, ConcurrencyLimit, Contention, InputQueue, PacingWindow};
use rushkv_client::Client;
use rushkv_runtime::read_clock;
use rushkv_types::{Duration, Instant};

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

/// What one pass over the input may do.
pub struct Allowance {
    pub max_step_count: usize,
    /// The offsets in the input at which a command is shed.
    pub refused_offsets: Range<usize>,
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
        requests: &super::requests::Requests,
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
        let max_step_count = match client.is_some_and(Client::may_be_rate_limited) {
            true => max_step_count.min(self.pacing.update_limit(requests.finished_count, now)),
            false => max_step_count,
        };
        let refused_offsets = THREAD_LOAD
            .with_borrow_mut(|load| self.input.find_refused_input(id, &mut load.surges, self.capacity, now));
        Allowance { max_step_count, refused_offsets }
    }
}
