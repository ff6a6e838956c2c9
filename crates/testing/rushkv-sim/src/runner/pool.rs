//! Runs plans in worker processes.
//!
//! The release profile aborts on a panic, and a product bug can also overflow the stack or loop forever, so
//! no plan runs in the coordinating process. A worker is the current executable with `--worker` appended to
//! its arguments. It reads one JSON [`Task`] per line, and answers each with one JSON [`RunReport`].

use std::io::{self, BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::plan::Plan;
use crate::report::{RunReport, Violation, ViolationKind};
use crate::trace::{Recorder, Recording};

/// The wall time after which a run counts as hung. The check of a rare history takes a minute of one core.
const RUN_TIMEOUT: Duration = Duration::from_secs(600);
const BENCHMARK_TIMEOUT: Duration = Duration::from_secs(4 * 3_600);

/// One run for a worker.
#[derive(Serialize, Deserialize)]
pub struct Task {
    /// The plan.
    pub plan: Plan,
    /// What to record.
    pub recording: Recording,
}

fn create_panic_report(message: String) -> RunReport {
    RunReport { violation: Some(Violation::new(ViolationKind::Panic, None, message)), ..RunReport::default() }
}

fn write_json_line(mut output: impl Write, value: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    output.write_all(&line)?;
    output.flush()
}

/// Reports a fatal failure of the current run, with the lines recorded before it, and ends the worker.
fn exit_worker(recorder: &Recorder, message: String) -> ! {
    let report = RunReport { lines: recorder.take_lines(), ..create_panic_report(message) };
    // The coordinator reports a missing answer as a crash, so a write error needs no handling.
    let _ = write_json_line(io::stdout(), &report);
    std::process::exit(1)
}

/// Runs the tasks on standard input until it ends.
pub fn serve_tasks() -> anyhow::Result<()> {
    let recorder = Recorder::default();
    let (hook_recorder, watchdog_recorder) = (recorder.clone(), recorder.clone());
    std::panic::set_hook(Box::new(move |panic| {
        let location = panic.location().map_or_else(String::new, ToString::to_string);
        let backtrace = std::backtrace::Backtrace::capture();
        if backtrace.status() == std::backtrace::BacktraceStatus::Captured {
            eprintln!("{backtrace}");
        }
        exit_worker(&hook_recorder, format!("{location}: {}", panic.payload_as_str().unwrap_or_default()));
    }));
    let (progress_sender, progress_receiver) = mpsc::sync_channel(2);
    std::thread::spawn(move || {
        while let Ok(timeout) = progress_receiver.recv() {
            if progress_receiver.recv_timeout(timeout) == Err(RecvTimeoutError::Timeout) {
                exit_worker(
                    &watchdog_recorder,
                    format!("timeout: the run exceeded {timeout:?} of wall time"),
                );
            }
        }
    });
    for line in io::stdin().lines() {
        let task: Task = serde_json::from_str(&line?).context("invalid task")?;
        let timeout = if task.plan.benchmark.is_some() { BENCHMARK_TIMEOUT } else { RUN_TIMEOUT };
        progress_sender.send(timeout)?;
        let report = crate::run_recorded_plan(&task.plan, task.recording, &recorder);
        progress_sender.send(timeout)?;
        write_json_line(io::stdout(), &report)?;
    }
    Ok(())
}

/// A worker process. Dropping it ends the process.
struct Worker {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Worker {
    fn spawn_process() -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(std::env::args_os().skip(1))
            .arg("--worker")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut child = command.spawn().context("cannot start a worker process")?;
        let output = BufReader::new(child.stdout.take().expect("standard output is piped"));
        Ok(Self { child, output })
    }

    fn run_task(&mut self, task: &Task) -> anyhow::Result<RunReport> {
        write_json_line(self.child.stdin.as_mut().expect("standard input is piped"), task)?;
        let mut line = String::new();
        if self.output.read_line(&mut line)? == 0 {
            return Ok(create_panic_report(format!("crash: the worker ended with {}", self.child.wait()?)));
        }
        serde_json::from_str(&line).context("invalid report from a worker")
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        // Both calls fail only if the process has already been reaped.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Runs `task` in a new process.
pub fn run_task(task: &Task) -> anyhow::Result<RunReport> {
    Worker::spawn_process()?.run_task(task)
}

/// Runs `plans` on up to `worker_count` processes, and passes each report with its plan's index to `consume`.
/// Starts no further plan once `consume` has returned false; every plan before a started one completes.
pub fn run_plans(
    worker_count: usize,
    plans: impl Iterator<Item = Plan> + Send,
    mut consume: impl FnMut(usize, Plan, RunReport) -> bool,
) -> anyhow::Result<()> {
    let plans = Mutex::new(plans.enumerate());
    let is_stopped = AtomicBool::new(false);
    let take_plan = || plans.lock().ok().filter(|_| !is_stopped.load(Ordering::Relaxed))?.next();
    let (sender, receiver) = mpsc::sync_channel(worker_count);
    std::thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, worker_count) {
            scope.spawn(move || {
                let mut idle_worker = None;
                while let Some((index, plan)) = take_plan() {
                    let task = Task { plan, recording: Recording::Nothing };
                    let result =
                        idle_worker.take().map_or_else(Worker::spawn_process, Ok).and_then(|mut worker| {
                            let report = worker.run_task(&task)?;
                            let has_exited =
                                report.violation.as_ref().is_some_and(|v| v.kind == ViolationKind::Panic);
                            idle_worker = (!has_exited).then_some(worker);
                            Ok(report)
                        });
                    if sender.send((index, task.plan, result)).is_err() {
                        return;
                    }
                }
            });
        }
        for (index, plan, result) in receiver {
            if !consume(index, plan, result?) {
                is_stopped.store(true, Ordering::Relaxed);
            }
        }
        Ok(())
    })
}
