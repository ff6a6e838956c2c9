//! Exactly-once execution.
//!
//! The reply of a write is stored in a hidden key by the same log entry as its mutations. Hidden keys are
//! strings with an expiry, so caching, snapshots and sweeping treat them like any other key.
//!
//! | Record | Name | Value |
//! |---|---|---|
//! | session slot of a native client | `s`, client id, session slot | sequence, reply |
//! | `RKV.ONCE` | `r`, key, request id | 0, short digest, RESP2 reply, RESP3 reply (empty if equal) |
//! | its guard | `g`, key, request id | long digest, the prefixes of a [`KeyScope`] |
//!
//! Every release reads that `RKV.ONCE` record, so a retry succeeds at any primary during an upgrade. But a caller can choose
//! a command with any short digest. So a command whose reply may hold data of another key than that of its record also
//! stores a *guard*, which then decides instead.
//!
//! A record of version 0.1 lacks the first two fields. It starts with the length of the RESP2 reply, which is never 0.
//! Builds between 0.2 and 0.3 stored no guard, and a long digest in place of the short one.

use rushkv_resp::limits::{MAX_KEY_BYTES, check_limit};
use rushkv_resp::native::{Envelope, MAX_ENVELOPE_LIFETIME_MS, Predecessor};
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_types::{Version, WallTime};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::command::{Command, resolve_command};
use crate::context::Context;
use crate::error::{CORRUPT_DATA, CommandError, Failure, Result, fail_with, quote_argument};
use crate::mutation::{Change, MutationBuffer, read_bytes, write_bytes};
use crate::recovery::LostRecords;
use crate::scripting::{
    KeyScope, NO_SCRIPT_ERROR, convert_result_to_resp2, get_script_digest, is_key_permitted,
};
use crate::view::{Header, Key, Miss, ObjectType, View};

/// How long `RKV.ONCE` remembers a request id, in milliseconds.
pub const ONCE_RETENTION_MS: u64 = 10 * 60 * 1000;

const RECORD_TAG: u8 = b'r';
const GUARD_TAG: u8 = b'g';
const SHORT_DIGEST_BYTES: usize = 8;
/// The first byte of an `RKV.ONCE` record that has a command digest.
const DIGEST_MARKER: u8 = 0;
/// The start of a long digest, which also versions it. A SHA-1 follows.
const LONG_DIGEST_MARKER: [u8; 8] = *b"script\0\x01";

/// What to do with an enveloped write.
pub(crate) enum Admission<'a> {
    Execute { retain_until: WallTime },
    Repeat { version: Version, reply: &'a [u8] },
    Refuse(CommandError),
}

/// The record that an envelope refers to.
pub(crate) struct SessionSlot {
    envelope: Envelope,
    name: [u8; 13],
}

/// Returns the name of the hidden key that `envelope` refers to.
#[inline]
pub fn build_session_name(envelope: Envelope) -> [u8; 13] {
    let mut name = [b's'; 13];
    name[1..9].copy_from_slice(&envelope.client_id.to_be_bytes());
    name[9..].copy_from_slice(&envelope.session_slot.to_be_bytes());
    name
}

/// Returns whether the session record of `predecessor` shows that all its steps were executed. Once a later write has
/// replaced the record, the answer is no, which only makes the client send the successor again.
pub(crate) fn is_batch_complete(
    view: &dyn View,
    client_id: u64,
    predecessor: Predecessor,
) -> std::result::Result<bool, Miss> {
    let Predecessor { session_slot, sequence, step_count } = predecessor;
    let name = build_session_name(Envelope { client_id, session_slot, ..Envelope::default() });
    let mut expected_prefix = sequence.to_le_bytes().to_vec();
    ReplyWriter::new(&mut expected_prefix, Protocol::Resp2).write_array_header(step_count as usize);
    Ok(view
        .get_header(Key::from_hidden(&name))?
        .is_some_and(|record| record.value.starts_with(&expected_prefix)))
}

impl SessionSlot {
    pub(crate) fn new(envelope: Envelope) -> Self {
        Self { envelope, name: build_session_name(envelope) }
    }

