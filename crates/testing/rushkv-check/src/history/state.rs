//! The transitions of one hash key: the command model plus expiry, versions and exactly-once records.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::rc::Rc;

use foldhash::quality::FixedState;
use rushkv_types::Version;

use super::command::Command;
use super::model::{Executor, Expected, Interval, Objects, VersionBound};
use super::record::{Operation, Outcome, Reply, Timestamp};

/// The error code of `RKV.IFVERSION` when the key has another version.
const VERSION_MISMATCH_CODE: &str = "CONFLICT";

/// A recorded operation, parsed.
#[derive(Debug)]
pub(super) struct Call<'a> {
    pub operation: &'a Operation,
    pub commands: Vec<Command<'a>>,
    /// The distinct keys of all commands.
    pub keys: Vec<&'a str>,
    pub is_write: bool,
    /// `None` if the outcome is uncertain.
    pub reply: Option<&'a Reply>,
    pub version: Option<Version>,
    /// When the call took effect. An uncertain call has no upper bound.
    pub time: Interval,
}

impl<'a> Call<'a> {
    /// Returns `None` if `operation` can neither have changed the state nor have observed it.
    pub fn parse_operation(operation: &'a Operation, clock_error: u64) -> Option<Self> {
        let commands: Vec<_> =
            operation.request.get_commands().iter().map(|text| Command::parse_text(text)).collect();
        let is_write = commands.iter().any(Command::is_write);
        let (reply, latest) = match &operation.outcome {
            Outcome::Completed { reply, .. } => {
                (Some(reply), operation.completed_at.saturating_add(clock_error))
            }
            Outcome::Uncertain if is_write => (None, u64::MAX),
            Outcome::Uncertain | Outcome::Failed => return None,
        };
        let mut keys: Vec<_> = commands.iter().flat_map(Command::list_keys).collect();
        keys.sort();
        keys.dedup();
        let time = Interval { earliest: operation.invoked_at, latest };
        Some(Self {
            operation,
            commands,
            keys,
            is_write,
            reply,
            version: operation.get_write_version(),
            time,
        })
    }

    /// Returns the client and the invocation time, which identify a pipeline, if the call is part of one.
    pub fn get_pipeline(&self) -> Option<(u64, Timestamp)> {
        self.operation.pipeline_index.map(|_| (self.operation.client, self.operation.invoked_at))
    }

    /// Returns the reply of `RKV.VERSION`, or `None` for any other call.
    pub fn get_read_version(&self) -> Option<Version> {
        match (self.commands[0].words.as_slice(), self.reply?) {
            (["RKV.VERSION", _], Reply::Integer(version)) => Some(Version(version.unsigned_abs())),
            _ => None,
        }
    }

    /// Returns whether the call is neither a write nor a watch, so it can only reveal an expiry or a version.
    pub fn is_observation(&self) -> bool {
        !self.is_write && self.commands[0].words[0] != "WATCH"
    }

    /// Returns whether the order of the two calls can matter.
    pub fn conflicts_with(&self, other: &Call<'_>) -> bool {
        self.keys.iter().any(|key| other.keys.contains(key))
    }

    /// Returns whether the call can change one of `keys` in `state`: by a write, a watch or an expiry.
    pub fn can_change_keys(&self, keys: &[&str], state: &State<'_>) -> bool {
        self.keys.iter().filter(|key| keys.contains(key)).any(|key| {
            !self.is_observation()
                || state
                    .objects
                    .get(key)
                    .is_some_and(|object| object.deadline.is_some() || !object.field_deadlines.is_empty())
        })
    }

    /// Returns keys of which one must change before the reply can match, given that none of `alternatives` does.
    pub fn list_mismatched_keys<'e>(
        &self,
        alternatives: impl Iterator<Item = &'e Expected> + Clone,
    ) -> Vec<&'a str> {
        let Some(Reply::Array(replies)) = self.reply.filter(|_| !self.is_write) else {
            return self.keys.clone();
        };
        let is_mismatched = |&index: &usize| {
            alternatives.clone().all(|expected| match expected {
                Expected::Transaction(parts) => {
                    parts.get(index).is_some_and(|part| !part.matches_reply(&replies[index]))
                }
                Expected::Exact(Reply::Array(parts)) => {
                    parts.get(index).is_some_and(|part| *part != replies[index])
                }
                _ => false,
            })
        };
        match ((0..replies.len()).find(is_mismatched), self.commands[0].words.as_slice()) {
            (None, _) | (_, ["WATCH", ..]) => self.keys.clone(),
            (Some(index), _) if self.operation.request.is_transaction() => self.commands[index].list_keys(),
            (Some(index), ["MGET", keys @ ..]) => vec![keys[index]],
            _ => self.keys.clone(),
        }
    }
}

