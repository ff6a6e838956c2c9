//! A [`Pipeline`] on the client's state machine, against servers that run the real batch execution.

use std::collections::BTreeMap;

use rushkv_client::{BatchId, CallError, Pipeline, ReplyAllowance, Request};
use rushkv_commands::{
    Change, ElementScan, ElementVisitor, Environment, Header, Key, Keyspace, Miss, MutationBuffer,
    RequestBody, View, execute_request, resolve_command,
};
use rushkv_resp::native::{self, Call};
use rushkv_resp::{Protocol, Reply, encode_request, parse_reply, peek_request, split_arguments};
use rushkv_types::{Duration, Random, Version, WallTime, compute_slot};

use crate::cluster::{Cluster, SERVER_COUNT, Server};
use crate::inject_random_fault;

const KEYS: [&str; 4] = ["a", "b", "c", "d"];

/// The encoded headers of one partition's strings and exactly-once records.
#[derive(Clone, Default)]
pub struct StringStore {
    headers: BTreeMap<(Keyspace, Vec<u8>), Vec<u8>>,
    pub version: Version,
}

impl View for StringStore {
    fn get_header(&self, key: Key<'_>) -> Result<Option<Header<'_>>, Miss> {
        Ok(self
            .headers
            .get(&(key.keyspace, key.name.to_vec()))
            .map(|bytes| Header::decode_from(bytes).unwrap()))
    }

    fn get_element(&self, _: Key<'_>, _: &[u8]) -> Result<Option<&[u8]>, Miss> {
        unreachable!("the store has no collections")
    }

    fn scan_elements<'a>(
        &'a self,
        _: Key<'_>,
        _: ElementScan<'_>,
        _: ElementVisitor<'_, 'a>,
    ) -> Result<(), Miss> {
        unreachable!("the store has no collections")
    }

    fn get_deletion_version(&self, _: Key<'_>) -> Version {
        Version::NONE
    }

    fn has_spare_work(&self, mutation_count: u64) -> bool {
        mutation_count < 1 + self.version.0 % 200
    }
}

impl StringStore {
    /// Executes `call`, and appends its reply frame to `output`.
    pub fn execute_batch(&mut self, call: Call<'_>, now: WallTime, output: &mut Vec<u8>) {
        let (mut frames, mut arguments) = (call.commands, Vec::new());
        while let Some((_, length)) = peek_request(frames) {
            arguments.push(split_arguments(frames.split_off(..length).unwrap()));
        }
        let commands: Vec<_> =
            arguments.iter().map(|arguments| resolve_command(arguments).unwrap()).collect();
        let body = RequestBody::Batch(&commands, call.batch.unwrap());
        let request = rushkv_commands::Request::new(body, call.envelope, Protocol::Resp2);
        let environment = Environment { now, next_version: self.version + 1, ..Environment::default() };
        let (mut reply, mut mutations) = (Vec::new(), MutationBuffer::default());
        let outcome = execute_request(self, &request, &environment, &mut reply, &mut mutations).unwrap();
        for mutation in mutations.iter() {
            let Change::PutHeader(header) = mutation.change else { unreachable!("nothing is deleted") };
            let bytes = self.headers.entry((mutation.key.keyspace, mutation.key.name.to_vec())).or_default();
            bytes.clear();
            header.encode_into(bytes);
        }
        self.version = self.version.max(outcome.version);
        native::write_reply(output, call.tag, outcome.version, &reply);
    }
}

/// `APPEND key index,` or `GET key`.
#[derive(Clone, Copy, Debug)]
struct Step {
    index: usize,
    key: &'static str,
    is_write: bool,
}

