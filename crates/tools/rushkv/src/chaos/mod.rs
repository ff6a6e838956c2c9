//! `rushkv chaos`: checks the promises on real processes.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rushkv_chaos::{
    ChaosReport, ChaosSettings, Cluster, ClusterSettings, Fault, FaultRecord, Recorder, RecorderSettings,
    Schedule, run_chaos,
};
use rushkv_check::history::{CheckSettings, History};
use rushkv_client::{ClientOptions, ReferralPolicy};

const LOCAL_HEADING: &str = "Local cluster";
const EXTERNAL_HEADING: &str = "Existing cluster (faults are injected from outside)";

/// The arguments of `rushkv chaos`.
#[derive(clap::Args)]
pub struct ChaosArguments {
    /// Determines the faults and the requests, but not their interleaving.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The time after which no further fault or request begins.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    duration: u64,
    /// The approximate number of requests per second. Each request is kept in memory.
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u64).range(100..=1_000_000))]
    rate: u64,
    /// The longest time for which a request of a native client may wait.
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    max_outage: u64,
    /// How much earlier or later than its TTL a key may expire.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 50)]
    expiry_tolerance: u32,
    /// The partition count of the local cluster [default: 64], or of the cluster that `--check` concerns.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=16_384))]
    partitions: Option<u32>,
    /// Prints the report as one JSON object on the last line.
    #[arg(long)]
    json: bool,

    /// The number of servers.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(3..=300))]
    #[arg(help_heading = LOCAL_HEADING)]
    servers: u16,
    /// The number of managers.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..=9))]
    #[arg(help_heading = LOCAL_HEADING)]
    managers: u16,
    /// The faults to draw from [default: all].
    #[arg(long, value_delimiter = ',', value_name = "FAULT,...", help_heading = LOCAL_HEADING)]
    #[arg(conflicts_with_all = ["address", "check"])]
    faults: Vec<Fault>,
    /// An option for every server, such as `memory=128MiB`. May be repeated.
    #[arg(long = "server-option", value_name = "NAME=VALUE", help_heading = LOCAL_HEADING)]
    #[arg(conflicts_with_all = ["address", "check"])]
    server_options: Vec<String>,
    /// A new directory for data and logs [default: a temporary one, kept only after a failure].
    #[arg(long, value_name = "DIR", help_heading = LOCAL_HEADING, conflicts_with_all = ["address", "check"])]
    data_dir: Option<PathBuf>,

    /// Records and checks against these servers instead of a local cluster. It writes keys called `{chaos...`.
    #[arg(long, value_delimiter = ',', value_name = "ADDR,...", help_heading = EXTERNAL_HEADING)]
    address: Vec<String>,
    /// A client directory made by `rushkv credentials`.
    #[arg(long, value_name = "DIR", requires = "address", help_heading = EXTERNAL_HEADING)]
    credentials: Option<PathBuf>,
    /// Writes the recorded history to this file.
    #[arg(long, value_name = "FILE", requires = "address", help_heading = EXTERNAL_HEADING)]
    history: Option<PathBuf>,
    /// Shares keys with the other recorders given this value, which is the Unix time at which they start.
    /// The history is then only written; pass the files of all recorders to `--check`.
    #[arg(long, value_name = "SECONDS", requires_all = ["history", "recorder_index"])]
    #[arg(help_heading = EXTERNAL_HEADING)]
    shared_start: Option<u32>,
    /// A number that differs between the recorders that share keys.
    #[arg(long, value_name = "N", requires = "shared_start", help_heading = EXTERNAL_HEADING)]
    recorder_index: Option<u32>,
    /// Merges and checks these history files, and records nothing.
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "partitions", conflicts_with = "address")]
    #[arg(help_heading = EXTERNAL_HEADING)]
    check: Vec<PathBuf>,
    /// The largest difference between the wall clocks of the machines that recorded the files.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 0, help_heading = EXTERNAL_HEADING)]
    clock_error: u32,
}

/// Runs the mode that `arguments` select, and fails if a promise was broken.
pub fn run_command(arguments: &ChaosArguments) -> Result<()> {
    let report = if !arguments.check.is_empty() {
        check_files(arguments)?
    } else if !arguments.address.is_empty() {
        record_external_cluster(arguments)?
    } else {
        run_local_cluster(arguments)?
    };
    for violation in &report.violations {
        println!("violation: {violation}");
    }
    println!(
        "{} faults; {} requests checked in {:.1} s ({} more refused or redirected, {} uncertain); \
         longest outage {:.3} s; {} violations",
        report.faults.len(),
        report.completed_count,
        report.check_seconds,
        report.failed_count,
        report.uncertain_count,
        report.longest_outage_seconds,
        report.violations.len(),
    );
    if arguments.json {
        println!("{}", serde_json::to_string(&report)?);
    }
    ensure!(report.violations.is_empty(), "the run has {} violations", report.violations.len());
    Ok(())
}