    /// A record outlives the deadlines of all the writes that it has admitted. So once it has been deleted,
    /// partition time refuses their retries.
    pub(crate) fn check_admission<'a>(
        &self,
        view: &'a dyn View,
        now: WallTime,
    ) -> std::result::Result<Admission<'a>, Miss> {
        let Envelope { sequence, expires_at, .. } = self.envelope;
        let mut retain_until = expires_at;
        if let Some(record) = view.get_header(Key::from_hidden(&self.name))? {
            let Some((last_sequence, reply)) = record.value.split_first_chunk() else {
                return Ok(Admission::Refuse("UNCERTAIN the exactly-once record is malformed".into()));
            };
            let last_sequence = u64::from_le_bytes(*last_sequence);
            if sequence == last_sequence {
                return Ok(Admission::Repeat { version: record.version, reply });
            }
            if sequence < last_sequence {
                let message =
                    format!("EXPIRED sequence {sequence} is below the last sequence {last_sequence}");
                return Ok(Admission::Refuse(message.into()));
            }
            retain_until = retain_until.max(record.expires_at.unwrap_or(0));
        }
        if now >= expires_at {
            return Ok(Admission::Refuse(
                format!("EXPIRED deadline {expires_at} has passed at time {now}").into(),
            ));
        }
        // No command deletes a record. The client answers this code with a deadline that counts from `now`.
        if expires_at.saturating_sub(now) > MAX_ENVELOPE_LIFETIME_MS {
            let message = format!(
                "EXPIRED deadline {expires_at} is more than {MAX_ENVELOPE_LIFETIME_MS} ms ahead at time {now}"
            );
            return Ok(Admission::Refuse(message.into()));
        }
        Ok(Admission::Execute { retain_until })
    }

    pub(crate) fn put_record(
        &self,
        mutations: &mut MutationBuffer,
        version: Version,
        retain_until: WallTime,
        reply: &[u8],
    ) {
        let mut value = SmallVec::<[u8; 128]>::from_slice(&self.envelope.sequence.to_le_bytes());
        value.extend_from_slice(reply);
        let header = Header {
            object_type: ObjectType::String,
            expires_at: Some(retain_until),
            version,
            member_count: 0,
            value: &value,
        };
        mutations.push_change(Key::from_hidden(&self.name), Change::PutHeader(header));
    }
}

/// A retry may arrive on a connection with the other protocol version, so the record has the reply in both.
pub(crate) fn execute_once(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    check_limit("request id", arguments[2].len(), MAX_KEY_BYTES)?;
    let [record_name, guard_name] = [RECORD_TAG, GUARD_TAG].map(|tag| build_once_name(tag, arguments));
    let (record_key, guard_key) = (Key::from_hidden(&record_name), Key::from_hidden(&guard_name));
    let command = resolve_command(&arguments[3..])?;
    let needs_guard =
        command.get_script_command().is_some() || command.get_keys().iter().any(|&key| key != arguments[1]);
    let (view, now) = (context.view, context.environment.now);
    let record = find_once_record(view, record_key, now);
    let remaining_ms = LostRecords::find_remaining_time(view, (&record_name, arguments[1]), now);
    // A guard has the deadline of its record. Both lookups precede the first failure, so that they share a round of loads.
    let guard = match needs_guard || matches!(record, Ok(Some(_))) {
        true => find_once_record(view, guard_key, now)?,
        false => None,
    };
    if let Some(record) = record? {
        let key_prefixes = context.options.scripts.map_or(&[][..], |access| access.key_prefixes);
        let replies = check_retry(command, key_prefixes, record, guard)
            .map_err(|reason| format!("ERR request id '{}' {reason}", quote_argument(arguments[2])))?;
        return write_stored_reply(context, replies);
    }
    if let Some(remaining_ms) = remaining_ms? {
        return fail_with(format!(
            "ERR request id '{}' may have been executed before a restore or a salvage, which has lost its record; \
             such ids are refused for {remaining_ms} ms more",
            quote_argument(arguments[2])
        ));
    }

    let key_scope = KeyScope::default();
    let (resp2_reply, resp3_reply) = capture_replies(context, command, &key_scope)?;
    let mut value = [&[DIGEST_MARKER][..], &hash_arguments(command)].concat();
    let replies_offset = value.len();
    write_bytes(&mut value, &resp2_reply);
    if resp3_reply != resp2_reply {
        value.extend_from_slice(&resp3_reply);
    }
    let deadline = context.environment.get_ttl_origin().saturating_add(ONCE_RETENTION_MS);
    if needs_guard {
        let mut guard = compute_digest(command, &[]).into_vec();
        key_scope.into_prefixes().for_each(|prefix| write_bytes(&mut guard, &prefix));
        context.put_string(guard_key, &guard, Some(deadline));
    }
    context.put_string(record_key, &value, Some(deadline));
    write_stored_reply(context, &value[replies_offset..])
}