/// One client connection of a proxy.
struct Caller {
    cluster: Cluster,
    pipeline: Pipeline<Step>,
    allowance: ReplyAllowance,
    /// The index in the cluster's results of each unfinished batch.
    batches: Vec<(usize, BatchId)>,
    chained_batch_count: usize,
    step_count: usize,
    results: Vec<(Step, Result<Reply<'static>, CallError>)>,
}

impl Caller {
    fn new(cluster: Cluster, total_bytes: usize) -> Self {
        let allowance = ReplyAllowance { total_bytes, oldest_bytes: usize::MAX };
        let (pipeline, batches, results) = Default::default();
        Self { cluster, pipeline, allowance, batches, chained_batch_count: 0, step_count: 0, results }
    }

    fn push_step(&mut self, key: &'static str, is_write: bool) {
        let (step, mut frame) = (Step { index: self.step_count, key, is_write }, Vec::new());
        match is_write {
            true => encode_request(&mut frame, &["APPEND", key, &format!("{},", step.index)]),
            false => encode_request(&mut frame, &["GET", key]),
        }
        self.pipeline.push_step(compute_slot(key.as_bytes()), is_write, &frame, step);
        self.step_count += 1;
    }

    fn advance_time(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            let submit_batch = |request: Request<'_>, id| {
                let Cluster { client, now, results, .. } = &mut self.cluster;
                self.chained_batch_count += usize::from(request.batch.unwrap().predecessor.is_some());
                self.batches.push((results.len(), id));
                let result = client.submit_identified_call(*now, request, results.len());
                results.push(result.clone().err().map(|(_, error)| Err(error)));
                result.ok()?
            };
            assert!(self.pipeline.send_batches(self.allowance, submit_batch));
            self.cluster.advance_time(1);
            self.batches.retain(|&(index, id)| {
                let Some(result) = self.cluster.results[index].take() else { return true };
                self.pipeline.complete_batch(id, result.map(|text| (text + "\r\n").into_bytes()));
                false
            });
            self.pipeline.drain_results(|step, result| {
                let result = result.map(|bytes| parse_reply(bytes).unwrap().unwrap().0.into_owned());
                self.results.push((*step, result.map_err(|error| *error)));
            });
        }
    }

    /// Checks the results against the final value of each key, which the last steps must have read.
    fn check_results(&self) {
        assert!(
            self.results.iter().map(|(step, _)| step.index).eq(0..self.step_count),
            "results are out of order"
        );
        assert_eq!((self.pipeline.get_request_bytes(), self.pipeline.get_reply_bytes()), (0, 0));
        for key in KEYS {
            let results: Vec<_> = self.results.iter().filter(|(step, _)| step.key == key).collect();
            let Some((_, last_result)) = results.last() else { continue };
            let final_value =
                str::from_utf8(last_result.as_ref().unwrap().as_bytes().unwrap_or_default()).unwrap();
            let (mut end_offsets, mut offset) = (BTreeMap::<usize, usize>::new(), 0);
            for item in final_value.split_terminator(',') {
                offset += item.len() + 1;
                assert_eq!(
                    end_offsets.insert(item.parse().unwrap(), offset),
                    None,
                    "step {item} was applied twice"
                );
            }
            assert!(end_offsets.values().is_sorted(), "a write of {key} took effect after a later one");
            // A read can see more than the answered writes only after an uncertain one.
            let (mut known_length, mut has_uncertain_write) = (0, false);
            for (step, result) in results {
                let end_offset = end_offsets.get(&step.index).copied();
                let length = match result {
                    Ok(Reply::Integer(length)) => {
                        assert_eq!(end_offset, Some(*length as usize), "{step:?}");
                        *length as usize - format!("{},", step.index).len()
                    }
                    Ok(reply) => {
                        let value = reply.as_bytes().unwrap_or_default();
                        assert!(final_value.as_bytes().starts_with(value), "{step:?} returned {reply:?}");
                        value.len()
                    }
                    Err(CallError::NotApplied(_)) => {
                        assert_eq!(end_offset, None, "{step:?} failed, but was applied");
                        continue;
                    }
                    Err(CallError::Uncertain(_)) => {
                        assert!(step.is_write, "{step:?} is uncertain");
                        has_uncertain_write = true;
                        continue;
                    }
                };
                let is_in_order = length == known_length || (has_uncertain_write && length > known_length);
                assert!(is_in_order, "{step:?} saw {length} bytes, expected {known_length}");
                let previous_item = final_value[..length].split_terminator(',').next_back();
                assert!(
                    previous_item.is_none_or(|item| item.parse::<usize>().unwrap() < step.index),
                    "{step:?}"
                );
                known_length = end_offset.unwrap_or(length);
            }
        }
    }
}

