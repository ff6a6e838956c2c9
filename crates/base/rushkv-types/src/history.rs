//! The identity of the map's history.
//!
//! Revisions, epochs and versions repeat after the managers have been rolled back to earlier disks. Each manager leader
//! therefore labels its revisions with a random *term id*. A revision and its term id identify all changes up to it.

use serde::{Deserialize, Serialize};

use crate::extension::Extension;

/// The number of terms that a history retains. A point in an earlier term counts as part of another history.
pub const MAX_TERM_COUNT: usize = 4096;

/// The term id of the revisions from before feature version 1.
const UNKNOWN_TERM_ID: u64 = 0;

/// One revision of one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPoint {
    /// The revision of the map.
    pub revision: u64,
    /// The id of the term that has committed `revision`.
    pub term_id: u64,
}

impl Extension for HistoryPoint {
    const TAG: &'static str = "point";
}

/// The terms that have changed a map: the first revision and the id of each, in ascending order of revisions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapHistory(Vec<HistoryPoint>);

impl Extension for MapHistory {
    const TAG: &'static str = "terms";
}

impl MapHistory {
    /// Returns whether no revision has a term id, as at feature version 0.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the point at `revision`.
    pub fn get_point(&self, revision: u64) -> HistoryPoint {
        let term = self.0[..self.count_terms(revision)].last();
        HistoryPoint { revision, term_id: term.map_or(UNKNOWN_TERM_ID, |term| term.term_id) }
    }

    /// Records that the revisions from `start` on belong to its term, unless the history has reached that term.
    pub fn append_term(&mut self, start: HistoryPoint) {
        if self.0.last().is_none_or(|last| last.revision < start.revision && last.term_id != start.term_id) {
            self.0.drain(..(self.0.len() + 1).saturating_sub(MAX_TERM_COUNT));
            self.0.push(start);
        }
    }

    /// Appends the terms of `suffix`, which continues this history.
    pub(crate) fn append_suffix(&mut self, suffix: Self) {
        suffix.0.into_iter().for_each(|start| self.append_term(start));
    }

    /// Returns the terms of `revision` and of all later revisions.
    pub(crate) fn copy_suffix(&self, revision: u64) -> Self {
        Self(self.0[self.count_terms(revision).saturating_sub(1)..].to_vec())
    }

    /// Returns the number of terms that start at or before `revision`.
    fn count_terms(&self, revision: u64) -> usize {
        self.0.partition_point(|term| term.revision <= revision)
    }
}

/// What a server's heartbeats and survey reports say about its map.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HistoryReport {
    /// The point of its latest map, which after a restart is the stored one.
    pub point: HistoryPoint,
    /// The revision of the map that it has synced.
    pub stored_revision: u64,
    /// It has lost synced records, so it may have stored a later map before.
    pub is_damaged: bool,
}

impl Extension for HistoryReport {
    const TAG: &'static str = "history";
}

/// A change of members waits until half of the servers have stored this revision, so they sync and report it at once.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AwaitedRevision(pub u64);

impl Extension for AwaitedRevision {
    const TAG: &'static str = "map-awaited";
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterMap;

    /// Returns the map at `revision` whose terms have the first revisions and the ids in `terms`.
    fn build_map(terms: &[(u64, u64)], revision: u64) -> ClusterMap {
        let mut map = ClusterMap { revision, ..ClusterMap::default() };
        terms
            .iter()
            .for_each(|&(revision, term_id)| map.history.append_term(HistoryPoint { revision, term_id }));
        map
    }

    #[test]
    fn delta_applies_only_to_a_map_of_its_history() {
        let source = build_map(&[(3, 10), (6, 20), (9, 30)], 12);
        for (terms, revision, is_ancestor) in [
            (&[][..], 2, true),
            (&[], 3, false),
            (&[(3, 10)], 5, true),
            (&[(3, 10)], 6, false),
            (&[(3, 10), (6, 20)], 8, true),
            (&[(3, 10), (6, 21)], 8, false),
            (&[(3, 10), (6, 20), (9, 30)], 11, true),
        ] {
            for base_revision in 0..=revision {
                let mut map = build_map(terms, revision);
                assert_eq!(source.contains_point(map.get_point()), is_ancestor);
                let result =
                    map.apply_delta(source.build_delta(base_revision, [].into_iter(), [].into_iter()));
                assert_eq!(
                    (result.is_some(), map == source),
                    (is_ancestor, is_ancestor),
                    "{terms:?} {revision}"
                );
            }
        }
    }

    #[test]
    fn later_revision_of_the_last_term_is_not_contained() {
        assert!(!build_map(&[(1, 10)], 5).contains_point(HistoryPoint { revision: 6, term_id: 10 }));
    }

    #[test]
    fn history_is_bounded_and_a_recent_delta_has_one_term() {
        let terms: Vec<_> = (1..=MAX_TERM_COUNT as u64 + 10).map(|index| (index, index)).collect();
        let map = build_map(&terms, 10_000);
        assert_eq!((map.history.0.len(), map.history.copy_suffix(9_999).0.len()), (MAX_TERM_COUNT, 1));
        let contains_term = |index| map.contains_point(HistoryPoint { revision: index, term_id: index });
        assert_eq!((contains_term(10), contains_term(11)), (false, true));
    }
}
