//! The writes with which servers put back the items of pops, or store them as dead letters. They join the history as uncertain operations.

use std::collections::BTreeSet;

use rushkv_check::history::{Operation, Outcome, Reply, Request};
use rushkv_server::Server;

use super::{Clients, MAX_TTL};
use crate::driver::{Endpoint, Time};
use crate::oracles::ReceiptEffect;
use crate::report::{Violation, ViolationKind};

/// The client of those operations.
const SERVER_CLIENT: u64 = u64::MAX;
/// The client of the other writes of receipts. The items of their dead letters may have reached a client too.
const PARTITION_CLIENT: u64 = u64::MAX - 1;
/// Follows the key of a pop in the name of its dead letters. The keys of a history have a hash tag, so no number follows.
const DEAD_LETTER_SUFFIX: &str = ":rkv-undelivered";

/// The machine, the id and the command of each return and dead letter in the history.
pub(super) type RecordedReturns = BTreeSet<(Endpoint, u64, Vec<u8>)>;

/// Returns the words of `operation` if it is a single command.
fn split_command(operation: &Operation) -> Vec<&str> {
    match &operation.request {
        Request::Command(command) => command.split(' ').collect(),
        _ => Vec::new(),
    }
}

/// Returns the arguments of the RESP array `command`.
fn decode_command(mut command: &[u8]) -> Vec<String> {
    let Some(Reply::Array(arguments)) = Reply::read_reply(&mut command) else { return Vec::new() };
    arguments
        .into_iter()
        .filter_map(|word| if let Reply::Text(text) = word { Some(text) } else { None })
        .collect()
}

/// Returns whether the `HSET` with the words `dead_letter` has the key, the items and the scores of the return `push`.
fn is_dead_letter_of(dead_letter: &[&str], push: &[&str]) -> bool {
    // A field is `version@epoch:index`, followed by `:score` for a member of a sorted set.
    let items = dead_letter[2..].rchunks(2).flat_map(|pair| pair[0].split(':').skip(2).chain([pair[1]]));
    let pushed_items = &push[if push[0] == "ZADD" { 3 } else { 2 }..];
    dead_letter[1].strip_suffix(DEAD_LETTER_SUFFIX) == Some(push[1]) && items.eq(pushed_items.iter().copied())
}

/// Checks that each return in `operations` has its own pop whose client got no reply, and each dead letter its own return.
/// Otherwise an item is delivered twice.
fn check_server_writes(operations: &[Operation]) -> Result<(), String> {
    let (mut unanswered_pops, mut pushes) = (Vec::new(), Vec::<Vec<&str>>::new());
    for operation in operations.iter().filter(|operation| operation.outcome == Outcome::Uncertain) {
        let (words, request) = (split_command(operation), &operation.request);
        if operation.client != SERVER_CLIENT {
            if is_blocking_pop(&words) {
                unanswered_pops.push(words);
            }
        } else if words[0] == "HSET" {
            let Some(index) = pushes.iter().position(|push| is_dead_letter_of(&words, push)) else {
                return Err(format!("a server stored a dead letter without an undelivered pop: {request}"));
            };
            pushes.swap_remove(index);
        } else {
            // A pop that names fewer keys can explain fewer other returns.
            let candidates = unanswered_pops.iter().enumerate();
            let candidates = candidates.filter(|(_, pop): &(_, &Vec<&str>)| pop.contains(&words[1]));
            let Some((index, _)) = candidates.min_by_key(|(_, pop)| pop.len()) else {
                return Err(format!("a server put back items that a client has received: {request}"));
            };
            unanswered_pops.swap_remove(index);
            pushes.push(words);
        }
    }
    Ok(())
}

/// Appends the strings in `reply` to `texts`, whatever their nesting.
fn collect_texts(reply: &Reply, texts: &mut Vec<String>) {
    match reply {
        Reply::Array(items) => items.iter().for_each(|item| collect_texts(item, texts)),
        Reply::Text(text) => texts.push(text.clone()),
        _ => {}
    }
}

/// Checks that each of the `confirmed_pops` has its own reply in `operations`. Otherwise its items are lost.
fn check_confirmations(
    confirmed_pops: &[(String, Vec<String>)],
    operations: &[Operation],
) -> Result<(), String> {
    let mut replies = Vec::new();
    for operation in operations.iter().filter(|_| !confirmed_pops.is_empty()) {
        if let Outcome::Completed { reply, .. } = &operation.outcome
            && is_blocking_pop(&split_command(operation))
        {
            let mut texts = Vec::new();
            collect_texts(reply, &mut texts);
            replies.push(texts);
        }
    }
    for (key, items) in confirmed_pops {
        let index = replies.iter().position(|texts| texts.split_first() == Some((key, items)));
        replies.swap_remove(
            index.ok_or_else(|| format!("no client has received the confirmed items {items:?} of {key}"))?,
        );
    }
    Ok(())
}

fn is_blocking_pop(words: &[&str]) -> bool {
    match words {
        ["RKV.IFVERSION", _, _, inner @ ..] => is_blocking_pop(inner),
        _ => words.first().is_some_and(|name| name.starts_with('B') && name.contains("POP")),
    }
}

impl Clients {
    /// Returns whether `key` is one of the history. Those of the sessions of scripts are not.
    fn has_history_key(&self, key: &str) -> bool {
        self.history.operations.iter().rev().any(|operation| split_command(operation).contains(&key))
    }

