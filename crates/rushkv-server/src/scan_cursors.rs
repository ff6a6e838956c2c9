//! The cursors of `SCAN`, and the partitions that remain for each unfinished scan.
//!
//! A cursor is a position, and above it a tag that identifies a plan. It has 53 bits, because some clients keep it in a double.
//! A scan's *first pass* covers the partitions that were chosen at its start. Each *later pass* covers those that have been
//! orphaned meanwhile, so no partition is visited twice. A scan that the server has forgotten fails if it may need such a pass.
//!
//! Scans often reach the same positions, so a forgotten cursor would continue with the plan of another scan that has its tag. Only
//! equal plans therefore share a tag, tags are reassigned as late as possible, and consecutive processes use different ones.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::{Duration, Instant, PartitionId, Random};

/// A position is a slot and a 32-bit hash.
const POSITION_BITS: u32 = 46;
/// The tags of first passes are below this count, and those of later passes are below twice this count.
const TAG_COUNT: u64 = 64;
/// The tag of a scan that needs no saved plan. Tag 0 marks a plan for which no other tag was free.
const STATELESS_TAG: u64 = TAG_COUNT - 1;
/// The number of tags for saved plans that a process uses. The parity of its incarnation selects them.
const SAVED_TAG_COUNT: u64 = (TAG_COUNT - 2) / 2;
/// How long after its last page an unfinished scan keeps its tag from being reassigned.
const TAG_RETENTION: Duration = Duration::from_secs(600);
pub(crate) const FORGOTTEN_SCAN_ERROR: &str = "UNCERTAIN a server may have left the slot map, and this one has forgotten the cursor; repeat the scan on all servers";
const MAX_SAVED_SCAN_COUNT: usize = 1024;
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

struct SavedPlan {
    plan: ScanPlan,
    /// The number of cursors that clients hold for it, including the evicted ones.
    cursor_count: usize,
    used_at: Instant,
}

/// The plans of unfinished scans, and the cursors that their clients hold.
pub(crate) struct ScanCursors {
    /// The plans by their tags.
    plans: BTreeMap<u64, SavedPlan>,
    /// For each cursor, the number of scans that hold it, and when the latest one got it.
    cursors: BTreeMap<u64, (usize, Instant)>,
    random: Random,
}

impl ScanCursors {
    pub(crate) fn new(random: Random) -> Self {
        Self { plans: BTreeMap::new(), cursors: BTreeMap::new(), random }
    }

    /// Returns the plan for `cursor`. It is unknown after a restart, for a repeated page, and among too many scans.
    pub(crate) fn find_plan(&self, cursor: u64) -> Option<ScanPlan> {
        self.cursors.contains_key(&cursor).then(|| self.plans[&(cursor >> POSITION_BITS)].plan.clone())
    }

    /// Forgets `cursor` for one scan, whose page is complete.
    pub(crate) fn remove_cursor(&mut self, cursor: u64) {
        let Some((scan_count, _)) = self.cursors.get_mut(&cursor) else { return };
        *scan_count -= 1;
        if *scan_count == 0 {
            self.cursors.remove(&cursor);
        }
        self.plans.get_mut(&(cursor >> POSITION_BITS)).expect("a known cursor has a plan").cursor_count -= 1;
    }

    /// Returns a cursor other than 0 that continues `plan` at `position`. `incarnation` is 0 until this process has registered.
    pub(crate) fn save_plan(&mut self, plan: ScanPlan, position: u64, incarnation: u64, now: Instant) -> u64 {
        let first_tag = if plan.later_pass_count == 0 { 0 } else { TAG_COUNT };
        let build_cursor = |tag: u64| tag << POSITION_BITS | position;
        // Such a plan follows from its cursor. The client may send that to another server, where a tag would select a foreign plan.
        if plan.revision.is_none() {
            return build_cursor(first_tag + STATELESS_TAG);
        }
        let tag = self.choose_tag(&plan, first_tag + 1 + incarnation % 2 * SAVED_TAG_COUNT, now);
        let Some(tag) = tag.filter(|_| incarnation != 0) else { return build_cursor(first_tag) };
        if self.plans.get(&tag).is_some_and(|saved| saved.plan != plan) {
            self.plans.remove(&tag);
            self.cursors.retain(|cursor, _| cursor >> POSITION_BITS != tag);
        }
        let saved = self.plans.entry(tag).or_insert(SavedPlan { plan, cursor_count: 0, used_at: now });
        (saved.cursor_count, saved.used_at) = (saved.cursor_count + 1, now);
        if self.cursors.len() >= MAX_SAVED_SCAN_COUNT {
            let (&oldest, _) =
                self.cursors.iter().min_by_key(|(_, (_, saved_at))| *saved_at).expect("the map is not empty");
            self.cursors.remove(&oldest);
        }
        let (scan_count, saved_at) = self.cursors.entry(build_cursor(tag)).or_default();
        (*scan_count, *saved_at) = (*scan_count + 1, now);
        build_cursor(tag)
    }

    /// Returns the tag from `first_tag` on that has `plan`, or else the free one that was used longest ago.
    fn choose_tag(&mut self, plan: &ScanPlan, first_tag: u64, now: Instant) -> Option<u64> {
        let offset = self.random.draw_below(SAVED_TAG_COUNT);
        let tags = (0..SAVED_TAG_COUNT).map(|index| first_tag + (offset + index) % SAVED_TAG_COUNT);
        let has_plan = |tag: &u64| self.plans.get(tag).is_some_and(|saved| saved.plan == *plan);
        let is_free = |tag: &u64| {
            self.plans
                .get(tag)
                .is_none_or(|saved| saved.cursor_count == 0 || now - saved.used_at >= TAG_RETENTION)
        };
        let get_last_use = |tag: &u64| self.plans.get(tag).map(|saved| saved.used_at);
        tags.clone().find(has_plan).or_else(|| tags.filter(is_free).min_by_key(get_last_use))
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
            let cursor = cursors.save_plan(plan.clone(), position, 1, Instant::ZERO);
            assert!(cursor < 1 << f64::MANTISSA_DIGITS && !is_stateless(cursor));
            assert_eq!((get_position(cursor), is_later_pass(cursor)), (position, index % 2 == 1));
            let expected = (u64::from(index) < 2 * SAVED_TAG_COUNT).then_some(plan.partitions);
            assert_eq!(cursors.find_plan(cursor).map(|plan| plan.partitions), expected);
        }
    }

    #[test]
    fn tags_of_finished_and_abandoned_scans_are_reassigned() {
        let mut cursors = ScanCursors::new(Random::new(1));
        for index in 0..4 * SAVED_TAG_COUNT {
            let now = if index < 3 * SAVED_TAG_COUNT { Instant::ZERO } else { Instant::ZERO + TAG_RETENTION };
            let cursor = cursors.save_plan(ScanPlan::new([], Some(index)), index, 1, now);
            assert_eq!(cursors.find_plan(cursor).and_then(|plan| plan.revision), Some(index));
            if index < 2 * SAVED_TAG_COUNT {
                cursors.remove_cursor(cursor);
            }
        }
        assert_eq!(cursors.cursors.len() as u64, SAVED_TAG_COUNT);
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