#[test]
fn writes_to_one_key_do_not_wait_for_each_other() {
    let mut caller = Caller::new(Cluster::start_connected(), 8 << 20);
    caller.cluster.partitions.iter_mut().for_each(|partition| partition.store.version = Version(150));
    (0..2_000).for_each(|_| caller.push_step("a", true));
    caller.push_step("a", false);
    caller.advance_time(2);
    caller.check_results();
}

#[test]
fn unknown_reply_sizes_stay_within_the_allowance() {
    let mut caller = Caller::new(Cluster::start_connected(), 20_000);
    (0..4_000).for_each(|index| caller.push_step(KEYS[index % 4], true));
    caller.advance_time(200);
    caller.pipeline = Pipeline::default();
    (0..400).for_each(|index| caller.push_step(KEYS[index % 4], false));
    // The first key's server is frozen, so the replies of the others accumulate.
    let partition = rushkv_types::get_partition(compute_slot(b"a"), crate::PARTITION_COUNT);
    caller.cluster.servers[partition].is_frozen = true;
    for _ in 0..100 {
        caller.advance_time(1);
        assert!(caller.pipeline.get_reply_bytes() <= 20_000, "{} bytes", caller.pipeline.get_reply_bytes());
    }
    caller.cluster.servers[partition].is_frozen = false;
    caller.advance_time(1_000);
    caller.check_results();
}

#[test]
fn batches_that_overtake_their_predecessors_do_not_shrink_the_next_ones() {
    let mut caller = Caller::new(Cluster::start_connected(), 8 << 20);
    caller.cluster.servers.iter_mut().for_each(|server| server.reverses_frames = true);
    caller.cluster.partitions.iter_mut().for_each(|partition| partition.store.version = Version(130));
    (0..1_000).for_each(|_| caller.push_step("a", true));
    caller.push_step("a", false);
    caller.advance_time(2_000);
    caller.check_results();
    let call_count: usize = caller.cluster.servers.iter().map(|server| server.call_count).sum();
    assert!(call_count < 100, "1,000 steps took {call_count} calls");
}

#[test]
fn sent_steps_behind_a_failed_one_fail_too() {
    let mut caller = Caller::new(Cluster::start_connected(), 8 << 20);
    let partition = rushkv_types::get_partition(compute_slot(b"a"), crate::PARTITION_COUNT);
    caller.cluster.servers[partition].is_down = true;
    for duration_ms in [1, 8_000, 7_100] {
        caller.advance_time(duration_ms);
        caller.push_step("a", caller.step_count < 2);
    }
    caller.cluster.servers[partition].is_down = false;
    caller.advance_time(2_000);
    caller.check_results();
    let successes: Vec<_> = caller.results.iter().map(|(_, result)| result.is_ok()).collect();
    assert_eq!(successes, [false, false, true]);
}

/// Returns the id and the step count of each batch that `pipeline` sends. Each step must have one byte.
fn collect_batches(pipeline: &mut Pipeline<()>, total_bytes: usize) -> Vec<(BatchId, usize)> {
    let mut batches = Vec::new();
    pipeline.send_batches(ReplyAllowance { total_bytes, oldest_bytes: usize::MAX }, |request, id| {
        batches.push((id, request.commands.len()));
        None
    });
    batches
}