/// The state of one hash key. Clones share their unchanged parts.
#[derive(Clone, Debug, Default)]
pub(super) struct State<'a> {
    pub objects: Objects<'a>,
    /// The key and the id of each connection watch whose key has not changed, sorted.
    watches: Vec<(&'a str, &'a str)>,
    /// The first reply to each (key, request id) of `RKV.ONCE`.
    first_replies: Rc<BTreeMap<(&'a str, &'a str), Expected>>,
    first_replies_digest: u64,
}

impl<'a> State<'a> {
    /// Returns a hash of the state. A collision can cause a false alarm, but never a false pass.
    pub fn compute_digest(&self) -> u64 {
        FixedState::default().hash_one((&self.objects, &self.watches, self.first_replies_digest))
    }

    /// Returns whether the keys or the watches differ from those of `previous`.
    pub fn has_changed_since(&self, previous: &Self) -> bool {
        self.objects != previous.objects || self.watches != previous.watches
    }

    /// Returns every state and reply that can follow if `call` takes effect within `time`. There is one for
    /// each choice of the keys and fields that have expired by then. A call after a key's deadline must not see the key. If its reply
    /// is the same either way, as in an aborted transaction, it fixes nothing, and a pending write may still find the key.
    pub fn list_successors(
        &self,
        call: &Call<'a>,
        time: Interval,
        expiry_tolerance: u64,
    ) -> Vec<(Self, Expected)> {
        let (mut states, mut has_overdue_deadline) = (vec![self.clone()], false);
        for key in &call.keys {
            let Some(object) = self.objects.get(key) else { continue };
            let field_deadlines =
                object.field_deadlines.iter().map(|(field, &deadline)| (Some(&**field), deadline));
            for (field, deadline) in field_deadlines.chain(object.deadline.map(|deadline| (None, deadline))) {
                if time.latest >= deadline.earliest {
                    let unexpired_states =
                        if time.earliest <= deadline.latest { states.clone() } else { Vec::new() };
                    states.iter_mut().for_each(|state| state.apply_expiry(key, field));
                    states.extend(unexpired_states);
                    has_overdue_deadline |= time.earliest > deadline.latest;
                }
            }
        }
        let execute_call = |mut state: Self| {
            let expected = Transition { state: &mut state, call, time, expiry_tolerance }.execute_call();
            (state, expected)
        };
        let mut successors: Vec<_> = states.iter().cloned().map(execute_call).collect();
        if has_overdue_deadline {
            let (state, expected) = execute_call(self.clone());
            let is_equivalent = |(before, (after, reply)): (&Self, &(Self, Expected))| {
                *reply == expected && after.objects == before.objects
            };
            if state.objects == self.objects && states.iter().zip(&successors).any(is_equivalent) {
                successors.push((state, expected));
            }
        }
        successors
    }

    /// Removes `field` of `key`, or the whole key.
    fn apply_expiry(&mut self, key: &'a str, field: Option<&str>) {
        let object =
            self.objects.remove(key).zip(field).and_then(|(object, field)| object.expire_field(field));
        self.objects.extend(object.map(|object| (key, Rc::new(object))));
        self.watches.retain(|watch| watch.0 != key);
    }

    fn get_version(&self, key: &str) -> VersionBound {
        self.objects
            .get(key)
            .map_or(VersionBound { minimum: Version::NONE, is_exact: true }, |object| object.version)
    }

    fn set_version(&mut self, key: &str, version: VersionBound) {
        if let Some(object) = self.objects.get_mut(key).filter(|object| object.version != version) {
            Rc::make_mut(object).version = version;
        }
    }
}

struct Transition<'a, 'b> {
    state: &'b mut State<'a>,
    call: &'b Call<'a>,
    time: Interval,
    expiry_tolerance: u64,
}

