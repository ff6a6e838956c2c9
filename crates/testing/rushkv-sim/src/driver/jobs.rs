//! The job lanes of a process.
//!
//! A job waits for a worker, then for the device's latency, and then runs atomically. Its completion follows
//! after the time that its bytes and further syncs need. A crash can thus find a job not started, partly
//! done (see [`JobQueues::interrupt_jobs`]), or durable but not yet reported.

use std::collections::VecDeque;

use rushkv_types::Random;
use rushkv_types::driver::{Job, JobLane, JobOutput};
use serde::{Deserialize, Serialize};

use super::machine::Input;
use super::{Action, Device, Endpoint, MICROSECOND, Step, Time, World, draw_latency};

const ARCHIVE_LATENCY_US: u64 = 20_000;
const LANE_COUNT: usize = 7;

fn get_worker_count(lane: JobLane) -> usize {
    match lane {
        JobLane::Log | JobLane::EngineWrite => 1,
        JobLane::Read | JobLane::Script | JobLane::Archive => 4,
        JobLane::Bulk => 2,
        JobLane::UrgentCopy => 3,
    }
}

/// A group of job lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobClass {
    /// The reads for requests.
    Read,
    /// The writes to the log and to the engine.
    Write,
    /// Scans, sweeps, copies and the managers' decisions.
    Bulk,
}

impl JobClass {
    fn from_lane(lane: JobLane) -> Self {
        match lane {
            JobLane::Read | JobLane::Script => Self::Read,
            JobLane::Log | JobLane::EngineWrite => Self::Write,
            JobLane::Bulk | JobLane::UrgentCopy | JobLane::Archive => Self::Bulk,
        }
    }
}

/// An operation of the engine that can hang alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EngineOperation {
    /// The reads for requests.
    Read,
    /// The writes of checkpoints.
    Write,
}

impl EngineOperation {
    fn get_lane(self) -> JobLane {
        match self {
            Self::Read => JobLane::Read,
            Self::Write => JobLane::EngineWrite,
        }
    }
}

/// Delays the completions of some jobs, as if their threads were descheduled after the last storage operation.
#[derive(Clone, Copy, Debug)]
pub struct CompletionDelay {
    /// Each job of this class is delayed with a probability of one half.
    pub class: JobClass,
    /// The number of jobs that are still to be delayed.
    pub job_count: u64,
    /// The time at which the delayed jobs complete.
    pub end_time: Time,
}

struct StartedJob {
    id: u64,
    lane: JobLane,
    start_time: Time,
    /// The job became due while the disk was stalled.
    is_stalled: bool,
    is_delayed: bool,
    job: Job,
}

/// The jobs of one process that have not yet run.
#[derive(Default)]
pub(super) struct JobQueues {
    waiting: [VecDeque<(Time, Job)>; LANE_COUNT],
    busy_worker_counts: [usize; LANE_COUNT],
    started: Vec<StartedJob>,
    next_id: u64,
}

impl JobQueues {
    /// Runs a random prefix of the storage operations of each job that had started by `now`.
    pub fn interrupt_jobs(self, now: Time, device: &Device, random: &mut Random) {
        for started in self.started.into_iter().filter(|started| started.start_time <= now) {
            let operation_count = if random.draw_chance(1, 2) { 1 } else { random.draw_below(6) };
            device.run_interrupted(operation_count, |storage| drop((started.job)(storage)));
        }
    }
}

impl World {
    /// Makes all jobs of a machine wait until `end_time`, replacing any earlier stall.
    pub fn stall_disk(&mut self, index: Endpoint, end_time: Time) {
        self.machines[index].disk_stalled_until = end_time;
        self.queue.push_event(end_time.max(self.now), Action::ResumeDisk(index));
    }

    /// Ends the injected delay of a machine's disk. A job in progress keeps its latency, unless that is an outlier,
    /// which would prolong the fault by up to ten times the delay.
    pub fn end_disk_delay(&mut self, index: Endpoint) {
        let machine = &mut self.machines[index];
        let ((delay, _), run) = (std::mem::take(&mut machine.disk_delay), machine.get_run());
        for job in
            machine.process.iter().flat_map(|process| &process.jobs.started).filter(|job| job.is_delayed)
        {
            let action = Action::RunJob { machine: index, run, job_id: job.id };
            self.queue.push_event(self.now.max(job.start_time + delay * 3 / 2), action);
        }
    }

    pub(super) fn submit_job(&mut self, index: Endpoint, lane: JobLane, submit_time: Time, job: Job) {
        let process = self.machines[index].process.as_mut().expect("only a running process submits jobs");
        process.jobs.waiting[lane as usize].push_back((submit_time, job));
        self.start_next_job(index, lane, submit_time);
    }

