//! The cursors of `SCAN`, and the partitions that remain for each unfinished scan.
//!
//! A scan's *first pass* covers the partitions that were chosen at its start. Each *later pass* covers those that have been
//! orphaned meanwhile, so no partition is visited twice. A scan whose plan is forgotten fails if it may need such a pass.
//!
//! A cursor has 53 bits, because some clients keep it in a double: the flag of a later pass, a tag of 6 bits, a slot, and 32 low bits.
//! Those are the hash of the position, or random in a *token*. A scan with a plan gets tokens, because scans often reach the same
//! positions, and a forgotten cursor must not select the plan of another scan. So does a user with key prefixes, because a position
//! identifies the next key, whoever owns it. An unknown token restarts its slot or fails, so it never skips a key.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};

use rushkv_types::{PartitionId, Random, Slot};

use crate::executor::tasks::CURSOR_SLOT_SHIFT;

/// A position is a slot and a 32-bit hash.
const POSITION_BITS: u32 = 46;
/// The number of tags. Cursors of `RKV.PARTITION` have tag 0, and tokens with a plan have a random one below [`STATELESS_TOKEN_TAG`].
const TAG_COUNT: u64 = 64;
/// The tags of a position and of a token, in a scan that needs no saved plan.
const STATELESS_TAG: u64 = TAG_COUNT - 1;
const STATELESS_TOKEN_TAG: u64 = TAG_COUNT - 2;
pub(crate) const FORGOTTEN_SCAN_ERROR: &str = "UNCERTAIN a server may have left the slot map, and this one has forgotten the cursor; repeat the scan on all servers";
/// The limit of the tokens that await their page, and separately of the used ones, which serve repeated pages.
const MAX_TOKEN_COUNT: usize = 16_384;
const MAX_PLAN_COUNT: usize = 64;
/// The number of draws of a token, after which it may equal a saved one.
const MAX_DRAW_COUNT: usize = 8;
/// Limits the work of a scan during a rolling restart, in which all partitions are orphaned in turn.
const MAX_LATER_PASS_COUNT: u32 = 8;

/// The partitions of one scan.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct ScanPlan {
    /// The partitions of the current pass, in ascending order.
    pub partitions: Vec<PartitionId>,
    /// The partitions of earlier passes, in ascending order.
    scanned_partitions: Vec<PartitionId>,
    /// The revision of the map at the start of the pass, or `None` if no pass may follow.
    pub revision: Option<u64>,
    later_pass_count: u32,
    /// Whether the current pass was rebuilt from a cursor, so that the partitions before its position are unknown.
    is_resumed: bool,
}

impl ScanPlan {
    pub(crate) fn new(partitions: impl IntoIterator<Item = PartitionId>, revision: Option<u64>) -> Self {
        Self { partitions: Vec::from_iter(BTreeSet::from_iter(partitions)), revision, ..Self::default() }
    }

    /// Returns a plan that continues the pass of the unknown `cursor` over `partitions`.
    pub(crate) fn resume_pass(
        cursor: u64,
        partitions: impl IntoIterator<Item = PartitionId>,
        revision: Option<u64>,
    ) -> Self {
        let later_pass_count = u32::from(is_later_pass(cursor));
        Self { later_pass_count, is_resumed: true, ..Self::new(partitions, revision) }
    }

    /// Starts a pass at `revision` over those of `orphans` that no pass has covered. Returns whether there are any.
    pub(crate) fn start_later_pass(
        &mut self,
        orphans: impl Iterator<Item = PartitionId>,
        revision: u64,
    ) -> Result<bool, &'static str> {
        if self.is_resumed {
            return if orphans.count() == 0 { Ok(false) } else { Err(FORGOTTEN_SCAN_ERROR) };
        }
        self.scanned_partitions.append(&mut self.partitions);
        self.scanned_partitions.sort_unstable();
        self.partitions
            .extend(orphans.filter(|partition| self.scanned_partitions.binary_search(partition).is_err()));
        (self.revision, self.later_pass_count) = (Some(revision), self.later_pass_count + 1);
        if !self.partitions.is_empty() && self.later_pass_count > MAX_LATER_PASS_COUNT {
            return Err("UNCERTAIN servers keep leaving the slot map; repeat the scan on all servers");
        }
        Ok(!self.partitions.is_empty())
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.partitions) + size_of_val(&*self.scanned_partitions)
    }
}

struct SavedToken {
    position: u64,
    plan: Weak<ScanPlan>,
    /// The key of the token in its eviction queue.
    sequence_number: u64,
}

