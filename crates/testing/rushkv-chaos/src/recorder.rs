//! Sends generated requests from many clients, and records their history.
//!
//! Each client has one request or pipeline in flight, and pauses between requests to approximate the configured rate. A
//! client skips a request if too many others of its protocol are waiting on the same hash key. So a stalled
//! partition never absorbs all clients, and the search for a linearization stays tractable.
//!
//! Ordinary clients rarely read from a deposed primary: they block on a write, or follow the new route. So
//! *probes* only read, and each stays with one server whatever that server or any other one answers.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use rushkv_check::history::{
    GeneratorSettings, History, Operation, Outcome, Request, RequestGenerator, Timestamp,
    build_audit_requests,
};
use rushkv_client::{CallError, Client, ClientConfig};
use rushkv_resp::native::Watches;
use rushkv_types::{Random, Version, get_hash_key};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use crate::stock_client::{SlotMap, StockClient};

const NATIVE_CLIENT_COUNT: u64 = 96;
const STOCK_CLIENT_COUNT: u64 = 48;
const PROBE_COUNT: u64 = 40;
/// The native clients share this many sets of connections, routes and sessions.
const NATIVE_INSTANCE_COUNT: usize = 4;
/// The client ids of the recorder with index `i` start at `i` times this.
const CLIENT_IDS_PER_RECORDER: u64 = 1000;
const MAX_REQUESTS_PER_HASH_KEY: usize = 4;
const MAX_UNCERTAIN_WRITES_PER_HASH_KEY: usize = 6;
const MAX_PROBE_PAUSE_US: u64 = 1_000_000;
const MAX_PIPELINE_LENGTH: usize = 4;
const MAX_CONCURRENT_AUDITS: usize = 64;
const THREAD_COUNT: usize = 2;
/// At a low rate a client pauses for up to a minute, so it checks `is_stopped` this often during a pause.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The load of a [`Recorder`].
#[derive(Clone, Debug)]
pub struct RecorderSettings {
    /// The cluster.
    pub client: ClientConfig,
    /// The shape of the requests. Recorders with the same settings share their keys.
    pub generator: GeneratorSettings,
    /// Distinguishes recorders whose histories will be merged.
    pub recorder_index: u64,
    /// Determines the requests.
    pub seed: u64,
    /// The approximate number of requests per second.
    pub rate: u64,
}

impl RecorderSettings {
    /// Returns the settings for a recorder that starts now, on keys that no earlier recorder has used.
    pub fn new(client: ClientConfig, seed: u64) -> Self {
        let start_time = read_wall_clock();
        let namespace = format!("chaos{:x}", start_time / 1_000_000);
        let generator = GeneratorSettings {
            namespace,
            start_time,
            hash_key_count: 32,
            has_watches: true,
            ..Default::default()
        };
        Self { client, generator, recorder_index: 0, seed, rate: 4000 }
    }
}

/// The result of a [`Recorder`].
#[derive(Debug)]
pub struct Recording {
    /// Every request, including the final reads.
    pub history: History,
    /// The native request that waited longest. A native client retries, so this is the longest outage.
    pub slowest_operation: Option<Operation>,
    /// The number of native requests, including final reads, that got no reply despite retries.
    pub unanswered_count: u64,
    /// The cluster's partition count, if any server answered.
    pub partition_count: Option<u32>,
}

fn read_wall_clock() -> Timestamp {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as Timestamp
}

#[derive(Default)]
struct HashKeyLoad {
    /// The requests in flight of stock clients (index 0) and native clients (index 1).
    request_counts: [usize; 2],
    uncertain_write_count: usize,
}

#[derive(Default)]
struct Records {
    history: History,
    loads: HashMap<Vec<u8>, HashKeyLoad>,
    slowest_operation: Option<Operation>,
    unanswered_count: u64,
}

struct Shared {
    /// A monotonic reading and the wall time at that moment. A step of the wall clock cannot reorder events.
    origin: (Instant, Timestamp),
    is_stopped: AtomicBool,
    records: Mutex<Records>,
}

impl Shared {
    fn read_clock(&self) -> Timestamp {
        self.origin.1 + self.origin.0.elapsed().as_nanos() as Timestamp
    }