impl<'a> Transition<'a, '_> {
    fn execute_call(&mut self) -> Expected {
        let mut commands = self.call.commands.as_slice();
        if let Some((key, version)) = self.call.operation.request.get_watch() {
            // A watch may fail without a change of the key, as in Redis. It must fail after one.
            if self.call.reply == Some(&Reply::Null) || !self.assume_version(key, version, false) {
                return Expected::Exact(Reply::Null);
            }
            commands = &commands[1..];
        } else if let Some(watch) = self.call.operation.request.get_connection_watch() {
            let watches = &mut self.state.watches;
            if !self.call.operation.request.is_transaction() {
                watches.insert(watches.partition_point(|&other| other < watch), watch);
                return Expected::Exact(Reply::Text("OK".into()));
            }
            let is_unchanged = watches.extract_if(.., |other| *other == watch).count() > 0;
            if !is_unchanged || self.call.reply == Some(&Reply::Null) {
                return Expected::Exact(Reply::Null);
            }
            commands = &commands[1..];
        }
        if self.call.operation.request.is_transaction() {
            return self.track_versions(|executor| {
                Expected::Transaction(
                    commands.iter().map(|command| executor.execute_command(&command.words)).collect(),
                )
            });
        }
        match commands[0].words.as_slice() {
            ["RKV.VERSION", key] => self.read_version(key),
            ["RKV.IFVERSION", key, version, inner @ ..] => self.execute_if_version(key, version, inner),
            ["RKV.ONCE", key, request_id, inner @ ..] => self.execute_once((key, request_id), inner),
            words => self.track_versions(|executor| executor.execute_command(words)),
        }
    }

    fn read_version(&mut self, key: &str) -> Expected {
        let VersionBound { minimum, is_exact } = self.state.get_version(key);
        if let Some(&Reply::Integer(version)) = self.call.reply {
            self.state
                .set_version(key, VersionBound { minimum: Version(version.unsigned_abs()), is_exact: true });
        }
        let minimum = i64::try_from(minimum.0).unwrap_or(i64::MAX);
        Expected::Range(minimum, if is_exact { minimum } else { i64::MAX })
    }

    fn execute_if_version(&mut self, key: &str, version: &str, inner: &[&'a str]) -> Expected {
        let Ok(version) = version.parse::<Version>() else { return Expected::Error("ERR") };
        let was_refused = self.call.reply.and_then(Reply::get_error_code) == Some(VERSION_MISMATCH_CODE);
        if !self.assume_version(key, version, was_refused) {
            return Expected::Error(VERSION_MISMATCH_CODE);
        }
        self.track_versions(|executor| executor.execute_command(inner))
    }

    /// Returns whether `key` has `version`. If both answers are possible, returns `!was_refused`.
    fn assume_version(&mut self, key: &str, version: Version, was_refused: bool) -> bool {
        let VersionBound { minimum, is_exact } = self.state.get_version(key);
        let is_equal = if is_exact { version == minimum } else { version >= minimum && !was_refused };
        if is_equal {
            self.state.set_version(key, VersionBound { minimum: version, is_exact: true });
        }
        is_equal
    }

    fn execute_once(&mut self, record_key: (&'a str, &'a str), inner: &[&'a str]) -> Expected {
        if let Some(expected) = self.state.first_replies.get(&record_key) {
            return expected.clone();
        }
        let expected = self.track_versions(|executor| executor.execute_command(inner));
        self.state.first_replies_digest ^= FixedState::default().hash_one((record_key, &expected));
        Rc::make_mut(&mut self.state.first_replies).insert(record_key, expected.clone());
        expected
    }

    /// Runs `execute`, then updates the versions of the call's keys. A changed key has a higher version. A
    /// write that leaves a key as it was may or may not give it a new one.
    fn track_versions(&mut self, execute: impl FnOnce(&mut Executor<'a, '_>) -> Expected) -> Expected {
        let written_keys = if self.call.is_write { self.call.keys.as_slice() } else { &[] };
        let previous_objects: Vec<_> =
            written_keys.iter().map(|key| self.state.objects.get(key).cloned()).collect();
        let Self { time, expiry_tolerance, .. } = *self;
        let expected = execute(&mut Executor { objects: &mut self.state.objects, time, expiry_tolerance });
        for (key, previous) in written_keys.iter().zip(previous_objects) {
            let minimum = previous.as_ref().map_or(Version::NONE, |previous| previous.version.minimum);
            let [old_contents, new_contents] = [previous.as_ref(), self.state.objects.get(key)]
                .map(|object| object.map(|object| (&object.value, object.deadline, &object.field_deadlines)));
            let is_changed = old_contents != new_contents;
            self.state.watches.retain(|watch| !is_changed || watch.0 != *key);
            let version = match self.call.version {
                Some(version) if is_changed => VersionBound { minimum: version, is_exact: true },
                _ => VersionBound {
                    minimum: Version(minimum.0.saturating_add(is_changed.into())),
                    is_exact: false,
                },
            };
            self.state.set_version(key, version);
        }
        expected
    }
}
