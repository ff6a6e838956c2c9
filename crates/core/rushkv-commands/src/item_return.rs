//! The write that puts the items of a blocking pop back, if its reply is never sent.
//!
//! Items that cannot return become a *dead letter* in a hash beside their key. If the pop has a [receipt](crate::pop_receipts), the
//! write is `RKV.RELEASE`, and the partition stores any dead letter itself. Before feature version 2 a process has the only copy. It
//! keeps that until a primary has accepted `RKV.RETURN`, or else the dead letter.

use std::borrow::Cow;

use rushkv_resp::limits::{LimitError, MAX_KEY_BYTES, MAX_REQUEST_BYTES, check_limit};
use rushkv_resp::{Reply, encode_request, parse_reply, split_arguments};
use rushkv_types::{Epoch, Slot, Version, append_slot_suffix, compute_slot};

use crate::command::Command;
use crate::execute::MIN_WRITE_LIMIT_BYTES;
use crate::mutation::compute_repeated_name_bytes;
use crate::pop_receipts::ReceiptId;

/// Follows the key of a pop in the name of its dead letters.
const DEAD_LETTER_SUFFIX: &[u8] = b":rkv-undelivered";
/// The longest prefix of a key that leaves room for both suffixes.
const MAX_DEAD_LETTER_PREFIX_BYTES: usize = MAX_KEY_BYTES - 32;
const RELEASE_NAME: &[u8] = b"RKV.RELEASE";

/// The most that a dead letter adds to an item, in its request or in its write.
const DEAD_LETTER_BYTES_PER_ITEM: usize = 96;
/// The limit of the request and of the write of a dead letter. Any server may become the primary, whatever its memory.
const MAX_POP_BYTES: usize = MAX_REQUEST_BYTES - (1 << 20);
const _: () = assert!(MAX_POP_BYTES < MIN_WRITE_LIMIT_BYTES);

/// Fails unless the dead letter of a pop of `item_count` items with `reply_bytes` from `key` fits in one request and in one write.
pub(crate) fn check_pop_size(key: &[u8], reply_bytes: usize, item_count: usize) -> Result<(), LimitError> {
    let name_bytes = compute_repeated_name_bytes(key.len() + MAX_KEY_BYTES - MAX_DEAD_LETTER_PREFIX_BYTES);
    check_limit("pop", reply_bytes + item_count * (DEAD_LETTER_BYTES_PER_ITEM + name_bytes), MAX_POP_BYTES)
}

/// From where a blocking pop takes its items.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PopSource {
    /// The head of a list.
    ListHead,
    /// The tail of a list.
    ListTail,
    /// Either end of a sorted set.
    SortedSet,
}

/// One encoded write command, which may be repeated, and its slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ItemReturn {
    /// The slot of the key.
    pub slot: Slot,
    /// A RESP array.
    pub command: Vec<u8>,
}

impl ItemReturn {
    /// The reply of a write that has stored the items of a receipt as a dead letter.
    pub const DEAD_LETTER_REPLY: &[u8] = b"+DEADLETTER\r\n";

    /// Returns the receipt of the pop, if it has one.
    pub fn get_receipt_id(&self) -> Option<ReceiptId> {
        let [RELEASE_NAME, key, version, ..] = split_arguments(&self.command)[..] else { return None };
        Some(ReceiptId { version: Version(str::from_utf8(version).ok()?.parse().ok()?), key: key.to_vec() })
    }

    /// Returns a form of the command that first checks whether its pop, which was logged in `epoch`, has committed.
    pub fn encode_conditional_command(&self, epoch: Epoch) -> Vec<u8> {
        let (arguments, mut command) = (split_arguments(&self.command), Vec::new());
        let pop_id = [arguments[2], b"@", epoch.to_string().as_bytes()].concat();
        encode_request(&mut command, &[&arguments[..2], &[&pop_id], &arguments[3..]].concat());
        command
    }

    /// Returns the name of the hash for the dead letters. It has the slot of the key, and the prefix that its user may write.
    pub fn build_dead_letter_key(&self) -> Vec<u8> {
        self.build_numbered_dead_letter_key(0)
    }

