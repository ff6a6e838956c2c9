//! `rushkv bench`: an open-loop load generator that validates every reply.
//!
//! Each worker thread owns a request stream, a client state machine and its sockets, and shares nothing but
//! progress counters. Arrivals are Poisson and never wait for replies. Latency counts from the scheduled
//! send time, so a stall of the cluster or of the generator shows in full; the generator's own share is
//! reported as scheduling lag.

#[macro_use]
extern crate rushkv_cli_support;

mod echo;
mod floor;
mod load_client;
mod progress;
mod results;
mod sockets;
mod stock;
mod worker;

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::thread;

use anyhow::{Context, ensure};
use rushkv_chaos::{Recorder, RecorderSettings};
use rushkv_check::workload::{Generator, KEY_PREFIX, Preloader, Workload};
use rushkv_client::{
    ClientConfig, ClientCore, ClientOptions, ClientSettings, ReadOptions, ReferralPolicy, draw_client_seed,
};
use rushkv_types::{Duration, Instant, WallTime};

use self::load_client::LoadClient;
use self::progress::Progress;
use self::results::{MergeArguments, ReportOptions, RunResult};
use self::stock::{StockClient, StockOptions};
use self::worker::{Schedule, Worker};

/// The rate that one worker thread generates with capacity to spare.
const RATE_PER_THREAD: u64 = 150_000;
/// The same without pipelining, where each request costs two system calls and a wake-up of the server.
const UNPIPELINED_RATE_PER_THREAD: u64 = 15_000;
/// The default of `--max-waiting` holds the arrivals of a stall of this length, and has a lower bound.
const TOLERATED_STALL_S: u64 = 3;
const MIN_DEFAULT_MAX_WAITING: u64 = 500_000;
/// The time that worker threads get to start before the first arrival.
const START_DELAY: Duration = Duration::from_millis(50);

/// The arguments of `rushkv bench`.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct BenchArguments {
    #[command(subcommand)]
    tool: Option<Tool>,
    #[command(flatten)]
    client: ClientOptions,
    /// The workload file, such as workloads/peak.json.
    #[arg(long, value_name = "FILE", required = true)]
    workload: Option<PathBuf>,
    /// Operations per second from this process [default: from the workload file].
    #[arg(long, value_name = "N")]
    rate: Option<NonZeroU64>,
    /// The measured time; 0 only preloads [default: from the workload file].
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    duration: Option<Duration>,
    /// Unmeasured load before the measured time.
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "0")]
    warmup: Duration,
    /// Writes every key first. A missing key then counts as a wrong reply.
    #[arg(long)]
    preload: bool,
    /// Counts a missing key as a wrong reply, because an earlier run has just preloaded the keys.
    #[arg(long, conflicts_with = "preload")]
    preloaded: bool,
    /// Worker threads [default: one per 150,000 ops/s, or per 15,000 with --pipeline 1].
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The least time between two batches of one thread. The delay counts as latency.
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 100)]
    batch_interval: u16,
    /// The most unfinished requests, at least 2,048 per thread. Further arrivals fail at once, which bounds the
    /// backlog under overload [default: the arrivals of 3 s, and at least 500,000].
    #[arg(long, value_name = "N")]
    max_waiting: Option<NonZeroUsize>,
    /// Overrides the seed of the workload file.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Additional operations per second on a few contended keys, recorded and checked for linearizability.
    #[arg(long, value_name = "N", conflicts_with = "stock")]
    history_rate: Option<NonZeroU64>,
    /// Replaces the progress lines with a line in this file every 5 ms: the Unix time, the totals of succeeded,
    /// failed and slow requests, and the longest read and write since the previous line, in milliseconds.
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    #[command(flatten)]
    report: ReportOptions,
    #[command(flatten)]
    reads: ReadOptions,
    #[command(flatten, next_help_heading = "Plain Redis protocol")]
    stock: StockOptions,
    #[command(flatten, next_help_heading = "Several load machines")]
    fleet: FleetOptions,
}

#[derive(clap::Args)]
struct FleetOptions {
    /// The index of this process among the load generators. It selects the request streams and preloaded keys.
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    machine_index: u16,
    /// The number of load generators.
    #[arg(long, value_name = "N", default_value_t = 1)]
    machine_count: u16,
    /// The Unix time at which the load, including its warm-up, starts.
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    start_at: Option<Duration>,
    /// Writes histograms, timelines and the history to a file for `bench merge`.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Tool {
    /// Combines and checks the `--output` files of several load machines.
    Merge(MergeArguments),
    /// Measures bare round trips and fsyncs: the least latency that this hardware allows.
    Floor(floor::FloorArguments),
    /// Answers the round trips of `bench floor` until it is stopped.
    Echo(echo::EchoArguments),
}

fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    let seconds: f64 = text.parse()?;
    ensure!((0.0..1e10).contains(&seconds), "the value must be at least 0 and below 1e10");
    Ok(Duration::from_secs_f64(seconds))
}

/// Monotonic time as nanoseconds since the Unix epoch, so that machines with synchronized clocks agree.
#[derive(Clone, Copy)]
struct Clock {
    origin: std::time::Instant,
    origin_time: Instant,
}

impl Clock {
    fn start() -> Self {
        let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { origin: std::time::Instant::now(), origin_time: Instant::ZERO + unix_time }
    }

    #[inline]
    fn read_time(&self) -> Instant {
        self.origin_time + self.origin.elapsed()
    }
}

fn convert_to_wall_time(time: Instant) -> WallTime {
    time.0 / 1_000_000
}

/// Runs the benchmark or one of its tools.
pub fn run_bench(arguments: BenchArguments) -> anyhow::Result<()> {
    rushkv_runtime::raise_file_limit();
    let path = match (&arguments.tool, &arguments.workload) {
        (Some(Tool::Merge(arguments)), _) => return results::merge_files(arguments),
        (Some(Tool::Floor(arguments)), _) => return floor::measure_floor(arguments),
        (Some(Tool::Echo(arguments)), _) => return echo::serve_echo(arguments),
        (None, path) => path.as_ref().context("--workload is required")?,
    };
    let FleetOptions { machine_index, machine_count, .. } = arguments.fleet;
    ensure!(machine_index < machine_count, "--machine-index {machine_index} is not below {machine_count}");
    let text =
        rushkv_system::read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut workload = Workload::parse_json(&text).with_context(|| path.display().to_string())?;
    workload.seed = arguments.seed.unwrap_or(workload.seed);
    let rate = arguments.rate.map_or(workload.rate_ops_per_s, NonZeroU64::get);
    let rate_per_thread =
        if arguments.stock.is_pipelined() { RATE_PER_THREAD } else { UNPIPELINED_RATE_PER_THREAD };
    let default_thread_count =
        (rate.div_ceil(rate_per_thread) as usize).min(thread::available_parallelism()?.get());
    let mut config = arguments.client.load_config()?;
    // The load stands for an application.
    config.settings.referral_policy = ReferralPolicy::Follow;
    arguments.reads.apply_options(&mut config.settings);
    let run = Run {
        config,
        duration: arguments.duration.unwrap_or(Duration::from_secs(workload.duration_s)),
        thread_count: arguments.threads.map_or(default_thread_count, NonZeroUsize::get),
        clock: Clock::start(),
        arguments: &arguments,
        workload,
        rate,
    };
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(run.config.discover_cluster())?;
    let default_max_waiting = rate.saturating_mul(TOLERATED_STALL_S).max(MIN_DEFAULT_MAX_WAITING) as usize;
    let max_waiting = arguments.max_waiting.map_or(default_max_waiting, NonZeroUsize::get);
    let max_call_count = max_waiting.div_ceil(run.thread_count).max(worker::MAX_PRELOAD_CALLS);
    let settings = ClientSettings { max_call_count, ..run.config.settings.clone() };
    let result = if arguments.stock.stock {
        run.execute_phases(|| StockClient::new(settings.clone(), &arguments.stock, run.thread_count))?
    } else {
        run.execute_phases(|| ClientCore::new(settings.clone(), draw_client_seed()))?
    };
    let Some(result) = result else {
        if arguments.report.json {
            println!("{}", serde_json::json!({"workload": run.workload.name, "duration_s": 0}));
        }
        return Ok(());
    };
    if let Some(path) = &arguments.fleet.output {
        result.write_file(path)?;
    }
    result.print_report(&arguments.report, Duration::ZERO)
}

/// The resolved parameters of one run.
struct Run<'a> {
    arguments: &'a BenchArguments,
    config: ClientConfig,
    workload: Workload,
    rate: u64,
    duration: Duration,
    thread_count: usize,
    clock: Clock,
}

