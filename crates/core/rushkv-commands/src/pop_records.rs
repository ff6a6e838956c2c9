//! The records that decide whether the items of a blocking pop may return, and with which deadline.
//!
//! The user keys do not show that: a pop of the last item deletes its key and its deadline, and `DEL` then finds nothing. So a
//! blocking pop keeps a hidden record of its key, and one of its partition. A deletion or a flush raises the version in
//! the record, and `RKV.RETURN` needs both. Other commands read the record of a key only if that of the partition exists.
//!
//! | Record | Name | Value |
//! |---|---|---|
//! | partition | `p` | the version of its first pop, and that of the oldest pop that no deletion has cancelled |
//! | key | `q`, key | the same versions, the latest deadline of the key or 0, the highest version that has returned, then epochs, each with the version of its last direct pop |
//! | returns | `u`, key | the lowest version for which the record is complete, then the versions that have returned |
//!
//! The epochs tell a former primary whether its pop has committed: an entry commits only after the earlier ones of its epoch.
//! The returned versions let a return be repeated after any time. A pop with a [receipt](crate::pop_receipts) needs neither.

use rushkv_types::{Epoch, Version, WallTime};
use smallvec::SmallVec;

use crate::arguments::parse_count;
use crate::command::{Command, resolve_command};
use crate::context::{Context, Environment};
use crate::error::{CORRUPT_DATA, NOT_AN_INTEGER, Result, SYNTAX_ERROR, fail_with};
use crate::mutation::{Change, MutationBuffer};
use crate::once::ONCE_RETENTION_MS;
use crate::view::{Header, Key, Keyspace, Miss, ObjectType, View};

pub(crate) const PARTITION_RECORD_KEY: Key<'static> = Key { keyspace: Keyspace::Hidden, name: b"p" };
/// A record outlives each of its pops by at least this time.
pub(crate) const RETENTION_MS: u64 = ONCE_RETENTION_MS;
/// A busy queue extends its records once in this time.
const EXTENSION_INTERVAL_MS: u64 = 60_000;

/// A record has this many of the latest epochs in which its key had a direct pop.
const MAX_EPOCH_COUNT: usize = 32;
/// The record of returns keeps this many of the highest versions.
const MAX_RETURN_COUNT: usize = 16_384;

#[derive(Clone, PartialEq)]
struct PopRecord {
    /// The record of earlier pops has been swept, or their key has been replaced, so nothing shows whether they may return.
    first_pop_version: Version,
    min_pop_version: Version,
    key_deadline: Option<WallTime>,
    max_returned_version: Version,
    retained_until: WallTime,
    last_pops: SmallVec<[[u64; 2]; 2]>,
}

fn build_record_name(key: &[u8]) -> Vec<u8> {
    [b"q", key].concat()
}

impl PopRecord {
    /// A record that has expired is still valid, because it is maintained until the sweep deletes it.
    fn read_record(view: &dyn View, key: Key<'_>) -> std::result::Result<Option<Self>, Miss> {
        Ok(view.get_header(key)?.and_then(|header| {
            let (&[first_version, version, deadline, returned_version, ref pops @ ..], []) =
                header.value.as_chunks()
            else {
                return None;
            };
            Some(Self {
                first_pop_version: Version(u64::from_le_bytes(first_version)),
                min_pop_version: Version(u64::from_le_bytes(version)),
                key_deadline: Some(u64::from_le_bytes(deadline)).filter(|&deadline| deadline > 0),
                max_returned_version: Version(u64::from_le_bytes(returned_version)),
                retained_until: header.expires_at?,
                last_pops: pops.as_chunks::<2>().0.iter().map(|pop| pop.map(u64::from_le_bytes)).collect(),
            })
        }))
    }