    /// Returns the name that replaces the first `name_index` ones, whose keys do not accept the dead letter.
    pub(crate) fn build_numbered_dead_letter_key(&self, name_index: u32) -> Vec<u8> {
        let key = split_arguments(&self.command)[1];
        let mut name = [&key[..key.len().min(MAX_DEAD_LETTER_PREFIX_BYTES)], DEAD_LETTER_SUFFIX].concat();
        if name_index > 0 {
            name.extend(format!("-{name_index}").bytes());
        }
        append_slot_suffix(&mut name, self.slot);
        name
    }

    /// Returns the dead letter, an `HSET` that release 0.3.0 executes too, and that may be repeated. Each field has the version of the
    /// pop, the index of the item in its reply, and any score. A pop that may not have committed needs its `epoch` to be unique.
    pub fn encode_dead_letter(&self, epoch: Option<Epoch>) -> Vec<u8> {
        let (arguments, mut command) = (split_arguments(&self.command), Vec::new());
        let epoch_suffix = epoch.map(|epoch| format!("@{epoch}")).unwrap_or_default();
        let items =
            if arguments[3] == b"ZADD" { arguments[6..].rchunks(2) } else { arguments[5..].rchunks(1) };
        let mut hash_arguments = vec![Cow::from(&b"HSET"[..]), self.build_dead_letter_key().into()];
        for (index, item) in items.enumerate() {
            let (value, score) = item.split_last().expect("a chunk is not empty");
            let id = [arguments[2], format!("{epoch_suffix}:{index}").as_bytes()].concat();
            hash_arguments.extend([[&[&id[..]], score].concat().join(&b':').into(), Cow::from(*value)]);
        }
        encode_request(&mut command, &hash_arguments);
        command
    }
}

impl Command<'_> {
    /// Returns `None` unless this is a blocking pop whose reply holds the only copy of its items. Those of `BLMOVE` are in
    /// its destination, and those of a pop inside `RKV.ONCE` in its record.
    #[inline]
    pub fn get_pop_source(&self) -> Option<PopSource> {
        if self.spec.timeout.is_none() {
            let is_transparent = |_: &Self| matches!(self.spec.name, "rkv.pop" | "rkv.ifversion");
            return self.get_inner_command().filter(is_transparent)?.get_pop_source();
        }
        match self.spec.name {
            "blpop" => Some(PopSource::ListHead),
            "brpop" => Some(PopSource::ListTail),
            "blmpop" => {
                let is_head = self.arguments.get(3 + self.get_keys().len())?.eq_ignore_ascii_case(b"left");
                Some(if is_head { PopSource::ListHead } else { PopSource::ListTail })
            }
            "bzpopmin" | "bzpopmax" | "bzmpop" => Some(PopSource::SortedSet),
            _ => None,
        }
    }
}

/// Appends the strings and the scores in `reply` to `values`, whatever their nesting.
fn collect_values<'a>(reply: Reply<'a>, values: &mut Vec<Cow<'a, [u8]>>) {
    match reply {
        Reply::Array(items) => items.into_iter().for_each(|item| collect_values(item, values)),
        Reply::Bulk(bytes) => values.push(bytes),
        Reply::Double(score) => values.push(format!("{score:e}").into_bytes().into()),
        _ => {}
    }
}

impl PopSource {
    /// Returns [`Pop::build_return`] for a pop without a receipt.
    pub fn build_return(self, reply: &[u8], version: Version) -> Option<ItemReturn> {
        Pop { source: self, has_receipt: false }.build_return(reply, version)
    }
}

/// A blocking pop whose items the process that has sent or executed it delivers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pop {
    /// From where it takes its items.
    pub source: PopSource,
    /// Whether it writes a receipt.
    pub has_receipt: bool,
}

