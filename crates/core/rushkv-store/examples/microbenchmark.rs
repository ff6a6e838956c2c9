//! Measures the store alone, on one thread, with all data cached: a workload's requests, their commits and their
//! checkpoints, and then appends and page reads on a small and a large inbox.
//!
//! Usage: `cargo run --release -p rushkv-store --example microbenchmark -- workloads/peak.json`

#[path = "../src/tests/host.rs"]
mod host;

use std::time::Duration;

use host::TestHost;
use rushkv_check::workload::{Generator, Preloader, Workload};
use rushkv_commands::{Request, RequestBody, resolve_command};
use rushkv_resp::{Protocol, encode_request, split_arguments};
use rushkv_store::{Call, MemoryEngine, Outcome, Store, StoreSettings, UnappliedEntries, apply_payloads};
use rushkv_types::storage::{PartWriter, TOMBSTONE_BUDGET_BYTES, WriteBatch};
use rushkv_types::{PartitionId, ReplicaId, Version};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WALL_TIME: u64 = 1_800_000_000_000;
/// The number of requests between two commits.
const TURN_REQUESTS: usize = 200;

struct Benchmark {
    store: Store,
    version: Version,
    reply: Vec<u8>,
    payload_bytes: Vec<u8>,
    payload_ends: Vec<usize>,
    turn_times: Vec<Duration>,
}

impl Benchmark {
    fn new() -> Self {
        // No job runs, so every commit must happen on this thread.
        let settings = StoreSettings {
            memory_bytes: usize::MAX / 2,
            max_inline_work: u64::MAX,
            ..StoreSettings::default()
        };
        let mut store = Store::new(settings, 1);
        let mut host = TestHost::default();
        let entries = UnappliedEntries {
            replica: ReplicaId(1),
            applied_version: Version::NONE,
            last_version: Version::NONE,
            payloads: Box::new(|_| {}),
        };
        store.promote_partition(&mut host, PartitionId(0), entries);
        let output = host.run_job(0, &MemoryEngine::new());
        store.handle_job(&mut host, output);
        let (reply, payload_bytes, payload_ends, turn_times) = Default::default();
        Self { store, version: Version::NONE, reply, payload_bytes, payload_ends, turn_times }
    }

    /// Parses, executes and commits RESP requests. Returns the nanoseconds per request.
    fn run_requests(&mut self, frames: &[Vec<u8>]) -> u128 {
        self.payload_bytes.clear();
        self.payload_ends.clear();
        let mut elapsed = Duration::ZERO;
        for turn in frames.chunks(TURN_REQUESTS) {
            let (start, previous_version) = (read_cpu_time(), self.version);
            turn.iter().for_each(|frame| self.run_request(frame));
            self.store.commit_version(PartitionId(0), previous_version);
            self.reply.clear();
            let turn_time = read_cpu_time() - start;
            self.turn_times.push(turn_time);
            elapsed += turn_time;
        }
        self.store.commit_version(PartitionId(0), self.version);
        elapsed.as_nanos() / frames.len() as u128
    }

    fn run_request(&mut self, frame: &[u8]) {
        let arguments = split_arguments(frame);
        let body = RequestBody::Command(resolve_command(&arguments).expect("the command is valid"));
        let request = Request::new(body, None, Protocol::Resp2);
        let next_version = Some(self.version + 1);
        let call = Call {
            partition: PartitionId(0),
            next_version,
            feature_version: rushkv_types::FeatureVersion::LATEST,
            wall_time: WALL_TIME,
            latest_wall_time: 0,
            is_doubt_new: false,
            is_doubt_indefinite: false,
            is_time_unconfirmed: false,
            ticket: None,
            sees_pending: false,
            allows_long_request: true,
            write_reply_limit_bytes: None,
        };
        match self.store.execute_request(call, &request, &mut self.reply) {
            Outcome::Write(payload) => {
                self.version += 1;
                self.payload_bytes.extend_from_slice(payload);
                self.payload_ends.push(self.payload_bytes.len());
            }
            outcome => assert!(matches!(outcome, Outcome::Read | Outcome::WaitForCommit(_)), "{outcome:?}"),
        }
    }

