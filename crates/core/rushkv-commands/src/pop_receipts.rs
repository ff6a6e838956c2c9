//! Keeps the items of a blocking pop in their partition until their delivery is decided.
//!
//! The log entry of the pop also writes its *receipt*. Only the *deliverer*, which is the server, proxy or native client that
//! holds the consumer's connection or future, can know whether the items have arrived. If it stays silent, nobody knows, so they
//! become a dead letter for an operator. A late decision still corrects that.
//!
//! | Command | Sender | Open receipt | Abandoned receipt |
//! |---|---|---|---|
//! | `RKV.CONFIRM` | the deliverer | deletes it | also deletes its dead letter |
//! | `RKV.RELEASE` | the deliverer | pushes the items, or writes their dead letter | moves them from the dead letter to their key |
//! | `RKV.ABANDON` | the primary, after a timeout | writes the dead letter | nothing |
//!
//! Without a receipt, none of them has an effect. So they may be repeated, and a pop that has not committed returns nothing.
//!
//! | Record | Name | Value |
//! |---|---|---|
//! | receipt | `pr`, version | the epoch of the pop or 0, the key, and its `RKV.RELEASE` |
//! | abandoned receipt | the same, with an expiry | the epoch, the key, and the `HDEL` of the dead letter |
//! | index | `pi` | one element per open receipt, with the version in its name and the key as its value |

use rushkv_resp::{ReplyWriter, encode_request, split_arguments};
use rushkv_types::{Epoch, Version, WallTime, compute_slot};

use crate::arguments::parse_count;
use crate::command::{Command, resolve_command};
use crate::context::Context;
use crate::error::{CORRUPT_DATA, NOT_AN_INTEGER, Result, SYNTAX_ERROR, fail_with};
use crate::execute::RequestOptions;
use crate::item_return::{ItemReturn, Pop};
use crate::mutation::{Change, read_bytes, write_bytes};
use crate::pop_records::{RETENTION_MS, ReturnArguments, ReturnVerdict, is_pop_deleted};
use crate::view::{ElementScan, Header, Key, Keyspace, Miss, ObjectType, View};

/// The key of the index of open receipts.
pub const RECEIPT_INDEX_KEY: Key<'static> = Key { keyspace: Keyspace::Hidden, name: b"pi" };
/// The second argument of `RKV.POP`.
const RECEIPT_KEYWORD: &[u8] = b"WITHRECEIPT";
/// The most items of a dead letter that are added to an existing hash. Each needs a lookup there, and many more could exceed the
/// timeout or the load limit of the write at every attempt.
const MAX_MERGED_ITEM_COUNT: usize = 4096;

/// Identifies the receipt of a committed pop.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReceiptId {
    /// The version of the pop.
    pub version: Version,
    /// The key from which it has taken its items.
    pub key: Vec<u8>,
}

impl ReceiptId {
    /// Returns the write that states that the items have been delivered.
    pub fn encode_confirmation(&self) -> Vec<u8> {
        self.encode_command(b"RKV.CONFIRM")
    }

    /// Returns the write that states that the deliverer has not decided in time.
    pub fn encode_abandonment(&self) -> Vec<u8> {
        self.encode_command(b"RKV.ABANDON")
    }

    fn encode_command(&self, name: &[u8]) -> Vec<u8> {
        let mut command = Vec::new();
        encode_request(&mut command, &[name, &self.key, self.version.to_string().as_bytes()]);
        command
    }

