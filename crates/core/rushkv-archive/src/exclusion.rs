//! Periods to which a partition cannot be restored, although its log has no gap.
//!
//! Each is an empty object beside the snapshots, and is written before the log objects that it applies to.

use rushkv_types::WallTime;

use crate::{ArchiveResult, ObjectStore, PartitionDirectory, TimeRange};

/// Why the writes up to a time do not give the state at that time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExclusionCause {
    /// The times of the writes differ from the clock of their primary.
    WrongClock,
    /// The partition is being copied from another cluster, and lacks keys.
    Seeding,
    /// Another cluster was serving the partition, and its writes were never copied.
    Uncopied,
}

/// One period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exclusion {
    /// The cause.
    pub cause: ExclusionCause,
    /// The first time.
    pub start: WallTime,
    /// The last time.
    pub end: WallTime,
}

impl ExclusionCause {
    fn get_name(self) -> &'static str {
        match self {
            Self::WrongClock => "clock",
            Self::Seeding => "seeding",
            Self::Uncopied => "uncopied",
        }
    }
}

impl Exclusion {
    pub(crate) fn parse_name(name: &str) -> Option<Self> {
        let (prefix, times) = name.split_once('-')?;
        let cause = [ExclusionCause::WrongClock, ExclusionCause::Seeding, ExclusionCause::Uncopied]
            .into_iter()
            .find(|each| each.get_name() == prefix)?;
        let (start, end) = times.split_once('-')?;
        Some(Self { cause, start: start.parse().ok()?, end: end.parse().ok()? })
    }

    pub(crate) fn format_name(self, directory: PartitionDirectory) -> String {
        format!(
            "{}/{}-{}-{}",
            directory.format_directory("snapshots"),
            self.cause.get_name(),
            self.start,
            self.end
        )
    }

    /// Stores it for the partition of `directory`.
    pub fn upload_object(self, store: &dyn ObjectStore, directory: PartitionDirectory) -> ArchiveResult<()> {
        store.put_object(&self.format_name(directory), Vec::new())
    }

    /// Withdraws it from the partition of `directory`.
    pub fn delete_object(self, store: &dyn ObjectStore, directory: PartitionDirectory) -> ArchiveResult<()> {
        store.delete_objects(&[self.format_name(directory)])
    }

    /// Returns whether it excludes `time`.
    pub fn contains_time(self, time: WallTime) -> bool {
        (self.start..=self.end).contains(&time)
    }

    /// Returns the parts of `range` that it does not exclude.
    pub(crate) fn split_range(self, range: &TimeRange) -> impl Iterator<Item = TimeRange> + use<> {
        let before = self.start.checked_sub(1).map(|time| *range.start()..=time.min(*range.end()));
        let after = self.end.checked_add(1).map(|time| time.max(*range.start())..=*range.end());
        before.into_iter().chain(after).filter(|part| !part.is_empty())
    }
}

impl std::fmt::Display for ExclusionCause {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::WrongClock => "wrong clocks have misdated its writes",
            Self::Seeding => "it was being copied from another cluster",
            Self::Uncopied => "another cluster was serving it, whose writes were not copied",
        })
    }
}