    fn lock_records(&self) -> MutexGuard<'_, Records> {
        self.records.lock().expect("the recorder's mutex is poisoned")
    }

    /// Sends and records `requests`, which share a hash key. Returns nothing if that hash key is at a limit.
    async fn record_requests(
        &self,
        client: u64,
        sender: &mut Sender,
        requests: &[Request],
    ) -> Vec<Operation> {
        let is_native = matches!(sender, Sender::Native(_));
        // Concurrent reads do not slow the search, so probes are exempt from the limit.
        let weight = usize::from(!matches!(sender, Sender::Probe(_)));
        let hash_key = get_hash_key(requests[0].get_first_key().as_bytes());
        let indexes = {
            let mut records = self.lock_records();
            let load = records.loads.entry(hash_key.to_vec()).or_default();
            let is_too_uncertain = load.uncertain_write_count >= MAX_UNCERTAIN_WRITES_PER_HASH_KEY;
            let request_count = &mut load.request_counts[usize::from(is_native)];
            if *request_count * weight >= MAX_REQUESTS_PER_HASH_KEY
                || (is_too_uncertain && requests.iter().any(Request::is_write))
            {
                return Vec::new();
            }
            *request_count += requests.len() * weight;
            records.history.begin_pipeline(client, requests, self.read_clock())
        };
        let outcomes = match sender {
            Sender::Native(client) => vec![execute_native_request(client, &requests[0]).await],
            Sender::Stock(client) | Sender::Probe(client) => client.execute_pipeline(requests).await,
        };
        assert_eq!(outcomes.len(), requests.len(), "only a stock client can send a pipeline");
        let now = self.read_clock();

        let mut records = self.lock_records();
        let complete_operation = |(index, outcome)| {
            let operation = records.history.complete_operation(index, outcome, now).clone();
            let load = records.loads.get_mut(hash_key).expect("the request was admitted");
            load.request_counts[usize::from(is_native)] -= weight;
            load.uncertain_write_count +=
                usize::from(operation.outcome == Outcome::Uncertain && operation.request.is_write());
            if is_native {
                records.observe_availability(&operation);
            }
            operation
        };
        indexes.zip(outcomes).map(complete_operation).collect()
    }
}

impl Records {
    fn observe_availability(&mut self, operation: &Operation) {
        self.unanswered_count += u64::from(!is_answered(operation));
        let get_latency = |operation: &Operation| operation.completed_at - operation.invoked_at;
        if self.slowest_operation.as_ref().map(get_latency) < Some(get_latency(operation)) {
            self.slowest_operation = Some(operation.clone());
        }
    }
}

fn is_answered(operation: &Operation) -> bool {
    matches!(operation.outcome, Outcome::Completed { .. })
}

enum Sender {
    Native(Client),
    Stock(StockClient),
    Probe(StockClient),
}

async fn execute_native_request(client: &Client, request: &Request) -> Outcome {
    let (mut commands, mut watches) = (Vec::new(), Vec::new());
    request.encode_commands(&mut commands);
    if let Some((key, version)) = request.get_watch() {
        Watches::append_watch(&mut watches, key.as_bytes(), version);
    }
    let call = client.submit_request(rushkv_client::Request {
        slot: request.compute_slot(),
        is_write: request.is_write(),
        is_transaction: request.is_transaction(),
        watches: Watches::parse_watches(&watches).expect("`append_watch` produced the list"),
        commands: &commands,
        ..Default::default()
    });
    match call.await {
        Ok(response)
            if response.bytes.starts_with(b"-NOSCRIPT")
                && let Some(fallback) = request.build_script_fallback() =>
        {
            Box::pin(execute_native_request(client, &fallback)).await
        }
        Ok(response) => Outcome::from_resp(&response.bytes, Version(response.version)),
        Err(CallError::NotApplied(_)) => Outcome::Failed,
        Err(CallError::Uncertain(_)) => Outcome::Uncertain,
    }
}

/// Clients that run in the background until [`Recorder::finish_recording`].
pub struct Recorder {
    shared: Arc<Shared>,
    tasks: JoinSet<()>,
    audit_client: Client,
    audit_client_id: u64,
    runtime: Runtime,
}

