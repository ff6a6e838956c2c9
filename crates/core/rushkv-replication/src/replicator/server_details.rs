//! Collects what the managers need only for the operator.

use rushkv_types::Duration;
use rushkv_types::server_details::{ArchiveReport, CERTIFICATE_WARNING_SECONDS, ServerDetails, UsersDigest};
use rushkv_types::standby::ActivityChanges;

use super::Replicator;
use crate::cluster::manager_link::compute_rate;

impl Replicator {
    /// Sets the Unix time in seconds at which the loaded certificate expires.
    pub fn set_certificate_expiry(&mut self, expiry_s: Option<u64>) {
        self.context.settings.certificate_expiry_s = expiry_s;
    }

    /// Tells the managers that only this server has the undelivered items of `count` pops, so that they refuse its removal.
    #[inline]
    pub fn set_pending_return_count(&mut self, count: u32) {
        if std::mem::replace(&mut self.context.health.pending_return_count, count) != count {
            self.context.manager.request_report();
            self.context.manager.request_contact();
        }
    }

    /// Sets what the next heartbeats say about the primaries that belong to a pair of clusters.
    pub fn set_activity_changes(&mut self, changes: ActivityChanges) {
        if !changes.0.is_empty() && changes != self.context.health.activity_changes {
            self.context.manager.request_report();
            self.context.manager.request_contact();
        }
        self.context.health.activity_changes = changes;
    }

    /// Sets what the next heartbeats say about the continuous backup.
    pub fn set_archive_report(&mut self, report: Option<ArchiveReport>) {
        self.context.health.archive_report = report;
    }

    /// Sets what the next heartbeats say about the loaded users.
    pub fn set_users_digest(&mut self, digest: Option<UsersDigest>) {
        self.context.health.users_digest = digest;
    }

    /// Records that `count` requests of `user` have been shed under overload.
    pub fn record_shed_requests(&mut self, user: &str, count: u64) {
        match self.shed_counts.get_mut(user) {
            Some(total) => *total += count,
            None => _ = self.shed_counts.insert(user.to_owned(), count),
        }
    }

    /// Returns the details of the last `interval`, and resets their counters.
    pub(super) fn collect_details(&mut self, interval: Duration) -> ServerDetails {
        let mut backup_read_rates = Vec::new();
        self.replicas.visit_all(|replica| {
            let read_count = std::mem::take(&mut replica.state.backup_read_count);
            backup_read_rates.extend(
                (read_count > 0).then(|| (replica.state.partition, compute_rate(interval, read_count))),
            );
        });
        let (clock, expiry_s) = (&self.context.clock, self.context.settings.certificate_expiry_s);
        let lifetime_s =
            expiry_s.map(|time| time.saturating_sub(clock.wall.get_local_time(clock.now) / 1000));
        let certificate_lifetime_s = lifetime_s.filter(|seconds| *seconds <= CERTIFICATE_WARNING_SECONDS);
        let shed_counts = std::mem::take(&mut self.shed_counts).into_iter();
        let shed_rates = shed_counts.map(|(user, count)| (user, compute_rate(interval, count))).collect();
        ServerDetails { shed_rates, backup_read_rates, certificate_lifetime_s }
    }
}