    fn report_checkpoint(&self) {
        let starts = std::iter::once(&0).chain(&self.payload_ends);
        let payloads: Vec<_> =
            starts.zip(&self.payload_ends).map(|(&start, &end)| &self.payload_bytes[start..end]).collect();
        let (start, write_count, mut operation_count) = (read_cpu_time(), payloads.len(), 0);
        let mut count_operations = |part: &WriteBatch| {
            operation_count += part.iter_operations().len();
            Ok(())
        };
        PartWriter::write_parts(&mut count_operations, TOMBSTONE_BUDGET_BYTES, |writer| {
            apply_payloads(&MemoryEngine::new(), ReplicaId(1), &payloads, writer)
        })
        .expect("the payloads are valid");
        let nanoseconds = (read_cpu_time() - start).as_nanos() / write_count as u128;
        println!(
            "  checkpoint: {nanoseconds} ns per write, {write_count} writes, {operation_count} engine operations"
        );
    }
}

/// Unlike wall time, the CPU time of the thread does not depend on how busy the scheduler is.
fn read_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid destination.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn read_resident_megabytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/statm").expect("the system is Linux");
    status
        .split(' ')
        .nth(1)
        .and_then(|pages| pages.parse::<usize>().ok())
        .expect("statm has the resident size")
        >> 8
}

fn measure_workload(workload: &Workload) {
    let (mut benchmark, mut preloader) = (Benchmark::new(), Preloader::new(workload, 0, 1));
    loop {
        let draw_frame = || {
            let mut frame = Vec::new();
            preloader.generate_operation(&mut frame).map(|_| frame)
        };
        match std::iter::from_fn(draw_frame).take(2_000).collect::<Vec<_>>() {
            frames if frames.is_empty() => break,
            frames => benchmark.run_requests(&frames),
        };
    }
    let used_megabytes = benchmark.store.get_statistics().used_bytes >> 20;
    println!("preload: {used_megabytes} MiB accounted, {} MiB resident", read_resident_megabytes());
    benchmark.turn_times.sort();
    let turn_times =
        [500, 990, 1000].map(|rank| benchmark.turn_times[(benchmark.turn_times.len() - 1) * rank / 1000]);
    println!("  turn of {TURN_REQUESTS} requests, p50, p99 and maximum: {turn_times:?}");
    let mut generator = Generator::new(workload, 0, 1.0, None);
    for _ in 0..3 {
        let mut frames = vec![Vec::new(); 1_000_000];
        for frame in &mut frames {
            generator.generate_operation(WALL_TIME, frame);
        }
        println!("workload: {} ns per request", benchmark.run_requests(&frames));
        benchmark.report_checkpoint();
    }
}

fn measure_inbox(message_count: usize) {
    let encode_command = |command: String| {
        let mut frame = Vec::new();
        encode_request(&mut frame, &command.split(' ').collect::<Vec<_>>());
        frame
    };
    let encode_append = |index| encode_command(format!("ZADD inbox {index} message-{index:032}"));
    let mut benchmark = Benchmark::new();
    benchmark.run_requests(&(0..message_count).map(encode_append).collect::<Vec<_>>());
    let indexes = message_count..message_count + 200_000;
    let pairs = indexes.flat_map(|index| [encode_append(index), encode_command("ZPOPMIN inbox".into())]);
    let write_ns = 2 * benchmark.run_requests(&pairs.collect::<Vec<_>>());
    let read_ns = benchmark.run_requests(&vec![encode_command("ZREVRANGE inbox 0 19".into()); 200_000]);
    println!("inbox of {message_count}: append and trim {write_ns} ns, newest page {read_ns} ns");
}

fn main() {
    let path = std::env::args().nth(1).expect("the argument is a workload file");
    let text = std::fs::read_to_string(path).expect("the workload file is readable");
    measure_workload(&Workload::parse_json(&text).expect("the workload is valid"));
    [30, 1_000_000].into_iter().for_each(measure_inbox);
}
