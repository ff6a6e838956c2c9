//! Keeps the backlog of a busy connection in its own input, and sheds it under overload. See [`rushkv_admission`].
//!
//! The connections with an excess demand take turns in *rounds* of one read and one write each. The size of a round follows the
//! duration of a cycle through all of them. See `journal/surge-stages.md`.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use rushkv_admission::tuning::{
    EXCESS_CYCLE_DURATION, EXCESS_TIME_SLICE, MAX_CALL_QUEUE_DELAY, MAX_OUTPUT_DELAY, MAX_THREAD_DELAY,
    PACING_PERIOD,
};
use rushkv_admission::{ConcurrencyLimit, Contention, InputQueue, RecentCount, Surges};
use rushkv_client::Client;
use rushkv_runtime::read_clock;
use rushkv_types::{Duration, Instant};
use tokio::sync::Mutex;

use super::requests::Requests;
use super::session::Session;

/// What the connections of one thread share.
#[derive(Default)]
struct ThreadLoad {
    /// The time that a task has recently waited for all other runnable ones.
    delay: Duration,
    is_measuring: bool,
    activity: Contention,
    surges: Surges,
    /// The start of the time slice of the connections with an excess demand. They queue for it.
    slice_start: Rc<Mutex<Instant>>,
    /// The commands that those connections have started, in total and in the last [`EXCESS_CYCLE_DURATION`].
    excess_command_count: u64,
    excess_commands: RecentCount,
}

impl ThreadLoad {
    /// Returns the number of connections in [`Admission::wait_for_slice`].
    fn count_queued_connections(&self) -> usize {
        Rc::strong_count(&self.slice_start) - 1
    }

    /// Returns the number of commands with which a round of each queued connection takes one [`EXCESS_CYCLE_DURATION`].
    fn compute_round_size(&mut self, is_shedding: bool, now: Instant) -> usize {
        let command_count =
            self.excess_commands.update_count(self.excess_command_count, EXCESS_CYCLE_DURATION, now);
        let factor = if is_shedding { SHEDDING_ROUND_FACTOR } else { 1 };
        (command_count * factor / (1 + self.count_queued_connections())).clamp(MIN_ROUND_SIZE, MAX_ROUND_SIZE)
    }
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

/// The factor for the delays that lower the limit of a connection with its usual demand.
const USUAL_DEMAND_FACTOR: u32 = 4;
/// The bounds of the commands that an excess connection starts in one pass. The upper one takes about a time slice.
const MIN_ROUND_SIZE: usize = 8;
const MAX_ROUND_SIZE: usize = 1024;
/// The factor for the rounds of a connection that sheds. It admits only recent commands, so a longer cycle does not delay those.
const SHEDDING_ROUND_FACTOR: usize = 2;

/// What one pass over the input may do.
pub struct Allowance {
    /// The most requests that it starts.
    pub round_size: usize,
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
    limit: ConcurrencyLimit,
    finished_commands: RecentCount,
    /// The duration of the latest [`Self::wait_for_slice`].
    pub slice_delay: Duration,
    /// While the thread is saturated, the replies to commands that have arrived together share one write, unless that takes beyond this time.
    pub output_deadline: Option<Instant>,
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

    /// Records a read of `read_bytes`, after which the input has `input_bytes`. `is_full` states that it has filled its buffer.
    pub fn record_read(&mut self, read_bytes: usize, is_full: bool, input_bytes: usize, now: Instant) {
        self.input.record_read(read_bytes, is_full, now);
        self.input.record_delayed_input(input_bytes, read_bytes, self.slice_delay, now);
    }

    /// Records that the connection is not read, although it has a backlog.
    pub fn record_pause(&self, now: Instant) {
        if self.input.is_shedding(now) {
            THREAD_LOAD.with_borrow_mut(|load| load.surges.cancel_probe(now));
        }
    }

    /// Starts a pass over `input_bytes` of the connection of `session`.
    pub fn begin_pass(&mut self, session: &mut Session, input_bytes: usize, now: Instant) -> Allowance {
        let (id, client, requests) = (session.state.id, session.client.as_ref(), &mut session.requests);
        self.input.record_input(input_bytes, now);
        let is_contended = THREAD_LOAD.with_borrow_mut(|load| load.activity.record_activity(id, now));
        let is_demand_exceeded = self.input.is_demand_exceeded(now);
        // At the start of a surge, its backlog is in the queue of the runtime.
        let max_delay = if self.input.is_demand_far_exceeded() {
            EXCESS_TIME_SLICE
        } else {
            MAX_THREAD_DELAY * USUAL_DEMAND_FACTOR
        };
        requests.is_excess = is_contended
            && (self.input.is_excess(now)
                || (is_demand_exceeded && input_bytes > 0 && measure_thread_delay() > max_delay));
        if self.input.is_shedding(now) {
            self.limit.record_overload(now);
        }
        // The excess connections yield first, so that the others keep up.
        let factor = if is_demand_exceeded { 1 } else { USUAL_DEMAND_FACTOR };
        let max_step_count = self.limit.update_limit(requests.count_admitted_steps(), 0, now, || {
            client.is_some_and(|client| client.get_queue_delay() > MAX_CALL_QUEUE_DELAY * factor)
                || (is_contended && !is_demand_exceeded && measure_thread_delay() > MAX_THREAD_DELAY * factor)
        });
        let paced_count = max_step_count
            .min(1 + self.finished_commands.update_count(requests.finished_count, PACING_PERIOD, now));
        let max_step_count =
            if client.is_some_and(Client::may_be_rate_limited) { paced_count } else { max_step_count };
        let max_paced_step_count = if is_contended { paced_count } else { max_step_count };
        let refused_offsets = THREAD_LOAD
            .with_borrow_mut(|load| self.input.find_refused_input(id, &mut load.surges, false, now));
        let round_size = match requests.is_excess {
            true => {
                THREAD_LOAD.with_borrow_mut(|load| load.compute_round_size(self.input.is_shedding(now), now))
            }
            false => usize::MAX,
        };
        Allowance { round_size, max_step_count, max_paced_step_count, refused_offsets }
    }

    /// Records that a pass has consumed `byte_count` bytes. `is_drained` states that no complete request is left.
    pub fn record_execution(&mut self, requests: &mut Requests, byte_count: usize, is_drained: bool) {
        match is_drained {
            true => self.input.end_backlog(),
            false => self.input.record_execution(byte_count, std::mem::take(&mut requests.has_new_read)),
        }
    }

    /// Ends a pass that has started `command_count` commands. `was_empty` states that no earlier one was unanswered.
    pub fn end_pass(&mut self, requests: &Requests, command_count: usize, was_empty: bool, now: Instant) {
        if command_count > 0 {
            let is_saturated = || THREAD_LOAD.with_borrow(|load| load.count_queued_connections() > 0);
            let is_delayed = was_empty && command_count > 1 && !requests.is_excess && is_saturated();
            self.output_deadline = is_delayed.then(|| now + MAX_OUTPUT_DELAY);
        }
        self.limit.record_count(requests.count_admitted_steps());
        if requests.is_excess {
            THREAD_LOAD.with_borrow_mut(|load| load.excess_command_count += command_count as u64);
        } else {
            self.slice_delay = Duration::ZERO;
        }
    }
}
