//! One load thread: arrivals, the event loop, and the validation and recording of replies.

use std::collections::BTreeMap;

use anyhow::{anyhow, ensure};
use rushkv_check::report::{Recorder, RequestLabel};
use rushkv_check::workload::{Generator, Preloader, ReplyError, Workload};
use rushkv_client::{CallResult, ClientConfig, ServerIndex};
use rushkv_types::{Duration, Instant, get_partition};

use super::load_client::{LoadClient, Token};
use super::progress::Counters;
use super::results::RunResult;
use super::sockets::{SocketEvent, Sockets, minimize_timer_slack};
use super::{Clock, convert_to_wall_time};

/// A thread that is behind its schedule still reads replies after this many arrivals.
const MAX_ARRIVALS_PER_TURN: usize = 512;
/// The number of concurrent preload commands per thread.
pub const MAX_PRELOAD_CALLS: usize = 2048;
const MAX_PRELOAD_BYTES: usize = 16 << 20;
/// The preload pauses while a command is older than this. The commands of all load machines would otherwise collect at the
/// slowest server, and time out there.
const MAX_PRELOAD_CALL_AGE: Duration = Duration::from_millis(500);
/// Unmeasured load continues for this long, so that the last measured requests see a loaded cluster. Valkey
/// otherwise answers the last `WAITAOF` only after up to a second.
const COOL_DOWN: Duration = Duration::from_millis(100);
const READY_TIMEOUT: Duration = Duration::from_secs(10);

/// The timing of the load.
#[derive(Clone, Copy)]
pub struct Schedule {
    /// The start of the warm-up.
    pub start: Instant,
    /// The end of the warm-up.
    pub measurement_start: Instant,
    /// The end of the measured time.
    pub end: Instant,
    /// The least time between two batches.
    pub batch_interval: Duration,
}

/// A client with its sockets.
pub struct Worker<'a, C> {
    client: C,
    sockets: Sockets,
    workload: &'a Workload,
    clock: Clock,
    command: Vec<u8>,
}

impl<'a, C: LoadClient> Worker<'a, C> {
    /// Creates a worker that has not connected yet.
    pub fn new(
        client: C,
        config: &ClientConfig,
        workload: &'a Workload,
        clock: Clock,
    ) -> anyhow::Result<Self> {
        Ok(Self { client, sockets: Sockets::new(config.tls.clone())?, workload, clock, command: Vec::new() })
    }

    /// Sends what is pending, then processes the events that arrive by `wake_at`.
    fn run_turn(
        &mut self,
        wake_at: Instant,
        complete: &mut impl FnMut(Token, CallResult<'_>, Instant),
    ) -> anyhow::Result<()> {
        let (client, clock) = (&mut self.client, self.clock);
        let now = clock.read_time();
        let mut has_completed_call = false;
        let deadline = client.finish_turn(now, &mut self.sockets, &mut |token, result: CallResult<'_>| {
            has_completed_call = true;
            complete(token, result, now);
        });
        let timeout =
            if has_completed_call { Duration::ZERO } else { deadline.min(wake_at) - clock.read_time() };
        Ok(self.sockets.poll_events(timeout, |connection, event| {
            let now = clock.read_time();
            match event {
                SocketEvent::Data(bytes) => {
                    let mut complete_now = |token, result: CallResult<'_>| complete(token, result, now);
                    client.handle_data(now, connection, bytes, &mut complete_now);
                }
                SocketEvent::Writable => client.handle_writable(now, connection),
                SocketEvent::Closed(reason) => client.handle_closed(now, connection, reason),
            }
        })?)
    }