/// The tokens that this process knows, and their plans.
pub(crate) struct ScanCursors {
    tokens: BTreeMap<u64, SavedToken>,
    /// The unused and the used tokens, by their sequence numbers. A fast scan thus evicts no token of a slow one.
    eviction_queues: [BTreeMap<u64, u64>; 2],
    last_sequence_number: u64,
    /// The distinct plans, with the most recently saved one first.
    plans: VecDeque<Arc<ScanPlan>>,
    random: Random,
}

impl ScanCursors {
    pub(crate) fn new(random: Random) -> Self {
        let (tokens, eviction_queues, last_sequence_number, plans) = Default::default();
        Self { tokens, eviction_queues, last_sequence_number, plans, random }
    }

    /// Returns the plan for `cursor`. It is unknown after a restart, for a repeated page, and among too many scans.
    pub(crate) fn find_plan(&self, cursor: u64) -> Option<ScanPlan> {
        self.tokens.get(&cursor)?.plan.upgrade().as_deref().cloned()
    }

    /// Returns the position of `cursor`, unless it is an unknown token. `is_restricted` is true for a user with key prefixes,
    /// who could otherwise find the hash of a foreign key by a binary search.
    pub(crate) fn find_position(&self, cursor: u64, is_restricted: bool) -> Option<u64> {
        let position = cursor % (1 << POSITION_BITS);
        let is_position =
            matches!(get_tag(cursor), 0 | STATELESS_TAG) && !needs_token(position, is_restricted);
        if is_position { Some(position) } else { self.tokens.get(&cursor).map(|token| token.position) }
    }

    /// Returns a random position in the slot of `cursor`.
    pub(crate) fn draw_position(&mut self, cursor: u64) -> u64 {
        get_slot_start(cursor) | self.random.draw_below(1 << CURSOR_SLOT_SHIFT)
    }

    /// Records that the page at `cursor` is complete, and forgets its plan.
    pub(crate) fn release_cursor(&mut self, cursor: u64) {
        if let Some(token) = self.tokens.get(&cursor) {
            self.insert_token(cursor, token.position, Weak::new(), true);
        }
    }

    /// Returns a cursor of `SCAN`, other than 0, that continues `plan` at `position`.
    pub(crate) fn create_cursor(&mut self, plan: ScanPlan, position: u64, is_restricted: bool) -> u64 {
        let pass_flag = if plan.later_pass_count == 0 { 0 } else { TAG_COUNT };
        let (tag, plan) = match plan.revision {
            Some(_) => (1 + self.random.draw_below(STATELESS_TOKEN_TAG - 1), self.share_plan(plan)),
            // Such a plan follows from its cursor, which the client may send to another server.
            None if needs_token(position, is_restricted) => (STATELESS_TOKEN_TAG, Weak::new()),
            None => return (pass_flag + STATELESS_TAG) << POSITION_BITS | position,
        };
        let first_token = (pass_flag + tag) << POSITION_BITS | get_slot_start(position);
        self.create_token(first_token, 1 << CURSOR_SLOT_SHIFT, position, plan)
    }

    /// Returns a cursor of `RKV.PARTITION` that continues at `position`.
    ///
    /// A proxy may send it to a primary of release 0.2.0, which takes it for a position. So it never exceeds `position`.
    /// It shows only the slot and the bit length of the hash.
    pub(crate) fn create_partition_cursor(&mut self, position: u64, is_restricted: bool) -> u64 {
        if !needs_token(position, is_restricted) {
            return position;
        }
        let token_count = 1 << (position as u32).ilog2().saturating_sub(1);
        self.create_token(get_slot_start(position) + token_count, token_count, position, Weak::new())
    }

    /// Saves a `token` that another server has created for `position`.
    pub(crate) fn import_token(&mut self, token: u64, position: u64) {
        if position >> CURSOR_SLOT_SHIFT == u64::from(get_slot(token)) {
            self.insert_token(token, position, Weak::new(), false);
        }
    }

    fn share_plan(&mut self, plan: ScanPlan) -> Weak<ScanPlan> {
        let index = self.plans.iter().position(|saved| **saved == plan);
        let plan = index.and_then(|index| self.plans.remove(index)).unwrap_or_else(|| Arc::new(plan));
        self.plans.push_front(plan);
        self.plans.truncate(MAX_PLAN_COUNT);
        Arc::downgrade(&self.plans[0])
    }

    /// Draws one of the `token_count` tokens from `first_token` on, and saves it.
    fn create_token(
        &mut self,
        first_token: u64,
        token_count: u64,
        position: u64,
        plan: Weak<ScanPlan>,
    ) -> u64 {
        let token = (0..MAX_DRAW_COUNT)
            .map(|_| first_token + self.random.draw_below(token_count))
            .find(|token| !self.tokens.contains_key(token))
            .unwrap_or(first_token);
        self.insert_token(token, position, plan, false);
        token
    }

