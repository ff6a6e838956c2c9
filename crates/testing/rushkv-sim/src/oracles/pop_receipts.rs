//! Follows the receipts of blocking pops through the committed log of one partition.
//!
//! The history gets the pushes and dead letters that decide them. It then shows whether an item is delivered twice, and whether
//! one whose receipt was confirmed has reached no client. It cannot date a restored TTL, so the ledger compares the deadline itself.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::{Change, Keyspace, Mutation};
use rushkv_resp::split_arguments;
use rushkv_store::{CONTROL_KEY, FragmentJoiner, iter_entry_mutations};
use rushkv_types::WallTime;
use xxhash_rust::xxh3::xxh3_64;

/// A write of the cluster itself, with the key of its pop.
pub enum ReceiptEffect {
    /// The items have returned with this command.
    Push(String, String),
    /// This command has added or removed a dead letter, or has repeated a return that a recovery has rolled back with its pop.
    Write(String, String),
    /// The key has its deadline again.
    Deadline(String),
    /// The last copy of these items of a list has been deleted, although the list has not.
    Confirmation(String, Vec<String>),
}

#[derive(Clone)]
struct Receipt {
    /// The words of the push in its `RKV.RELEASE`.
    push: Vec<String>,
    /// Whether its key may have been deleted or have expired.
    may_be_cancelled: bool,
    /// The index of its key's deadline at the pop in [`KeyDeadlines`].
    deadline_index: usize,
    /// The hash of the entry of its pop.
    pop_hash: u64,
}

/// The successive deadlines of each key that has had one.
#[derive(Clone, Default)]
struct KeyDeadlines(BTreeMap<Vec<u8>, Vec<Option<WallTime>>>);

impl KeyDeadlines {
    fn list_deadlines(&self, key: &[u8]) -> &[Option<WallTime>] {
        self.0.get(key).map_or(&[None], Vec::as_slice)
    }

    fn get_current_index(&self, key: &[u8]) -> usize {
        self.list_deadlines(key).len() - 1
    }

    fn record_deadline(&mut self, key: &[u8], deadline: Option<WallTime>) {
        if self.list_deadlines(key).last() != Some(&deadline) {
            self.0.entry(key.to_vec()).or_insert_with(|| vec![None]).push(deadline);
        }
    }

    /// Checks that a return gives `key` a `deadline` that it has had since the pop at `first_index`.
    fn check_return(&self, key: &[u8], first_index: usize, deadline: Option<WallTime>) -> Result<(), String> {
        let expected = &self.list_deadlines(key)[first_index..];
        expected.contains(&deadline).then_some(()).ok_or_else(|| {
            format!(
                "a return gives {} the deadline {deadline:?}, expected one of {expected:?}",
                decode_text(key)
            )
        })
    }
}

/// What the committed entries have done to the receipts of a partition.
#[derive(Clone, Default)]
pub(super) struct ReceiptLedger {
    joiner: FragmentJoiner,
    /// Every receipt by the name of its record. A recovery can open a closed one again.
    receipts: BTreeMap<Vec<u8>, Receipt>,
    open_names: BTreeSet<Vec<u8>>,
    abandoned_names: BTreeSet<Vec<u8>>,
    /// The name and the `pop_hash` of each returned (`true`) or confirmed (`false`) receipt. A pop that a recovery commits again
    /// still has only one operation in the history.
    decisions: BTreeSet<(Vec<u8>, u64, bool)>,
    /// The keys whose pop record has a deadline.
    expiring_keys: BTreeSet<String>,
    deadlines: KeyDeadlines,
    /// The index in `deadlines` of the first blocking pop of each key. A return without a receipt names no other.
    first_pop_indexes: BTreeMap<Vec<u8>, usize>,
    /// A recovery or a seeding has replaced the log, so `deadlines` is not the history of the keys.
    has_other_history: bool,
}

fn decode_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

