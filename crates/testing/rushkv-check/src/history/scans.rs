//! Reduces scans to reads of single keys, which the search then checks like any other read.
//!
//! A scan returns a name exactly once if it exists throughout, and never if it is absent throughout. For each name that
//! a finished scan could have returned, this module derives the *observation* `SCANNED key [element]`. It lasts from the
//! first page to the last, and its reply is the number of times that the scan returned the name. Each value
//! or score in a page also becomes a read, which lasts as long as that page. `RANDOMKEY` is a page of at most one
//! key, which covers no other.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;

use rushkv_types::{PartitionId, Slot, Version, compute_slot, get_partition};

use super::command::Command;
use super::record::{History, Operation, Outcome, Reply, Request};

/// The names that a scan covers.
#[derive(Clone, Copy)]
enum Scope<'a> {
    /// The keys with a prefix in one partition.
    Partition(PartitionId, &'a str),
    /// The keys with a prefix in the whole cluster.
    Cluster(&'a str),
    /// No name. The reply may be a key that the history does not write.
    RandomKey,
    /// The elements of a key, and the command that reads the item which follows each element in a page, if any.
    Collection(&'a str, Option<&'static str>),
}

/// The request for one page.
pub(super) struct ScanCommand<'a> {
    text: &'a str,
    scope: Scope<'a>,
    cursor: &'a str,
}

impl<'a> ScanCommand<'a> {
    pub fn parse_request(request: &'a Request) -> Option<Self> {
        let Request::Command(text) = request else { return None };
        let mut words = text.split(' ');
        let (scope, cursor) = match std::array::from_fn(|_| words.next().unwrap_or("")) {
            ["RKV.PARTITION", partition, "SCAN", cursor, "MATCH", pattern] => {
                (Scope::Partition(partition.parse().ok()?, pattern.strip_suffix('*')?), cursor)
            }
            ["SCAN", cursor, "MATCH", pattern, ..] => (Scope::Cluster(pattern.strip_suffix('*')?), cursor),
            ["KEYS", pattern, ..] => (Scope::Cluster(pattern.strip_suffix('*')?), "0"),
            ["RANDOMKEY", ..] => (Scope::RandomKey, "0"),
            ["SSCAN", key, cursor, ..] => (Scope::Collection(key, None), cursor),
            ["HSCAN", key, cursor, ..] => (Scope::Collection(key, Some("HGET")), cursor),
            ["ZSCAN", key, cursor, ..] => (Scope::Collection(key, Some("ZSCORE")), cursor),
            _ => return None,
        };
        Some(Self { text, scope, cursor })
    }

    /// Returns the same request with another `cursor`.
    pub fn build_request(&self, cursor: &str) -> Request {
        let (head, options) = self.text.rsplit_once(&format!(" {} ", self.cursor)).unwrap_or_default();
        Request::Command(format!("{head} {cursor} {options}"))
    }
}

/// Returns the next cursor and the items of a page. The reply to `KEYS` is a last page.
pub(super) fn parse_page(reply: &Reply) -> Option<(&str, Vec<&str>)> {
    let Reply::Array(parts) = reply else { return None };
    let (cursor, items) = match parts.as_slice() {
        [Reply::Text(cursor), Reply::Array(items)] => (cursor.as_str(), items),
        _ => ("0", parts),
    };
    let texts =
        items.iter().map(|item| if let Reply::Text(text) = item { Some(text.as_str()) } else { None });
    Some((cursor, texts.collect::<Option<_>>()?))
}

/// Returns the command, the next cursor and the items if `operation` received a page.
pub(super) fn find_page(operation: &Operation) -> Option<(ScanCommand<'_>, (&str, Vec<&str>))> {
    let Outcome::Completed { reply, .. } = &operation.outcome else { return None };
    let command = ScanCommand::parse_request(&operation.request)?;
    match (command.scope, reply) {
        (Scope::RandomKey, Reply::Text(key)) => Some((command, ("0", vec![key]))),
        (Scope::RandomKey, Reply::Null) => Some((command, ("0", Vec::new()))),
        _ => Some((command, parse_page(reply)?)),
    }
}

/// Returns the observations of all finished scans. A client runs one scan at a time.
pub(super) fn derive_observations(history: &History, partition_count: u32) -> Vec<Operation> {
    let mut pages: Vec<_> =
        history.operations.iter().filter_map(|operation| Some((operation, find_page(operation)?))).collect();
    if pages.is_empty() {
        return Vec::new();
    }
    pages.sort_by_key(|(operation, _)| (operation.client, operation.invoked_at));
    let written_words = collect_written_words(history);
    let slots: BTreeMap<_, _> =
        written_words.keys().map(|&key| (key, compute_slot(key.as_bytes()))).collect();
    let (mut observations, mut counts, mut invoked_at) = (Vec::new(), BTreeMap::new(), 0);
    for (operation, (ScanCommand { scope, cursor, .. }, (next_cursor, mut items))) in pages {
        items.retain(|key| !matches!(scope, Scope::RandomKey) || slots.contains_key(key));
        if cursor == "0" {
            (counts, invoked_at) = (BTreeMap::new(), operation.invoked_at);
        }
        let list_keys = |prefix, is_covered: &dyn Fn(Slot) -> bool| {
            slots
                .iter()
                .filter(|&(key, &slot)| key.starts_with(prefix) && is_covered(slot))
                .map(|entry| *entry.0)
                .collect()
        };
        let covered_names: BTreeSet<&str> = match scope {
            Scope::RandomKey => BTreeSet::new(),
            _ if next_cursor != "0" => BTreeSet::new(),
            Scope::Cluster(prefix) => list_keys(prefix, &|_| true),
            Scope::Partition(partition, prefix) => {
                list_keys(prefix, &|slot| get_partition(slot, partition_count) == partition)
            }
            Scope::Collection(key, _) => written_words.get(key).cloned().unwrap_or_default(),
        };
        let mut items_per_name = 1;
        if let Scope::Collection(key, Some(read_command)) = scope {
            items_per_name = 2;
            observations.extend(items.chunks(2).map(|pair| Operation {
                request: Request::Command(format!("{read_command} {key} {}", pair[0])),
                outcome: Outcome::from_reply(
                    pair.get(1).map_or(Reply::Null, |&item| Reply::Text(item.into())),
                    Version::NONE,
                ),
                ..*operation
            }));
        }
        let returned_names = items.into_iter().step_by(items_per_name).zip(repeat(1));
        for (name, count) in returned_names.chain(covered_names.into_iter().zip(repeat(0))) {
            *counts.entry(name).or_default() += count;
        }
        if next_cursor != "0" {
            continue;
        }
        observations.extend(counts.iter().map(|(name, &count)| Operation {
            invoked_at,
            request: Request::Command(match scope {
                Scope::Collection(key, _) => format!("SCANNED {key} {name}"),
                _ => format!("SCANNED {name}"),
            }),
            outcome: Outcome::from_reply(Reply::Integer(count), Version::NONE),
            ..*operation
        }));
    }
    observations
}

/// Returns, for each key that may have been written, a superset of the names of its elements.
fn collect_written_words(history: &History) -> BTreeMap<&str, BTreeSet<&str>> {
    let mut written_words: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    let commands = history.operations.iter().flat_map(|operation| operation.request.get_commands());
    for command in commands.map(|text| Command::parse_text(text)).filter(Command::is_write) {
        for key in command.list_keys() {
            // The separators are those of the text form of a payload.
            let names = command.words.iter().skip(2).flat_map(|word| word.split([':', ',', '=']));
            written_words.entry(key).or_default().extend(names);
        }
    }
    written_words
}
