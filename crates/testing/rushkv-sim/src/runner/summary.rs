//! The totals over all runs of one command.

use std::collections::BTreeMap;

use serde::Serialize;

use super::coverage::Coverage;
use crate::driver::SECOND;
use crate::fleet::FleetReport;
use crate::report::{RunReport, Violation};

/// A run that found a violation.
#[derive(Serialize)]
pub struct Failure {
    seed: u64,
    #[serde(flatten)]
    pub violation: Violation,
    replay_command: String,
}

/// Accumulates reports. The result does not depend on the order in which they arrive.
#[derive(Default)]
pub struct Summary {
    first_seed: u64,
    trace_hash: u64,
    event_count: u64,
    operation_count: u64,
    simulated_time: u64,
    pub run_count: u64,
    pub wall_seconds: f64,
    /// Keyed by the index of the run.
    pub failures: BTreeMap<usize, Failure>,
    /// The seed and the figures of each run of a fleet scenario, keyed by the index of the run.
    pub benchmarks: BTreeMap<usize, (u64, FleetReport)>,
    pub coverage: Coverage,
}

impl Summary {
    pub fn new(first_seed: u64) -> Self {
        Self { first_seed, ..Self::default() }
    }

    pub fn add_report(
        &mut self,
        index: usize,
        seed: u64,
        report: RunReport,
        get_command: impl FnOnce() -> String,
    ) {
        self.run_count += 1;
        self.trace_hash = self.trace_hash.wrapping_add(report.trace_hash.wrapping_mul(2 * index as u64 + 1));
        self.event_count += report.event_count;
        self.operation_count += report.operation_count;
        self.simulated_time += report.end_time;
        self.coverage.add_run(report.probe_counts);
        self.benchmarks.extend(report.benchmark.map(|benchmark| (index, (seed, benchmark))));
        if let Some(violation) = report.violation {
            self.failures.insert(index, Failure { seed, violation, replay_command: get_command() });
        }
    }

    pub fn print_totals(&self, is_json: bool) {
        for Failure { seed, violation, replay_command } in self.failures.values() {
            println!("seed {seed}: {violation}\n  replay: {replay_command}");
        }
        self.benchmarks.values().for_each(|(seed, report)| println!("seed {seed}, simulated:\n{report}"));
        let simulated_seconds = self.simulated_time as f64 / SECOND as f64;
        let trace_hash = format!("{:016x}", self.trace_hash);
        if !is_json {
            println!(
                "{} runs, {} failed; {} operations and {} events in {simulated_seconds:.1} simulated seconds; \
                 {:.2} wall seconds; trace hash {trace_hash}",
                self.run_count,
                self.failures.len(),
                self.operation_count,
                self.event_count,
                self.wall_seconds,
            );
            return;
        }
        let describe_benchmark = |(seed, report): &(u64, FleetReport)| {
            serde_json::json!({
                "seed": seed,
                "summary": report.measurement.compute_summary(),
                "notes": report.notes,
                "figures": report.figures,
            })
        };
        let totals = serde_json::json!({
            "seed": self.first_seed,
            "seeds": self.run_count,
            "trace_hash": trace_hash,
            "violations": self.failures.values().collect::<Vec<_>>(),
            "operations": self.operation_count,
            "events": self.event_count,
            "simulated_seconds": simulated_seconds,
            "wall_seconds": self.wall_seconds,
            "probes": self.coverage,
            "benchmarks": self.benchmarks.values().map(describe_benchmark).collect::<Vec<_>>(),
        });
        println!("{totals}");
    }
}
