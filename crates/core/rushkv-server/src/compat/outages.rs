//! Answers the requests of a partition that makes no progress, before a library sends them again.
//!
//! A partition is *stalled* while it commits nothing, and either does not serve or has work that waits for its backups.
//! A RESP request that has waited for `reply_timeout` in such a partition gets an error, unless it is a blocking command or
//! its pipeline has no write. Long requests and backpressure are no stall, and have the longer `hold_timeout`. The proxy
//! applies the same rule with `RKV.PARTITION N STALL`.
//!
//! A write that is answered with `UNCERTAIN` is in the log, so later writes follow it. Later reads observe it too, and
//! wait for its commit. See `journal/reply-timeout.md`.

use std::collections::BTreeMap;

use rushkv_resp::ReplyWriter;
use rushkv_resp::native::Envelope;
use rushkv_types::driver::Host;
use rushkv_types::{Duration, Instant, PartitionId, Version};

use crate::Server;
use crate::executor::execution::Submission;
use crate::executor::request::{Operation, Origin, RequestHeader};
use crate::executor::waiting::Wait;
use crate::frontend::clients::Clients;
use crate::frontend::local::CommandResult;

/// The most that one sweep adds to a stall. After a freeze of this server, the backups get time to answer.
const MAX_SWEEP_DURATION: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Stall {
    commit_version: Version,
    duration: Duration,
}

/// The progress of the partitions that have unanswered requests.
#[derive(Default)]
pub(crate) struct Outages {
    stalls: BTreeMap<PartitionId, Stall>,
    swept_at: Instant,
    /// The version of the latest uncommitted write of each partition that was answered with `UNCERTAIN`.
    uncertain_versions: BTreeMap<PartitionId, Version>,
}

impl Outages {
    pub(crate) fn get_stall_duration(&self, partition: PartitionId) -> Duration {
        self.stalls.get(&partition).map_or(Duration::ZERO, |stall| stall.duration)
    }

    /// Returns whether any partition has been stalled for `duration`.
    pub(crate) fn has_stall(&self, duration: Duration) -> bool {
        self.stalls.values().any(|stall| stall.duration >= duration)
    }

    pub(crate) fn record_uncertain_write(&mut self, partition: PartitionId, version: Version) {
        let latest_version = self.uncertain_versions.entry(partition).or_default();
        *latest_version = version.max(*latest_version);
    }

    /// Returns whether the request of `header` must observe the uncommitted writes of its partition.
    #[inline]
    pub(crate) fn follows_uncertain_write(&self, header: &RequestHeader) -> bool {
        self.uncertain_versions.contains_key(&header.partition) && header.origin.is_ordered()
    }
}

impl Clients {
    /// Returns whether a late reply to the request of `origin` could make a library apply a write twice.
    pub(crate) fn risks_resend(&self, origin: Origin, now: Instant) -> bool {
        let connection = self.get_connection(origin.connection).filter(|_| origin.is_ordered());
        connection.is_some_and(|connection| connection.resend_risk.may_include_write(now))
    }
}

impl Server {
    /// Measures the stall of each partition that has unanswered requests.
    pub(crate) fn measure_stalls(&mut self) {
        let Outages { stalls, swept_at, uncertain_versions } = &mut self.outages;
        let sweep_duration = (self.now - std::mem::replace(swept_at, self.now)).min(MAX_SWEEP_DURATION);
        let previous_stalls = std::mem::take(stalls);
        for partition in self.waiting.iter_partitions().chain(self.uncommitted.iter_partitions()) {
            stalls.entry(partition).or_insert_with(|| {
                let status = self.replicator.inspect_replica(partition);
                let commit_version = status.as_ref().map_or(Version::NONE, |status| status.commit_version);
                let needs_no_backup = self.replicator.is_serving(partition)
                    && status.is_some_and(|status| status.last_entry.version == commit_version)
                    && ![Wait::Route(partition), Wait::Confirmation(partition)]
                        .into_iter()
                        .any(|wait| self.waiting.is_queue_stalled(wait, self.now));
                let duration = match previous_stalls.get(&partition) {
                    Some(stall) if stall.commit_version == commit_version && !needs_no_backup => {
                        stall.duration + sweep_duration
                    }
                    _ => Duration::ZERO,
                };
                Stall { commit_version, duration }
            });
        }
        uncertain_versions.retain(|&partition, version| {
            self.promoted_partitions.contains(&partition)
                && (self.replicator.inspect_replica(partition))
                    .is_some_and(|status| status.commit_version < *version)
        });
    }

    /// Answers `RKV.PARTITION N STALL` at once: the milliseconds of the stall, or null if this server does not serve it.
    pub(crate) fn send_stall_duration(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        partition: PartitionId,
    ) -> CommandResult {
        self.check_role(self.get_identity(origin.connection), crate::UserRole::ReadOnly, "rkv.partition")?;
        let mut reply = Vec::new();
        let mut writer = ReplyWriter::new(&mut reply, rushkv_resp::Protocol::Resp2);
        match self.replicator.is_serving(partition) {
            true => writer.write_unsigned(self.outages.get_stall_duration(partition).as_millis() as u64),
            false => writer.write_null(),
        }
        self.send_reply(host, origin, Version::NONE, &reply);
        Ok(())
    }

    /// Submits `RKV.PARTITION N FENCE`: an empty transaction, which takes the place of the write with the same `envelope`.
    pub(crate) fn submit_fence(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        partition: PartitionId,
        envelope: Option<Envelope>,
    ) -> CommandResult {
        self.check_role(self.get_identity(origin.connection), crate::UserRole::ReadWrite, "rkv.partition")?;
        let envelope = Some(envelope.ok_or("ERR FENCE needs the envelope of a native call")?);
        let submission = Submission::new(origin, Operation::Transaction(Version::MAX), &[], &[]);
        self.submit_operation(host, partition, Submission { envelope, ..submission });
        Ok(())
    }
}
