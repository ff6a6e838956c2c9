//! Checks that a read at a backup considered every entry that had committed anywhere when it arrived.
//!
//! The history check finds a stale read only if the missing entry has changed that very key.

use std::collections::{BTreeMap, VecDeque};

use rushkv_types::{EntryId, Instant};

use crate::driver::{Endpoint, World};

/// A read that has waited for more commits than this is not checked.
const MAX_COMMIT_COUNT: usize = 256;

/// For each server, the latest commits of one partition with their times on that server's clock.
#[derive(Default)]
pub(super) struct CommitTimes(BTreeMap<Endpoint, VecDeque<(Instant, EntryId)>>);

impl CommitTimes {
    /// Records for each of `readers` that `committer` is the first to commit `entry`, by the end of its turn.
    pub fn record_commit(
        &mut self,
        world: &World,
        committer: Endpoint,
        entry: EntryId,
        readers: impl Iterator<Item = Endpoint>,
    ) {
        let time = world.machines[committer].get_turn_end();
        for reader in readers {
            let commits = self.0.entry(reader).or_default();
            if commits.len() == MAX_COMMIT_COUNT {
                commits.pop_front();
            }
            commits.push_back((world.clocks[reader].read_monotonic(time), entry));
        }
    }

    /// Checks a read that had arrived at `reader` by `arrival`, and whose answer considered the log up to `last_entry`.
    pub fn check_read(
        &self,
        reader: Endpoint,
        (arrival, last_entry): (Instant, EntryId),
    ) -> Result<(), String> {
        let commits = self.0.get(&reader).into_iter().flatten();
        match commits.rev().find(|(reading, _)| *reading < arrival) {
            Some((_, entry)) if last_entry.version < entry.version || last_entry.epoch < entry.epoch => {
                Err(format!(
                    "answered a read as a backup from its log up to {last_entry:?}, but {entry:?} had committed before"
                ))
            }
            _ => Ok(()),
        }
    }
}