    fn put_record(self, key: Key<'_>, environment: &Environment, mutations: &mut MutationBuffer) {
        let fields = [
            self.first_pop_version.0,
            self.min_pop_version.0,
            self.key_deadline.unwrap_or(0),
            self.max_returned_version.0,
        ]
        .into_iter()
        .chain(self.last_pops.into_iter().flatten());
        let value: SmallVec<[u8; 64]> = fields.flat_map(u64::to_le_bytes).collect();
        let header = Header {
            object_type: ObjectType::String,
            expires_at: Some(self.retained_until),
            version: environment.get_write_version(),
            member_count: 0,
            value: &value,
        };
        mutations.push_change(key, Change::PutHeader(header));
    }

    fn is_key_expired(&self, environment: &Environment) -> bool {
        self.key_deadline.is_some_and(|deadline| deadline <= environment.now)
    }

    /// Returns the record after the current request has set `key_deadline`.
    fn change_deadline(self, key_deadline: Option<WallTime>, environment: &Environment) -> Self {
        Self {
            key_deadline,
            ..if self.is_key_expired(environment) { self.cancel_returns(environment) } else { self }
        }
    }

    /// Returns the record after a deletion by the current request.
    fn cancel_returns(self, environment: &Environment) -> Self {
        Self { min_pop_version: environment.get_write_version() + 1, key_deadline: None, ..self }
    }
}

/// Returns whether a deletion of `key` or a flush has followed its pop at `pop_version`. `read_value` returns the value of a header.
pub(crate) fn is_pop_deleted<E>(
    (key, pop_version): (&[u8], Version),
    read_value: impl Fn(Key<'_>) -> std::result::Result<Option<Vec<u8>>, E>,
) -> std::result::Result<bool, E> {
    let values = [read_value(PARTITION_RECORD_KEY)?, read_value(Key::from_hidden(&build_record_name(key)))?];
    Ok(values.iter().flatten().any(|value| {
        matches!(value.as_chunks().0, &[_, min_pop_version, ..] if pop_version.0 < u64::from_le_bytes(min_pop_version))
    }))
}

/// Cancels the returns of all earlier pops of the partition.
pub(crate) fn cancel_partition_returns(
    view: &dyn View,
    environment: &Environment,
    mutations: &mut MutationBuffer,
) -> std::result::Result<(), Miss> {
    if let Some(record) = PopRecord::read_record(view, PARTITION_RECORD_KEY)? {
        record.cancel_returns(environment).put_record(PARTITION_RECORD_KEY, environment, mutations);
    }
    Ok(())
}

impl Context<'_> {
    /// Records that the current command, a blocking pop, has taken items from `key`.
    pub(crate) fn record_pop(&mut self, key: &[u8]) -> Result {
        let key_deadline = self.get_header(key)?.and_then(|header| header.expires_at);
        let (name, environment) = (build_record_name(key), self.environment);
        let min_retained_until = environment.get_ttl_origin().saturating_add(RETENTION_MS);
        let records = [
            (PARTITION_RECORD_KEY, None, None),
            (Key::from_hidden(&name), key_deadline, self.options.pop_epoch),
        ]
        .map(|(key, deadline, epoch)| (key, deadline, epoch, PopRecord::read_record(self.view, key)));
        let version = environment.get_write_version();
        for (record_key, key_deadline, epoch, old_record) in records {
            let mut old_record = old_record?;
            let expired_record = old_record.take_if(|record| record.is_key_expired(&environment));
            let new_record = PopRecord {
                first_pop_version: version,
                min_pop_version: expired_record.map_or(Version::NONE, |_| version),
                key_deadline,
                max_returned_version: Version::NONE,
                retained_until: 0,
                last_pops: SmallVec::new(),
            };
            let mut record = PopRecord { key_deadline, ..old_record.clone().unwrap_or(new_record) };
            if record.retained_until < min_retained_until {
                record.retained_until = min_retained_until.saturating_add(EXTENSION_INTERVAL_MS);
            }
            if let Some(Epoch(epoch)) = epoch {
                record.last_pops.retain(|pop| pop[0] != epoch);
                record.last_pops.truncate(MAX_EPOCH_COUNT - 1);
                record.last_pops.insert(0, [epoch, version.0]);
            }
            if old_record.as_ref() != Some(&record) {
                record.put_record(record_key, &environment, self.mutations);
            }
        }
        Ok(())
    }

    /// Cancels the returns of earlier pops of `key`, which the current command deletes or replaces. It may be absent.
    pub(crate) fn cancel_item_returns(&mut self, key: &[u8]) -> Result {
        self.update_pop_record(key, PopRecord::cancel_returns)
    }

    /// Records the new deadline of `key`, which its popped items share.
    pub(crate) fn record_queue_deadline(&mut self, key: &[u8], key_deadline: Option<WallTime>) -> Result {
        self.update_pop_record(key, |record, environment| record.change_deadline(key_deadline, environment))
    }

    /// Discards the value of `key`, which the current command moves or derives from other keys. `header` is `None` if it is absent.
    /// The new value may be meant to include the undelivered items of earlier pops, so those become dead letters.
    pub(crate) fn replace_key(&mut self, key: &[u8], header: Option<Header<'_>>) -> Result {
        header.inspect(|header| self.mutations.push_key_deletion(Key::from_user(key), header));
        self.update_pop_record(key, |record, environment| PopRecord {
            first_pop_version: environment.get_write_version() + 1,
            ..record.change_deadline(None, environment)
        })
    }

    fn update_pop_record(
        &mut self,
        key: &[u8],
        update: impl FnOnce(PopRecord, &Environment) -> PopRecord,
    ) -> Result {
        if self.view.get_header(PARTITION_RECORD_KEY)?.is_some() {
            let name = build_record_name(key);
            if let Some(record) = PopRecord::read_record(self.view, Key::from_hidden(&name))? {
                update(record, &self.environment).put_record(
                    Key::from_hidden(&name),
                    &self.environment,
                    self.mutations,
                );
            }
        }
        Ok(())
    }
}