    /// Returns once the client knows the cluster's topology.
    pub fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        let deadline = self.clock.read_time() + READY_TIMEOUT;
        while self.client.get_partition_count().is_none() {
            let obstacle = self.client.get_last_obstacle();
            ensure!(
                self.clock.read_time() < deadline,
                "the cluster is not ready after {READY_TIMEOUT:?}: {obstacle}"
            );
            self.run_turn(deadline, &mut |_, _, _| {})?;
        }
        Ok(())
    }

    /// Sends every command of `preloader` in a closed loop, and stops at the first failure.
    pub fn preload_keys(&mut self, mut preloader: Preloader, counters: &Counters) -> anyhow::Result<()> {
        let (workload, mut call_limit, mut is_exhausted) = (self.workload, MAX_PRELOAD_CALLS, false);
        let mut call_counts: BTreeMap<Instant, usize> = BTreeMap::new();
        loop {
            let now = self.clock.read_time();
            let is_paused =
                call_counts.first_key_value().is_some_and(|(&time, _)| now - time > MAX_PRELOAD_CALL_AGE);
            while !is_exhausted && !is_paused && self.client.get_call_count() < call_limit {
                self.command.clear();
                match preloader.generate_operation(&mut self.command) {
                    Some(operation) => {
                        *call_counts.entry(now).or_default() += 1;
                        self.client.submit_call(now, &self.command, Token { operation, scheduled_at: now })?
                    }
                    None => is_exhausted = true,
                }
                call_limit = call_limit.min(1 + MAX_PRELOAD_BYTES / self.command.len().max(1));
            }
            if self.client.get_call_count() == 0 {
                return Ok(());
            }
            let mut failure = None;
            self.run_turn(Instant::NEVER, &mut |token, result, _| {
                let call_count = call_counts.get_mut(&token.scheduled_at).expect("the call was counted");
                *call_count -= 1;
                if *call_count == 0 {
                    call_counts.remove(&token.scheduled_at);
                }
                match validate_result(workload, token, result) {
                    Ok(_) => counters.count_request(true, true, Duration::ZERO),
                    Err(error) => failure = Some(error),
                }
            })?;
            if let Some(error) = failure {
                return Err(anyhow!(error).context("a preload command failed"));
            }
        }
    }

    /// Sends the arrivals of `generator` on schedule, and waits for the last reply.
    pub fn generate_load(
        &mut self,
        mut generator: Generator,
        schedule: Schedule,
        counters: &Counters,
    ) -> anyhow::Result<RunResult> {
        minimize_timer_slack();
        let partition_count = self.client.get_partition_count().expect("the client is ready");
        let duration = schedule.end - schedule.measurement_start;
        let mut observer = Observer {
            recorder: Recorder::new(partition_count, schedule.measurement_start, duration),
            result: RunResult::new(&self.workload.name, C::PROTOCOL, partition_count),
            workload: self.workload,
            counters,
        };
        let load_end = schedule.end + COOL_DOWN;
        let initial_counts = self.client.get_counters().list_counts();
        let (mut next_arrival, mut next_batch) =
            (schedule.start + generator.draw_interarrival(), Instant::ZERO);
        while next_arrival < load_end || self.client.get_call_count() > 0 {
            let now = self.clock.read_time();
            if now >= next_batch.max(next_arrival) {
                let mut arrival_count = 0;
                while next_arrival <= now && next_arrival < load_end && arrival_count < MAX_ARRIVALS_PER_TURN
                {
                    self.submit_arrival(&mut generator, next_arrival, now, &mut observer);
                    if (schedule.measurement_start..schedule.end).contains(&next_arrival) {
                        observer.result.scheduling_lag.record_latency(now - next_arrival);
                    }
                    next_arrival += generator.draw_interarrival();
                    arrival_count += 1;
                }
                next_batch = if next_arrival <= now { now } else { now + schedule.batch_interval };
            }
            let has_work = next_arrival < load_end;
            let drain_wake_at = if self.client.get_call_count() > 0 { Instant::NEVER } else { now };
            let wake_at = if has_work { next_arrival.max(next_batch) } else { drain_wake_at };
            self.run_turn(wake_at, &mut |token, result, now| observer.observe_result(token, result, now))?;
            counters.set_waiting_count(self.client.get_call_count());
        }
        let Observer { recorder, mut result, .. } = observer;
        result.measurement =
            recorder.finish_measurement(|server| self.client.get_server_address(server).to_owned());
        result.measurement.start_time = convert_to_wall_time(schedule.measurement_start);
        for ((name, _, count), initial) in
            self.client.get_counters().list_counts().into_iter().zip(initial_counts)
        {
            result.client_counts.insert(name.to_owned(), count - initial.2);
        }
        Ok(result)
    }

    #[inline]
    fn submit_arrival(
        &mut self,
        generator: &mut Generator,
        scheduled_at: Instant,
        now: Instant,
        observer: &mut Observer<'_>,
    ) {
        self.command.clear();
        let operation = generator.generate_operation(convert_to_wall_time(now), &mut self.command);
        let token = Token { operation, scheduled_at };
        observer.recorder.begin_request(observer.build_label(token));
        if let Err(error) = self.client.submit_call(now, &self.command, token) {
            observer.observe_result(token, Err(error), now);
        }
    }
}

/// Validates and records finished requests.
struct Observer<'a> {
    recorder: Recorder,
    result: RunResult,
    workload: &'a Workload,
    counters: &'a Counters,
}

impl Observer<'_> {
    #[inline]
    fn build_label(&self, token: Token) -> RequestLabel {
        let partition = get_partition(token.operation.slot, self.result.partition_count);
        RequestLabel { partition, is_write: token.operation.is_write(), scheduled_at: token.scheduled_at }
    }

    #[inline]
    fn observe_result(&mut self, token: Token, result: CallResult<'_>, now: Instant) {
        let server = validate_result(self.workload, token, result)
            .map_err(|error| self.result.record_error(&error))
            .ok();
        let label = self.build_label(token);
        self.recorder.complete_request(label, now, server);
        self.counters.count_request(server.is_some(), label.is_write, now - token.scheduled_at);
    }
}

/// Returns the server that gave a valid reply.
#[inline]
fn validate_result(
    workload: &Workload,
    token: Token,
    result: CallResult<'_>,
) -> Result<ServerIndex, ReplyError> {
    let reply = result.map_err(|error| ReplyError::Failed(error.to_string()))?;
    workload.validate_reply(&token.operation, reply.bytes).map(|()| reply.server)
}
