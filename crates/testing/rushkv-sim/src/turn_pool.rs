//! Runs the deferred turns of servers on worker threads. See `journal/fleet-simulation.md`.
//!
//! A turn reads only its [`Turn`] and its server, so the choice of a thread changes no result. A turn lasts a few
//! microseconds, so both sides spin while they wait. That needs spare cores; without them, the caller runs the turns.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use rushkv_server::Server;

use crate::driver::Turn;

/// With more workers, the calling thread is the limit.
const MAX_WORKER_COUNT: usize = 6;
/// The time for which a thread spins before it blocks. A longer wait suggests that the other thread has no core.
const SPIN_TIMEOUT: Duration = Duration::from_micros(500);
/// The workers are suspended if the caller is blocked for half of this period.
const SAMPLE_PERIOD: Duration = Duration::from_millis(100);
/// The number of turns for which they are then suspended, about 2 s.
const SUSPENSION_TURN_COUNT: usize = 200_000;

type Task = (Box<Turn>, Box<Server>);

struct Worker {
    tasks: SyncSender<Task>,
    results: Receiver<Task>,
}

impl Worker {
    /// Starts a thread, which ends when the worker is dropped.
    fn spawn_thread(capacity: usize) -> Self {
        let (tasks, task_receiver) = sync_channel(capacity);
        let (result_sender, results) = sync_channel(capacity);
        std::thread::spawn(move || {
            while let Some(task) = spin_for_task(&task_receiver).or_else(|| task_receiver.recv().ok())
                && result_sender.send(run_task(task)).is_ok()
            {}
        });
        Self { tasks, results }
    }
}

fn run_task((mut turn, mut server): Task) -> Task {
    turn.run_node(&mut *server);
    (turn, server)
}

#[inline(never)]
fn spin_for_task(receiver: &Receiver<Task>) -> Option<Task> {
    let mut start = None;
    loop {
        let task = receiver.try_recv().ok();
        if task.is_some() || start.get_or_insert_with(Instant::now).elapsed() > SPIN_TIMEOUT {
            return task;
        }
        // The pauses leave the core to its other hardware thread.
        (0..8).for_each(|_| std::hint::spin_loop());
    }
}

enum Submission {
    Finished(Task),
    /// The index of the worker that has the task.
    Sent(usize),
}

/// Runs turns, and returns them in the order of their submission.
pub struct TurnPool {
    workers: Vec<Worker>,
    submissions: VecDeque<Submission>,
    suspended_turn_count: usize,
    period_start: Instant,
    blocked_duration: Duration,
}

impl TurnPool {
    /// Creates a pool for `server_count` servers, which has workers only if `uses_threads`.
    pub fn new(server_count: usize, uses_threads: bool) -> Self {
        let core_count =
            uses_threads.then(std::thread::available_parallelism).and_then(Result::ok).map_or(1, usize::from);
        Self {
            workers: (0..MAX_WORKER_COUNT.min(core_count - 1))
                .map(|_| Worker::spawn_thread(server_count))
                .collect(),
            submissions: VecDeque::new(),
            suspended_turn_count: 0,
            period_start: Instant::now(),
            blocked_duration: Duration::ZERO,
        }
    }

    /// Starts `turn` of `server`.
    pub fn submit_turn(&mut self, turn: Box<Turn>, server: Box<Server>) {
        if self.workers.is_empty() || self.suspended_turn_count > 0 {
            self.suspended_turn_count = self.suspended_turn_count.saturating_sub(1);
            return self.submissions.push_back(Submission::Finished(run_task((turn, server))));
        }
        // A server stays with one worker, whose cache may still hold its data.
        let index = turn.machine % self.workers.len();
        self.workers[index].tasks.send((turn, server)).expect("no worker has panicked");
        self.submissions.push_back(Submission::Sent(index));
    }

    /// Waits for the oldest turn, and returns it with its server.
    pub fn take_turn(&mut self) -> Task {
        match self.submissions.pop_front().expect("a turn has been submitted") {
            Submission::Finished(task) => task,
            Submission::Sent(index) => {
                spin_for_task(&self.workers[index].results).unwrap_or_else(|| self.block_for_result(index))
            }
        }
    }

    #[cold]
    fn block_for_result(&mut self, index: usize) -> Task {
        let start = Instant::now();
        if start - self.period_start > SAMPLE_PERIOD {
            (self.period_start, self.blocked_duration) = (start, Duration::ZERO);
        }
        let task = self.workers[index].results.recv().expect("no worker has panicked");
        self.blocked_duration += SPIN_TIMEOUT + start.elapsed();
        if self.blocked_duration > SAMPLE_PERIOD / 2 {
            self.suspended_turn_count = SUSPENSION_TURN_COUNT;
        }
        task
    }
}
