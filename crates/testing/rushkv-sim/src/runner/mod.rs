//! The `sim` command: runs seeds across cores, and explains and shrinks the failures.
//!
//! This is the only part of the crate that uses processes, threads, files and the system clock.

mod coverage;
mod pool;
mod shrink;
mod summary;

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, bail};
use pool::{Task, run_plans, run_task};
use summary::Summary;

use crate::plan::Plan;
use crate::report::{RunReport, Violation, ViolationKind};
use crate::scenarios::{FleetOptions, Scenario, format_value};
use crate::trace::{Recording, TraceLine};

/// The number of lines of the timeline that is printed without `--timeline`.
const TIMELINE_TAIL_LENGTH: usize = 60;

/// The arguments of `rushkv sim`.
#[derive(Debug, clap::Args)]
pub struct SimArguments {
    /// The generator that turns a seed into a plan.
    #[arg(long, value_enum, default_value = "swarm")]
    scenario: Scenario,
    /// The first seed.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of consecutive seeds. With --plan, the plan is repeated with different latencies.
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// Runs a saved plan instead of generating one.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["seed", "scenario", "FleetOptions"])]
    plan: Option<PathBuf>,
    /// Saves the first failing plan, after shrinking, or else the first plan.
    #[arg(long, value_name = "FILE")]
    save_plan: Option<PathBuf>,
    /// Reduces the first failing plan to a short fault schedule.
    #[arg(long)]
    shrink: bool,
    /// Prints the whole timeline of the first failing plan, or else of the first plan.
    #[arg(long)]
    timeline: bool,
    /// Runs each plan in two processes, and names the first event that differs.
    #[arg(long)]
    check_determinism: bool,
    /// Prints the coverage of the probes, and fails if a required one was never hit.
    #[arg(long)]
    check_probes: bool,
    #[command(flatten)]
    fleet: FleetOptions,
    /// Writes the latency over time and the load per server of the first run of a fleet scenario.
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Starts no further seed after this many have failed.
    #[arg(long, value_name = "COUNT", default_value_t = 10)]
    max_failures: usize,
    /// The number of worker processes. The default is the number of cores.
    #[arg(long, value_name = "COUNT")]
    jobs: Option<std::num::NonZeroUsize>,
    /// Prints the summary as one JSON object on the last line.
    #[arg(long)]
    json: bool,
    /// Runs as a worker process.
    #[arg(long, hide = true)]
    worker: bool,
}

impl SimArguments {
    fn get_worker_count(&self) -> usize {
        self.jobs.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }

    fn format_replay_command(&self, index: usize) -> String {
        let selection = match &self.plan {
            Some(path) => format!("--plan {} --seeds {}", path.display(), index + 1),
            None => format!(
                "--scenario {} --seed {}",
                format_value(self.scenario),
                self.seed.wrapping_add(index as u64)
            ),
        };
        format!("rushkv sim {selection}{} --timeline", self.fleet.format_arguments())
    }
}

/// Runs the `sim` command. Returns an error after printing the summary if any check failed.
pub fn run_command(arguments: &SimArguments) -> anyhow::Result<()> {
    if arguments.worker {
        return pool::serve_tasks();
    }
    let saved_plan = arguments.plan.as_ref().map(|path| {
        let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
        let plan = text.and_then(|text| Plan::parse_json(&text)).map_err(anyhow::Error::msg);
        plan.with_context(|| format!("cannot load the plan {}", path.display()))
    });
    let saved_plan = saved_plan.transpose()?;
    let create_plan = |index: u64| match &saved_plan {
        Some(plan) => Plan { seed: plan.seed.wrapping_add(index), ..plan.clone() },
        None => arguments.scenario.create_plan(arguments.seed.wrapping_add(index), &arguments.fleet),
    };
    let summary = run_seeds(arguments, create_plan(0).seed, (0..arguments.seeds).map(create_plan))?;
    let first_failure = summary.failures.first_key_value();
    let plan = create_plan(first_failure.map_or(0, |(&index, _)| index as u64));
    explain_plan(arguments, plan, first_failure.map(|(_, failure)| &failure.violation))?;
    let missing_probes = if arguments.check_probes { summary.coverage.print_table() } else { Vec::new() };
    summary.print_totals(arguments.json);
    if let Some(path) = &arguments.html {
        write_html_report(path, &create_plan(0), &summary)?;
    }
    if !summary.failures.is_empty() {
        bail!("{} of {} runs found a violation", summary.failures.len(), summary.run_count);
    }
    if !missing_probes.is_empty() {
        bail!("required probes were never hit: {}", missing_probes.join(", "));
    }
    Ok(())
}

fn write_html_report(path: &Path, plan: &Plan, summary: &Summary) -> anyhow::Result<()> {
    let (benchmark, (_, report)) = (plan.benchmark.as_ref().zip(summary.benchmarks.get(&0)))
        .context("--html needs a fleet scenario whose first run finishes")?;
    let title = format!("Simulated: {}, seed {}", format_value(benchmark.scenario), plan.seed);
    let html = report.format_html(&title, summary.failures.get(&0).map(|failure| &failure.violation));
    std::fs::write(path, html).with_context(|| format!("cannot write {}", path.display()))
}