/// Returns the replies in `record` if `command` is its retry, and a caller with `key_prefixes` may see them. The server
/// has already checked the keys that `command` names. The error completes "request id 'a' ...".
fn check_retry<'a>(
    command: Command<'_>,
    key_prefixes: &[String],
    record: &'a [u8],
    guard: Option<&[u8]>,
) -> std::result::Result<&'a [u8], &'static str> {
    const MISMATCH: &str = "was used for a different command";

    let [DIGEST_MARKER, rest @ ..] = record else { return Ok(record) };
    let replies = if let Some(guard) = guard {
        let mut key_scope = guard.strip_prefix(&*compute_digest(command, &[])).ok_or(MISMATCH)?;
        if !std::iter::from_fn(|| read_bytes(&mut key_scope))
            .all(|prefix| is_key_permitted(key_prefixes, prefix))
        {
            return Err(
                "has been executed, but its script may have used keys outside the user's key prefixes",
            );
        }
        rest.get(SHORT_DIGEST_BYTES..)
    } else if rest.starts_with(&LONG_DIGEST_MARKER) {
        rest.strip_prefix(&*compute_digest(command, key_prefixes))
    } else {
        rest.strip_prefix(&hash_arguments(command))
    };
    replies.ok_or(MISMATCH)
}

/// Returns the name of the hidden key for the `arguments` of `RKV.ONCE`.
fn build_once_name(tag: u8, arguments: &[&[u8]]) -> Vec<u8> {
    let mut name = vec![tag];
    write_bytes(&mut name, arguments[1]);
    name.extend_from_slice(arguments[2]);
    name
}

fn find_once_record<'a>(
    view: &'a dyn View,
    key: Key<'_>,
    now: WallTime,
) -> std::result::Result<Option<&'a [u8]>, Miss> {
    Ok(view.get_header(key)?.filter(|record| !record.is_expired(now)).map(|record| record.value))
}

impl Command<'_> {
    /// Returns whether the command is `RKV.ONCE`, so that it may be the retry of one that has been applied.
    pub fn is_once(&self) -> bool {
        self.spec.name == "rkv.once"
    }

    /// Returns the name of the hidden key that stores the reply, if the command is a valid `RKV.ONCE`.
    pub fn build_record_name(&self) -> Option<Vec<u8>> {
        (self.is_once() && self.arguments[2].len() <= MAX_KEY_BYTES)
            .then(|| build_once_name(RECORD_TAG, self.arguments))
    }

    /// Returns whether a record answers the command, so that it does not run.
    pub(crate) fn has_once_record(&self, view: &dyn View, now: WallTime) -> std::result::Result<bool, Miss> {
        let Some(name) = self.build_record_name() else { return Ok(false) };
        Ok(find_once_record(view, Key::from_hidden(&name), now)?.is_some())
    }
}