/// What the records say about the items of a committed pop.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReturnVerdict {
    /// They may return. A key that this creates gets `key_deadline`.
    Permitted { key_deadline: Option<WallTime> },
    /// Their key has been deleted or has expired.
    Cancelled,
    /// Their key has been replaced or renamed, or its records have been swept.
    Unknown,
}

/// The arguments of `RKV.RETURN` and `RKV.RELEASE`.
pub(crate) struct ReturnArguments<'a> {
    pub key: &'a [u8],
    pub pop_version: Version,
    /// The epoch of the pop's log entry, if that may not have committed.
    pub pop_epoch: Option<Epoch>,
    pub push: Command<'a>,
}

impl<'a> ReturnArguments<'a> {
    pub(crate) fn parse_arguments(arguments: &'a [&'a [u8]]) -> Result<Self> {
        let (key, push) = (arguments[1], resolve_command(&arguments[3..])?);
        let mut numbers =
            arguments[2].splitn(2, |&byte| byte == b'@').map(|text| parse_count(text, 0, NOT_AN_INTEGER));
        let (pop_version, pop_epoch) =
            (Version(numbers.next().expect("a split has a part")?), numbers.next().transpose()?.map(Epoch));
        if !matches!(push.spec.name, "lpush" | "rpush" | "zadd") || push.arguments[1] != key {
            return fail_with(SYNTAX_ERROR);
        }
        Ok(Self { key, pop_version, pop_epoch, push })
    }
}

