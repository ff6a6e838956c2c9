//! Compares a store with a plain model while requests, commits, checkpoints, delayed jobs, evictions, sweeps and
//! promotions interleave at random. `RUSHKV_STORE_SEEDS` sets the number of seeds.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::{
    Environment, Key, Keyspace, MutationBuffer, Request, RequestBody, View, Watch, resolve_command,
};
use rushkv_resp::Protocol;
use rushkv_resp::native::Envelope;
use rushkv_types::driver::JobOutput;
use rushkv_types::storage::is_continued_payload;
use rushkv_types::{Duration, Random, Version};

use super::harness::{Harness, PARTITION, dump_replica, write_checkpoint};
use super::model::Model;
use crate::fragments::join_fragments;
use crate::payload::Payload;
use crate::{Call, KeyScan, MemoryEngine, Outcome, StoreEvent, StoreSettings, Ticket};

/// `K` is a key of the command's type, `A` any key, `M` a member, `N` a small number and `V` a value.
#[rustfmt::skip]
const TEMPLATES: &[(char, &str)] = &[
    ('s', "GET K"), ('s', "SET K V"), ('s', "SET K V PX 1N"), ('s', "SET K V NX"), ('s', "MGET K K K A"),
    ('s', "APPEND K V"), ('s', "RKV.ONCE K M STRLEN K"), ('h', "HGET K M"), ('h', "HGETALL K"),
    ('h', "HSET K M V M V M V M V"), ('h', "HSET K M V"), ('h', "HDEL K M M"), ('h', "HSETNX K M V"),
    ('h', "HMGET K M M M M M M M"), ('z', "ZADD K N M N M N M N M"), ('z', "ZADD K N M"), ('z', "ZREM K M"),
    ('z', "ZREVRANGE K 0 N"), ('z', "ZRANGE K N 1N WITHSCORES"), ('z', "ZRANGEBYSCORE K N 1N"),
    ('z', "ZREVRANGEBYSCORE K 1N N LIMIT 1 N"), ('z', "ZPOPMIN K"), ('z', "ZPOPMAX K 2"), ('z', "ZSCORE K M"),
    ('z', "ZRANK K M"), ('z', "ZCOUNT K N N"), ('z', "ZADD K N M N M N M N M"), ('e', "SADD K M M M"), ('e', "SINTER K K"), ('e', "SREM K M"),
    ('l', "RPUSH K M M M M"), ('l', "LPUSH K M M V"), ('l', "LPOP K"), ('l', "RPOP K 2"), ('l', "LRANGE K N 1N"),
    ('l', "LMOVE K K LEFT RIGHT"), ('l', "LINSERT K AFTER M M"), ('l', "LREM K -2 M"), ('l', "LTRIM K N 1N"),
];
const RARE_TEMPLATES: &[&str] = &[
    "DEL A",
    "SET A V",
    "RENAME A A",
    "COPY A A REPLACE",
    "PEXPIRE A 1N",
    "PERSIST A",
    "RKV.VERSION A",
    "HSET A M V",
    "EXISTS A A",
];
/// A request that needs more attempts than this makes no progress.
const MAX_ATTEMPTS: usize = 150;
const FRAGMENT_COUNT: usize = 3;

#[derive(Debug)]
struct TestRequest {
    commands: Vec<Vec<Vec<u8>>>,
    watched_key: Option<Vec<u8>>,
    envelope: Option<Envelope>,
    sees_pending: bool,
    attempt_count: usize,
    job_results: Vec<JobResult>,
}

/// The reply, the mutations and the version of the reply.
type Effects = (Vec<u8>, Vec<u8>, Version);

/// What the request yields if one of its attempts was handed to a job.
#[derive(Debug)]
struct JobResult {
    effects: Effects,
    /// The last version at the time of that attempt.
    last_version: Version,
    /// The first version that yields the same effects.
    dependency: Version,
    /// If it is false, the result is valid only while no later write than `dependency` has committed.
    sees_pending: bool,
}

