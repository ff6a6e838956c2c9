//! A server with one partition, whose jobs, commits and checkpoints happen when a test says so.

use rushkv_commands::{Request, RequestBody, ScriptAccess, resolve_command};
use rushkv_resp::Protocol;
use rushkv_types::driver::JobOutput;
use rushkv_types::storage::{Engine, Scan, WriteBatch, get_replica_range, is_continued_payload};
use rushkv_types::{Duration, PartitionId, ReplicaId, Version, WallTime};

use super::host::TestHost;
use crate::{
    Call, MemoryEngine, Outcome, PayloadSource, Store, StoreEvent, StoreSettings, Ticket, UnappliedEntries,
    apply_payloads,
};

pub const PARTITION: PartitionId = PartitionId(3);
/// Its last byte exercises the computation of prefix bounds.
pub const REPLICA: ReplicaId = ReplicaId(0x1ff);

pub fn write_checkpoint(engine: &MemoryEngine, payloads: &[Vec<u8>]) -> WriteBatch {
    let payloads: Vec<_> = payloads.iter().map(Vec::as_slice).collect();
    let batch =
        WriteBatch::collect_operations(|writer| apply_payloads(engine, REPLICA, &payloads, writer)).unwrap();
    engine.write_batch(&batch).unwrap();
    batch
}

pub fn dump_replica(engine: &MemoryEngine) -> Vec<(Vec<u8>, Vec<u8>)> {
    let (range, mut entries) = (get_replica_range(REPLICA), Vec::new());
    let scan = Scan { start: &range.start, end: &range.end, is_reverse: false, snapshot: None };
    let mut collect_entry = |key: &[u8], value: &[u8]| {
        entries.push((key.to_vec(), value.to_vec()));
        true
    };
    engine.scan_range(scan, &mut collect_entry).unwrap();
    entries
}

