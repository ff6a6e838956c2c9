//! Applies the changes of one primary to the cluster, copies the keys that cannot be replayed, and verifies all keys.
//!
//! Copies and comparisons use samples. Each is inserted into the stream at its own offset, where the cluster must
//! have exactly the sampled state, so neither needs the source to be idle.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use rushkv_rdb::{Entry, Value, decode_payload};
use rushkv_resp::{ParsedRequest, RequestParser, split_arguments};

use super::changes::{Action, classify_command};
use super::findings::{Findings, quote_key};
use super::link::Link;
use super::live::{Control, Status};
use super::samples::{Sample, Sampler};
use super::snapshot::{DIFFERENT_KEY, Snapshot, describe_other_database};
use super::source::{Shard, Source};
use super::steps::{find_next_deadline, find_unsupported_cause};
use super::target::{Expectation, Failure, Target};
use super::tracker::{Effect, KeyHash, Tracker, hash_key, may_have_expired, read_wall_time};
use super::{Import, POLL_INTERVAL};

const STREAM_BYTES_PER_ROUND: u64 = 8 << 20;
/// Larger rounds put more reads into each batch. Before the cut-over they would raise the lag and the source's load.
const CUT_OVER_KEYS_PER_ROUND: usize = 1 << 16;

/// Until the cut-over, copies pause for this multiple of the time that they took, which bounds the source's load.
const COPY_PAUSE_FACTOR: u32 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Copy,
    Comparison,
}

/// Something whose commands are queued in the target, under its index as the tag.
enum Operation {
    Change(Vec<Vec<u8>>, Effect),
    Copy {
        key: Vec<u8>,
        expires_at: Option<i64>,
        has_expiring_fields: bool,
        unsupported_cause: Option<String>,
    },
    Comparison {
        key: Vec<u8>,
        expires_at: Option<i64>,
        is_absent: bool,
    },
}

/// The result of following one primary.
pub struct Outcome {
    pub key_count: u64,
    pub unsupported: Findings,
    pub differences: Findings,
    /// A message for each former replica that may have been promoted.
    pub unverified_replicas: Vec<String>,
    /// Includes every key that the primary had at the end, if the final verification has run.
    pub key_hashes: HashSet<KeyHash>,
}

pub struct Follower {
    import: &'static Import,
    shard: Shard,
    source: Source,
    link: Arc<Link>,
    target: Target,
    tracker: Tracker,
    parser: RequestParser,
    /// The bytes of the stream that have been read from `offset` on.
    input: Vec<u8>,
    offset: u64,
    selected_database: usize,
    operations: Vec<Operation>,
    /// The number of primaries of the source.
    shard_count: usize,
    initial_eviction_count: u64,
    /// The samples that the next round compares.
    scanned_samples: Vec<Sample>,
    status: Status,
    key_hashes: HashSet<KeyHash>,
    differences: Findings,
    warning_subjects: BTreeSet<String>,
}

impl Follower {
    /// Reads the deadlines in `snapshot`, which `link` continues. The caller loads its keys.
    pub fn from_snapshot(
        import: &'static Import,
        (shard, mut source, link): (Shard, Source, Arc<Link>),
        snapshot: &Arc<Snapshot>,
        shard_count: usize,
    ) -> anyhow::Result<Self> {
        let (target, mut tracker) =
            (Target::connect(import).divide_queue_limits(shard_count), Tracker::default());
        for message in source.check_promotions().with_context(|| format!("source {}", shard.address))? {
            eprintln!("warning: source {}: {message}", shard.address);
        }
        snapshot.visit_entries(|entry, unsupported_cause| {
            tracker.record_copy(&entry.key, find_next_deadline(&entry), unsupported_cause);
            if let Value::ExpiringHash(_) = entry.value {
                tracker.record_expiring_fields(&entry.key);
            }
            shard.require_key(&entry.key)
        })?;
        Ok(Self {
            offset: link.get_start_offset(),
            initial_eviction_count: source.count_evictions()?,
            shard_count,
            import,
            shard,
            source,
            link,
            target,
            tracker,
            parser: RequestParser::new(usize::MAX),
            input: Vec::new(),
            selected_database: 0,
            operations: Vec::new(),
            scanned_samples: Vec::new(),
            status: Status::new(),
            key_hashes: HashSet::new(),
            differences: Findings::default(),
            warning_subjects: BTreeSet::new(),
        })
    }

