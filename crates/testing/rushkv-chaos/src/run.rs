//! One chaos run: faults under recorded load, and the checks afterwards.

use std::fs::File;
use std::io::BufWriter;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use rushkv_check::history::{CheckReport, CheckSettings, History, Timestamp, check_history};
use rushkv_client::ClientConfig;
use rushkv_types::Random;
use serde::Serialize;

use crate::cluster::Cluster;
use crate::faults::{Fault, Injection};
use crate::recorder::{Recorder, RecorderSettings, Recording};

/// The time within which a cluster must be healthy again after a fault has ended.
pub(crate) const HEALING_TIMEOUT: Duration = Duration::from_secs(90);
/// The longest fault. It is far enough below the outage limit that no fault needs an allowance.
const MAX_FAULT_DURATION: Duration = Duration::from_secs(3);
/// The load runs this long before each fault, and before the cluster's health is believed after one.
const QUIET_PERIOD: Duration = Duration::from_secs(1);

/// Which faults a run injects.
#[derive(Clone, Debug)]
pub enum Schedule {
    /// Each of these once, in order, for 3 s.
    Sequence(Vec<Fault>),
    /// These in random order and with random lengths, until the time is over. Empty means all.
    Random(Vec<Fault>, Duration),
}

/// The parameters of [`run_chaos`].
#[derive(Clone, Debug)]
pub struct ChaosSettings {
    /// Determines the faults and the requests, but not their interleaving.
    pub seed: u64,
    /// The faults.
    pub schedule: Schedule,
    /// The approximate number of requests per second.
    pub rate: u64,
    /// The longest time for which a native client's request may wait (P5).
    pub max_outage: Duration,
    /// How much earlier or later than its TTL a key may expire.
    pub expiry_tolerance: Duration,
}

impl ChaosSettings {
    /// Returns the default load and limits.
    pub fn new(seed: u64, schedule: Schedule) -> Self {
        let (max_outage, expiry_tolerance) = (Duration::from_secs(10), Duration::from_millis(50));
        Self { seed, schedule, rate: 4000, max_outage, expiry_tolerance }
    }
}

/// One fault that the cluster recovered from.
#[derive(Clone, Debug, Serialize)]
pub struct FaultRecord {
    /// The kind of fault.
    pub fault: Fault,
    /// The affected nodes.
    pub nodes: Vec<String>,
    /// When the fault began, on the clock of the history.
    pub started_at: Timestamp,
    /// The time from the start of the fault until its nodes ran again.
    pub fault_seconds: f64,
    /// The time from then until the cluster was found healthy. It is at least 1 s.
    pub healing_seconds: f64,
}

/// The result of a run. It passes only if `violations` is empty.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ChaosReport {
    /// Every broken promise.
    pub violations: Vec<String>,
    /// The faults injected.
    pub faults: Vec<FaultRecord>,
    /// The number of requests with a reply.
    pub completed_count: u64,
    /// The number of requests that were refused or redirected.
    pub failed_count: u64,
    /// The number of requests with an unknown outcome.
    pub uncertain_count: u64,
    /// The longest wait of a native client.
    pub longest_outage_seconds: f64,
    /// The time that the history check took.
    pub check_seconds: f64,
}

impl ChaosReport {
    /// Checks P1 to P4.
    pub fn check_history(&mut self, history: &History, settings: &CheckSettings) {
        let start = Instant::now();
        let CheckReport { violations, completed_count, failed_count, uncertain_count, .. } =
            check_history(history, settings);
        self.check_seconds = start.elapsed().as_secs_f64();
        (self.completed_count, self.failed_count, self.uncertain_count) =
            (completed_count, failed_count, uncertain_count);
        self.violations.extend(violations.iter().map(ToString::to_string));
        if completed_count == 0 {
            self.violations.push("the history has no completed request".into());
        }
    }

    /// Checks P5.
    pub fn check_availability(&mut self, recording: &Recording, max_outage: Duration) {
        if let Some(operation) = &recording.slowest_operation {
            let outage = Duration::from_nanos(operation.completed_at - operation.invoked_at);
            self.longest_outage_seconds = outage.as_secs_f64();
            if outage > max_outage {
                self.violations
                    .push(format!("a request waited {outage:.1?}, over {max_outage:?}: {operation}"));
            }
        }
        if recording.unanswered_count > 0 {
            self.violations.push(format!("{} native requests got no reply", recording.unanswered_count));
        }
    }
}