    /// Returns the `HSET` that stores the items of this open receipt as a dead letter in a key that is absent, unless they have been
    /// deleted. `read_value` returns the value of a key's header.
    pub fn export_dead_letter<E>(
        &self,
        read_value: impl Fn(Key<'_>) -> std::result::Result<Option<Vec<u8>>, E>,
    ) -> std::result::Result<Option<Vec<u8>>, E> {
        let value = read_value(Key::from_hidden(&build_receipt_name(self.version)))?.unwrap_or_default();
        let Some(receipt) = Receipt::decode_value(self.version, &value, None) else { return Ok(None) };
        let release = ItemReturn { slot: compute_slot(receipt.key), command: receipt.command.to_vec() };
        // After a salvage, the index can list an abandoned receipt.
        if release.get_receipt_id().is_none() || is_pop_deleted((receipt.key, self.version), &read_value)? {
            return Ok(None);
        }
        let (mut name, mut name_index) = (release.build_dead_letter_key(), 0);
        while read_value(Key::from_user(&name))?.is_some() {
            name_index += 1;
            name = release.build_numbered_dead_letter_key(name_index);
        }
        let (dead_letter, mut command) = (release.encode_dead_letter(receipt.epoch), Vec::new());
        let mut arguments = split_arguments(&dead_letter);
        arguments[1] = &name;
        encode_request(&mut command, &arguments);
        Ok(Some(command))
    }

    /// Returns the id that an `element` of [`RECEIPT_INDEX_KEY`] with `value` stands for.
    pub fn decode_element(element: &[u8], value: &[u8]) -> Option<Self> {
        Some(Self { version: Version(u64::from_be_bytes(*element.last_chunk()?)), key: value.to_vec() })
    }
}

fn build_index_element(version: Version) -> Vec<u8> {
    [&[0][..], &version.0.to_be_bytes()].concat()
}

fn build_receipt_name(version: Version) -> Vec<u8> {
    [&b"pr"[..], &version.0.to_be_bytes()].concat()
}

/// Returns the `max_count` oldest open receipts of a partition.
pub fn list_open_receipts(view: &dyn View, max_count: u64) -> std::result::Result<Vec<ReceiptId>, Miss> {
    let mut ids = Vec::new();
    if let Some(header) = view.get_header(RECEIPT_INDEX_KEY)? {
        let scan = ElementScan {
            start: &[0],
            end: &[1],
            is_reverse: false,
            limit: max_count.min(header.member_count),
        };
        view.scan_elements(RECEIPT_INDEX_KEY, scan, &mut |element, value| {
            ids.extend(ReceiptId::decode_element(element, value));
            true
        })?;
    }
    Ok(ids)
}

/// Returns the form of the encoded blocking `pop` that writes a receipt.
pub fn encode_pop_with_receipt(pop: &[u8]) -> Vec<u8> {
    let (arguments, mut command) = (split_arguments(pop), Vec::new());
    let key = resolve_command(&arguments).ok().and_then(|pop| pop.get_keys().first().copied());
    // A pop without a key fails in any form.
    let Some(key) = key else { return pop.to_vec() };
    encode_request(&mut command, &[&[b"RKV.POP", key, RECEIPT_KEYWORD], &arguments[..]].concat());
    command
}

impl Command<'_> {
    /// Returns whether the command is `RKV.POP`.
    #[inline]
    pub fn requests_receipt(&self) -> bool {
        self.spec.name == "rkv.pop"
    }

    /// Returns whether the command closes or abandons a receipt, and never changes the key that it names.
    #[inline]
    pub fn changes_only_receipt(&self) -> bool {
        matches!(self.spec.name, "rkv.confirm" | "rkv.abandon")
    }
}

struct Receipt<'a> {
    version: Version,
    epoch: Option<Epoch>,
    key: &'a [u8],
    /// `RKV.RELEASE` while the receipt is open, and then `HDEL`.
    command: &'a [u8],
    /// Present once the receipt is abandoned. It stays valid until the sweep deletes it.
    expires_at: Option<WallTime>,
}

impl<'a> Receipt<'a> {
    fn decode_value(version: Version, value: &'a [u8], expires_at: Option<WallTime>) -> Option<Self> {
        let (&epoch, mut command) = value.split_first_chunk()?;
        let key = read_bytes(&mut command)?;
        let epoch = Some(Epoch(u64::from_le_bytes(epoch))).filter(|&epoch| epoch != Epoch::NONE);
        Some(Self { version, epoch, key, command, expires_at })
    }
}

impl<'a> Context<'a> {
    /// Runs the blocking pop `command`, and writes the receipt of any items that it takes.
    pub(crate) fn run_pop_with_receipt(&mut self, command: Command<'_>) -> Result {
        let reply_offset = self.reply.buffer.len();
        // The receipt replaces the epochs in the record of the key.
        Context {
            options: &RequestOptions { pop_epoch: None, ..*self.options },
            reply: ReplyWriter::new(self.reply.buffer, self.reply.protocol),
            mutations: self.mutations,
            ..*self
        }
        .run_handler(command)?;
        let pop = command.get_pop_source().map(|source| Pop { source, has_receipt: true });
        let version = self.environment.get_write_version();
        let Some(release) = pop.and_then(|pop| pop.build_return(&self.reply.buffer[reply_offset..], version))
        else {
            return Ok(());
        };
        let old_header = self.view.get_header(Key::from_hidden(&build_receipt_name(version)));
        let key = split_arguments(&release.command)[1];
        self.update_index(version, Some(key))?;
        if old_header?.is_some() {
            return fail_with("ERR a request may have only one pop with a receipt");
        }
        let epoch = self.options.pop_epoch;
        self.put_receipt(&Receipt { version, epoch, key, command: &release.command, expires_at: None });
        Ok(())
    }

