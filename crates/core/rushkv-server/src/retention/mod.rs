//! The readers of the retained log, and the events of the server that they share.

mod archive_health;
pub(crate) mod archiver;
mod commit_times;
pub(crate) mod feed;
pub(crate) mod transfer;
mod tuning;
mod write_times;

use rushkv_types::driver::{Host, JobOutput};
use rushkv_types::{Instant, PartitionId};

use self::archiver::{ArchiveCompletion, Scope};
use self::feed::FeedCompletion;
use self::transfer::TransferCompletion;
use crate::Server;

impl Server {
    /// Tells the readers about the promotion or the demotion of `partition`.
    pub(crate) fn announce_role(&mut self, partition: PartitionId, is_promoted: bool) {
        self.feeds.announce_role(partition, is_promoted.then(|| self.get_primary_epoch(partition)));
        self.archiver.record_role(partition, is_promoted, self.now);
        self.uploads.remove_upload(partition);
    }

    /// Makes the readers follow a new map.
    pub(crate) fn update_log_readers(&mut self, host: &mut dyn Host, has_store_changes: bool) {
        self.update_consumers(host, has_store_changes);
        let policy = self.replicator.get_retention_policy().and_then(|policy| policy.archive);
        self.archiver.set_policy(policy, self.promoted_partitions.iter().copied(), self.now);
    }

    /// Runs the readers, and returns the time of their next work. No notification may be pending.
    #[inline]
    pub(crate) fn advance_log_readers(&mut self, host: &mut dyn Host) -> Instant {
        let feed_deadline = self.advance_feeds(host);
        feed_deadline.min(self.archiver.advance_uploads(&mut Scope {
            host,
            replicator: &mut self.replicator,
            data: &self.store,
            now: self.now,
        }))
    }

    /// Processes the `output` of a reader's job, or returns it if it is another one.
    pub(crate) fn handle_reader_job(&mut self, host: &mut dyn Host, output: JobOutput) -> Option<JobOutput> {
        if !output.is::<FeedCompletion>()
            && !output.is::<ArchiveCompletion>()
            && !output.is::<TransferCompletion>()
        {
            return Some(output);
        }
        // The result for a partition that was demoted meanwhile is void.
        self.process_notifications(host);
        match output.downcast::<FeedCompletion>() {
            Ok(completion) => self.handle_feed_completion(*completion),
            Err(output) if output.is::<TransferCompletion>() => {
                self.handle_transfer_completion(host, *output.downcast().expect("the type has been checked"))
            }
            Err(output) => {
                let scope =
                    &mut Scope { host, replicator: &mut self.replicator, data: &self.store, now: self.now };
                self.archiver
                    .handle_completion(scope, *output.downcast().expect("the output has one of three types"));
            }
        }
        None
    }
}
