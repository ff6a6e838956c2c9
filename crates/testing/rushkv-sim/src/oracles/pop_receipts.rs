//! Follows the receipts of blocking pops through the committed log of one partition.
//!
//! The history gets the pushes and dead letters that decide them. It then shows whether an item is delivered twice, and whether
//! one whose receipt was confirmed has reached no client.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::{Change, Keyspace, Mutation};
use rushkv_resp::split_arguments;
use rushkv_store::{CONTROL_KEY, FragmentJoiner, iter_entry_mutations};

/// A write of the cluster itself, with the key of its pop.
pub enum ReceiptEffect {
    /// The items have returned with this command.
    Push(String, String),
    /// This command has added or removed a dead letter.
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
}

/// What the committed entries have done to the receipts of a partition.
#[derive(Clone, Default)]
pub(super) struct ReceiptLedger {
    joiner: FragmentJoiner,
    /// Every receipt by the name of its record. A recovery can open a closed one again.
    receipts: BTreeMap<Vec<u8>, Receipt>,
    open_names: BTreeSet<Vec<u8>>,
    abandoned_names: BTreeSet<Vec<u8>>,
    /// The keys whose pop record has a deadline.
    expiring_keys: BTreeSet<String>,
}

fn decode_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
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
        self.joiner = FragmentJoiner::default();
        fragments.iter().for_each(|fragment| _ = self.joiner.push_entry(fragment));
    }

    /// Takes the next committed `entry`, and appends its effects to `effects`.
    pub fn record_commit(&mut self, entry: &[u8], effects: &mut Vec<ReceiptEffect>) {
        let Ok(Some(payload)) = self.joiner.push_entry(entry) else { return };
        let mutations: Vec<_> = iter_entry_mutations(&payload).into_iter().flatten().collect();
        let hidden_mutations = || mutations.iter().filter(|each| each.key.keyspace == Keyspace::Hidden);
        // A standby gets many writes in one entry, whose effects the history has from their source.
        let is_copy = mutations.iter().any(|each| each.key == CONTROL_KEY);
        let is_pop = hidden_mutations().any(|each| each.key.name.starts_with(b"pr"));
        for Mutation { key, change } in hidden_mutations() {
            match (key.name, change) {
                ([b'q', queue @ ..], Change::PutHeader(header)) => {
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
                    // The length of a short key has one byte.
                    let release = header
                        .value
                        .get(9 + usize::from(header.value[8])..)
                        .filter(|_| header.value[8] < 128);
                    let Some(release) = release else { continue };
                    let push: Vec<_> =
                        split_arguments(release)[3..].iter().copied().map(decode_text).collect();
                    let may_be_cancelled = self.expiring_keys.contains(&push[1]);
                    self.receipts.insert(key.name.to_vec(), Receipt { push, may_be_cancelled });
                    self.open_names.insert(key.name.to_vec());
                }
                ([b'p', b'r', ..], change) => {
                    let was_open = self.open_names.remove(key.name);
                    match change {
                        Change::DeleteHeader => _ = self.abandoned_names.remove(key.name),
                        _ => _ = self.abandoned_names.insert(key.name.to_vec()),
                    }
                    if let Some(receipt) = self.receipts.get(key.name).filter(|_| !is_copy) {
                        describe_decision(receipt, was_open, &mutations, effects);
                    }
                }
                _ => {}
            }
        }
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
fn describe_decision(
    receipt: &Receipt,
    was_open: bool,
    mutations: &[Mutation<'_>],
    effects: &mut Vec<ReceiptEffect>,
) {
    let (Receipt { push, may_be_cancelled }, queue) = (receipt, &receipt.push[1]);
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
        effects.push(ReceiptEffect::Push(queue.clone(), push.join(" ")));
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
    {
        // The release of a member that has been added again looks the same.
        effects.push(ReceiptEffect::Confirmation(queue.clone(), push[2..].iter().rev().cloned().collect()));
    }
    effects.extend(dead_letter_writes.into_iter().map(|write| ReceiptEffect::Write(queue.clone(), write)));
}
