//! Decides which keys of the cluster may differ from the source after a replayed command. It does no I/O.
//!
//! A key is *stale* from a change that the cluster could not reproduce until it is copied or overwritten. Staleness
//! spreads to the other keys of a command. The cluster expires keys by its own clock, whereas the stream lags, so a
//! command that it executes after a deadline of its keys is not reproduced either: the source may still have had them.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::time::SystemTime;

use super::findings::Findings;

/// How far the cluster's clocks may be ahead of this machine's.
const CLOCK_MARGIN_MS: i64 = 5000;

pub type KeyHash = u64;

pub fn hash_key(key: &[u8]) -> KeyHash {
    xxhash_rust::xxh3::xxh3_64(key)
}

/// Returns the milliseconds since 1970.
pub fn read_wall_time() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64
}

/// Returns whether the cluster may have reached `deadline` by the local time `now`.
pub fn may_have_expired(deadline: Option<i64>, now: i64) -> bool {
    deadline.is_some_and(|deadline| deadline <= now + CLOCK_MARGIN_MS)
}

/// What a command does to its keys.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    /// Deletes its key.
    Delete,
    /// Replaces its key, and sets this deadline.
    Overwrite(Option<i64>),
    /// Changes only the deadline of its key.
    SetDeadline(Option<i64>),
    /// Gives its second key the value and the deadline of the first.
    Transfer,
    /// Deletes fields of its key. The expiry of a field also arrives in this form.
    DeleteFields,
    /// Depends on the values of its keys, and sets no deadline.
    Modify,
    /// Was not executed by the cluster.
    NotReplayed,
}

#[derive(Default)]
pub struct Tracker {
    /// An entry may outlive its deadline's removal, which costs at most one needless copy.
    deadlines: HashMap<KeyHash, i64>,
    stale_keys: HashSet<Vec<u8>>,
    /// The stale keys whose copy has not been requested, oldest first. It may hold keys that are no longer stale.
    copy_queue: VecDeque<Vec<u8>>,
    /// The keys that were unsupported at their last copy, with the cause. They are stale too, but until the cut-over a
    /// change does not copy them again, because that would transfer a whole collection for each of its changes.
    unsupported_keys: BTreeMap<Vec<u8>, String>,
    /// The hashes that had a field with a deadline at their last copy. Each change of one makes it stale.
    expiring_hashes: HashSet<KeyHash>,
    is_cutting_over: bool,
}

impl Tracker {
    pub fn get_stale_count(&self) -> usize {
        self.stale_keys.len()
    }

    pub fn is_stale(&self, key: &[u8]) -> bool {
        self.stale_keys.contains(key) || self.unsupported_keys.contains_key(key)
    }

    /// Returns whether the source may have deleted `key` because it expired.
    pub fn may_have_expired(&self, key: &[u8], now: i64) -> bool {
        may_have_expired(self.deadlines.get(&hash_key(key)).copied(), now)
    }

    /// Returns whether a command with `effect` on `keys` may stem from an expiry rather than from a client.
    pub fn may_be_expiry(&self, keys: &[Vec<u8>], effect: Effect, now: i64) -> bool {
        match effect {
            Effect::Delete if self.may_have_expired(&keys[0], now) => true,
            Effect::Delete | Effect::DeleteFields => {
                self.unsupported_keys.contains_key(&keys[0]) || self.has_expiring_fields(&keys[0])
            }
            _ => false,
        }
    }

    /// Records a command that the cluster had finished by the time `now`.
    pub fn record_change(&mut self, keys: &[Vec<u8>], effect: Effect, now: i64) {
        match effect {
            Effect::Delete => self.record_copy(&keys[0], None, None),
            Effect::Overwrite(deadline) => self.record_copy(&keys[0], deadline, None),
            _ if effect == Effect::NotReplayed
                || keys.iter().any(|key| {
                    self.is_stale(key) || self.may_have_expired(key, now) || self.has_expiring_fields(key)
                }) =>
            {
                keys.iter().for_each(|key| self.mark_stale(key))
            }
            Effect::SetDeadline(deadline) => self.set_deadline(&keys[0], deadline),
            Effect::Transfer => self.set_deadline(&keys[1], self.deadlines.get(&hash_key(&keys[0])).copied()),
            Effect::DeleteFields | Effect::Modify | Effect::NotReplayed => {}
        }
    }

    /// Records that the cluster has the source's state of `key`, or else the cause for which it is unsupported.
    pub fn record_copy(&mut self, key: &[u8], deadline: Option<i64>, unsupported_cause: Option<String>) {
        self.stale_keys.remove(key);
        self.expiring_hashes.remove(&hash_key(key));
        self.set_deadline(key, deadline);
        match unsupported_cause {
            Some(cause) => self.unsupported_keys.insert(key.to_vec(), cause),
            None => self.unsupported_keys.remove(key),
        };
    }

    /// Records that the copy of `key` has a field with a deadline.
    pub fn record_expiring_fields(&mut self, key: &[u8]) {
        self.expiring_hashes.insert(hash_key(key));
    }

    fn has_expiring_fields(&self, key: &[u8]) -> bool {
        self.expiring_hashes.contains(&hash_key(key))
    }

    /// Records the deletion of all keys.
    pub fn record_flush(&mut self) {
        *self = Self { is_cutting_over: self.is_cutting_over, ..Self::default() };
    }

    fn set_deadline(&mut self, key: &[u8], deadline: Option<i64>) {
        match deadline {
            Some(deadline) => self.deadlines.insert(hash_key(key), deadline),
            None => self.deadlines.remove(&hash_key(key)),
        };
    }

    pub fn mark_stale(&mut self, key: &[u8]) {
        let is_deferred = !self.is_cutting_over && self.unsupported_keys.contains_key(key);
        if !is_deferred && !self.stale_keys.contains(key) {
            self.stale_keys.insert(key.to_vec());
            self.copy_queue.push_back(key.to_vec());
        }
    }

    /// Returns up to `max_count` stale keys. The caller must copy each of them.
    pub fn take_stale_keys(&mut self, max_count: usize) -> Vec<Vec<u8>> {
        let queued_keys = std::iter::from_fn(|| self.copy_queue.pop_front());
        queued_keys.filter(|key| self.stale_keys.contains(key)).take(max_count).collect()
    }

    /// Requests one more copy of each unsupported key, whose type may have changed.
    pub fn start_cut_over(&mut self) {
        self.is_cutting_over = true;
        let keys: Vec<_> = self.unsupported_keys.keys().cloned().collect();
        keys.iter().for_each(|key| self.mark_stale(key));
    }

    pub fn list_unsupported_keys(&self) -> Findings {
        let mut findings = Findings::default();
        self.unsupported_keys.iter().for_each(|(key, cause)| findings.add_key(cause, key));
        findings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_deletions_from_unsupported_keys_may_be_field_expiries() {
        let (mut tracker, expiring, plain) =
            (Tracker::default(), [b"expiring".to_vec()], [b"plain".to_vec()]);
        tracker.record_expiring_fields(&expiring[0]);
        tracker.record_copy(&plain[0], None, None);
        tracker.start_cut_over();
        assert!(tracker.may_be_expiry(&expiring, Effect::DeleteFields, 0));
        assert!(!tracker.may_be_expiry(&expiring, Effect::Modify, 0));
        assert!(!tracker.may_be_expiry(&plain, Effect::DeleteFields, 0));
    }
}