impl Recorder {
    /// Starts the clients on threads of their own.
    pub fn start(settings: &RecorderSettings) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(THREAD_COUNT).enable_all().build()?;
        let _context = runtime.enter();
        let origin = (Instant::now(), read_wall_clock());
        let shared =
            Arc::new(Shared { origin, is_stopped: AtomicBool::new(false), records: Mutex::default() });
        let instances = [(); NATIVE_INSTANCE_COUNT].map(|()| Client::new(settings.client.clone()));
        let slot_map = SlotMap::default();
        let mut random = Random::new(settings.seed ^ settings.recorder_index).fork_stream();
        let mut tasks = JoinSet::new();
        let client_count = NATIVE_CLIENT_COUNT + STOCK_CLIENT_COUNT + PROBE_COUNT;
        let first_client_id = settings.recorder_index * CLIENT_IDS_PER_RECORDER;
        for index in 0..client_count {
            let (mut config, stream) = (settings.client.clone(), random.fork_stream());
            let sender = if index < NATIVE_CLIENT_COUNT {
                Sender::Native(instances[index as usize % NATIVE_INSTANCE_COUNT].clone())
            } else if index < NATIVE_CLIENT_COUNT + STOCK_CLIENT_COUNT {
                Sender::Stock(StockClient::new(config, Some(slot_map.clone()), stream))
            } else {
                let addresses = &mut config.settings.addresses;
                *addresses = vec![addresses[index as usize % addresses.len()].clone()];
                let mut client = StockClient::new(config, None, stream);
                client.is_read_only = random.draw_chance(1, 2);
                Sender::Probe(client)
            };
            let id = first_client_id + index;
            let worker = Worker {
                id,
                sender,
                generator: RequestGenerator::new(settings.generator.clone(), id, settings.seed),
                max_pause_us: 2_000_000 * client_count / settings.rate.max(1),
                random: random.fork_stream(),
                answered_request: None,
            };
            tasks.spawn(worker.run_requests(shared.clone()));
        }
        let [audit_client, ..] = instances;
        Ok(Self { shared, tasks, audit_client, audit_client_id: first_client_id + client_count, runtime })
    }

    /// Returns the current time on the clock of the history.
    pub fn read_clock(&self) -> Timestamp {
        self.shared.read_clock()
    }

    /// Returns the number of requests so far.
    pub fn count_operations(&self) -> usize {
        self.shared.lock_records().history.operations.len()
    }

    /// Waits for the requests in flight, and then reads back every key that was written.
    pub fn finish_recording(self) -> Recording {
        let Self { shared, tasks, audit_client, audit_client_id, runtime } = self;
        shared.is_stopped.store(true, Ordering::Relaxed);
        runtime.block_on(async {
            tasks.join_all().await;
            let requests = build_audit_requests(&shared.lock_records().history);
            let mut audits = JoinSet::new();
            for chunk in requests.chunks(requests.len().div_ceil(MAX_CONCURRENT_AUDITS).max(1)) {
                let (shared, requests) = (shared.clone(), chunk.to_vec());
                let mut sender = Sender::Native(audit_client.clone());
                audits.spawn(async move {
                    for request in requests {
                        let operations =
                            shared.record_requests(audit_client_id, &mut sender, &[request]).await;
                        // An unanswered read already fails the run, and each further one costs a timeout.
                        if !operations.first().is_some_and(is_answered) {
                            break;
                        }
                    }
                });
            }
            audits.join_all().await;
        });
        let Records { history, slowest_operation, unanswered_count, .. } =
            std::mem::take(&mut *shared.lock_records());
        Recording {
            history,
            slowest_operation,
            unanswered_count,
            partition_count: audit_client.get_partition_count(),
        }
    }
}

struct Worker {
    id: u64,
    sender: Sender,
    generator: RequestGenerator,
    max_pause_us: u64,
    random: Random,
    /// The last request, if it was answered.
    answered_request: Option<Request>,
}

impl Worker {
    async fn run_requests(mut self, shared: Arc<Shared>) {
        // Clients wake on a common tick, so that their requests overlap even when the cluster is fast.
        const TICK_US: u64 = 4000;
        while !shared.is_stopped.load(Ordering::Relaxed) {
            let wake_us = shared.origin.0.elapsed().as_micros() as u64 + self.draw_pause_us();
            let wake_time = shared.origin.0 + Duration::from_micros(wake_us.next_multiple_of(TICK_US));
            while Instant::now() < wake_time {
                if shared.is_stopped.load(Ordering::Relaxed) {
                    return;
                }
                tokio::time::sleep_until(wake_time.min(Instant::now() + STOP_POLL_INTERVAL).into()).await;
            }
            let requests = self.generate_requests(shared.read_clock());
            for operation in shared.record_requests(self.id, &mut self.sender, &requests).await {
                self.generator.observe_outcome(&operation);
                self.answered_request = is_answered(&operation).then_some(operation.request);
            }
        }
    }

    /// Returns one request, or sometimes a short pipeline for a stock client.
    fn generate_requests(&mut self, now: Timestamp) -> Vec<Request> {
        if matches!(self.sender, Sender::Probe(_)) {
            return self.generate_reads(now);
        }
        let mut requests = vec![self.generator.generate_request(now)];
        let can_pipeline = matches!(self.sender, Sender::Stock(_)) && requests[0].get_watch().is_none();
        while can_pipeline && requests.len() < MAX_PIPELINE_LENGTH && self.random.draw_chance(2, 5) {
            requests.push(self.generator.generate_pipelined_request(&requests[0], now));
        }
        requests
    }

    /// Returns a pipeline of reads, mostly of a hash key for which the probe's server has just answered.
    fn generate_reads(&mut self, now: Timestamp) -> Vec<Request> {
        let answered_request = self.answered_request.take().filter(|_| self.random.draw_chance(7, 8));
        let template = answered_request.unwrap_or_else(|| self.generator.generate_request(now));
        let requests = std::iter::repeat_with(|| self.generator.generate_pipelined_request(&template, now));
        requests.filter(|request| !request.is_write()).take(MAX_PIPELINE_LENGTH).collect()
    }

    /// A probe that has found a hash key of its server often pauses for long, so that its next reads reach
    /// a frozen server after the failover, on a connection that is already open.
    fn draw_pause_us(&mut self) -> u64 {
        let is_armed = matches!(self.sender, Sender::Probe(_)) && self.answered_request.is_some();
        let is_long = is_armed && self.random.draw_chance(1, 4);
        self.random.draw_below(if is_long { MAX_PROBE_PAUSE_US } else { self.max_pause_us })
    }
}