    /// Adds the receipt with `version` and `key` to the index, or removes it if `key` is `None`.
    fn update_index(&mut self, version: Version, key: Option<&[u8]>) -> Result {
        let (header, element) = (self.view.get_header(RECEIPT_INDEX_KEY)?, &build_index_element(version));
        // A new version is in no index. A salvage can delete a receipt or the index without the other.
        if key.is_none() && (header.is_none() || self.view.get_element(RECEIPT_INDEX_KEY, element)?.is_none())
        {
            return Ok(());
        }
        let old_count = header.map_or(0, |header| header.member_count);
        let (change, member_count) = match key {
            Some(value) => (Change::PutElement { element, value }, old_count + 1),
            None => (Change::DeleteElement { element }, old_count - 1),
        };
        self.mutations.push_change(RECEIPT_INDEX_KEY, change);
        let header =
            Header { object_type: ObjectType::Hash, expires_at: None, version, member_count, value: &[] };
        match member_count {
            0 => self.mutations.push_change(RECEIPT_INDEX_KEY, Change::DeleteHeader),
            _ => self.put_header(RECEIPT_INDEX_KEY, header),
        }
        Ok(())
    }

    /// Writes `receipt`, which does not count toward the limits of the write.
    fn put_receipt(&mut self, receipt: &Receipt<'_>) {
        let mut value = receipt.epoch.unwrap_or(Epoch::NONE).0.to_le_bytes().to_vec();
        write_bytes(&mut value, receipt.key);
        value.extend_from_slice(receipt.command);
        let receipt_offset = self.mutations.as_bytes().len();
        self.put_string(Key::from_hidden(&build_receipt_name(receipt.version)), &value, receipt.expires_at);
        self.mutations.receipt_range = receipt_offset..self.mutations.as_bytes().len();
    }

    fn read_receipt(&self, version: Version) -> Result<Option<Receipt<'a>>> {
        let Some(header) = self.view.get_header(Key::from_hidden(&build_receipt_name(version)))? else {
            return Ok(None);
        };
        Ok(Some(Receipt::decode_value(version, header.value, header.expires_at).ok_or(CORRUPT_DATA)?))
    }

    fn delete_receipt(&mut self, receipt: &Receipt<'_>) -> Result {
        self.mutations
            .push_change(Key::from_hidden(&build_receipt_name(receipt.version)), Change::DeleteHeader);
        self.update_index(receipt.version, None)
    }

    /// Returns whether `key` is absent or a hash, and has no deadline that would delete a dead letter.
    fn accepts_dead_letters(&self, key: &[u8]) -> Result<bool> {
        let header = self.view.get_header(Key::from_user(key))?;
        Ok(header.is_none_or(|header| {
            header.object_type == ObjectType::Hash && header.get_next_deadline().is_none()
        }))
    }

    /// Runs the command with `arguments`, and discards its reply.
    fn run_without_reply(&mut self, arguments: &[&[u8]]) -> Result {
        let reply_length = self.reply.buffer.len();
        self.run_handler(resolve_command(arguments)?)?;
        self.reply.buffer.truncate(reply_length);
        Ok(())
    }

    /// Stores the items of the open `receipt` in the first hash of its key that accepts them. Returns the `HDEL` that undoes it.
    fn write_dead_letter(&mut self, receipt: &Receipt<'_>) -> Result<Vec<u8>> {
        let release = ItemReturn { slot: compute_slot(receipt.key), command: receipt.command.to_vec() };
        let (dead_letter, mut name, mut name_index) =
            (release.encode_dead_letter(receipt.epoch), release.build_dead_letter_key(), 0);
        let (mut arguments, mut deletion) = (split_arguments(&dead_letter), Vec::new());
        let needs_new_hash = arguments[2..].len() / 2 > MAX_MERGED_ITEM_COUNT;
        while !self.accepts_dead_letters(&name)?
            || needs_new_hash && self.view.get_header(Key::from_user(&name))?.is_some()
        {
            name_index += 1;
            name = release.build_numbered_dead_letter_key(name_index);
        }
        arguments[1] = &name;
        self.run_without_reply(&arguments)?;
        let fields = arguments[2..].iter().copied().step_by(2);
        encode_request(&mut deletion, &[b"HDEL", &name[..]].into_iter().chain(fields).collect::<Vec<_>>());
        Ok(deletion)
    }

    /// Deletes the dead letter of the abandoned `receipt`, unless an operator has changed it. Returns whether it did.
    fn delete_dead_letter(&mut self, receipt: &Receipt<'_>) -> Result<bool> {
        let arguments = split_arguments(receipt.command);
        if !self.accepts_dead_letters(arguments[1])? {
            return Ok(false);
        }
        let hash = self.open_collection(arguments[1], ObjectType::Hash)?;
        // All lookups precede the first failure, so that they share a round of loads.
        let values: Vec<_> = arguments[2..].iter().map(|field| hash.get_value(field)).collect();
        let is_complete = values.into_iter().collect::<Result<Option<Vec<_>>>>()?.is_some();
        if is_complete {
            self.run_without_reply(&arguments)?;
        }
        Ok(is_complete)
    }
}

