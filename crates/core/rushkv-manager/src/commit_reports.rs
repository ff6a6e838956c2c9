//! Collects the committed entries that primaries report, and batches them into commands.

use rushkv_types::control::PrimaryReport;
use rushkv_types::{Duration, EntryId, Instant, Member, PartitionId};

use crate::state::{ClusterState, Command};

/// Bounds the rate of syncs. Each primary reports once per second.
const FLUSH_INTERVAL: Duration = Duration::from_millis(250);
/// Raft retains a fixed number of entries, so this bounds their memory.
const MAX_COMMITS_PER_COMMAND: usize = 1024;

/// The reported entries that are above their commit floors. A lost command is made up for by the next report.
#[derive(Default)]
pub struct CommitReports {
    commits: Vec<(PartitionId, EntryId)>,
    next_flush_at: Instant,
}

impl CommitReports {
    /// Adds the reports for the partitions of which `sender` is the current primary.
    pub fn add_reports(&mut self, state: &ClusterState, sender: Member, reports: &[PrimaryReport]) {
        let commits = reports.iter().map(|report| (report.partition, report.committed));
        self.commits.extend(commits.filter(|&(partition, entry)| {
            state.raises_commit_floor(partition, entry) && state.map.partitions[partition].primary == sender
        }));
    }

    /// Returns the commands that are due.
    pub fn take_commands(&mut self, now: Instant) -> Vec<Command> {
        if self.commits.is_empty() || now < self.next_flush_at {
            return Vec::new();
        }
        self.next_flush_at = now + FLUSH_INTERVAL;
        let commits = std::mem::take(&mut self.commits);
        commits.chunks(MAX_COMMITS_PER_COMMAND).map(|chunk| Command::RecordCommits(chunk.to_vec())).collect()
    }
}
