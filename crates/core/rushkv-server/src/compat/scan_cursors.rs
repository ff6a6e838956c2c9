//! The cursors of `SCAN` and `RKV.PARTITION`.
//!
//! A cursor fits a double, in which some clients keep it: a tag of 6 bits, a slot, and 32 low bits. Those are the hash of the
//! position, or random in a *token*. A user with key prefixes gets tokens, because a position identifies the next key, whoever
//! owns it. An unknown token restarts its slot, so it never skips a key.

use std::collections::BTreeMap;

use rushkv_types::{Random, Slot};

use crate::executor::tasks::CURSOR_SLOT_SHIFT;

/// A position is a slot and a 32-bit hash.
const POSITION_BITS: u32 = 46;
/// The tag of the cursors for one partition.
const PARTITION_TAG: u64 = 0;
/// The tags of a position and of a token, in a scan of the whole cluster.
const CLUSTER_TAG: u64 = 63;
const CLUSTER_TOKEN_TAG: u64 = 62;
/// The limit of the tokens that await their page, and separately of the used ones, which serve repeated pages.
const MAX_TOKEN_COUNT: usize = 16_384;
/// The number of draws of a token, after which it may equal a saved one.
const MAX_DRAW_COUNT: usize = 8;

struct SavedToken {
    position: u64,
    /// The key of the token in its eviction queue.
    sequence_number: u64,
}

/// The tokens that this process knows.
pub(crate) struct ScanCursors {
    tokens: BTreeMap<u64, SavedToken>,
    /// The unused and the used tokens, by their sequence numbers. A fast scan thus evicts no token of a slow one.
    eviction_queues: [BTreeMap<u64, u64>; 2],
    last_sequence_number: u64,
    random: Random,
}

impl ScanCursors {
    pub(crate) fn new(random: Random) -> Self {
        let (tokens, eviction_queues, last_sequence_number) = Default::default();
        Self { tokens, eviction_queues, last_sequence_number, random }
    }

    /// Returns the position of `cursor`, unless it is an unknown token. `is_restricted` is true for a user with key prefixes,
    /// who could otherwise find the hash of a foreign key by a binary search.
    pub(crate) fn find_position(&self, cursor: u64, is_restricted: bool) -> Option<u64> {
        let position = cursor % (1 << POSITION_BITS);
        let is_position =
            matches!(get_tag(cursor), PARTITION_TAG | CLUSTER_TAG) && !needs_token(position, is_restricted);
        if is_position { Some(position) } else { self.tokens.get(&cursor).map(|token| token.position) }
    }

    /// Returns a random position in the slot of `cursor`.
    pub(crate) fn draw_position(&mut self, cursor: u64) -> u64 {
        get_slot_start(cursor) | self.random.draw_below(1 << CURSOR_SLOT_SHIFT)
    }

    /// Records that the page at `cursor` is complete.
    pub(crate) fn release_cursor(&mut self, cursor: u64) {
        if let Some(token) = self.tokens.get(&cursor) {
            self.insert_token(cursor, token.position, true);
        }
    }

    /// Returns a cursor, other than 0, that continues a scan of the whole cluster at `position`, on any server.
    pub(crate) fn create_cluster_cursor(&mut self, position: u64, is_restricted: bool) -> u64 {
        if !needs_token(position, is_restricted) {
            return CLUSTER_TAG << POSITION_BITS | position;
        }
        let first_token = CLUSTER_TOKEN_TAG << POSITION_BITS | get_slot_start(position);
        self.create_token(first_token, 1 << CURSOR_SLOT_SHIFT, position)
    }

    /// Returns a cursor of `RKV.PARTITION` that continues at `position`.
    ///
    /// A token never exceeds `position`, because it counts as a position once its user has no key prefixes.
    /// It shows only the slot and the bit length of the hash.
    pub(crate) fn create_partition_cursor(&mut self, position: u64, is_restricted: bool) -> u64 {
        if !needs_token(position, is_restricted) {
            return position;
        }
        let token_count = 1 << (position as u32).ilog2().saturating_sub(1);
        self.create_token(get_slot_start(position) + token_count, token_count, position)
    }

    /// Saves a `token` that another server has created for `position`.
    pub(crate) fn import_token(&mut self, token: u64, position: u64) {
        if position >> CURSOR_SLOT_SHIFT == u64::from(get_slot(token)) {
            self.insert_token(token, position, false);
        }
    }