/// Injects faults into `cluster` under recorded load, and calls `report_fault` after each recovery.
///
/// The cluster must heal and pass `admin verify` after each fault; otherwise no further fault is injected. If
/// there is a violation, the history is written to `history.jsonl` in the cluster's directory.
pub fn run_chaos(
    cluster: &mut Cluster,
    settings: &ChaosSettings,
    report_fault: &mut dyn FnMut(&FaultRecord),
) -> Result<ChaosReport> {
    cluster.wait_until_healthy(HEALING_TIMEOUT)?;
    let client = ClientConfig::new(cluster.list_addresses());
    let recorder = Recorder::start(&RecorderSettings {
        rate: settings.rate,
        ..RecorderSettings::new(client, settings.seed)
    })?;
    let mut report = ChaosReport::default();
    let mut planner = Planner::new(settings);
    sleep(QUIET_PERIOD);
    while let Some((fault, duration)) = planner.draw_fault() {
        let started_at = recorder.read_clock();
        let injection = Injection { cluster, random: &mut planner.random, duration };
        match inject_and_heal(injection, fault, started_at) {
            Ok(record) => {
                report_fault(&record);
                report.faults.push(record);
            }
            Err(error) => {
                report.violations.push(format!("{fault:?} at {:.3}: {error:#}", started_at as f64 / 1e9));
                break;
            }
        }
    }
    let recording = recorder.finish_recording();
    report.violations.extend(cluster.list_crashed_nodes().iter().map(|name| format!("{name} crashed")));
    report.check_availability(&recording, settings.max_outage);
    let check_settings = CheckSettings {
        partition_count: cluster.get_settings().partition_count,
        expiry_tolerance: settings.expiry_tolerance,
        ..CheckSettings::default()
    };
    report.check_history(&recording.history, &check_settings);
    if !report.violations.is_empty() {
        let file = File::create(cluster.get_directory().join("history.jsonl"))?;
        recording.history.write_lines(BufWriter::new(file))?;
    }
    Ok(report)
}

fn inject_and_heal(mut injection: Injection<'_>, fault: Fault, started_at: Timestamp) -> Result<FaultRecord> {
    let start = Instant::now();
    let nodes = injection.inject_fault(fault)?;
    let (fault_seconds, repair_time) = (start.elapsed().as_secs_f64(), Instant::now());
    sleep(QUIET_PERIOD);
    let cluster = injection.cluster;
    cluster
        .wait_until_healthy(HEALING_TIMEOUT)
        .with_context(|| format!("no recovery from the fault of {nodes:?}"))?;
    let healing_seconds = repair_time.elapsed().as_secs_f64();
    cluster.run_admin(&["verify"])?;
    // The first status may predate the fault. This one follows an answer from every member.
    cluster.wait_until_healthy(HEALING_TIMEOUT)?;
    Ok(FaultRecord { fault, nodes, started_at, fault_seconds, healing_seconds })
}

/// Yields the faults of a schedule.
struct Planner<'a> {
    schedule: &'a Schedule,
    start: Instant,
    /// The faults left in this round, last first. A random round has each fault once.
    remaining_faults: Vec<Fault>,
    random: Random,
}

impl<'a> Planner<'a> {
    fn new(settings: &'a ChaosSettings) -> Self {
        let remaining_faults = match &settings.schedule {
            Schedule::Sequence(faults) => faults.iter().rev().copied().collect(),
            Schedule::Random(..) => Vec::new(),
        };
        Self {
            schedule: &settings.schedule,
            start: Instant::now(),
            remaining_faults,
            random: Random::new(settings.seed),
        }
    }

    fn draw_fault(&mut self) -> Option<(Fault, Duration)> {
        let Schedule::Random(faults, duration) = self.schedule else {
            return Some((self.remaining_faults.pop()?, MAX_FAULT_DURATION));
        };
        if self.start.elapsed() >= *duration {
            return None;
        }
        if self.remaining_faults.is_empty() {
            self.remaining_faults = if faults.is_empty() { Fault::value_variants() } else { faults }.to_vec();
            self.remaining_faults.sort_by_cached_key(|_| self.random.draw_u64());
        }
        // Short faults race with the failure timeout, the lease and the fence.
        let max_duration_ms = (MAX_FAULT_DURATION.as_millis() as u64) >> self.random.draw_below(5);
        let duration = Duration::from_millis(self.random.draw_between(max_duration_ms / 4, max_duration_ms));
        Some((self.remaining_faults.pop()?, duration))
    }
}