/// Returns the long digest of `command`. Only the digest of a script in a record without a guard has `key_prefixes`.
///
/// A script counts as its SHA-1, because clients and proxies exchange `EVAL` and `EVALSHA` between attempts.
fn compute_digest(command: Command<'_>, key_prefixes: &[String]) -> SmallVec<[u8; 32]> {
    let Some(script) = command.get_script_command() else {
        return compute_long_digest(&[&[command.spec.name.as_bytes()], &command.arguments[1..]]);
    };
    let mut key_prefixes: Vec<_> = key_prefixes.iter().map(String::as_bytes).collect();
    key_prefixes.sort_unstable();
    // The operands of `RKV.IFVERSION`, if that wraps the script.
    let condition = command.arguments[..command.arguments.len() - script.arguments.len()].get(1..);
    let (script_digest, access) = (get_script_digest(script), [u8::from(script.is_write())]);
    let identity = [&script_digest[..], &access];
    compute_long_digest(&[&key_prefixes, condition.unwrap_or_default(), &identity, &script.arguments[2..]])
}

fn compute_long_digest(lists: &[&[&[u8]]]) -> SmallVec<[u8; 32]> {
    let mut hasher = sha1_smol::Sha1::new();
    for &parts in lists {
        hasher.update(&(parts.len() as u64).to_le_bytes());
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes());
            hasher.update(part);
        }
    }
    LONG_DIGEST_MARKER.into_iter().chain(hasher.digest().bytes()).collect()
}

/// Hashes the arguments of `command`, and its name without regard to case.
fn hash_arguments(command: Command<'_>) -> [u8; SHORT_DIGEST_BYTES] {
    let parts = [command.spec.name.as_bytes()].into_iter().chain(command.arguments[1..].iter().copied());
    parts.fold(0, |digest, part| xxh3_64_with_seed(part, digest)).to_le_bytes()
}

/// Runs `command`, and returns its reply in RESP2 and in RESP3.
///
/// Whether a script reaches a limit depends on the state of the interpreter, so it must run only once. Any other
/// command is a function of the view, and runs once per protocol, because one reply does not determine the other.
fn capture_replies(
    context: &mut Context<'_>,
    command: Command<'_>,
    key_scope: &KeyScope,
) -> Result<(Vec<u8>, Vec<u8>)> {
    let mutation_offset = context.mutations.mark_offset();
    let resp3_reply = capture_reply(context, command, key_scope, Protocol::Resp3)?;
    if command.get_script_command().is_some() {
        return Ok((convert_result_to_resp2(&resp3_reply), resp3_reply));
    }
    context.mutations.truncate(mutation_offset);
    Ok((capture_reply(context, command, key_scope, Protocol::Resp2)?, resp3_reply))
}

/// Runs `command`, and returns its reply, which may be an error.
fn capture_reply(
    context: &mut Context<'_>,
    command: Command<'_>,
    key_scope: &KeyScope,
    protocol: Protocol,
) -> Result<Vec<u8>> {
    let mut reply = Vec::new();
    let mutation_offset = context.mutations.mark_offset();
    let mut inner_context = Context {
        reply: ReplyWriter::new(&mut reply, protocol),
        reply_offset: 0,
        mutations: context.mutations,
        key_scope: Some(key_scope),
        ..*context
    };
    match inner_context.run_handler(command) {
        Err(Failure::Error(error)) if error.is_refusal && inner_context.is_nested => return Err(error.into()),
        // A client answers these errors by repeating the request, after `NOSCRIPT` with the script loaded.
        Err(Failure::Error(error))
            if error.as_bytes() != NO_SCRIPT_ERROR.as_bytes() && !error.is_purge_incomplete() =>
        {
            inner_context.mutations.truncate(mutation_offset);
            inner_context.reply.buffer.clear();
            inner_context.reply.write_error(error);
        }
        result => result?,
    }
    Ok(reply)
}

fn write_stored_reply(context: &mut Context<'_>, mut value: &[u8]) -> Result {
    let resp2_reply = read_bytes(&mut value).ok_or(CORRUPT_DATA)?;
    let reply = if context.reply.is_resp3() && !value.is_empty() { value } else { resp2_reply };
    context.view.charge_work((reply.len() / crate::context::OUTPUT_BYTES_PER_WORK_UNIT) as u64)?;
    context.reply.write_raw(reply);
    Ok(())
}