/// Returns the words of the push in the `value` of a receipt, unless its key is long.
fn decode_push(value: &[u8]) -> Option<Vec<String>> {
    // The length of a short key has one byte.
    let release = value.get(9 + usize::from(value[8])..).filter(|_| value[8] < 128)?;
    Some(split_arguments(release)[3..].iter().copied().map(decode_text).collect())
}

/// Returns the commands that have the effect of `mutations` on hashes of dead letters.
fn list_dead_letter_writes(mutations: &[Mutation<'_>]) -> Vec<String> {
    let mut commands = BTreeMap::new();
    for Mutation { key, change } in mutations.iter().filter(|each| each.key.keyspace == Keyspace::User) {
        // The name of an element has five bytes before its field.
        let (name, words) = match *change {
            _ if !key.name.ends_with(b":rkv-undelivered") => continue,
            Change::PutElement { element, value } => ("HSET", vec![&element[5..], value]),
            Change::DeleteElement { element } => ("HDEL", vec![&element[5..]]),
            _ => continue,
        };
        let command =
            commands.entry((name, key.name)).or_insert_with(|| vec![name.into(), decode_text(key.name)]);
        command.extend(words.into_iter().map(decode_text));
    }
    commands.into_values().map(|words| words.join(" ")).collect()
}

impl ReceiptLedger {
    pub fn has_open_receipt(&self) -> bool {
        !self.open_names.is_empty()
    }

    /// Continues the log of a recovery, which ends with the `fragments` of an incomplete write.
    pub fn restart_log(&mut self, fragments: &[Vec<u8>]) {
        (self.joiner, self.has_other_history) = (FragmentJoiner::default(), true);
        fragments.iter().for_each(|fragment| _ = self.joiner.push_entry(fragment));
    }

    /// Takes the next committed `entry`, and appends its effects to `effects`. Fails if it returns items with a wrong deadline.
    pub fn record_commit(&mut self, entry: &[u8], effects: &mut Vec<ReceiptEffect>) -> Result<(), String> {
        let Ok(Some(payload)) = self.joiner.push_entry(entry) else { return Ok(()) };
        let mutations: Vec<_> = iter_entry_mutations(&payload).into_iter().flatten().collect();
        let hidden_mutations = || mutations.iter().filter(|each| each.key.keyspace == Keyspace::Hidden);
        // A standby gets many writes in one entry, whose effects the history has from their source.
        let is_copy = mutations.iter().any(|each| each.key == CONTROL_KEY);
        let is_pop = hidden_mutations().any(|each| each.key.name.starts_with(b"pr"));
        self.has_other_history |= is_copy;
        // Each key that may get items back, with the index of its deadline at their pop.
        let mut returns = BTreeMap::new();
        for Mutation { key, change } in hidden_mutations() {
            match (key.name, change) {
                ([b'u', queue @ ..], Change::PutHeader(_)) => {
                    returns.extend(self.first_pop_indexes.get(queue).map(|&index| (queue.to_vec(), index)));
                }
                ([b'q', queue @ ..], Change::PutHeader(header)) => {
                    self.first_pop_indexes
                        .entry(queue.to_vec())
                        .or_insert(self.deadlines.get_current_index(queue));
                    let (queue, has_deadline) = (decode_text(queue), header.value[16..24] != [0; 8]);
                    if has_deadline || !is_pop {
                        self.cancel_receipts(|key| key == queue);
                    }
                    _ = if has_deadline {
                        self.expiring_keys.insert(queue)
                    } else {
                        self.expiring_keys.remove(&queue)
                    };
                }
                (b"p", _) if !is_pop => self.cancel_receipts(|_| true),
                ([b'p', b'r', ..], Change::PutHeader(header)) if header.expires_at.is_none() => {
                    let Some(push) = decode_push(header.value) else { continue };
                    let may_be_cancelled = self.expiring_keys.contains(&push[1]);
                    let deadline_index = self.deadlines.get_current_index(push[1].as_bytes());
                    let receipt =
                        Receipt { push, may_be_cancelled, deadline_index, pop_hash: xxh3_64(&payload) };
                    self.receipts.insert(key.name.to_vec(), receipt);
                    self.open_names.insert(key.name.to_vec());
                }
                ([b'p', b'r', ..], change) => {
                    let was_open = self.open_names.remove(key.name);
                    match change {
                        Change::DeleteHeader => _ = self.abandoned_names.remove(key.name),
                        _ => _ = self.abandoned_names.insert(key.name.to_vec()),
                    }
                    if let Some(receipt) = self.receipts.get(key.name).filter(|_| !is_copy) {
                        let is_new = |is_pushed| {
                            self.decisions.insert((key.name.to_vec(), receipt.pop_hash, is_pushed))
                        };
                        describe_decision(receipt, was_open, &mutations, is_new, effects);
                        returns.entry(receipt.push[1].clone().into_bytes()).or_insert(receipt.deadline_index);
                    }
                }
                _ => {}
            }
        }
        // A return that creates its key puts the header twice.
        let headers = mutations.iter().filter_map(|Mutation { key, change }| match change {
            Change::PutHeader(header) if key.keyspace == Keyspace::User => {
                Some((key.name, header.expires_at))
            }
            _ => None,
        });
        for (key, &index) in returns.iter().filter(|_| !self.has_other_history) {
            let header = headers.clone().rfind(|header| header.0 == key);
            header.map_or(Ok(()), |(_, deadline)| self.deadlines.check_return(key, index, deadline))?;
        }
        for (key, deadline) in headers.collect::<BTreeMap<_, _>>() {
            self.deadlines.record_deadline(key, deadline);
        }
        Ok(())
    }

    fn cancel_receipts(&mut self, is_selected: impl Fn(&str) -> bool) {
        for name in self.open_names.iter().chain(&self.abandoned_names) {
            self.receipts
                .entry(name.clone())
                .and_modify(|each| each.may_be_cancelled |= is_selected(&each.push[1]));
        }
    }
}

/// Appends the effects of the `mutations` that close or abandon `receipt`.
///
/// `is_new_decision` records a return (`true`) or a confirmation (`false`), and returns whether it is the first one of this pop.
fn describe_decision(
    receipt: &Receipt,
    was_open: bool,
    mutations: &[Mutation<'_>],
    is_new_decision: impl FnOnce(bool) -> bool,
    effects: &mut Vec<ReceiptEffect>,
) {
    let (Receipt { push, may_be_cancelled, .. }, queue) = (receipt, &receipt.push[1]);
    let dead_letter_writes = list_dead_letter_writes(mutations);
    // The sweep of an abandoned receipt changes nothing else.
    if !was_open && dead_letter_writes.is_empty() {
        return;
    }
    let is_pushed = mutations.iter().any(|each| {
        (each.key.keyspace, each.key.name) == (Keyspace::User, queue.as_bytes())
            && matches!(each.change, Change::PutElement { .. })
    });
    if is_pushed {
        // A receipt is open for a second return only if a recovery has committed its pop again.
        let is_repeated = !is_new_decision(true) && was_open;
        let create_effect = if is_repeated { ReceiptEffect::Write } else { ReceiptEffect::Push };
        effects.push(create_effect(queue.clone(), push.join(" ")));
        let has_deadline = |each: &Mutation<'_>| {
            each.key.name == queue.as_bytes()
                && matches!(each.change, Change::PutHeader(header) if header.expires_at.is_some())
        };
        if mutations.iter().any(has_deadline) {
            effects.push(ReceiptEffect::Deadline(queue.clone()));
        }
    } else if push[0] != "ZADD"
        && !may_be_cancelled
        && !dead_letter_writes.iter().any(|write| write.starts_with("HSET"))
        && is_new_decision(false)
    {
        // The release of a member that has been added again looks the same.
        effects.push(ReceiptEffect::Confirmation(queue.clone(), push[2..].iter().rev().cloned().collect()));
    }
    effects.extend(dead_letter_writes.into_iter().map(|write| ReceiptEffect::Write(queue.clone(), write)));
}

#[cfg(test)]
mod tests {
    use rushkv_commands::{Header, Key, MutationBuffer, ObjectType};
    use rushkv_types::Version;

    use super::*;

    /// Returns the entry that applies `change` to one receipt at the partition time `time`, which is below 128.
    fn build_entry(time: u8, change: Change<'_>) -> Vec<u8> {
        let mut mutations = MutationBuffer::default();
        mutations.push_change(Key::from_hidden(b"pr1"), change);
        [&[2, 0, time, 0, 0, 0], mutations.as_bytes()].concat()
    }

    /// Commits a pop of the same item at each of `pop_times`, followed by the entry of `build_decision` and a recovery. Returns the effects.
    fn commit_pops(pop_times: &[u8], build_decision: impl Fn(u8) -> Vec<u8>) -> Vec<ReceiptEffect> {
        let mut value = vec![0; 9];
        value.extend(
            b"*6\r\n$11\r\nRKV.RELEASE\r\n$1\r\nq\r\n$1\r\n1\r\n$5\r\nLPUSH\r\n$1\r\nq\r\n$4\r\nitem\r\n",
        );
        let (object_type, version) = (ObjectType::String, Version(1));
        let header = Header { object_type, expires_at: None, version, member_count: 0, value: &value };
        let (mut ledger, mut effects) = (ReceiptLedger::default(), Vec::new());
        for &time in pop_times {
            for entry in [build_entry(time, Change::PutHeader(header)), build_decision(time)] {
                ledger.record_commit(&entry, &mut effects).unwrap();
            }
            ledger.restart_log(&[]);
        }
        effects
    }

    /// Confirms the pop at each of `pop_times`. Returns how many confirmations count.
    fn count_confirmations(pop_times: &[u8]) -> usize {
        let effects = commit_pops(pop_times, |time| build_entry(time, Change::DeleteHeader));
        effects.iter().filter(|effect| matches!(effect, ReceiptEffect::Confirmation(..))).count()
    }

    /// Returns the item of the pop at each of `pop_times` to its list, and counts the returns that need a pop of their own.
    fn count_returns(pop_times: &[u8]) -> usize {
        let mut push = MutationBuffer::default();
        push.push_change(Key::from_user(b"q"), Change::PutElement { element: b"index", value: b"item" });
        let build_return = |time| [&build_entry(time, Change::DeleteHeader), push.as_bytes()].concat();
        let effects = commit_pops(pop_times, build_return);
        effects.iter().filter(|effect| matches!(effect, ReceiptEffect::Push(..))).count()
    }

    #[test]
    fn pop_that_a_recovery_commits_again_is_returned_once() {
        assert_eq!(count_returns(&[10, 10]), 1);
    }

    #[test]
    fn later_pop_of_the_same_items_under_the_same_name_is_returned_too() {
        assert_eq!(count_returns(&[10, 11]), 2);
    }

    #[test]
    fn pop_that_a_recovery_commits_again_is_confirmed_once() {
        assert_eq!(count_confirmations(&[10, 10]), 1);
    }

    #[test]
    fn later_pop_of_the_same_items_under_the_same_name_is_confirmed_too() {
        assert_eq!(count_confirmations(&[10, 11]), 2);
    }

    #[test]
    fn return_needs_a_deadline_that_its_key_has_had_since_the_pop() {
        let mut deadlines = KeyDeadlines::default();
        assert!(deadlines.check_return(b"queue", 0, Some(100)).is_err());
        [None, Some(100), Some(200)].into_iter().for_each(|each| deadlines.record_deadline(b"queue", each));
        let pop_index = deadlines.get_current_index(b"queue");
        deadlines.record_deadline(b"queue", Some(300));
        let results = [None, Some(100), Some(200), Some(201), Some(300)]
            .map(|deadline| deadlines.check_return(b"queue", pop_index, deadline).is_ok());
        assert_eq!(results, [false, false, true, false, true]);
    }
}