fn run_local_cluster(arguments: &ChaosArguments) -> Result<ChaosReport> {
    let create_temporary_path = || std::env::temp_dir().join(format!("rushkv-chaos-{}", std::process::id()));
    let directory = arguments.data_dir.clone().unwrap_or_else(create_temporary_path);
    // The run wipes nodes, so it must never adopt an existing cluster.
    fs::create_dir(&directory)
        .with_context(|| format!("cannot create the new directory {}", directory.display()))?;
    println!("seed {}; data and logs are in {}", arguments.seed, directory.display());
    let cluster_settings = ClusterSettings {
        server_count: arguments.servers,
        manager_count: arguments.managers,
        partition_count: arguments.partitions.unwrap_or(64),
        extra_arguments: arguments
            .server_options
            .iter()
            .map(|option| format!("--server-option={option}"))
            .collect(),
    };
    let settings = ChaosSettings {
        seed: arguments.seed,
        schedule: Schedule::Random(arguments.faults.clone(), Duration::from_secs(arguments.duration)),
        rate: arguments.rate,
        max_outage: Duration::from_secs(arguments.max_outage),
        expiry_tolerance: Duration::from_millis(arguments.expiry_tolerance.into()),
    };
    let mut cluster = Cluster::start(&std::env::current_exe()?, &directory, cluster_settings)?;
    let report = run_chaos(&mut cluster, &settings, &mut print_fault)?;
    drop(cluster);
    if report.violations.is_empty() && arguments.data_dir.is_none() {
        fs::remove_dir_all(directory)?;
    }
    Ok(report)
}

fn print_fault(record: &FaultRecord) {
    let FaultRecord { fault, nodes, started_at, fault_seconds, healing_seconds } = record;
    let (start_seconds, nodes) = (*started_at as f64 / 1e9, nodes.join(", "));
    println!(
        "{start_seconds:.3} {fault:?} ({nodes}) for {fault_seconds:.2} s; healthy {healing_seconds:.1} s later"
    );
}

fn record_external_cluster(arguments: &ChaosArguments) -> Result<ChaosReport> {
    let options = ClientOptions {
        addresses: arguments.address.clone(),
        cluster: None,
        credentials: arguments.credentials.clone(),
    };
    let mut settings = RecorderSettings::new(options.load_config()?, arguments.seed);
    // The recorder stands for an application.
    settings.client.settings.referral_policy = ReferralPolicy::Follow;
    let max_outage = Duration::from_secs(arguments.max_outage);
    settings.client.settings.call_timeout = max_outage.saturating_add(Duration::from_secs(5));
    settings.rate = arguments.rate;
    if let Some(start_seconds) = arguments.shared_start {
        settings.generator.namespace = format!("chaos{start_seconds}");
        settings.generator.start_time = u64::from(start_seconds) * 1_000_000_000;
        settings.recorder_index = arguments.recorder_index.unwrap_or_default().into();
    }
    let create_file =
        |path: &PathBuf| File::create(path).with_context(|| format!("cannot create {}", path.display()));
    let history_file = arguments.history.as_ref().map(create_file).transpose()?;

    let recorder = Recorder::start(&settings)?;
    for elapsed_seconds in 1..=arguments.duration {
        std::thread::sleep(Duration::from_secs(1));
        if elapsed_seconds % 10 == 0 {
            println!("{elapsed_seconds} s: {} requests", recorder.count_operations());
        }
    }
    let recording = recorder.finish_recording();
    if let Some(file) = history_file {
        recording.history.write_lines(BufWriter::new(file))?;
    }
    let partition_count = recording.partition_count.context("no server at `--address` answered")?;
    let mut report = ChaosReport::default();
    report.check_availability(&recording, max_outage);
    match arguments.shared_start {
        Some(_) => println!(
            "the history is unchecked; run `rushkv chaos --partitions {partition_count} --check FILE...`"
        ),
        None => report.check_history(&recording.history, &build_check_settings(arguments, partition_count)),
    }
    Ok(report)
}

fn check_files(arguments: &ChaosArguments) -> Result<ChaosReport> {
    let mut history = History::default();
    for path in &arguments.check {
        let part = File::open(path).and_then(|file| History::read_lines(BufReader::new(file)));
        history.merge_history(part.with_context(|| format!("cannot read {}", path.display()))?);
    }
    let partition_count = arguments.partitions.context("`--check` needs `--partitions`")?;
    let mut report = ChaosReport::default();
    report.check_history(&history, &build_check_settings(arguments, partition_count));
    Ok(report)
}

fn build_check_settings(arguments: &ChaosArguments, partition_count: u32) -> CheckSettings {
    CheckSettings {
        partition_count,
        clock_error: Duration::from_millis(arguments.clock_error.into()),
        expiry_tolerance: Duration::from_millis(arguments.expiry_tolerance.into()),
        ..CheckSettings::default()
    }
}
