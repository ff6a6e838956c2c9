//! Keeps the backlog of a busy connection in its own input, and sheds it under overload. See [`rushkv_admission`].

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use rushkv_admission::tuning::{EXCESS_TIME_SLICE, MAX_CALL_QUEUE_DELAY, MAX_SLICE_DELAY, MAX_THREAD_DELAY};
use rushkv_admission::{ConcurrencyLimit, Contention, InputQueue, PacingWindow};
use rushkv_client::Client;
use rushkv_runtime::read_clock;
use rushkv_types::{Duration, Instant};
use tokio::sync::Mutex;

use super::requests::Requests;

/// What the connections of one thread share.
#[derive(Default)]
struct ThreadLoad {
    /// The time that a task has recently waited for all other runnable ones.
    delay: Duration,
    is_measuring: bool,
    activity: Contention,
    surges: Contention,
    /// The start of the time slice of the connections with an excess demand. They queue for it.
    slice_start: Rc<Mutex<Instant>>,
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
        requests.count_admitted_steps()
            < if is_paced { self.max_paced_step_count } else { self.max_step_count }
    }
}

/// The admission state of one connection.
#[derive(Default)]
pub struct Admission {
    pub input: InputQueue,
    pub limit: ConcurrencyLimit,
    pacing: PacingWindow,
    /// The duration of the latest [`Self::wait_for_slice`].
    slice_delay: Duration,
}

impl Admission {
    /// Lets the earlier excess connections run, and all other tasks once per [`EXCESS_TIME_SLICE`]. The runtime has no priorities, so a
    /// light connection would otherwise wait for a pass of every busy one, at each step of its request.
    pub async fn wait_for_slice(&mut self) {
        let (slice_start, queued_at) =
            (THREAD_LOAD.with_borrow(|load| load.slice_start.clone()), read_clock());
        let mut slice_start = slice_start.lock().await;
        if read_clock() - *slice_start >= EXCESS_TIME_SLICE {
            tokio::task::yield_now().await;
            *slice_start = read_clock();
        }
        self.slice_delay = read_clock() - queued_at;
    }

    /// Starts a pass over `input_bytes` of the connection `id`.
    pub fn begin_pass(
        &mut self,
        id: u64,
        client: Option<&Client>,
        requests: &mut Requests,
        input_bytes: usize,
        now: Instant,
    ) -> Allowance {
        self.input.record_input(input_bytes, now);
        let is_contended = THREAD_LOAD.with_borrow_mut(|load| load.activity.record_activity(id, now));
        requests.is_excess = is_contended && self.input.is_excess(now);
        // The limits of the excess connections fall first, so that the others keep up.
        let factor = if self.input.is_demand_exceeded(now) { 1 } else { 4 };
        let slice_delay = std::mem::take(&mut self.slice_delay);
        let max_step_count = self.limit.update_limit(requests.count_admitted_steps(), now, || {
            client.is_some_and(|client| client.get_queue_delay() > MAX_CALL_QUEUE_DELAY * factor)
                || slice_delay > MAX_SLICE_DELAY
                || (is_contended && measure_thread_delay() > MAX_THREAD_DELAY * factor)
        });
        let paced_count = max_step_count.min(self.pacing.update_limit(requests.finished_count, now));
        let max_step_count =
            if client.is_some_and(Client::may_be_rate_limited) { paced_count } else { max_step_count };
        let max_paced_step_count = if is_contended { paced_count } else { max_step_count };
        let refused_offsets = THREAD_LOAD
            .with_borrow_mut(|load| self.input.find_refused_input(id, &mut load.surges, false, now));
        Allowance { max_step_count, max_paced_step_count, refused_offsets }
    }
}
