//! The result of a run: its file format, merging, and the text, JSON and HTML reports.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use rushkv_check::history::{CheckReport, CheckSettings, History, Operation, check_history};
use rushkv_check::report::{
    LatencyHistogram, Marker, Measurement, Percentiles, Summary, Verdict, render_html,
};
use rushkv_check::workload::ReplyError;
use rushkv_types::{Duration, WallTime};
use serde::{Deserialize, Serialize};

use super::parse_seconds;

const FORMAT_VERSION: u32 = 3;
/// Further distinct error texts are counted, but not listed.
const MAX_ERROR_TEXT_COUNT: usize = 6;

/// The forms in which a result is reported.
#[derive(clap::Args)]
pub struct ReportOptions {
    /// Prints the result as one JSON object.
    #[arg(long)]
    pub(super) json: bool,
    /// Writes a self-contained report: latency over time, and load per server.
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Writes throughput, latency and the longest outage of each interval as CSV.
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
    /// Events to mark in the report, one `UNIX_SECONDS text` per line. The file is read after the run.
    #[arg(long, value_name = "FILE", requires = "html")]
    markers: Option<PathBuf>,
    /// The largest difference between the servers' wall clocks, for the history check of expiry.
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "0.05")]
    expiry_tolerance: Duration,
}

/// The arguments of `rushkv bench merge`.
#[derive(clap::Args)]
pub struct MergeArguments {
    /// The `--output` files of one run.
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// The largest difference between the clocks of two load machines, for the history check.
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "0.01")]
    clock_error: Duration,
    #[command(flatten)]
    report: ReportOptions,
}

/// What one thread, one machine or a whole run observed.
#[derive(Default, Serialize, Deserialize)]
pub struct RunResult {
    format_version: u32,
    workload: String,
    protocol: String,
    pub partition_count: u32,
    /// The machines that this result covers.
    pub machine_indexes: Vec<u16>,
    pub machine_count: u16,
    pub measurement: Measurement,
    /// The time from the scheduled send time to the submission of each request.
    pub scheduling_lag: LatencyHistogram,
    /// The client's counts of events, including the warm-up.
    pub client_counts: BTreeMap<String, u64>,
    /// Includes the warm-up.
    wrong_count: u64,
    errors: BTreeMap<String, u64>,
    pub history: Option<Vec<Operation>>,
}

/// The output of `--json`.
#[derive(Serialize)]
struct JsonReport<'a> {
    workload: &'a str,
    protocol: &'a str,
    start_time_ms: WallTime,
    #[serde(flatten)]
    summary: Summary,
    wrong_count: u64,
    retry_count: u64,
    client_counts: &'a BTreeMap<String, u64>,
    scheduling_lag: Percentiles,
    errors: &'a BTreeMap<String, u64>,
    history: Option<&'a CheckReport>,
}

/// Runs `rushkv bench merge`.
pub fn merge_files(arguments: &MergeArguments) -> anyhow::Result<()> {
    let read_result = |path: &PathBuf| {
        RunResult::read_file(path).with_context(|| format!("cannot read the result file {}", path.display()))
    };
    let result =
        RunResult::merge_results(arguments.files.iter().map(read_result).collect::<Result<_, _>>()?)?;
    let distinct_count = result.machine_indexes.iter().collect::<BTreeSet<_>>().len();
    let has_repeated_index = distinct_count < result.machine_indexes.len();
    ensure!(!has_repeated_index, "two files have the same --machine-index: {:?}", result.machine_indexes);
    let is_complete = result.is_complete();
    result.print_report(&arguments.report, arguments.clock_error)?;
    ensure!(is_complete, "the results of some machines are missing, so the report is partial");
    Ok(())
}

impl RunResult {
    /// Creates an empty result.
    pub fn new(workload: &str, protocol: &str, partition_count: u32) -> Self {
        let (workload, protocol) = (workload.to_owned(), protocol.to_owned());
        Self { format_version: FORMAT_VERSION, workload, protocol, partition_count, ..Self::default() }
    }

    /// Counts a failed request or a wrong reply.
    #[cold]
    pub fn record_error(&mut self, error: &ReplyError) {
        if let ReplyError::Failed(text) = error
            && let Some(count) = self.errors.get_mut(text)
        {
            return *count += 1;
        }
        let is_wrong = matches!(error, ReplyError::Wrong(_));
        self.wrong_count += u64::from(is_wrong);
        self.count_error_text(error.to_string(), 1);
    }

    /// Lists a few texts of failures and, separately so that failures cannot hide them, of wrong replies.
    fn count_error_text(&mut self, text: String, count: u64) {
        let is_wrong = |text: &str| text.starts_with("wrong reply");
        let listed_count = self.errors.keys().filter(|listed| is_wrong(listed) == is_wrong(&text)).count();
        let is_listed = listed_count < MAX_ERROR_TEXT_COUNT || self.errors.contains_key(&text);
        *self.errors.entry(if is_listed { text } else { "other errors".to_owned() }).or_default() += count;
    }

