//! The writes with which servers put back the items of pops. They join the history as uncertain operations.

use std::collections::BTreeSet;

use rushkv_check::history::{Operation, Outcome, Reply, Request};
use rushkv_server::Server;

use super::Clients;
use crate::driver::{Endpoint, Time};
use crate::report::{Violation, ViolationKind};

/// The client of those operations.
const SERVER_CLIENT: u64 = u64::MAX;

/// The machine, the id and the command of each return in the history.
pub(super) type RecordedReturns = BTreeSet<(Endpoint, u64, Vec<u8>)>;

/// Returns the words of `operation` if it is a single command.
fn split_command(operation: &Operation) -> Vec<&str> {
    match &operation.request {
        Request::Command(command) => command.split(' ').collect(),
        _ => Vec::new(),
    }
}

impl Clients {
    /// Adds the new returns of `server`, which runs on `machine`, to the history.
    pub fn record_item_returns(&mut self, machine: Endpoint, server: &Server, now: Time) {
        for (id, item_return) in server.iter_item_returns() {
            let Some(Reply::Array(arguments)) = Reply::read_reply(&mut &item_return.command[..]) else {
                continue;
            };
            let words: Vec<_> = arguments
                .into_iter()
                // The history has the push inside `RKV.RETURN`. A cancelled return is one without effect.
                .skip(3)
                .filter_map(|word| if let Reply::Text(text) = word { Some(text) } else { None })
                .collect();
            // The sessions of scripts are not part of the history.
            if self.history.operations.iter().any(|operation| split_command(operation).contains(&&*words[1]))
                && self.recorded_returns.insert((machine, id, item_return.command.clone()))
            {
                self.history.begin_operation(SERVER_CLIENT, Request::Command(words.join(" ")), now);
                self.finished_flags.push(true);
            }
        }
    }

    /// Checks that each return has its own pop whose client got no reply. Otherwise an item is delivered twice.
    pub fn check_item_returns(&self) -> Result<(), Violation> {
        let mut unanswered_pops = Vec::new();
        for operation in
            self.history.operations.iter().filter(|operation| operation.outcome == Outcome::Uncertain)
        {
            let words = split_command(operation);
            if operation.client == SERVER_CLIENT {
                // A pop that names fewer keys can explain fewer other returns.
                let candidates = unanswered_pops.iter().enumerate();
                let candidates = candidates.filter(|(_, pop): &(_, &Vec<&str>)| pop.contains(&words[1]));
                let Some((index, _)) = candidates.min_by_key(|(_, pop)| pop.len()) else {
                    let message =
                        format!("a server put back items that a client has received: {}", operation.request);
                    return Err(Violation::new(ViolationKind::History, None, message));
                };
                unanswered_pops.swap_remove(index);
            } else if words.first().is_some_and(|name| name.starts_with('B') && name.contains("POP")) {
                unanswered_pops.push(words);
            }
        }
        Ok(())
    }
}
