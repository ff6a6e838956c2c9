//! Checks, for a status request, that the other members of every local partition answer, and that the disk syncs.
//!
//! The probes of members start no failure timeout, so a late answer to one causes no eviction. The probe of the disk is an
//! ordinary log write.

use std::collections::BTreeSet;

use rushkv_types::control::LinkReport;
use rushkv_types::{Duration, Instant, Member};

use super::Replicator;
use crate::clock::RunTime;
use crate::health::classifier::Health;

/// A member counts as silent after this time, plus a few of its round trips.
const CHECK_TIMEOUT: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// The latest check of this server.
#[derive(Default)]
pub(crate) struct LinkCheck {
    id: u64,
    started_at: (Instant, RunTime),
    next_probe_at: RunTime,
    /// These are probed after the end of the check too, so the report does not outlast the failure.
    silent_members: BTreeSet<Member>,
    /// The result of the latest check that has finished.
    pub report: LinkReport,
}

impl Replicator {
    /// Starts the check `id`, unless it has started before or another one is in progress.
    pub(crate) fn start_link_check(&mut self, id: u64) {
        let is_registered = self.is_registered();
        let Self { link_check: check, context, replicas, .. } = self;
        if !is_registered || id == check.id || check.is_running() {
            return;
        }
        let configurations =
            replicas.iter().filter_map(|replica| context.map.find_configuration(replica.state.partition));
        check.silent_members = configurations
            .filter(|configuration| configuration.contains_store(context.member.store))
            .flat_map(|configuration| configuration.iter_members())
            .filter(|member| member.store != context.member.store)
            .collect();
        let now = context.get_run_time();
        (check.id, check.started_at, check.next_probe_at) = (id, (context.clock.now, now), now);
        context.health.disk.is_sync_awaited = context.health.unfit_since.is_none();
        self.request_immediate_tick(false);
    }

    /// Probes the members that have not answered, and updates the report.
    pub(crate) fn advance_link_check(&mut self) {
        let Self { link_check: check, context, .. } = self;
        let (now, (start_time, start_run_time)) = (context.get_run_time(), check.started_at);
        check.report.unanswered_duration = context.manager.window.get_pending_duration(now);
        let (is_probe_due, mut is_finished) = (now >= check.next_probe_at, true);
        if is_probe_due {
            check.next_probe_at = now + PROBE_INTERVAL;
        }
        check.silent_members.retain(|&member| {
            let Some(index) = context.peers.resolve_sender(member, &context.map) else { return false };
            // The first probe may carry the start time itself.
            if context.peers[index].monitor.has_answered_since(Instant(start_time.0.saturating_sub(1))) {
                return false;
            }
            if is_probe_due {
                context.peers[index].monitor.request_answer();
                context.peers.queue_frame(index);
            }
            is_finished &= context.peers[index].health == Health::Unreachable
                || now - start_run_time >= CHECK_TIMEOUT + context.get_answer_timeout(index);
            true
        });
        if check.is_running() {
            let is_disk_pending = context.health.disk.is_sync_awaited && context.health.unfit_since.is_none();
            if !is_finished || is_disk_pending {
                return;
            }
            context.manager.request_contact();
        }
        check.report.silent_stores = check.silent_members.iter().map(|member| member.store).collect();
        check.report.check_id = check.id;
    }
}

impl LinkCheck {
    pub fn is_running(&self) -> bool {
        self.report.check_id != self.id
    }
}
