//! Exactly-once execution.
//!
//! The reply of a write is stored in a hidden key by the same log entry as its mutations. Hidden keys are
//! strings with an expiry, so caching, snapshots and sweeping treat them like any other key.
//!
//! | Record | Name | Value |
//! |---|---|---|
//! | session slot of a native client | `s`, client id, session slot | sequence, reply |
//! | `RKV.ONCE` | `r`, key, request id | 0, command digest, RESP2 reply, RESP3 reply (empty if equal) |
//!
//! An `RKV.ONCE` record of version 0.1 lacks the first two fields. It starts with the length of the RESP2 reply,
//! which is never 0. A command digest has 8 bytes, or 28 if it starts with [`LONG_DIGEST_MARKER`]. Earlier releases stored the
//! short one for every command.

use rushkv_resp::limits::{MAX_KEY_BYTES, check_limit};
use rushkv_resp::native::{Envelope, MAX_ENVELOPE_LIFETIME_MS, Predecessor};
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_types::{Version, WallTime};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::command::{Command, resolve_command};
use crate::context::Context;
use crate::error::{CORRUPT_DATA, CommandError, Failure, Result, quote_argument};
use crate::mutation::{Change, MutationBuffer, read_bytes, write_bytes};
use crate::scripting::{NO_SCRIPT_ERROR, convert_result_to_resp2, get_script_digest};
use crate::view::{Header, Key, Miss, ObjectType, View};

/// How long `RKV.ONCE` remembers a request id, in milliseconds.
pub const ONCE_RETENTION_MS: u64 = 10 * 60 * 1000;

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
    let name = build_once_name(arguments);
    let key = Key::from_hidden(&name);
    let command = resolve_command(&arguments[3..])?;
    let key_prefixes = context.options.scripts.map_or(&[][..], |access| access.key_prefixes);
    let digest = compute_digest(command, arguments[1], key_prefixes);
    if let Some(record) = find_once_record(context.view, key, context.environment.now)? {
        let replies = match record {
            [DIGEST_MARKER, rest @ ..] if rest.starts_with(&LONG_DIGEST_MARKER) => {
                rest.strip_prefix(&*digest)
            }
            [DIGEST_MARKER, rest @ ..] => rest.strip_prefix(&hash_arguments(command)),
            replies => Some(replies),
        };
        let replies = replies.ok_or_else(|| {
            let request_id = quote_argument(arguments[2]);
            CommandError::from(format!("ERR request id '{request_id}' was used for a different command"))
        })?;
        return write_stored_reply(context, replies);
    }

    let (resp2_reply, resp3_reply) = capture_replies(context, command)?;
    let mut value = [&[DIGEST_MARKER][..], &digest].concat();
    let replies_offset = value.len();
    write_bytes(&mut value, &resp2_reply);
    if resp3_reply != resp2_reply {
        value.extend_from_slice(&resp3_reply);
    }
    let deadline = context.environment.get_ttl_origin().saturating_add(ONCE_RETENTION_MS);
    context.put_string(key, &value, Some(deadline));
    write_stored_reply(context, &value[replies_offset..])
}

/// Returns the name of the hidden key for the `arguments` of `RKV.ONCE`.
fn build_once_name(arguments: &[&[u8]]) -> Vec<u8> {
    let mut name = vec![b'r'];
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

    /// Returns whether a record answers the command, so that it does not run.
    pub(crate) fn has_once_record(&self, view: &dyn View, now: WallTime) -> std::result::Result<bool, Miss> {
        if !self.is_once() || self.arguments[2].len() > MAX_KEY_BYTES {
            return Ok(false);
        }
        Ok(find_once_record(view, Key::from_hidden(&build_once_name(self.arguments)), now)?.is_some())
    }
}

/// Returns what identifies `command` in a record.
///
/// A script counts as its SHA-1, because clients and proxies exchange `EVAL` and `EVALSHA` between attempts. Its reply
/// may hold any data that its caller's `key_prefixes` permit. So they count too, in a hash that no caller can forge.
///
/// The reply of another command holds only data of its keys, which are checked at every attempt. It needs that hash if it
/// has a key other than `record_key`. Otherwise it keeps the short digest, which servers of 0.2 accept during an upgrade.
fn compute_digest(command: Command<'_>, record_key: &[u8], key_prefixes: &[String]) -> SmallVec<[u8; 32]> {
    let Some(script) = command.get_script_command() else {
        return match command.get_keys().iter().all(|&key| key == record_key) {
            true => hash_arguments(command)[..].into(),
            false => compute_long_digest(&[&[command.spec.name.as_bytes()], &command.arguments[1..]]),
        };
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
fn hash_arguments(command: Command<'_>) -> [u8; 8] {
    let parts = [command.spec.name.as_bytes()].into_iter().chain(command.arguments[1..].iter().copied());
    parts.fold(0, |digest, part| xxh3_64_with_seed(part, digest)).to_le_bytes()
}

/// Runs `command`, and returns its reply in RESP2 and in RESP3.
///
/// Whether a script reaches a limit depends on the state of the interpreter, so it must run only once. Any other
/// command is a function of the view, and runs once per protocol, because one reply does not determine the other.
fn capture_replies(context: &mut Context<'_>, command: Command<'_>) -> Result<(Vec<u8>, Vec<u8>)> {
    let mutation_offset = context.mutations.mark_offset();
    let resp3_reply = capture_reply(context, command, Protocol::Resp3)?;
    if command.get_script_command().is_some() {
        return Ok((convert_result_to_resp2(&resp3_reply), resp3_reply));
    }
    context.mutations.truncate(mutation_offset);
    Ok((capture_reply(context, command, Protocol::Resp2)?, resp3_reply))
}

/// Runs `command`, and returns its reply, which may be an error.
fn capture_reply(context: &mut Context<'_>, command: Command<'_>, protocol: Protocol) -> Result<Vec<u8>> {
    let mut reply = Vec::new();
    let mutation_offset = context.mutations.mark_offset();
    let mut inner_context = Context {
        reply: ReplyWriter::new(&mut reply, protocol),
        reply_offset: 0,
        mutations: context.mutations,
        ..*context
    };
    match inner_context.run_handler(command) {
        Err(Failure::Error(error)) if error.is_refusal && inner_context.is_nested => return Err(error.into()),
        // A client answers this error by loading the script and repeating the request.
        Err(Failure::Error(error)) if error.as_bytes() != NO_SCRIPT_ERROR.as_bytes() => {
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
    context.reply.write_raw(reply);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn command_with_another_key_than_that_of_its_record_has_a_long_digest() {
        for (line, expected_bytes) in
            [("INCR a", 8), ("GETDEL b", 28), ("LMOVE b a LEFT LEFT", 28), ("RKV.IFVERSION a 1 GETDEL b", 28)]
        {
            let arguments: Vec<_> = line.split(' ').map(str::as_bytes).collect();
            let digest = compute_digest(resolve_command(&arguments).unwrap(), b"a", &[]);
            assert_eq!(digest.len(), expected_bytes, "{line}");
        }
    }
}