struct Simulation {
    random: Random,
    harness: Harness,
    /// The model at version `n` is at index `n`.
    models: Vec<Model>,
    key_count: u64,
    member_count: u64,
    outputs: Vec<JobOutput>,
    waiting_requests: BTreeMap<Ticket, TestRequest>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = Random::new(seed);
        let settings = StoreSettings {
            max_inline_bytes: [256, 2 << 20][seed as usize % 2],
            memory_bytes: [0, 3_000, 20_000, 1 << 30][random.draw_below(4) as usize],
            chunk_entries: [2, 3, 8, 128][random.draw_below(4) as usize],
            whole_load_elements: random.draw_below(12) as usize,
            page_elements: random.draw_between(1, 5) as usize,
            sweep_interval: Duration::from_millis(random.draw_below(400)),
            record_grace_period: StoreSettings::default().record_grace_period,
            sweep_pass_duration: Duration::from_secs(1),
            sweep_headers: random.draw_between(1, 20) as usize,
            memory_limit: None,
            max_inline_loads: [0, 32][seed as usize / 2 % 2],
            fragment_count: FRAGMENT_COUNT,
            fragment_window_bytes: 1 << 20,
            max_inline_work: [0, 30, 60, 1 << 20][random.draw_below(4) as usize],
        };
        let (key_count, member_count) = (random.draw_between(1, 8), random.draw_between(3, 60));
        let (harness, models) = (Harness::new(settings, seed), vec![Model::default()]);
        Self {
            random,
            harness,
            models,
            key_count,
            member_count,
            outputs: Vec::new(),
            waiting_requests: BTreeMap::new(),
        }
    }

    fn draw_argument(&mut self, word: &str, key_type: char) -> Vec<u8> {
        let random = &mut self.random;
        match word {
            "K" => format!("{key_type}{}", random.draw_below(self.key_count)).into_bytes(),
            "A" => {
                let key_type = ['s', 'h', 'z', 'e', 'l'][random.draw_below(5) as usize];
                self.draw_argument("K", key_type)
            }
            // Members are often prefixes or immediate successors of each other.
            "M" => {
                let index = random.draw_below(self.member_count) as usize;
                [vec![b'a' + (index / 3) as u8; usize::from(index > 2)], vec![0; index % 3]].concat()
            }
            "N" => random.draw_below(10).to_string().into_bytes(),
            "1N" => random.draw_between(5, 60).to_string().into_bytes(),
            "V" => {
                let length = if random.draw_chance(1, 100) { 9_000 } else { random.draw_below(20) };
                vec![random.draw_u64() as u8; length as usize]
            }
            _ => word.into(),
        }
    }

    fn draw_command(&mut self) -> Vec<Vec<u8>> {
        let (key_type, template) = match self.random.draw_chance(1, 12) {
            true => ('s', RARE_TEMPLATES[self.random.draw_below(RARE_TEMPLATES.len() as u64) as usize]),
            false => TEMPLATES[self.random.draw_below(TEMPLATES.len() as u64) as usize],
        };
        let mut arguments: Vec<_> =
            template.split(' ').map(|word| self.draw_argument(word, key_type)).collect();
        if arguments[0] == b"RKV.ONCE" {
            arguments[4] = arguments[1].clone();
        }
        arguments
    }

    fn draw_request(&mut self) -> TestRequest {
        let command_count = if self.random.draw_chance(1, 8) { 3 } else { 1 };
        let envelope = Envelope {
            client_id: 7,
            session_slot: self.random.draw_below(4) as u32,
            sequence: 1 + self.harness.get_last_version().0 / 8,
            expires_at: self.harness.wall_time + 30,
        };
        TestRequest {
            commands: (0..command_count).map(|_| self.draw_command()).collect(),
            watched_key: self.random.draw_chance(1, 2).then(|| self.draw_argument("A", 's')),
            envelope: self.random.draw_chance(1, 10).then_some(envelope),
            sees_pending: self.random.draw_chance(1, 5),
            attempt_count: 0,
            job_results: Vec::new(),
        }
    }

    fn attempt_request(&mut self, mut test_request: TestRequest, ticket: Option<Ticket>) {
        let arguments: Vec<Vec<&[u8]>> =
            test_request.commands.iter().map(|command| command.iter().map(Vec::as_slice).collect()).collect();
        let commands: Vec<_> =
            arguments.iter().map(|arguments| resolve_command(arguments).unwrap()).collect();
        // The store may overestimate a deletion version, so the watch is either just too old or unconditional.
        let watches = Vec::from_iter(test_request.watched_key.as_deref().map(|key| {
            let deletion_version = self.models.last().unwrap().get_deletion_version(Key::from_user(key));
            let is_committed = deletion_version <= self.harness.committed_version;
            let partition_version = deletion_version
                .0
                .checked_sub(1)
                .map(Version)
                .filter(|_| is_committed)
                .unwrap_or(Version::MAX);
            Watch { key, key_version: Version::NONE, partition_version }
        }));
        let body = match commands[..] {
            [command] => RequestBody::Command(command),
            _ => RequestBody::Transaction { commands: &commands, watches: &watches },
        };
        let request = Request::new(body, test_request.envelope, Protocol::Resp2);
        let call = Call { sees_pending: test_request.sees_pending, ..self.harness.build_call(ticket) };
        if let Some(ticket) = self.check_request(call, &request, &mut test_request.job_results) {
            test_request.attempt_count += 1;
            assert!(test_request.attempt_count < MAX_ATTEMPTS, "no progress: {test_request:?}");
            assert!(self.waiting_requests.insert(ticket, test_request).is_none());
        }
    }

    /// Runs a request in the store and in the model. Returns its ticket if it waits.
    fn check_request(
        &mut self,
        call: Call,
        request: &Request<'_>,
        job_results: &mut Vec<JobResult>,
    ) -> Option<Ticket> {
        let (committed_version, last_version) =
            (self.harness.committed_version, self.harness.get_last_version());
        let models = &self.models;
        let run_model_at = |version: Version, time_version: Version, next_version: Version| {
            let environment = Environment {
                latest_wall_time: 0,
                now: call.wall_time.max(models[time_version.0 as usize].time),
                partition_time: models[committed_version.0 as usize].time,
                next_version,
                version_offset: 0,
                feature_version: rushkv_types::FeatureVersion::LATEST,
                seed: 0,
                ..Environment::default()
            };
            let (model, mut reply, mut mutations) =
                (&models[version.0 as usize], Vec::new(), MutationBuffer::default());
            let outcome =
                rushkv_commands::execute_request(model, request, &environment, &mut reply, &mut mutations);
            (reply, mutations.as_bytes().to_vec(), outcome.unwrap().version)
        };
        let run_model = |version, time_version| run_model_at(version, time_version, last_version + 1);
        let is_pending_view = call.sees_pending
            || request.is_write()
            || !run_model(committed_version, committed_version).1.is_empty();
        let view_version = if is_pending_view { last_version } else { committed_version };
        let expected = run_model(view_version, view_version);

        // Like the server, offer a version to a read only after it has asked for one.
        let first_call = Call { next_version: call.next_version.filter(|_| request.is_write()), ..call };
        let (mut reply, Harness { store, host, .. }) = (Vec::new(), &mut self.harness);
        let outcome = match store.execute_with_loads(host, first_call, request, &mut reply) {
            Outcome::WriteRefused => store.execute_with_loads(host, call, request, &mut reply),
            outcome => outcome,
        };
        let (dependency, payload) = match outcome {
            Outcome::Waiting(ticket) => {
                let run_job =
                    |version| run_model_at(version, last_version, last_version + FRAGMENT_COUNT as u64);
                let effects = run_job(last_version);
                let mut versions = committed_version.iter_through(last_version);
                let dependency = versions.find(|&version| run_job(version) == effects).unwrap();
                job_results.push(JobResult { effects, last_version, dependency, sees_pending: true });
                let (effects, dependency) = (expected, committed_version);
                let committed_result = JobResult { effects, last_version, dependency, sees_pending: false };
                job_results.extend((!is_pending_view).then_some(committed_result));
                return Some(ticket).inspect(|_| assert!(reply.is_empty()));
            }
            Outcome::Read => (committed_version, None),
            Outcome::WaitForCommit(version) => (version, None),
            Outcome::Write(payload) => (last_version, Some(payload.to_vec())),
            Outcome::DoubtfulTime => unreachable!("the time has no doubt"),
            Outcome::WriteRefused | Outcome::LongRequestRefused => {
                unreachable!("the call allows any request")
            }
        };
        let whole_payload =
            payload.as_ref().map(|payload| self.join_payload(payload).expect("a write is complete"));
        let mutations =
            whole_payload.map(|payload| Payload::decode_payload(&payload).unwrap().mutations.to_vec());
        let actual = (reply, mutations.unwrap_or_default(), self.harness.store.get_reply_version());
        let mut results = job_results.iter().filter(|job| self.is_result_current(job, payload.is_some()));
        let is_job_result = results.any(|job| actual == job.effects && dependency >= job.dependency);
        if !is_job_result {
            assert_eq!(actual, expected, "{request:?}");
            assert_eq!(
                actual,
                run_model(dependency, view_version),
                "the reply depends on a later write: {request:?}"
            );
        }
        payload.into_iter().for_each(|payload| self.append_payload(payload));
        None
    }

    /// Returns whether the state that `job` has read is unchanged.
    fn is_result_current(&self, job: &JobResult, is_write: bool) -> bool {
        let log = &self.harness.log;
        let later_entries = log.get(job.last_version.0 as usize..).unwrap_or_default();
        let later_commits =
            log.get(job.dependency.0 as usize..self.harness.committed_version.0 as usize).unwrap_or_default();
        later_entries.iter().all(|entry| is_continued_payload(entry) || (entry.is_empty() && !is_write))
            && (job.sees_pending
                || later_commits.iter().all(|entry| is_continued_payload(entry) || entry.is_empty()))
    }

    /// Returns the payload that takes effect if `entry` is appended.
    fn join_payload(&self, entry: &[u8]) -> Option<Vec<u8>> {
        let log = &self.harness.log;
        let start = log.iter().rposition(|entry| !is_continued_payload(entry)).map_or(0, |index| index + 1);
        let entries = log[start..].iter().map(Vec::as_slice).chain([entry]);
        join_fragments(entries).unwrap().pop().map(|payload| payload.to_vec())
    }

    fn append_fragment(&mut self) {
        let next_version = self.harness.get_last_version() + 1;
        if let Some(fragment) = self.harness.store.take_fragment(PARTITION, next_version, Default::default())
        {
            self.append_payload(fragment);
        }
    }

    fn append_payload(&mut self, payload: Vec<u8>) {
        let mut model = self.models.last().unwrap().clone();
        if let Some(payload) = self.join_payload(&payload) {
            model.apply_payload(&payload, Version(self.models.len() as u64));
        }
        self.models.push(model);
        self.harness.log.push(payload);
    }

    fn handle_events(&mut self) {
        while let Some(event) = self.harness.store.poll_event() {
            match event {
                StoreEvent::Ready(ticket) => {
                    let request = self.waiting_requests.remove(&ticket).expect("a request holds the ticket");
                    // A request is sometimes dropped, as when its client has disconnected.
                    if !self.random.draw_chance(1, 50) {
                        self.attempt_request(request, Some(ticket));
                    }
                }
                StoreEvent::KeysExpired(_) => self.check_sweep(),
                StoreEvent::KeysLoaded(_) | StoreEvent::DeadlinesFound(_) => {}
                event => panic!("unexpected event {event:?}"),
            }
        }
    }

    fn check_sweep(&mut self) {
        let call = self.harness.build_call(None);
        let Some(bytes) = self.harness.store.delete_expired_keys(call, false).map(<[u8]>::to_vec) else {
            return;
        };
        let payload = Payload::decode_payload(&bytes).unwrap();
        for key in payload.iter_mutations().map(|mutation| mutation.unwrap().key) {
            let header = self.models.last().unwrap().get_header(key).unwrap();
            assert!(
                header.is_some_and(|header| header.is_expired(payload.state.time)),
                "{key:?} is not expired"
            );
        }
        self.append_payload(bytes);
    }

    fn check_key_scan(&mut self) {
        let (mut actual, mut next_cursor, wall_time) = (BTreeSet::new(), Some(0), self.harness.wall_time);
        let model = &self.models[self.harness.committed_version.0 as usize];
        let wall_time = wall_time.max(model.time);
        while let Some(cursor) = next_cursor {
            let scan = KeyScan {
                doubt_end: 0,
                partition: PARTITION,
                cursor,
                key_count: self.random.draw_below(6) as usize,
                pattern: None,
                wall_time,
            };
            let (payloads, harness) = (self.harness.build_payload_source(), &mut self.harness);
            harness.store.start_key_scan(&mut harness.host, scan, payloads);
            let output = harness.run_job(harness.host.jobs.len() - 1);
            harness.deliver_output(output);
            let Some(StoreEvent::KeysScanned(_, page)) = harness.store.poll_event() else {
                panic!("no page")
            };
            assert!(page.keys.into_iter().all(|(name, _)| actual.insert(name)), "a key was listed twice");
            next_cursor = page.next_cursor;
        }
        let user_keys = || model.iter_headers().filter(|(key, _)| key.keyspace == Keyspace::User);
        let live_keys = user_keys().filter(|(_, header)| !header.is_expired(wall_time));
        assert_eq!(actual, live_keys.map(|(key, _)| key.name.to_vec()).collect());
        let key_count = self.harness.store.get_key_count(PARTITION);
        assert!(key_count.is_none_or(|key_count| key_count == user_keys().count() as u64));
    }

    fn clear_partition(&mut self) {
        let call = self.harness.build_call(None);
        match self.harness.store.clear_partition(call, None, &mut Vec::new()) {
            Outcome::Write(payload) => {
                let payload = payload.to_vec();
                self.append_payload(payload);
            }
            Outcome::Waiting(ticket) => {
                let request = self.draw_request();
                self.waiting_requests.insert(ticket, request);
            }
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
    }

    fn run_step(&mut self) {
        let (random, harness) = (&mut self.random, &mut self.harness);
        match random.draw_below(1000) {
            0..300 if self.waiting_requests.len() < 12 => {
                let request = self.draw_request();
                self.attempt_request(request, None);
            }
            300..310 => harness.store.load_keys(PARTITION, harness.store.list_cached_keys(PARTITION)),
            310..480 if !harness.host.jobs.is_empty() => {
                self.outputs
                    .push(harness.run_job(random.draw_below(harness.host.jobs.len() as u64) as usize));
            }
            480..660 if !self.outputs.is_empty() => {
                harness.deliver_output(
                    self.outputs.remove(random.draw_below(self.outputs.len() as u64) as usize),
                );
            }
            660..720 => harness.finish_turn(),
            720..760 => {
                harness.host.cached_engine = Some((Box::new(harness.engine.clone()), random.draw_below(12)));
                harness.finish_turn();
                harness.host.cached_engine = None;
            }
            760..820 => {
                harness.finish_turn();
                (0..random.draw_between(1, 4)).for_each(|_| self.append_fragment());
            }
            820..880 => harness.commit_version(Version(
                random.draw_between(harness.committed_version.0, harness.get_last_version().0),
            )),
            880..920 => drop(harness.apply_version(Version(
                random.draw_between(harness.applied_version.0, harness.committed_version.0),
            ))),
            920..960 => harness.report_persisted(),
            960..990 => harness.wall_time = harness.wall_time + random.draw_below(20) - 5,
            990..993 => self.check_key_scan(),
            993..996 => {
                harness.promote_again();
                self.models.truncate(harness.log.len() + 1);
            }
            996..999 => self.append_payload(Vec::new()),
            999 if random.draw_chance(1, 2) => self.clear_partition(),
            _ => {}
        }
        self.handle_events();
    }

    /// Checks that all requests finish, that the engine is independent of the checkpoints, and the accounting.
    fn check_final_state(mut self) {
        for output in std::mem::take(&mut self.outputs) {
            self.harness.deliver_output(output);
        }
        for _ in 0..MAX_ATTEMPTS {
            (0..FRAGMENT_COUNT).for_each(|_| self.append_fragment());
            self.harness.commit_version(self.harness.get_last_version());
            self.handle_events();
            self.harness.finish_turn();
            while !self.harness.host.jobs.is_empty() {
                let output = self.harness.run_job(0);
                self.harness.deliver_output(output);
            }
        }
        assert!(self.waiting_requests.is_empty(), "requests still wait: {:?}", self.waiting_requests);
        self.harness.run_checkpoint();
        let (other_engine, entries) = (MemoryEngine::new(), dump_replica(&self.harness.engine));
        write_checkpoint(&other_engine, &self.harness.log);
        assert!(entries == dump_replica(&other_engine), "the engine depends on the checkpoint boundaries");
        assert_eq!(entries.len(), 1 + self.models.last().unwrap().count_entries());
        self.harness.store.demote_partition(PARTITION);
        assert_eq!(self.harness.store.get_statistics().used_bytes, 0);
    }
}

#[test]
fn store_matches_the_model() {
    let seed_count = std::env::var("RUSHKV_STORE_SEEDS").map_or(300, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut simulation = Simulation::new(seed);
        (0..6_000).for_each(|_| simulation.run_step());
        simulation.check_final_state();
    }
}