    fn start_next_job(&mut self, index: Endpoint, lane: JobLane, earliest_time: Time) {
        let machine = &mut self.machines[index];
        let run = machine.get_run();
        let Some(jobs) = machine.process.as_mut().map(|process| &mut process.jobs) else { return };
        if jobs.busy_worker_counts[lane as usize] == get_worker_count(lane) {
            return;
        }
        let Some((submit_time, job)) = jobs.waiting[lane as usize].pop_front() else { return };
        jobs.busy_worker_counts[lane as usize] += 1;
        jobs.next_id += 1;
        let start_time =
            submit_time.max(earliest_time) + if lane == JobLane::Bulk { machine.bulk_job_delay } else { 0 };
        let (delay, delay_end) = machine.disk_delay;
        let is_delayed = start_time < delay_end;
        jobs.started.push(StartedJob {
            id: jobs.next_id,
            lane,
            start_time,
            is_stalled: false,
            is_delayed,
            job,
        });
        let mean_latency_us = match lane {
            JobLane::Log => self.hardware.sync_latency_us,
            JobLane::Archive => ARCHIVE_LATENCY_US,
            JobLane::EngineWrite => 4 * self.hardware.sync_latency_us,
            JobLane::Read | JobLane::Script | JobLane::Bulk | JobLane::UrgentCopy => {
                self.hardware.read_latency_us
            }
        };
        let mean_latency = mean_latency_us * MICROSECOND + if is_delayed { delay } else { 0 };
        let tail = self.hardware.get_calibration().disk_tail;
        let run_time = start_time + draw_latency(&mut machine.random, mean_latency, tail);
        self.queue.push_event(run_time, Action::RunJob { machine: index, run, job_id: jobs.next_id });
    }

    pub(super) fn run_job(&mut self, index: Endpoint, run: usize, job_id: u64) {
        let machine = &mut self.machines[index];
        let is_stalled = self.now < machine.disk_stalled_until;
        let Some(process) = machine.get_process(run) else { return };
        let started = &mut process.jobs.started;
        // `end_disk_delay` schedules a job a second time.
        let Some(position) = started.iter().position(|job| job.id == job_id) else { return };
        if is_stalled {
            started[position].is_stalled = true;
            return;
        }
        let StartedJob { lane, job, .. } = started.remove(position);
        self.trace.enter_endpoint(self.now, index);
        self.trace.record_event(self.now, index, "job", lane as u64, &[]);
        let output = job(machine.device.get_storage());
        let is_background = matches!(lane, JobLane::EngineWrite | JobLane::Bulk | JobLane::UrgentCopy);
        let mut completion_time = self.charge_usage(index, 1, is_background);
        if lane == JobLane::Read {
            let latency = self.hardware.read_latency_us * MICROSECOND;
            completion_time += draw_latency(
                &mut self.machines[index].random,
                latency,
                self.hardware.get_calibration().disk_tail,
            );
        }
        let machine = &mut self.machines[index];
        if let Some((_, end_time)) =
            machine.engine_stall.filter(|(operation, _)| operation.get_lane() == lane)
        {
            completion_time = completion_time.max(end_time);
        }
        if let Some(delay) = &mut machine.completion_delay
            && delay.class == JobClass::from_lane(lane)
            && delay.job_count > 0
            && completion_time < delay.end_time
            && machine.random.draw_chance(1, 2)
        {
            (delay.job_count, completion_time) = (delay.job_count - 1, delay.end_time);
            self.count_probe("sim_completion_delayed", index, self.now);
        }
        self.queue.push_event(completion_time, Action::CompleteJob { machine: index, run, lane, output });
    }

    /// Returns when the device finishes its metered work, of which `paid_sync_count` syncs are already paid.
    pub(super) fn charge_usage(
        &mut self,
        index: Endpoint,
        paid_sync_count: u64,
        is_background: bool,
    ) -> Time {
        let machine = &mut self.machines[index];
        let usage = machine.device.take_usage();
        let bytes_per_us = self.hardware.disk_bytes_per_us;
        let end_time =
            machine.disk_queue.queue_transfer(self.now, usage.byte_count, bytes_per_us, is_background);
        let sync_count = usage.sync_count.saturating_sub(paid_sync_count);
        end_time + (sync_count * self.hardware.sync_latency_us + 5) * MICROSECOND
    }

    pub(super) fn complete_job(
        &mut self,
        index: Endpoint,
        run: usize,
        lane: JobLane,
        output: JobOutput,
    ) -> Option<Step> {
        self.machines[index].get_process(run)?.jobs.busy_worker_counts[lane as usize] -= 1;
        self.start_next_job(index, lane, self.now);
        self.push_input(index, Input::JobFinished(output))
    }

    pub(super) fn resume_disk(&mut self, index: Endpoint) {
        let machine = &mut self.machines[index];
        let run = machine.get_run();
        let Some(process) = &mut machine.process else { return };
        for started in process.jobs.started.iter_mut().filter(|started| started.is_stalled) {
            started.is_stalled = false;
            let run_time = self.now + machine.random.draw_below(self.hardware.sync_latency_us * MICROSECOND);
            self.queue.push_event(run_time, Action::RunJob { machine: index, run, job_id: started.id });
        }
    }
}