    /// Draws one of the `token_count` tokens from `first_token` on, and saves it.
    fn create_token(&mut self, first_token: u64, token_count: u64, position: u64) -> u64 {
        let token = (0..MAX_DRAW_COUNT)
            .map(|_| first_token + self.random.draw_below(token_count))
            .find(|token| !self.tokens.contains_key(token))
            .unwrap_or(first_token);
        self.insert_token(token, position, false);
        token
    }

    /// A `token` that is already saved keeps the lower of its two positions, so neither scan skips a key.
    fn insert_token(&mut self, token: u64, mut position: u64, is_used: bool) {
        if let Some(saved) = self.tokens.remove(&token) {
            position = position.min(saved.position);
            for queue in &mut self.eviction_queues {
                queue.remove(&saved.sequence_number);
            }
        }
        self.last_sequence_number += 1;
        self.tokens.insert(token, SavedToken { position, sequence_number: self.last_sequence_number });
        let queue = &mut self.eviction_queues[usize::from(is_used)];
        queue.insert(self.last_sequence_number, token);
        if queue.len() > MAX_TOKEN_COUNT
            && let Some((_, oldest_token)) = queue.pop_first()
        {
            self.tokens.remove(&oldest_token);
        }
    }
}

/// Returns whether the hash of `position` must be hidden. `is_restricted` is true for a user with key prefixes.
pub(crate) fn needs_token(position: u64, is_restricted: bool) -> bool {
    is_restricted && position != get_slot_start(position)
}

fn get_tag(cursor: u64) -> u64 {
    cursor >> POSITION_BITS
}

pub(crate) fn get_slot(cursor: u64) -> Slot {
    ((cursor % (1 << POSITION_BITS)) >> CURSOR_SLOT_SHIFT) as Slot
}

/// Returns the first position in the slot of `cursor`.
pub(crate) fn get_slot_start(cursor: u64) -> u64 {
    u64::from(get_slot(cursor)) << CURSOR_SLOT_SHIFT
}

/// Returns whether all pages before `cursor` have covered the whole cluster.
pub(crate) fn is_cluster_cursor(cursor: u64) -> bool {
    matches!(get_tag(cursor), CLUSTER_TAG | CLUSTER_TOKEN_TAG)
}

#[cfg(test)]
mod tests {
    use super::*;

    const POSITION: u64 = 7 << CURSOR_SLOT_SHIFT | 0x1234_5678;

    #[test]
    fn cluster_cursors_fit_a_double_and_keep_their_position() {
        let (mut cursors, position) = (ScanCursors::new(Random::new(1)), (1 << POSITION_BITS) - 1);
        for is_restricted in [false, true] {
            let cursor = cursors.create_cluster_cursor(position, is_restricted);
            assert!(cursor < 1 << f64::MANTISSA_DIGITS && is_cluster_cursor(cursor));
            assert_eq!(cursors.find_position(cursor, is_restricted), Some(position));
        }
    }

    #[test]
    fn only_abandoned_scans_evict_the_token_of_a_paused_scan() {
        let mut cursors = ScanCursors::new(Random::new(1));
        let paused_cursor = cursors.create_cluster_cursor(POSITION, true);
        for is_abandoned in [false, true] {
            for _ in 0..2 * MAX_TOKEN_COUNT {
                let cursor = cursors.create_cluster_cursor(POSITION, true);
                if !is_abandoned {
                    cursors.release_cursor(cursor);
                }
            }
            assert_eq!(cursors.find_position(paused_cursor, true), (!is_abandoned).then_some(POSITION));
        }
        assert_eq!(cursors.tokens.len(), 2 * MAX_TOKEN_COUNT);
    }

    #[test]
    #[should_panic(expected = "the scan repeats its slot")]
    fn known_issue_token_does_not_survive_a_restart() {
        let cursor = ScanCursors::new(Random::new(1)).create_cluster_cursor(POSITION, true);
        let position = ScanCursors::new(Random::new(2)).find_position(cursor, true);
        assert_eq!(position, Some(POSITION), "the scan repeats its slot");
    }

    #[test]
    fn partition_cursor_never_exceeds_its_position() {
        let mut cursors = ScanCursors::new(Random::new(1));
        assert_eq!(cursors.find_position(POSITION, true), None);
        for hash in (0..100).chain((1..256).map(|index| index << 24)).chain([u32::MAX.into()]) {
            let position = get_slot_start(POSITION) | hash;
            let cursor = cursors.create_partition_cursor(position, true);
            assert!((get_slot_start(position)..=position).contains(&cursor), "{cursor} for {position}");
            assert!(cursors.find_position(cursor, true).is_some_and(|saved| saved <= position));
        }
    }
}