#[test]
fn batches_wait_for_their_later_steps_while_the_caller_reads_ahead() {
    let (mut pipeline, mut step_counts) = (Pipeline::default(), Vec::new());
    for round_index in 0..20 {
        (0..1_000).for_each(|slot| pipeline.push_step(slot, false, b"x", ()));
        pipeline.set_reading_ahead(round_index < 19);
        step_counts.extend(collect_batches(&mut pipeline, 8 << 20).iter().map(|&(_, count)| count));
    }
    assert_eq!(step_counts, [vec![1; 128], vec![20; 872]].concat());
}

#[test]
fn replies_of_later_steps_leave_memory_for_the_oldest_step_of_each_slot() {
    let (mut pipeline, total_bytes) = (Pipeline::default(), 1 << 20);
    pipeline.push_step(0, false, b"x", ());
    let (id, _) = collect_batches(&mut pipeline, total_bytes)[0];
    pipeline.complete_batch(id, Ok(format!("*1\r\n+{}\r\n", "v".repeat(1_000)).into_bytes()));
    pipeline.drain_results(|(), result| assert!(result.is_ok()));
    (0..8_000).for_each(|index| pipeline.push_step(index % 100, false, b"x", ()));
    assert_eq!(collect_batches(&mut pipeline, total_bytes).len(), 100);
}

#[test]
fn short_pipeline_of_small_replies_reserves_little_memory() {
    let mut pipeline = Pipeline::default();
    (0..40).for_each(|slot| pipeline.push_step(slot, false, b"x", ()));
    assert_eq!(collect_batches(&mut pipeline, 8 << 20).len(), 40);
    assert_eq!(pipeline.get_reply_bytes(), 80 << 10);
}

#[test]
fn random_faults_keep_each_slot_in_order_and_exactly_once() {
    let (mut chained_batch_count, mut uncertain_count, mut success_count, mut step_count) = (0, 0, 0, 0);
    for seed in 0..100_u64 {
        let cluster = Cluster::new(seed, |settings| {
            (settings.call_timeout, settings.expiry_margin) =
                (Duration::from_secs(1), Duration::from_millis(100));
            settings.reply_timeout = (seed % 2 == 1).then_some(Duration::from_millis(200));
        });
        let mut random = Random::new(!seed);
        let mut caller = Caller::new(cluster, [2_000, 100_000, 8 << 20][seed as usize % 3]);
        let write_percent = [50, 90, 99, 99][seed as usize % 4];
        for _ in 0..300 {
            let key = KEYS[random.draw_below(4) as usize];
            let max_burst_count = if random.draw_chance(1, 50) { 500 } else { 5 };
            for _ in 0..random.draw_below(max_burst_count) {
                caller.push_step(key, random.draw_chance(write_percent, 100));
            }
            if random.draw_chance(1, 6) {
                inject_random_fault(&mut caller.cluster, &mut random);
                caller.cluster.servers[random.draw_below(SERVER_COUNT as u64) as usize].reverses_frames ^=
                    true;
            }
            caller.pipeline.set_reading_ahead(seed.is_multiple_of(5) && caller.step_count.is_multiple_of(2));
            caller.advance_time(random.draw_below(20));
        }
        for server in &mut caller.cluster.servers {
            *server = Server { routes: server.routes.clone(), ..Server::default() };
        }
        caller.pipeline.set_reading_ahead(false);
        caller.advance_time(12_000);
        KEYS.into_iter().for_each(|key| caller.push_step(key, false));
        caller.advance_time(1_000);
        println!("seed {seed}");
        caller.check_results();
        let results = caller.results.iter().map(|(_, result)| result);
        uncertain_count +=
            results.clone().filter(|result| matches!(result, Err(CallError::Uncertain(_)))).count();
        success_count += results.filter(|result| result.is_ok()).count();
        chained_batch_count += caller.chained_batch_count;
        step_count += caller.step_count;
    }
    assert!(chained_batch_count > 1_000 && uncertain_count > 0 && success_count > step_count / 2);
}