impl Context<'_> {
    /// Decides whether the items that the pop with `pop_version` has taken from `key` may return.
    pub(crate) fn decide_return(&self, key: &[u8], pop_version: Version) -> Result<ReturnVerdict> {
        let name = build_record_name(key);
        let [partition_record, record] =
            [PARTITION_RECORD_KEY, Key::from_hidden(&name)].map(|key| PopRecord::read_record(self.view, key));
        let (Some(partition_record), Some(record)) = (partition_record?, record?) else {
            return Ok(ReturnVerdict::Unknown);
        };
        if pop_version < partition_record.min_pop_version.max(record.min_pop_version)
            || self.environment.has_passed(record.key_deadline)?
        {
            Ok(ReturnVerdict::Cancelled)
        } else if pop_version < partition_record.first_pop_version.max(record.first_pop_version) {
            Ok(ReturnVerdict::Unknown)
        } else {
            Ok(ReturnVerdict::Permitted { key_deadline: record.key_deadline })
        }
    }

    /// Runs `push`. A key that it creates gets `key_deadline`.
    pub(crate) fn push_returned_items(
        &mut self,
        push: Command<'_>,
        key_deadline: Option<WallTime>,
    ) -> Result {
        let key = Key::from_user(push.arguments[1]);
        let (is_created, mutation_offset) =
            (self.get_header(key.name)?.is_none(), self.mutations.mark_offset());
        self.run_handler(push)?;
        if is_created && key_deadline.is_some() {
            let mut encoded_header = Vec::new();
            for mutation in self.mutations.iter_from(mutation_offset) {
                if let Change::PutHeader(header) = mutation.change {
                    Header { expires_at: key_deadline, ..header }.encode_into(&mut encoded_header);
                }
            }
            self.put_header(key, Header::decode_from(&encoded_header).map_err(|_| CORRUPT_DATA)?);
        }
        Ok(())
    }
}

/// `RKV.RETURN key pop_version command...` runs the push that undoes a blocking pop without a receipt, unless it has returned, or `key` has
/// been deleted or has expired since. It then replies with 0. With `pop_version@epoch`, it also replies with 0 if that pop has not committed,
/// and fails if no record shows that.
pub(crate) fn execute_return(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let ReturnArguments { key, pop_version, pop_epoch, push } = ReturnArguments::parse_arguments(arguments)?;
    let (name, returns_name) = (build_record_name(key), [b"u", key].concat());
    let returns_record = context.view.get_header(Key::from_hidden(&returns_name));
    let verdict = context.decide_return(key, pop_version)?;
    let Some(record) = PopRecord::read_record(context.view, Key::from_hidden(&name))? else {
        return fail_with(format!("ERR the key has had no blocking pop in the last {RETENTION_MS} ms"));
    };
    match verdict {
        ReturnVerdict::Permitted { .. } => {}
        ReturnVerdict::Cancelled => {
            context.reply.write_integer(0);
            return Ok(());
        }
        ReturnVerdict::Unknown => {
            return fail_with(format!(
                "ERR the pop with version {pop_version} precedes the records of its key"
            ));
        }
    }
    if let Some(Epoch(epoch)) = pop_epoch
        && !record.last_pops.iter().any(|pop| pop[0] == epoch && pop[1] >= pop_version.0)
    {
        if record.last_pops.get(MAX_EPOCH_COUNT - 1).is_some_and(|oldest_pop| oldest_pop[0] > epoch) {
            return fail_with(format!("ERR the pop with epoch {epoch} is too old; it may have committed"));
        }
        context.reply.write_integer(0);
        return Ok(());
    }
    // The sweep may have deleted the versions up to the highest one.
    let mut versions: Vec<_> = match returns_record? {
        Some(header) => header.value.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes)).collect(),
        None => vec![record.max_returned_version.0 + 1],
    };
    if pop_version.0 < *versions.first().ok_or(CORRUPT_DATA)? {
        return fail_with(format!("ERR the pop with version {pop_version} is too old; it may have returned"));
    }
    let Err(index) = versions[1..].binary_search(&pop_version.0) else {
        context.reply.write_integer(0);
        return Ok(());
    };
    versions.insert(index + 1, pop_version.0);
    if versions.len() > MAX_RETURN_COUNT {
        versions[0] = versions.remove(1) + 1;
    }
    context.push_returned_items(push, record.key_deadline)?;
    let value: Vec<u8> = versions.into_iter().flat_map(u64::to_le_bytes).collect();
    let retained_until = context.environment.get_ttl_origin().saturating_add(RETENTION_MS);
    context.put_string(Key::from_hidden(&returns_name), &value, Some(retained_until));
    PopRecord { max_returned_version: record.max_returned_version.max(pop_version), ..record }.put_record(
        Key::from_hidden(&name),
        &context.environment,
        context.mutations,
    );
    Ok(())
}
