//! The cursors of `SCAN`, and the partitions that remain for each unfinished scan.
//!
//! A cursor is a position, and above it a tag that tells scans apart. It has 53 bits, because some clients keep it in a double.
//! A scan's *first pass* covers the partitions that were chosen at its start. Each *later pass* covers those that have been
//! orphaned meanwhile, so no partition is visited twice. A scan that the server has forgotten fails if it may need such a pass.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::{Instant, PartitionId, Random};

/// A position is a slot and a 32-bit hash.
const POSITION_BITS: u32 = 46;
/// The tags of first passes are below this count, and those of later passes are below twice this count.
const TAG_COUNT: u64 = 64;
/// The tag of a scan that needs no saved plan. Tag 0 marks a plan for which no other tag was free.
const STATELESS_TAG: u64 = TAG_COUNT - 1;
const SAVED_TAG_COUNT: u64 = TAG_COUNT - 2;
pub(crate) const FORGOTTEN_SCAN_ERROR: &str = "UNCERTAIN a server may have left the slot map, and this one has forgotten the cursor; repeat the scan on all servers";
const MAX_SAVED_SCAN_COUNT: usize = 1024;
/// Limits the work of a scan during a rolling restart, in which all partitions are orphaned in turn.
const MAX_LATER_PASS_COUNT: u32 = 8;

/// The partitions of one scan.
#[derive(Clone, Default)]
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

/// The plans of unfinished scans, by the cursor that each client holds.
pub(crate) struct ScanCursors {
    plans: BTreeMap<u64, (ScanPlan, Instant)>,
    random: Random,
}

impl ScanCursors {
    pub(crate) fn new(random: Random) -> Self {
        Self { plans: BTreeMap::new(), random }
    }

    /// Returns the plan for `cursor`. It is unknown after a restart, for a repeated page, and among too many scans.
    pub(crate) fn find_plan(&self, cursor: u64) -> Option<ScanPlan> {
        self.plans.get(&cursor).map(|(plan, _)| plan.clone())
    }

    /// Forgets `cursor`, whose page is complete.
    pub(crate) fn remove_cursor(&mut self, cursor: u64) {
        self.plans.remove(&cursor);
    }

    /// Returns a cursor other than 0 that continues `plan` at `position`.
    pub(crate) fn save_plan(&mut self, plan: ScanPlan, position: u64, now: Instant) -> u64 {
        let first_tag = if plan.later_pass_count == 0 { 0 } else { TAG_COUNT };
        let build_cursor = |tag: u64| (first_tag + tag) << POSITION_BITS | position;
        // Such a plan follows from its cursor. The client may send that to another server, where a tag would select a foreign plan.
        if plan.revision.is_none() {
            return build_cursor(STATELESS_TAG);
        }
        if self.plans.len() >= MAX_SAVED_SCAN_COUNT {
            let oldest = self.plans.iter().min_by_key(|(_, (_, saved_at))| *saved_at);
            self.remove_cursor(*oldest.expect("the map is not empty").0);
        }
        let offset = self.random.draw_below(SAVED_TAG_COUNT);
        let mut cursors =
            (0..SAVED_TAG_COUNT).map(|index| build_cursor(1 + (offset + index) % SAVED_TAG_COUNT));
        let Some(cursor) = cursors.find(|cursor| !self.plans.contains_key(cursor)) else {
            return build_cursor(0);
        };
        self.plans.insert(cursor, (plan, now));
        cursor
    }
}

pub(crate) fn get_position(cursor: u64) -> u64 {
    cursor % (1 << POSITION_BITS)
}

/// Returns whether no plan was meant to be saved for `cursor`, as at a replica port.
pub(crate) fn is_stateless(cursor: u64) -> bool {
    (cursor >> POSITION_BITS) % TAG_COUNT == STATELESS_TAG
}

/// Returns whether the first pass of the scan with `cursor` has ended.
pub(crate) fn is_later_pass(cursor: u64) -> bool {
    (cursor >> POSITION_BITS) / TAG_COUNT == 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scans_at_one_position_get_different_cursors_that_fit_a_double() {
        let (mut cursors, position) = (ScanCursors::new(Random::new(1)), (1 << POSITION_BITS) - 1);
        for index in 0..2 * TAG_COUNT as u32 {
            let mut plan = ScanPlan::new([PartitionId(index)], Some(1));
            if index % 2 == 1 {
                assert_eq!(plan.start_later_pass([PartitionId(1000 + index)].into_iter(), 2), Ok(true));
            }
            let cursor = cursors.save_plan(plan.clone(), position, Instant::ZERO);
            assert!(cursor < 1 << f64::MANTISSA_DIGITS);
            assert_eq!((get_position(cursor), is_later_pass(cursor)), (position, index % 2 == 1));
            let expected = (u64::from(index) < 2 * SAVED_TAG_COUNT).then_some(plan.partitions);
            assert_eq!(cursors.find_plan(cursor).map(|plan| plan.partitions), expected);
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