    /// Combines the results of concurrent threads or machines.
    pub fn merge_results(results: Vec<Self>) -> anyhow::Result<Self> {
        let mut results = results.into_iter();
        let mut merged = results.next().context("there is no result")?;
        for result in results {
            let (first_name, second_name) = (&merged.workload, &result.workload);
            ensure!(first_name == second_name, "the workloads differ: {first_name} and {second_name}");
            merged.measurement.merge_measurement(result.measurement).map_err(|error| anyhow!(error))?;
            merged.scheduling_lag.merge_histogram(&result.scheduling_lag);
            merged.machine_indexes.extend(result.machine_indexes);
            for (name, count) in result.client_counts {
                *merged.client_counts.entry(name).or_default() += count;
            }
            merged.wrong_count += result.wrong_count;
            for (text, count) in result.errors {
                merged.count_error_text(text, count);
            }
            if let Some(operations) = result.history {
                merged.history.get_or_insert_default().extend(operations);
            }
        }
        Ok(merged)
    }

    /// Stores the result for `bench merge`.
    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        let write_json = || {
            let mut writer = BufWriter::new(File::create(path)?);
            serde_json::to_writer(&mut writer, self)?;
            writer.flush()
        };
        write_json().with_context(|| format!("cannot write {}", path.display()))
    }

    fn read_file(path: &Path) -> anyhow::Result<Self> {
        let result: Self = serde_json::from_slice(&fs::read(path)?)?;
        let version = result.format_version;
        ensure!(version == FORMAT_VERSION, "format_version is {version}, expected {FORMAT_VERSION}");
        Ok(result)
    }

    fn is_complete(&self) -> bool {
        self.machine_indexes.len() >= usize::from(self.machine_count)
    }

    fn check_replies(&self, summary: &Summary, check: Option<&CheckReport>) -> anyhow::Result<()> {
        ensure!(self.wrong_count == 0, "{} replies were wrong", self.wrong_count);
        ensure!(check.is_none_or(|check| check.violations.is_empty()), "the recorded history has violations");
        ensure!(summary.achieved_ops_per_s > 0.0 || self.errors.is_empty(), "no request succeeded");
        Ok(())
    }

    /// Checks the history, prints the report, and returns an error if any reply was wrong.
    pub fn print_report(mut self, options: &ReportOptions, clock_error: Duration) -> anyhow::Result<()> {
        let (partition_count, expiry_tolerance) = (self.partition_count, options.expiry_tolerance);
        let settings = CheckSettings { partition_count, clock_error, expiry_tolerance, ..Default::default() };
        // Machines share the recorded keys, so a part of the history cannot be checked alone.
        let history = self.history.take().filter(|_| self.is_complete());
        let check = history.map(|operations| check_history(&History { operations }, &settings));
        let summary = self.measurement.compute_summary();
        let notes = self.build_notes(check.as_ref());
        if options.json {
            let report = JsonReport {
                workload: &self.workload,
                protocol: &self.protocol,
                start_time_ms: self.measurement.start_time,
                summary,
                wrong_count: self.wrong_count,
                retry_count: self.client_counts.get("retries").copied().unwrap_or(0),
                client_counts: &self.client_counts,
                scheduling_lag: self.scheduling_lag.compute_percentiles(),
                errors: &self.errors,
                history: check.as_ref(),
            };
            println!("{}", serde_json::to_string(&report)?);
        } else {
            println!("{summary}\n{}", notes.join("\n"));
        }
        if let Some(path) = &options.timeline {
            fs::write(path, self.measurement.format_timeline())
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let result = self.check_replies(&summary, check.as_ref());
        if let Some(path) = &options.html {
            let markers =
                options.markers.as_deref().map(|path| read_markers(path, self.measurement.start_time));
            let title = format!("Workload {}, {} protocol", self.workload, self.protocol);
            let verdict = match &result {
                Ok(()) => {
                    Verdict::Passed("no reply was wrong. Latency is not part of this verdict".to_owned())
                }
                Err(error) => Verdict::Failed(error.to_string()),
            };
            let page = render_html(
                &title,
                &verdict,
                &notes,
                &self.measurement,
                &markers.transpose()?.unwrap_or_default(),
            );
            fs::write(path, page).with_context(|| format!("cannot write {}", path.display()))?;
        }
        result
    }

    fn build_notes(&self, check: Option<&CheckReport>) -> Vec<String> {
        let format_count = |(name, count): (&String, _)| format!(", {}: {count}", name.replace('_', " "));
        let client_counts: String = self.client_counts.iter().map(format_count).collect();
        let mut notes = vec![
            format!("wrong replies: {}{client_counts}", self.wrong_count),
            format!("scheduling lag of the generator: {}", self.scheduling_lag.compute_percentiles()),
        ];
        notes.extend(self.errors.iter().map(|(text, count)| format!("{count} times: {text}")));
        if let Some(CheckReport { violations, completed_count, uncertain_count, .. }) = check {
            let violation_count = violations.len();
            notes.push(format!(
                "history: {completed_count} completed, {uncertain_count} uncertain, {violation_count} violations"
            ));
            notes.extend(violations.iter().map(ToString::to_string));
        }
        notes
    }
}

fn read_markers(path: &Path, start_time: WallTime) -> anyhow::Result<Vec<Marker>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse_line = |line: &str| {
        let (seconds, label) = line.trim().split_once(' ').unwrap_or((line, ""));
        let time = parse_seconds(seconds)
            .with_context(|| format!("{}: expected `UNIX_SECONDS text`, found `{line}`", path.display()))?;
        Ok(Marker { time_s: time.as_secs_f64() - start_time as f64 / 1000.0, label: label.to_owned() })
    };
    text.lines().filter(|line| !line.trim().is_empty()).map(parse_line).collect()
}