impl Run<'_> {
    /// Connects, preloads and generates the load. Returns `None` if there is no measured time.
    fn execute_phases<C: LoadClient>(
        &self,
        create_client: impl Fn() -> C,
    ) -> anyhow::Result<Option<RunResult>> {
        let create_worker = |_| Worker::new(create_client(), &self.config, &self.workload, self.clock);
        let mut workers = (0..self.thread_count).map(create_worker).collect::<Result<Vec<_>, _>>()?;
        self.run_workers(&mut workers, None, |worker, _, _| worker.wait_until_ready())?;
        let preload_time = convert_to_wall_time(self.clock.read_time());
        let FleetOptions { machine_index, machine_count, .. } = self.arguments.fleet;
        if self.arguments.preload {
            let total_count = Preloader::count_operations(&self.workload) / u64::from(machine_count);
            let progress = Progress::for_preload(self.thread_count, total_count);
            self.run_workers(&mut workers, Some(&progress), |worker, thread_index, counters| {
                let stream_index = thread_index * u64::from(machine_count) + u64::from(machine_index);
                let stream_count = self.thread_count as u64 * u64::from(machine_count);
                worker.preload_keys(Preloader::new(&self.workload, stream_index, stream_count), counters)
            })?;
        }
        if self.duration.is_zero() {
            return Ok(None);
        }
        // With several machines, the keys that the others preload may not exist yet.
        let are_keys_present = self.arguments.preloaded || (self.arguments.preload && machine_count == 1);
        self.generate_load(&mut workers, are_keys_present.then_some(preload_time)).map(Some)
    }

    fn generate_load<C: LoadClient>(
        &self,
        workers: &mut [Worker<'_, C>],
        preload_time: Option<WallTime>,
    ) -> anyhow::Result<RunResult> {
        let FleetOptions { machine_index, machine_count, start_at, .. } = self.arguments.fleet;
        let now = self.clock.read_time();
        let start = start_at.map_or(now + START_DELAY, |unix_time| Instant::ZERO + unix_time);
        ensure!(start >= now, "--start-at passed {:.1?} before this process was ready", now - start);
        let schedule = Schedule {
            start,
            measurement_start: start + self.arguments.warmup,
            end: start + self.arguments.warmup + self.duration,
            batch_interval: Duration::from_micros(self.arguments.batch_interval.into()),
        };
        let progress = Progress::for_load(self.thread_count, schedule.measurement_start);
        let recorder =
            self.arguments.history_rate.map(|rate| self.start_recorder(rate, start)).transpose()?;
        let thread_results =
            self.run_workers(workers, Some(&progress), |worker, thread_index, counters| {
                let stream_index = u64::from(machine_index) << 32 | thread_index;
                let thread_rate = self.rate as f64 / self.thread_count as f64;
                let generator = Generator::new(&self.workload, stream_index, thread_rate, preload_time);
                worker.generate_load(generator, schedule, counters)
            })?;
        let mut result = RunResult::merge_results(thread_results)?;
        (result.machine_indexes, result.machine_count) = (vec![machine_index], machine_count);
        result.history = recorder.map(|recorder| recorder.finish_recording().history.operations);
        Ok(result)
    }

    /// Starts the recorded clients. Machines with the same `start` use the same keys, so the merged history
    /// also checks that a write acknowledged to one machine is visible to the others.
    fn start_recorder(&self, rate: NonZeroU64, start: Instant) -> anyhow::Result<Recorder> {
        let mut settings = RecorderSettings::new(self.config.clone(), self.workload.seed);
        settings.generator.namespace = format!("{KEY_PREFIX}history{}", convert_to_wall_time(start));
        settings.generator.start_time = start.0;
        // This keeps the contention per hash key, and so the cost of the check, independent of the fleet.
        settings.generator.hash_key_count *= u64::from(self.arguments.fleet.machine_count);
        (settings.recorder_index, settings.rate) = (self.arguments.fleet.machine_index.into(), rate.get());
        Recorder::start(&settings)
    }

    /// Runs `task` for each worker on its own thread, and prints `progress` until all have finished.
    fn run_workers<'w, C: LoadClient, T: Send>(
        &self,
        workers: &mut [Worker<'w, C>],
        progress: Option<&Progress>,
        task: impl Fn(&mut Worker<'w, C>, u64, &progress::Counters) -> anyhow::Result<T> + Sync,
    ) -> anyhow::Result<Vec<T>> {
        let (task, unused_counters) = (&task, progress::Counters::default());
        let create_file = |path: &PathBuf| {
            std::fs::File::create(path).with_context(|| format!("cannot create {}", path.display()))
        };
        let trace_file = self.arguments.trace.as_ref().map(create_file).transpose()?;
        thread::scope(|scope| {
            let (running_sender, running_receiver) = std::sync::mpsc::channel();
            let mut threads = Vec::new();
            for (index, worker) in workers.iter_mut().enumerate() {
                let counters = progress.map_or(&unused_counters, |progress| progress.get_counters(index));
                let running_sender = running_sender.clone();
                threads.push(scope.spawn(move || {
                    let _running_sender = running_sender;
                    task(worker, index as u64, counters)
                }));
            }
            drop(running_sender);
            match (progress, trace_file) {
                (Some(progress), Some(file)) => progress
                    .trace_until_disconnected(self.clock, &running_receiver, file)
                    .context("cannot write the --trace file")?,
                (Some(progress), None) => progress.print_until_disconnected(self.clock, &running_receiver),
                (None, _) => {}
            }
            threads.into_iter().map(|thread| thread.join().expect("a worker thread panicked")).collect()
        })
    }
}