fn run_seeds(
    arguments: &SimArguments,
    first_seed: u64,
    plans: impl Iterator<Item = Plan> + Send,
) -> anyhow::Result<Summary> {
    let start = Instant::now();
    let mut summary = Summary::new(first_seed);
    let shows_progress = std::io::stderr().is_terminal() && arguments.seeds > 1;
    run_plans(arguments.get_worker_count(), plans, |index, plan, mut report| {
        if arguments.check_determinism && report.violation.is_none() {
            report.violation = check_determinism(&plan, &report);
        }
        if let Some(violation) = report.violation.as_ref().filter(|_| arguments.seeds > 1) {
            eprintln!("\rseed {} failed: {:?}", plan.seed, violation.kind);
        }
        summary.add_report(index, plan.seed, report, || arguments.format_replay_command(index));
        if shows_progress && (summary.run_count.is_multiple_of(16) || summary.run_count == arguments.seeds) {
            eprint!(
                "\r{} of {} runs, {} failed ",
                summary.run_count,
                arguments.seeds,
                summary.failures.len()
            );
        }
        summary.failures.len() < arguments.max_failures
    })?;
    if shows_progress {
        eprintln!();
    }
    summary.wall_seconds = start.elapsed().as_secs_f64();
    Ok(summary)
}

/// Repeats `plan` in new processes and compares the traces.
fn check_determinism(plan: &Plan, first_report: &RunReport) -> Option<Violation> {
    let repeat_run = |recording| run_task(&Task { plan: plan.clone(), recording });
    let find_difference = || -> anyhow::Result<Option<String>> {
        if repeat_run(Recording::Nothing)?.trace_hash == first_report.trace_hash {
            return Ok(None);
        }
        let (first, second) = (repeat_run(Recording::Events)?, repeat_run(Recording::Events)?);
        let fallback = "the trace hashes differ, but two recorded runs in new processes agree";
        Ok(Some(
            describe_first_difference(&first.lines, &second.lines).unwrap_or_else(|| fallback.to_owned()),
        ))
    };
    let message =
        find_difference().unwrap_or_else(|error| Some(format!("cannot repeat the run: {error:#}")))?;
    Some(Violation::new(ViolationKind::Nondeterminism, None, message))
}

fn describe_first_difference(first: &[TraceLine], second: &[TraceLine]) -> Option<String> {
    let index = (0..first.len().max(second.len())).find(|&index| first.get(index) != second.get(index))?;
    let describe = |lines: &[TraceLine]| lines.get(index).map_or("the end".to_owned(), ToString::to_string);
    Some(format!("event {index} differs:\n  {}\n  {}", describe(first), describe(second)))
}

/// Shrinks, saves and prints the timeline of `plan`, as far as the arguments ask for it.
fn explain_plan(
    arguments: &SimArguments,
    mut plan: Plan,
    violation: Option<&Violation>,
) -> anyhow::Result<()> {
    if let Some(violation) = violation.filter(|_| arguments.shrink) {
        let fault_count = plan.faults.len();
        plan = shrink::shrink_plan(plan, |plans| find_same_failure(arguments, plans, violation))?;
        println!("shrunk {fault_count} faults to {}:\n{}", plan.faults.len(), plan.format_json());
    }
    if let Some(path) = &arguments.save_plan {
        std::fs::write(path, plan.format_json())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    if !arguments.timeline
        && (violation.is_none() || ((arguments.seeds > 1 || plan.benchmark.is_some()) && !arguments.shrink))
    {
        return Ok(());
    }
    let mut report = run_task(&Task { plan, recording: Recording::Timeline })?;
    if let Some(partition) = report.violation.as_ref().and_then(|violation| violation.partition) {
        report.lines.retain(|line| line.partition.is_none_or(|other| other == partition));
    }
    let skip_count =
        if arguments.timeline { 0 } else { report.lines.len().saturating_sub(TIMELINE_TAIL_LENGTH) };
    report.lines[skip_count..].iter().for_each(|line| println!("{line}"));
    report.violation.inspect(|violation| println!("{violation}\n"));
    Ok(())
}

fn find_same_failure(
    arguments: &SimArguments,
    plans: Vec<Plan>,
    expected: &Violation,
) -> anyhow::Result<Option<Plan>> {
    let mut failures = Vec::new();
    run_plans(arguments.get_worker_count(), plans.into_iter(), |index, plan, report| {
        if report.violation.is_some_and(|violation| violation.get_signature() == expected.get_signature()) {
            failures.push((index, plan));
        }
        failures.is_empty()
    })?;
    Ok(failures.into_iter().min_by_key(|(index, _)| *index).map(|(_, plan)| plan))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_differing_event_is_named() {
        let create_line = |text: &str| TraceLine {
            time: 5,
            source: "server-1".to_owned(),
            partition: None,
            text: text.to_owned(),
        };
        let (first, second) = (["a", "b", "c"].map(create_line), ["a", "x", "y"].map(create_line));
        let message = describe_first_difference(&first, &second).unwrap();
        assert!(message.starts_with("event 1 differs") && message.ends_with(" x"), "{message}");
        assert!(describe_first_difference(&first, &first[..2]).unwrap().ends_with("the end"));
        assert_eq!(describe_first_difference(&first, &first), None);
    }
}
