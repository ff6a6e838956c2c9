//! When the entries of a standby's partition were committed. Their own times are those of the source, or lag during a seeding.

use rushkv_types::{Version, WallTime};

const SAMPLE_INTERVAL_MS: u64 = 500;
/// During a longer outage of the store, the later entries get the time of their upload.
const MAX_SAMPLE_COUNT: usize = 2_048;

/// The versions that have not been uploaded, each with a time that no clock had reached when it was committed.
#[derive(Clone, Default)]
pub(super) struct CommitTimes(Vec<(Version, WallTime)>);

impl CommitTimes {
    /// Records that `committed` has been reached before `max_time`, and forgets the versions through `uploaded`.
    pub fn record_sample(&mut self, uploaded: Version, committed: Version, max_time: WallTime) {
        self.0.drain(..self.0.partition_point(|&(version, _)| version <= uploaded));
        let is_due = |&(version, time): &(Version, WallTime)| {
            version < committed && time + SAMPLE_INTERVAL_MS <= max_time
        };
        if self.0.len() < MAX_SAMPLE_COUNT && self.0.last().is_none_or(is_due) {
            self.0.push((committed, max_time));
        }
    }

    /// Returns a time after the commit of `version`, if one is recorded.
    pub fn find_max_time(&self, version: Version) -> Option<WallTime> {
        self.0.iter().find(|sample| sample.0 >= version).map(|&(_, time)| time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_keeps_the_time_of_its_commit_until_its_upload() {
        let mut times = CommitTimes::default();
        for (committed, max_time) in [(5, 1_000), (5, 2_000), (9, 3_000), (12, 60_000)] {
            times.record_sample(Version(2), Version(committed), max_time);
        }
        let find_times =
            |times: &CommitTimes| [5, 6, 13].map(|version| times.find_max_time(Version(version)));
        assert_eq!(find_times(&times), [Some(1_000), Some(3_000), None]);
        times.record_sample(Version(9), Version(12), 61_000);
        assert_eq!(find_times(&times), [Some(60_000), Some(60_000), None]);
    }
}