/// `RKV.POP key WITHRECEIPT command...` runs a blocking pop whose caller promises to confirm or release its items.
pub(crate) fn execute_pop(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let pop = resolve_command(&arguments[3..])?;
    if !arguments[2].eq_ignore_ascii_case(RECEIPT_KEYWORD) || pop.get_pop_source().is_none() {
        return fail_with(SYNTAX_ERROR);
    }
    context.run_pop_with_receipt(pop)
}

/// `RKV.CONFIRM key version` deletes the receipt of a pop whose items have been delivered. Replies with 1 if there was one.
pub(crate) fn execute_confirm(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let version = Version(parse_count(arguments[2], 0, NOT_AN_INTEGER)?);
    let receipt = context.read_receipt(version)?.filter(|receipt| receipt.key == arguments[1]);
    if let Some(receipt) = &receipt {
        if receipt.expires_at.is_some() {
            context.delete_dead_letter(receipt)?;
        }
        context.delete_receipt(receipt)?;
    }
    context.reply.write_integer(receipt.is_some().into());
    Ok(())
}

/// `RKV.RELEASE key version[@epoch] command...` runs the push that undoes a pop with a receipt, and replies like it. It replies with
/// 0 if the items must not return, and with the string `DEADLETTER` if it has stored them as one instead.
pub(crate) fn execute_release(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let ReturnArguments { key, pop_version, pop_epoch, push } = ReturnArguments::parse_arguments(arguments)?;
    let (receipt, verdict) = (context.read_receipt(pop_version), context.decide_return(key, pop_version));
    // A pop that has not committed can have the version and the key of one that has.
    let is_same_pop =
        |receipt: &Receipt<'_>| receipt.key == key && pop_epoch.is_none_or(|_| pop_epoch == receipt.epoch);
    let Some(receipt) = receipt?.filter(is_same_pop) else {
        context.reply.write_integer(0);
        return Ok(());
    };
    let queue_type = if push.spec.name == "zadd" { ObjectType::SortedSet } else { ObjectType::List };
    let has_other_type = context.get_header(key)?.is_some_and(|header| header.object_type != queue_type);
    let is_open = receipt.expires_at.is_none();
    match verdict? {
        ReturnVerdict::Permitted { key_deadline } if !has_other_type => {
            match is_open || context.delete_dead_letter(&receipt)? {
                true => context.push_returned_items(push, key_deadline)?,
                false => context.reply.write_integer(0),
            }
        }
        ReturnVerdict::Cancelled => {
            if !is_open {
                context.delete_dead_letter(&receipt)?;
            }
            context.reply.write_integer(0);
        }
        _ if is_open => {
            context.write_dead_letter(&receipt)?;
            context.reply.write_raw(ItemReturn::DEAD_LETTER_REPLY);
        }
        _ => context.reply.write_integer(0),
    }
    context.delete_receipt(&receipt)
}

/// `RKV.ABANDON key version` stores the items of an open receipt as a dead letter, unless their key has been deleted or has
/// expired. Replies with `DEADLETTER` or 0.
pub(crate) fn execute_abandon(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (key, version) = (arguments[1], Version(parse_count(arguments[2], 0, NOT_AN_INTEGER)?));
    let (receipt, verdict) = (context.read_receipt(version), context.decide_return(key, version));
    match receipt? {
        None => context.update_index(version, None)?,
        Some(receipt) if receipt.key != key || receipt.expires_at.is_some() => {}
        Some(receipt) if verdict? == ReturnVerdict::Cancelled => context.delete_receipt(&receipt)?,
        Some(receipt) => {
            let command = &context.write_dead_letter(&receipt)?;
            let expires_at = Some(context.environment.get_ttl_origin().saturating_add(RETENTION_MS));
            context.put_receipt(&Receipt { command, expires_at, ..receipt });
            context.reply.write_raw(ItemReturn::DEAD_LETTER_REPLY);
            return context.update_index(version, None);
        }
    }
    context.reply.write_integer(0);
    Ok(())
}