/// Calls `run` with the request for `command`, whose arguments are separated by spaces.
pub fn with_request<T>(command: &str, run: impl FnOnce(&Request<'_>) -> T) -> T {
    let arguments: Vec<_> = command.split(' ').map(str::as_bytes).collect();
    let body = RequestBody::Command(resolve_command(&arguments).unwrap());
    run(&Request::new(body, None, Protocol::Resp2))
}

pub struct Harness {
    pub store: Store,
    pub host: TestHost,
    pub engine: MemoryEngine,
    pub wall_time: WallTime,
    /// The payload of version `n` is at index `n - 1`.
    pub log: Vec<Vec<u8>>,
    pub committed_version: Version,
    /// The version that the engine holds.
    pub applied_version: Version,
    /// The applied version that the store has been told.
    pub persisted_version: Version,
}

impl Harness {
    /// Returns a harness whose partition is promoted, but not open until the first job has run.
    pub fn new(settings: StoreSettings, seed: u64) -> Self {
        let mut harness = Self {
            store: Store::new(settings, seed),
            host: TestHost::default(),
            engine: MemoryEngine::new(),
            wall_time: 1_000_000,
            log: Vec::new(),
            committed_version: Version::NONE,
            applied_version: Version::NONE,
            persisted_version: Version::NONE,
        };
        harness.promote_again();
        harness
    }

    pub fn get_last_version(&self) -> Version {
        Version(self.log.len() as u64)
    }

    pub fn build_call(&self, ticket: Option<Ticket>) -> Call {
        let next_version = Some(self.get_last_version() + 1);
        Call {
            partition: PARTITION,
            next_version,
            feature_version: rushkv_types::FeatureVersion::LATEST,
            wall_time: self.wall_time,
            latest_wall_time: 0,
            is_doubt_new: false,
            is_doubt_indefinite: false,
            is_time_unconfirmed: false,
            ticket,
            sees_pending: false,
            allows_long_request: true,
            write_reply_limit_bytes: None,
        }
    }

    pub fn build_payload_source(&self) -> PayloadSource {
        let first_version = self.persisted_version + 1;
        let payloads = self.log[self.persisted_version.0 as usize..].to_vec();
        Box::new(move |visit| {
            first_version
                .iter_through(Version::MAX)
                .zip(payloads)
                .for_each(|(version, payload)| visit(version, &payload))
        })
    }

    pub fn build_unapplied_entries(&self) -> UnappliedEntries {
        let payloads =
            self.log[self.persisted_version.0 as usize..self.committed_version.0 as usize].to_vec();
        let entries = (self.persisted_version + 1).iter_through(Version::MAX).zip(payloads);
        UnappliedEntries {
            replica: REPLICA,
            applied_version: self.persisted_version,
            last_version: self.committed_version,
            payloads: Box::new(move |visit| entries.for_each(|(version, payload)| visit(version, &payload))),
        }
    }

    /// Demotes the partition, drops the uncommitted writes, and promotes it with an empty cache.
    pub fn promote_again(&mut self) {
        self.store.demote_partition(PARTITION);
        self.log.truncate(self.committed_version.0 as usize);
        let entries = self.build_unapplied_entries();
        self.store.promote_partition(&mut self.host, PARTITION, entries);
    }

    pub fn commit_version(&mut self, version: Version) {
        self.committed_version = version;
        self.store.commit_version(PARTITION, version);
    }

    /// Applies the entries up to `version`, or up to the start of the fragments that it is among.
    pub fn apply_version(&mut self, mut version: Version) -> WriteBatch {
        while version > Version::NONE && is_continued_payload(&self.log[version.0 as usize - 1]) {
            version -= 1;
        }
        let first_index = std::mem::replace(&mut self.applied_version, version).0 as usize;
        write_checkpoint(&self.engine, &self.log[first_index..version.0 as usize])
    }

    pub fn report_persisted(&mut self) {
        self.persisted_version = self.applied_version;
        self.store.mark_persisted(PARTITION, self.persisted_version);
    }

    /// Commits and persists everything.
    pub fn run_checkpoint(&mut self) -> WriteBatch {
        self.commit_version(self.get_last_version());
        let batch = self.apply_version(self.committed_version);
        self.report_persisted();
        batch
    }

    pub fn run_job(&mut self, index: usize) -> JobOutput {
        self.host.run_job(index, &self.engine)
    }

    pub fn deliver_output(&mut self, output: JobOutput) {
        assert!(self.store.handle_job(&mut self.host, output).is_none());
    }

    pub fn finish_turn(&mut self) {
        self.host.now += Duration::from_millis(20);
        self.store.finish_turn(&mut self.host, self.wall_time);
    }

    /// Ends the turn, completes all jobs, and returns the events.
    pub fn run_turn(&mut self) -> Vec<StoreEvent> {
        self.finish_turn();
        while !self.host.jobs.is_empty() {
            let output = self.run_job(0);
            self.deliver_output(output);
        }
        while let Some(fragment) =
            self.store.take_fragment(PARTITION, self.get_last_version() + 1, Duration::ZERO)
        {
            self.log.push(fragment);
            self.commit_version(self.get_last_version());
        }
        std::iter::from_fn(|| self.store.poll_event()).collect()
    }

    /// Runs `command` through its loads, and returns its reply and the version that the reply waits for.
    pub fn submit_command(&mut self, command: &str) -> (String, Version) {
        let arguments: Vec<_> = command.split(' ').map(str::as_bytes).collect();
        let (reply, version) = self.submit_arguments(&arguments, None, 1);
        (String::from_utf8(reply).unwrap(), version)
    }

    /// Like [`Self::submit_command`], for any bytes. Each round of loads may take `max_turn_count` turns.
    pub fn submit_arguments(
        &mut self,
        arguments: &[&[u8]],
        scripts: Option<ScriptAccess<'_>>,
        max_turn_count: usize,
    ) -> (Vec<u8>, Version) {
        let command = resolve_command(arguments).unwrap();
        let mut request = Request::new(RequestBody::Command(command), None, Protocol::Resp2);
        request.options.scripts = scripts;
        let (mut ticket, mut reply) = (None, Vec::new());
        for _ in 0..20 {
            let call = self.build_call(ticket);
            let version = match self.store.execute_request(call, &request, &mut reply) {
                Outcome::Read => Version::NONE,
                Outcome::WaitForCommit(version) => version,
                Outcome::Write(payload) => {
                    self.log.push(payload.to_vec());
                    self.get_last_version()
                }
                Outcome::Waiting(new_ticket) => {
                    assert!(
                        (0..max_turn_count).any(|_| self.run_turn().contains(&StoreEvent::Ready(new_ticket)))
                    );
                    ticket = Some(new_ticket);
                    continue;
                }
                Outcome::DoubtfulTime => unreachable!("the time has no doubt"),
                Outcome::WriteRefused | Outcome::LongRequestRefused => {
                    unreachable!("the call allows any request")
                }
            };
            return (reply, version);
        }
        panic!("{:?} still waits after 20 rounds of loads", command.spec);
    }

    /// Runs and commits `command`, and returns its reply.
    pub fn run_command(&mut self, command: &str) -> String {
        let (reply, _) = self.submit_command(command);
        self.commit_version(self.get_last_version());
        reply
    }
}