impl Pop {
    /// Returns the write that undoes the pop with the encoded `reply` and `version`, or `None` if that has no items. The reply
    /// may be that of a transaction of the pop. A member that has been added again meanwhile keeps its new score.
    pub fn build_return(self, reply: &[u8], version: Version) -> Option<ItemReturn> {
        let command_name = if self.has_receipt { RELEASE_NAME } else { b"RKV.RETURN" };
        let mut values = Vec::new();
        collect_values(parse_reply(reply).ok()??.0, &mut values);
        let [key, items @ ..] = &values[..] else { return None };
        let version = version.to_string();
        let mut arguments: Vec<&[u8]> = vec![command_name, key, version.as_bytes()];
        match self.source {
            PopSource::ListHead => arguments.extend([b"LPUSH", &**key]),
            PopSource::ListTail => arguments.extend([b"RPUSH", &**key]),
            PopSource::SortedSet => arguments.extend([b"ZADD", &**key, b"NX"]),
        }
        // The reversal also puts each score before its member.
        arguments.extend(items.iter().rev().map(|item| &**item));
        let mut command = Vec::new();
        encode_request(&mut command, &arguments);
        Some(ItemReturn { slot: compute_slot(key), command })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resolve_command;

    /// Returns the push that undoes `command`, whose reply has the lines `reply`.
    fn describe_return(command: &str, reply: &str) -> Option<String> {
        let arguments: Vec<_> = command.split(' ').map(str::as_bytes).collect();
        let source = resolve_command(&arguments).unwrap().get_pop_source()?;
        let item_return =
            source.build_return(format!("{reply} ").replace(' ', "\r\n").as_bytes(), Version(1))?;
        String::from_utf8(split_arguments(&item_return.command)[3..].join(&b' ')).ok()
    }

    #[test]
    fn dead_letter_has_each_item_in_the_order_of_its_reply() {
        for (source, reply, epoch, expected) in [
            (PopSource::ListHead, "*2 $3 {k} *2 $1 a $1 b ", None, "7:0 a 7:1 b"),
            (
                PopSource::SortedSet,
                "*2 $3 {k} *2 *2 $1 a $1 1 *2 $1 b $1 2 ",
                Some(Epoch(3)),
                "7@3:0:1 a 7@3:1:2 b",
            ),
        ] {
            let item_return = source.build_return(reply.replace(' ', "\r\n").as_bytes(), Version(7)).unwrap();
            let command = split_arguments(&item_return.encode_dead_letter(epoch)).join(&b' ');
            assert_eq!(String::from_utf8(command).unwrap(), format!("HSET {{k}}:rkv-undelivered {expected}"));
        }
    }

    #[test]
    fn dead_letter_has_the_slot_of_any_key() {
        let long_key = format!("{}{{tag}}", "k".repeat(MAX_KEY_BYTES - 5));
        for key in ["", "jobs", "a{b", "{}a", "a}{", "user:{7}:jobs", &long_key] {
            let reply = format!("*2\r\n${}\r\n{key}\r\n$1\r\na\r\n", key.len());
            let name = PopSource::ListHead
                .build_return(reply.as_bytes(), Version(7))
                .unwrap()
                .build_dead_letter_key();
            assert_eq!(compute_slot(&name), compute_slot(key.as_bytes()), "{key}");
            assert!(name.len() <= MAX_KEY_BYTES);
        }
    }

    #[test]
    fn return_restores_the_order_and_the_scores() {
        for (command, reply, expected) in [
            ("BLPOP j k 0", "*2 $1 k $1 a", Some("LPUSH k a")),
            ("BRPOP k 0", "*1 *2 $1 k $1 a", Some("RPUSH k a")),
            ("BLMPOP 0 1 k left COUNT 2", "*2 $1 k *2 $1 a $1 b", Some("LPUSH k b a")),
            ("BLMPOP 0 2 j left RIGHT", "*2 $1 j *1 $1 a", Some("RPUSH j a")),
            ("BZPOPMIN k 0", "*3 $1 k $1 a $3 0.1", Some("ZADD k NX 0.1 a")),
            (
                "BZMPOP 0 1 k MAX COUNT 2",
                "*2 $1 k *2 *2 $1 a ,inf *2 $1 b ,0.1",
                Some("ZADD k NX 1e-1 b inf a"),
            ),
            ("BLPOP k 0", "*1 *-1", None),
            ("BLPOP k 0", "*0", None),
            ("BLPOP k 0", "-WRONGTYPE", None),
            ("BLMOVE j k LEFT LEFT 0", "$1 a", None),
            ("RKV.ONCE k id BLPOP k 0", "*2 $1 k $1 a", None),
        ] {
            assert_eq!(describe_return(command, reply).as_deref(), expected, "{command}");
        }
    }
}