    fn add_uncertain_write(&mut self, client: u64, command: String, now: Time) {
        self.history.begin_operation(client, Request::Command(command), now);
        self.finished_flags.push(true);
    }

    /// Lets a return restore the rest of a TTL of `key`. The ledger of receipts checks its exact deadline.
    fn add_restored_ttl(&mut self, key: &str, now: Time) {
        self.add_uncertain_write(PARTITION_CLIENT, format!("PEXPIRE {key} 1 {}", MAX_TTL.as_millis()), now);
    }

    /// Lets a return without a receipt restore a deadline of `key`, if that has ever had one.
    fn add_restored_deadline(&mut self, key: &str, now: Time) {
        let prefix = format!("PEXPIRE {key} ");
        let mut commands =
            self.history.operations.iter().flat_map(|operation| operation.request.get_commands());
        if commands.any(|command| command.contains(&prefix)) {
            self.add_restored_ttl(key, now);
        }
    }

    /// Adds the `effects` of the entries that have just committed to the history.
    pub fn record_receipt_effects(&mut self, effects: Vec<ReceiptEffect>, now: Time) {
        for effect in effects {
            match effect {
                ReceiptEffect::Push(key, push) if self.has_history_key(&key) => {
                    self.add_uncertain_write(SERVER_CLIENT, push, now)
                }
                ReceiptEffect::Write(key, write) if self.has_history_key(&key) => {
                    self.add_uncertain_write(PARTITION_CLIENT, write, now)
                }
                ReceiptEffect::Deadline(key) if self.has_history_key(&key) => {
                    self.add_restored_ttl(&key, now)
                }
                ReceiptEffect::Confirmation(key, items) if self.has_history_key(&key) => {
                    self.confirmed_pops.push((key, items))
                }
                _ => {}
            }
        }
    }

    /// Adds the new returns and dead letters without a receipt of `server`, which runs on `machine`, to the history.
    pub fn record_item_returns(&mut self, machine: Endpoint, server: &Server, now: Time) {
        for (id, item_return) in server.iter_item_returns() {
            // The history has the push inside `RKV.RETURN`. A cancelled return is one without effect.
            let push = &decode_command(&item_return.command)[3..];
            if item_return.get_receipt_id().is_some() || !self.has_history_key(&push[1]) {
                continue;
            }
            let mut writes = vec![(item_return.command.clone(), push.join(" "))];
            if let Some((_, command)) = server.iter_dead_letters().find(|dead_letter| dead_letter.0 == id) {
                writes.push((command.clone(), decode_command(&command).join(" ")));
            }
            for (command, text) in writes {
                if self.recorded_returns.insert((machine, id, command)) {
                    self.add_uncertain_write(SERVER_CLIENT, text, now);
                    self.add_restored_deadline(&push[1], now);
                }
            }
        }
    }

    /// Checks that the recorded returns and dead letters have only items that no client has received, and the confirmations only others.
    pub fn check_item_returns(&self) -> Result<(), Violation> {
        check_server_writes(&self.history.operations)
            .and_then(|()| check_confirmations(&self.confirmed_pops, &self.history.operations))
            .map_err(|message| Violation::new(ViolationKind::History, None, message))
    }
}

#[cfg(test)]
mod tests {
    use rushkv_check::history::History;

    use super::*;

    /// Checks a history of `pop` with `outcome`, followed by the `server_writes`.
    fn check_pop(pop: &str, outcome: Outcome, server_writes: &[&str]) -> Result<(), String> {
        let mut history = History::default();
        let index = history.begin_operation(0, Request::Command(pop.into()), 0);
        history.complete_operation(index, outcome, 1);
        for &write in server_writes {
            history.begin_operation(SERVER_CLIENT, Request::Command(write.into()), 2);
        }
        check_server_writes(&history.operations)
    }

    #[test]
    fn dead_letter_needs_its_own_undelivered_pop_with_the_same_key_and_items() {
        let (pop, push) = ("BZMPOP 1 2 {k}y {k}z MIN COUNT 2", "ZADD {k}z NX 2 b 1 a");
        let dead_letter = "HSET {k}z:rkv-undelivered 7@3:0:1 a 7@3:1:2 b";
        assert_eq!(check_pop(pop, Outcome::Uncertain, &[push, dead_letter]), Ok(()));
        let list_writes = ["LPUSH {k}l a", "HSET {k}l:rkv-undelivered 7@3:0 a"];
        assert_eq!(check_pop("BLPOP {k}l 1", Outcome::Uncertain, &list_writes), Ok(()));

        for outcome in [Outcome::Failed, Outcome::Completed { reply: Reply::Null, version: None }] {
            assert!(check_pop(pop, outcome, &[push, dead_letter]).is_err());
        }
        for writes in [
            &[dead_letter][..],
            &[push, dead_letter, dead_letter],
            &[push, "HSET {k}y:rkv-undelivered 7@3:0:1 a 7@3:1:2 b"],
            &[push, "HSET {k}z:rkv-undelivered 7@3:0:1 a"],
            &[push, "HSET {k}z:rkv-undelivered 7@3:0:1 a 7@3:1:2 c"],
            &[push, "HSET {k}z:rkv-undelivered 7@3:0:1 a 7@3:1:3 b"],
        ] {
            let message = check_pop(pop, Outcome::Uncertain, writes).unwrap_err();
            assert!(message.contains("dead letter without an undelivered pop"), "{writes:?}: {message}");
        }
    }
}