    /// A `token` that is already saved keeps the lower of its two positions, so neither scan skips a key.
    fn insert_token(&mut self, token: u64, mut position: u64, plan: Weak<ScanPlan>, is_used: bool) {
        if let Some(saved) = self.tokens.remove(&token) {
            position = position.min(saved.position);
            for queue in &mut self.eviction_queues {
                queue.remove(&saved.sequence_number);
            }
        }
        self.last_sequence_number += 1;
        self.tokens.insert(token, SavedToken { position, plan, sequence_number: self.last_sequence_number });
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
    (cursor >> POSITION_BITS) % TAG_COUNT
}

pub(crate) fn get_slot(cursor: u64) -> Slot {
    ((cursor % (1 << POSITION_BITS)) >> CURSOR_SLOT_SHIFT) as Slot
}

/// Returns the first position in the slot of `cursor`.
pub(crate) fn get_slot_start(cursor: u64) -> u64 {
    u64::from(get_slot(cursor)) << CURSOR_SLOT_SHIFT
}

/// Returns whether no plan was meant to be saved for `cursor`, as at a replica port.
pub(crate) fn is_stateless(cursor: u64) -> bool {
    get_tag(cursor) >= STATELESS_TOKEN_TAG
}

/// Returns whether the first pass of the scan with `cursor` has ended.
pub(crate) fn is_later_pass(cursor: u64) -> bool {
    (cursor >> POSITION_BITS) / TAG_COUNT == 1
}

#[cfg(test)]
mod tests {
    use super::*;

    const POSITION: u64 = 7 << CURSOR_SLOT_SHIFT | 0x1234_5678;

    #[test]
    fn scans_at_one_position_get_different_cursors_that_fit_a_double() {
        let (mut cursors, position) = (ScanCursors::new(Random::new(1)), (1 << POSITION_BITS) - 1);
        for index in 0..1000 {
            let mut plan = ScanPlan::new([PartitionId(index)], Some(1));
            if index % 2 == 1 {
                assert_eq!(plan.start_later_pass([PartitionId(1000 + index)].into_iter(), 2), Ok(true));
            }
            let cursor = cursors.create_cursor(plan.clone(), position, false);
            assert!(cursor < 1 << f64::MANTISSA_DIGITS && !is_stateless(cursor));
            assert_eq!(cursors.find_position(cursor, false), Some(position));
            assert_eq!(is_later_pass(cursor), index % 2 == 1);
            assert_eq!(cursors.find_plan(cursor).map(|plan| plan.partitions), Some(plan.partitions));
        }
        assert_eq!((cursors.tokens.len(), cursors.plans.len()), (1000, MAX_PLAN_COUNT));
    }

    #[test]
    fn only_abandoned_scans_evict_the_token_of_a_paused_scan() {
        let (mut cursors, plan) = (ScanCursors::new(Random::new(1)), ScanPlan::new([], Some(1)));
        let paused_cursor = cursors.create_cursor(plan.clone(), POSITION, false);
        for is_abandoned in [false, true] {
            for _ in 0..2 * MAX_TOKEN_COUNT {
                let cursor = cursors.create_cursor(plan.clone(), POSITION, false);
                if !is_abandoned {
                    cursors.release_cursor(cursor);
                }
            }
            assert_eq!(cursors.find_position(paused_cursor, false), (!is_abandoned).then_some(POSITION));
        }
        assert_eq!(cursors.tokens.len(), 2 * MAX_TOKEN_COUNT);
    }

    #[test]
    fn partition_cursors_skip_no_key_between_this_release_and_release_0_2() {
        let mut cursors = ScanCursors::new(Random::new(1));
        assert_eq!(cursors.find_position(POSITION, true), None);
        for hash in (0..100).chain((1..256).map(|index| index << 24)).chain([u32::MAX.into()]) {
            let position = get_slot_start(POSITION) | hash;
            let cursor = cursors.create_partition_cursor(position, true);
            assert!((get_slot_start(position)..=position).contains(&cursor), "{cursor} for {position}");
            assert!(cursors.find_position(cursor, true).is_some_and(|saved| saved <= position));
        }
    }

    #[test]
    fn later_passes_skip_scanned_partitions_and_are_limited() {
        let mut plan = ScanPlan::new([PartitionId(0)], Some(1));
        for index in 1..=MAX_LATER_PASS_COUNT {
            assert_eq!(plan.start_later_pass((0..=index).map(PartitionId), 1), Ok(true));
            assert_eq!(plan.partitions, [PartitionId(index)]);
        }
        assert_eq!(plan.clone().start_later_pass([PartitionId(1)].into_iter(), 1), Ok(false));
        assert!(plan.start_later_pass([PartitionId(100)].into_iter(), 1).is_err());
    }
}