    pub fn get_address(&self) -> &str {
        &self.shard.address
    }

    /// Follows the source until `control` says to stop. `index` is that of this follower's status.
    pub fn follow_source(mut self, control: &Control, index: usize) -> anyhow::Result<Outcome> {
        let [mut copier, mut scanner] = [(); 2].map(|()| Sampler::new(&self.source, self.shard_count));
        let mut copy_at = Instant::now();
        scanner.start_scan();
        while !control.is_stopped() {
            if control.is_cutting_over() && !self.status.is_cutting_over {
                self.start_cut_over(&mut scanner);
            }
            let (started_at, end_offset) = (Instant::now(), self.source.fetch_offset()?);
            let comparisons = self.scanned_samples.drain(..);
            let mut samples: VecDeque<_> = comparisons.map(|sample| (sample, Purpose::Comparison)).collect();
            if self.status.is_cutting_over || started_at >= copy_at {
                let copies = copier.fetch_samples(|max_count| self.tracker.take_stale_keys(max_count))?;
                samples.extend(copies.into_iter().map(|sample| (sample, Purpose::Copy)));
                copy_at = Instant::now() + started_at.elapsed() * COPY_PAUSE_FACTOR;
            }
            let end_offset = samples.back().map_or(0, |(sample, _)| sample.offset).max(end_offset);
            let is_idle = samples.is_empty() && scanner.is_finished();
            let min_key_count = if self.status.is_cutting_over { CUT_OVER_KEYS_PER_ROUND } else { 0 };
            // The scan starts after `end_offset` was read, so the replay passes none of its samples.
            std::thread::scope(|scope| {
                let scan =
                    (!scanner.is_finished()).then(|| scope.spawn(|| scanner.scan_samples(min_key_count)));
                self.replay_stream(end_offset, samples)?;
                if let Some(scan) = scan {
                    self.scanned_samples = scan.join().expect("a panic aborts the process")?;
                }
                anyhow::Ok(())
            })?;
            self.status.current_at = started_at;
            self.status.stale_count = self.tracker.get_stale_count();
            self.status.is_verified = scanner.is_finished() && self.scanned_samples.is_empty();
            control.publish_status(index, self.status);
            if is_idle {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        self.finish_following()
    }

    fn finish_following(mut self) -> anyhow::Result<Outcome> {
        let describe_replica = |message| format!("source {}: {message}", self.shard.address);
        let unverified_replicas = self.source.check_promotions()?.into_iter().map(describe_replica).collect();
        let eviction_count = self.source.count_evictions()?.saturating_sub(self.initial_eviction_count);
        if eviction_count > 0 {
            self.warn_once("eviction", &format!("it has evicted {eviction_count} keys during the import"));
        }
        let (mut key_counts, mut unsupported) =
            (self.source.count_keys()?, self.tracker.list_unsupported_keys());
        let key_count = key_counts.remove(&self.import.get_database()).unwrap_or(0);
        for (database, key_count) in key_counts.into_iter().filter(|_| self.import.options.database.is_none())
        {
            unsupported.add_keys(&describe_other_database(database), key_count, []);
        }
        let Self { differences, key_hashes, .. } = self;
        Ok(Outcome { key_count, unsupported, differences, unverified_replicas, key_hashes })
    }

    fn start_cut_over(&mut self, scanner: &mut Sampler) {
        self.status.is_cutting_over = true;
        self.tracker.start_cut_over();
        if !self.import.options.skip_final_verification {
            scanner.start_scan();
            self.status.compared_count = 0;
            self.scanned_samples.clear();
        }
    }

    /// Applies the stream up to `end_offset`, with each of `samples` at its offset.
    fn replay_stream(
        &mut self,
        end_offset: u64,
        mut samples: VecDeque<(Sample, Purpose)>,
    ) -> anyhow::Result<()> {
        ensure!(end_offset >= self.offset, "its offset has decreased from {} to {end_offset}", self.offset);
        loop {
            let (mut input, mut position) = (std::mem::take(&mut self.input), 0);
            let read_offset = self.offset + input.len() as u64;
            let next_read_offset = end_offset.min(read_offset + STREAM_BYTES_PER_ROUND);
            self.link.read_changes(read_offset..next_read_offset, &mut input)?;
            loop {
                while let Some((sample, purpose)) =
                    samples.pop_front_if(|(sample, _)| sample.offset <= self.offset)
                {
                    self.queue_sample(sample, purpose)?;
                }
                let length = match self.parser.parse_request(&input[position..])? {
                    ParsedRequest::Incomplete => break,
                    ParsedRequest::Request { length, frame } => {
                        self.queue_command(&frame).map(|()| length)?
                    }
                    ParsedRequest::Skipped { length } => length,
                    ParsedRequest::Oversized { error, .. } => bail!(error),
                };
                position += length;
                self.offset += length as u64;
            }
            input.drain(..position);
            self.input = input;
            self.finish_operations()?;
            self.link.release_changes(self.offset);
            if next_read_offset == end_offset {
                ensure!(self.offset == end_offset, "its offset {end_offset} is inside a command");
                return Ok(());
            }
        }
    }

    fn queue_command(&mut self, frame: &[u8]) -> anyhow::Result<()> {
        let arguments = split_arguments(frame);
        let describe_failure = || format!("cannot follow the command {}", quote_key(arguments[0]));
        let copy_keys = |keys: Vec<&[u8]>| keys.into_iter().map(<[u8]>::to_vec).collect();
        match classify_command(&arguments, frame.len(), self.selected_database, self.import.get_database()) {
            Action::Ignore => {}
            Action::WarnOfFunctions => {
                self.warn_once("function library", "its functions have changed; none is imported")
            }
            Action::Select(database) => self.selected_database = database,
            Action::OtherDatabase if self.import.options.database.is_some() => {}
            Action::OtherDatabase => {
                let cause = describe_other_database(self.selected_database);
                self.warn_once(&cause, &format!("it has written an unsupported {cause}"));
            }
            Action::Flush => self.flush_keys()?,
            Action::Replay(keys, effect) => self.queue_change(copy_keys(keys), effect, &arguments)?,
            Action::Split(size, effect) => {
                for group in arguments[1..].chunks(size) {
                    self.queue_change(vec![group[0].to_vec()], effect, &[&arguments[..1], group].concat())?;
                }
            }
            Action::Copy(keys) => self.queue_change(copy_keys(keys), Effect::NotReplayed, &[])?,
            Action::CopyUnknownKeys => {
                let keys = self.source.find_keys(&arguments).with_context(describe_failure)?;
                self.queue_change(keys, Effect::NotReplayed, &[])?;
            }
            Action::Fail => bail!(describe_failure()),
        }
        Ok(())
    }

    fn queue_change(
        &mut self,
        keys: Vec<Vec<u8>>,
        effect: Effect,
        arguments: &[&[u8]],
    ) -> anyhow::Result<()> {
        keys.iter().try_for_each(|key| self.shard.require_key(key))?;
        // The parts of a split command have not been checked against the size limits.
        let is_replayed =
            effect != Effect::NotReplayed && rushkv_commands::resolve_command(arguments).is_ok();
        if is_replayed {
            self.target.push_command(&keys[0], arguments, Expectation::Attempted(self.operations.len()))?;
        }
        self.operations.push(Operation::Change(keys, if is_replayed { effect } else { Effect::NotReplayed }));
        Ok(())
    }

    /// Deletes this shard's keys one by one. A flush of partitions has no exactly-once record, and spans other shards.
    fn flush_keys(&mut self) -> anyhow::Result<()> {
        self.finish_operations()?;
        self.target.visit_keys(
            |target, key| if self.shard.owns_key(key) { target.delete_key(key) } else { Ok(()) },
        )?;
        self.tracker.record_flush();
        self.status.written_at = Instant::now();
        Ok(())
    }

    fn queue_sample(
        &mut self,
        Sample { key, payload, unsupported_type, expires_at, .. }: Sample,
        purpose: Purpose,
    ) -> anyhow::Result<()> {
        let value = payload.as_deref().map(|payload| decode_payload(payload, usize::MAX)).transpose();
        let value = value.with_context(|| format!("cannot decode the key {}", quote_key(&key)))?;
        let value = value.or(unsupported_type.map(Value::Unsupported));
        let entry = value.map(|value| Entry { key: key.as_slice().into(), value, expires_at });
        let expires_at = entry.as_ref().map_or(expires_at, find_next_deadline);
        let has_expiring_fields = matches!(entry, Some(Entry { value: Value::ExpiringHash(_), .. }));
        let unsupported_cause = entry.as_ref().and_then(find_unsupported_cause);
        let (entry, tag) = (entry.filter(|_| unsupported_cause.is_none()), self.operations.len());
        if purpose == Purpose::Copy || unsupported_cause.is_some() {
            self.target.delete_key(&key)?;
            entry.map_or(Ok(()), |entry| self.target.write_entry(&entry))?;
            self.operations.push(Operation::Copy { key, expires_at, has_expiring_fields, unsupported_cause });
        } else {
            match entry {
                Some(entry) => self.target.check_entry(&entry, tag)?,
                None => self.target.check_absence(&key, tag)?,
            }
            self.operations.push(Operation::Comparison { key, expires_at, is_absent: payload.is_none() });
        }
        Ok(())
    }

    /// Executes the queued commands, and then passes the operations to the tracker in their order.
    fn finish_operations(&mut self) -> anyhow::Result<()> {
        let mut failures = self.target.finish_commands()?.into_iter().peekable();
        let (now, instant) = (read_wall_time(), Instant::now());
        for (tag, operation) in std::mem::take(&mut self.operations).into_iter().enumerate() {
            let failure = failures.next_if(|failure| failure.tag == tag);
            match operation {
                Operation::Change(keys, effect) => {
                    if !self.tracker.may_be_expiry(&keys, effect, now) {
                        self.status.written_at = instant;
                    }
                    self.status.change_count += 1;
                    self.tracker.record_change(
                        &keys,
                        if failure.is_some() { Effect::NotReplayed } else { effect },
                        now,
                    );
                    keys.iter()
                        .filter(|_| effect != Effect::Delete)
                        .for_each(|key| self.record_source_key(key));
                }
                Operation::Copy { key, expires_at, has_expiring_fields, unsupported_cause } => {
                    if let Some(cause) = &unsupported_cause
                        && !self.import.options.skip_unsupported
                    {
                        self.warn_once(cause, &format!("{} is an unsupported {cause}", quote_key(&key)));
                    }
                    self.status.copied_count += 1;
                    self.tracker.record_copy(&key, expires_at, unsupported_cause);
                    if has_expiring_fields {
                        self.tracker.record_expiring_fields(&key);
                    }
                    self.record_source_key(&key);
                }
                Operation::Comparison { key, expires_at, is_absent } => {
                    self.status.compared_count += 1;
                    self.record_source_key(&key);
                    // The source hides an expired key before the stream deletes it.
                    let is_expiring = may_have_expired(expires_at, now)
                        || (is_absent && self.tracker.may_have_expired(&key, now));
                    match failure.filter(|_| !is_expiring && !self.tracker.is_stale(&key)) {
                        // After `LREM` or `LINSERT`, no client can read or write the middle of a list that far exceeds
                        // the cache. Its length and both ends match, so a copy overwrites no application's write.
                        Some(Failure { is_unreadable: true, .. }) => self.tracker.mark_stale(&key),
                        Some(_) => self.record_difference(&key),
                        None => {}
                    }
                }
            }
        }
        Ok(())
    }

    fn record_source_key(&mut self, key: &[u8]) {
        if self.status.is_cutting_over {
            self.key_hashes.insert(hash_key(key));
        }
    }

    /// During the cut-over the cause may be an application that already uses the cluster, whose write must stay.
    fn record_difference(&mut self, key: &[u8]) {
        if self.status.is_cutting_over {
            self.differences.add_key(DIFFERENT_KEY, key);
        } else {
            self.warn_once(
                DIFFERENT_KEY,
                &format!("{} differs in the cluster, and is copied again", quote_key(key)),
            );
            self.status.repaired_count += 1;
            self.tracker.mark_stale(key);
        }
    }

    fn warn_once(&mut self, subject: &str, message: &str) {
        if self.warning_subjects.insert(subject.to_owned()) {
            eprintln!("warning: source {}: {message}", self.shard.address);
        }
    }
}
