//! Sequences of faults whose order and timing independent faults almost never produce.
//!
//! A sequence knows roles, links, disks and [probes](super::probes), but no message and no state of a replica. Each
//! starts by saving the roles, so that its later faults hit the same servers after a failover.

use rushkv_types::PartitionId;

use super::{FaultClass, FaultGenerator, choose_value, create_fault, draw_magnitude, probes};
use crate::driver::{Hardware, JobClass, LinkEffect};
use crate::plan::{DataLoss, Fault, FaultKind, LinkDirection, Plan, Target, Trigger};

/// The shortest fault phase of a plan with sequences. It leaves time for several after the servers have started.
const MIN_FAULT_PHASE_MS: u64 = 8_000;

/// The kind of the sequences of one plan.
#[derive(Clone, Copy)]
pub(super) enum SequenceKind {
    InterruptedLeaseGrant,
    DivergentOldDisk,
    UninformedMembers,
    IsolatedPrimary,
    DelayedCompletions,
    DelayedConnections,
    LostBackups,
    SeparatedBackup,
}

/// [`SequenceKind::LostBackups`] is listed twice, because it has the most variants.
pub(super) const SEQUENCE_KINDS: [SequenceKind; 9] = {
    use SequenceKind::*;
    [
        InterruptedLeaseGrant,
        DivergentOldDisk,
        UninformedMembers,
        IsolatedPrimary,
        DelayedCompletions,
        DelayedConnections,
        LostBackups,
        LostBackups,
        SeparatedBackup,
    ]
};

impl SequenceKind {
    /// Changes the settings of `plan` under which the sequences could have no effect.
    pub fn adapt_plan(self, plan: &mut Plan) {
        let Plan { fault_phase_ms, tuning, load, .. } = plan;
        *fault_phase_ms = MIN_FAULT_PHASE_MS.max(*fault_phase_ms);
        match self {
            // What a job has read becomes stale only if a write, a checkpoint and an eviction overtake it.
            Self::DelayedCompletions => {
                tuning.checkpoint_interval_ms = 100;
                tuning.cache_bytes = tuning.cache_bytes.min(4 << 10);
                tuning.page_elements = tuning.page_elements.min(2);
                load.hash_key_count = plan.topology.partition_count;
                load.max_pending_count = 8;
            }
            // Only a native client repeats a write on another connection, after a second without a reply.
            Self::DelayedConnections => {
                load.native_client_count = load.native_client_count.max(3);
                load.sequential_client_count = load.sequential_client_count.min(1);
                load.call_timeout_ms = 2_000;
            }
            // A learner becomes a log replica only if the log of the primary no longer reaches its own.
            Self::LostBackups => {
                tuning.checkpoint_interval_ms = tuning.checkpoint_interval_ms.min(300);
                tuning.retained_log_bytes = tuning.retained_log_bytes.min(1 << 10);
                tuning.takeover_delay_ms = tuning.takeover_delay_ms.min(400);
            }
            Self::SeparatedBackup if load.read_only_client_count == 0 => {
                load.stock_client_count += 1;
                load.read_only_client_count = 1;
            }
            _ => {}
        }
    }
}

/// The members of a partition at the start of a sequence.
struct Roles {
    primary: Target,
    /// The first backup in the order of succession.
    successor: Target,
    other_backup: Target,
}

fn create_cut(
    at_ms: u64,
    target: &Target,
    direction: LinkDirection,
    peers: &Target,
    duration_ms: u64,
) -> Fault {
    let kind = FaultKind::Link { peers: peers.clone(), direction, effect: LinkEffect::Drop };
    create_fault(at_ms, target.clone(), kind, duration_ms)
}

fn join_targets(first: &Target, second: &Target) -> Target {
    Target::Union(vec![first.clone(), second.clone()])
}

fn add_trigger(fault: Fault, probe: &str, delay_us: u64) -> Fault {
    Fault { trigger: Some(Trigger { probe_prefix: probe.to_owned(), skip_count: 0, delay_us }), ..fault }
}

impl FaultGenerator<'_> {
    /// Fills the fault phase with sequences of `kind`, one after another.
    pub(super) fn draw_sequences(&mut self, kind: SequenceKind) -> Vec<Fault> {
        let (mut faults, mut at_ms) = (Vec::new(), self.random.draw_below(1_500));
        while at_ms < self.plan.fault_phase_ms {
            let sequence = self.draw_sequence(kind, at_ms);
            let end_ms = sequence.iter().map(|fault| fault.at_ms + fault.duration_ms).max().unwrap_or(at_ms);
            at_ms = end_ms + self.random.draw_between(200, 1_000);
            faults.extend(sequence);
        }
        faults
    }

    /// Draws one sequence of `kind` that starts at `at_ms`, for a random partition.
    pub(super) fn draw_sequence(&mut self, kind: SequenceKind, at_ms: u64) -> Vec<Fault> {
        self.partition =
            PartitionId(self.random.draw_below(u64::from(self.plan.topology.partition_count)) as u32);
        let select_saved = |target| Target::Saved(Box::new(target));
        let roles = Roles {
            primary: select_saved(Target::Primary(self.partition)),
            successor: select_saved(Target::Backup(self.partition, 0)),
            other_backup: select_saved(Target::Backup(self.partition, 1)),
        };
        let sequence = match kind {
            SequenceKind::InterruptedLeaseGrant => self.draw_interrupted_lease_grant(at_ms, &roles),
            SequenceKind::DivergentOldDisk => self.draw_divergent_old_disk(at_ms, &roles),
            SequenceKind::UninformedMembers => self.draw_uninformed_members(at_ms, &roles),
            SequenceKind::IsolatedPrimary => self.draw_isolated_primary(at_ms, &roles),
            SequenceKind::DelayedCompletions if self.random.draw_chance(2, 3) => {
                self.draw_overtaken_promotions(at_ms)
            }
            SequenceKind::DelayedCompletions => self.draw_delayed_completions(at_ms),
            SequenceKind::DelayedConnections => self.draw_delayed_connections(at_ms, &roles),
            SequenceKind::SeparatedBackup if self.random.draw_chance(1, 4) => {
                self.draw_separated_pair(at_ms, &roles)
            }
            SequenceKind::SeparatedBackup => self.draw_separated_backup(at_ms, &roles),
            SequenceKind::LostBackups => self.draw_lost_backups(at_ms, &roles),
        };
        [create_fault(at_ms, Target::Servers, FaultKind::SaveRoles, 0)].into_iter().chain(sequence).collect()
    }

    /// Returns the silence after which a backup proposes itself. The sequences scale with it.
    fn get_failover_timeout_ms(&self) -> u64 {
        self.plan.tuning.compute_failover_ms()
    }

    fn create_polling(&self, at_ms: u64, roles: &Roles, duration_ms: u64) -> Fault {
        create_fault(at_ms, roles.primary.clone(), FaultKind::PollPartition(self.partition), duration_ms)
    }

    /// Makes the primary's lease last as long as possible, measured by the clocks of its backups.
    fn create_opposed_drift(at_ms: u64, roles: &Roles) -> [Fault; 2] {
        let backups = join_targets(&roles.successor, &roles.other_backup);
        [(roles.primary.clone(), 900), (backups, 1_100)].map(|(target, rate_permille)| {
            create_fault(at_ms, target, FaultKind::SetClockRate(rate_permille), 0)
        })
    }

    /// Cuts the primary from its backups until their grants have lapsed, restores the links for a few frames, and cuts
    /// them again: first the frames of the primary, and then the grants that answer them.
    fn draw_interrupted_lease_grant(&mut self, at_ms: u64, roles: &Roles) -> Vec<Fault> {
        use LinkDirection::{Both, Inbound, Outbound};
        let (timeout_ms, Roles { primary, successor, other_backup }) =
            (self.get_failover_timeout_ms(), roles);
        let backups = join_targets(successor, other_backup);
        let (direction, cut_ms) =
            match choose_value(&mut self.random, &[Inbound, Inbound, Inbound, Outbound, Both]) {
                // A backup that still hears the primary takes several timeouts to stop granting.
                Inbound => (Inbound, self.random.draw_between(timeout_ms / 2, 6 * timeout_ms)),
                direction => (direction, self.random.draw_between(timeout_ms / 4, timeout_ms * 3 / 2)),
            };
        let outbound_ms = at_ms + cut_ms + self.random.draw_between(1, timeout_ms / 3);
        let inbound_ms = outbound_ms + self.random.draw_below(timeout_ms / 4);
        let (peers, duration_ms) = (Target::Machines, 2 * timeout_ms);
        vec![
            create_cut(at_ms, primary, direction, &backups, cut_ms),
            create_cut(outbound_ms, primary, Outbound, &peers, duration_ms),
            create_cut(inbound_ms, primary, Inbound, &peers, duration_ms),
            self.create_polling(outbound_ms, roles, duration_ms),
        ]
    }

    /// Lets the primary and one backup log entries that the successor lacks, and saves their disks at the failover.
    /// Soon after it, all members stop and one of the two returns with the saved disk.
    fn draw_divergent_old_disk(&mut self, at_ms: u64, roles: &Roles) -> Vec<Fault> {
        let Roles { primary, successor, other_backup } = roles;
        let cut_ms = self.get_failover_timeout_ms() * self.random.draw_between(3, 12) / 2;
        let old_disk = choose_value(&mut self.random, &[other_backup, other_backup, primary]).clone();
        let mut faults = vec![
            create_cut(
                at_ms,
                primary,
                LinkDirection::Both,
                &join_targets(successor, &Target::Managers),
                cut_ms,
            ),
            add_trigger(
                create_fault(at_ms, old_disk.clone(), FaultKind::SaveDiskImage, 0),
                probes::PRIMARY_CHANGED,
                0,
            ),
        ];
        let delay_us = 1_000 * draw_magnitude(&mut self.random, 2, 500);
        let other_members = Target::Union(vec![primary.clone(), successor.clone(), other_backup.clone()]);
        let stop = FaultKind::Stop(self.draw_stop_kind());
        for (target, kind) in [(old_disk, FaultKind::LoseData(DataLoss::OldDisk)), (other_members, stop)] {
            let fault = create_fault(at_ms, target, kind, draw_magnitude(&mut self.random, 5, 1_000));
            faults.push(add_trigger(fault, probes::PRIMARY_CHANGED, delay_us));
        }
        faults
    }

    /// Causes the proposal of a new primary, and returns the fault and the probe of that proposal.
    pub(super) fn draw_proposal_cause(&mut self, at_ms: u64, primary: Target) -> (Fault, &'static str) {
        let causes = [
            (FaultKind::Drain, probes::ROLE_SWAP_PROPOSED),
            (FaultKind::StallDisk, probes::HANDOVER_PROPOSED),
            (FaultKind::Freeze, probes::FAILOVER_PROPOSED),
        ];
        let (kind, probe) = choose_value(&mut self.random, &causes);
        (create_fault(at_ms, primary, kind, self.get_failover_timeout_ms() * 3 / 2), probe)
    }

    /// Lets the proposal of a new primary commit, and keeps that from the primary and from one backup.
    fn draw_uninformed_members(&mut self, at_ms: u64, roles: &Roles) -> Vec<Fault> {
        let (cause, probe) = self.draw_proposal_cause(at_ms, roles.primary.clone());
        let backups = [(&roles.other_backup, &roles.successor), (&roles.successor, &roles.other_backup)];
        let (uninformed_backup, informed_backup) = backups[usize::from(self.random.draw_chance(1, 4))];
        let uninformed = join_targets(&roles.primary, uninformed_backup);
        let duration_ms = self.get_failover_timeout_ms() * self.random.draw_between(2, 8);
        let mut faults = vec![
            create_cut(at_ms, &uninformed, LinkDirection::Inbound, &Target::Managers, duration_ms),
            self.create_polling(at_ms, roles, duration_ms),
        ];
        if self.random.draw_chance(1, 3) {
            faults.push(create_cut(at_ms, &uninformed, self.draw_direction(), informed_backup, duration_ms));
        }
        faults.into_iter().map(|fault| add_trigger(fault, probe, 0)).chain([cause]).collect()
    }

    /// Cuts the primary from the managers and from its successor while its lease may still run. It keeps its clients,
    /// and in half of the cases its other backup.
    ///
    /// A backup that only suspects a silent primary proposes itself late in that lease. In two of three cases, the cut
    /// therefore waits for the commit of a proposal that the managers have delayed, while the primary kept renewing.
    fn draw_isolated_primary(&mut self, at_ms: u64, roles: &Roles) -> Vec<Fault> {
        let (timeout_ms, Roles { primary, successor, .. }) = (self.get_failover_timeout_ms(), roles);
        let peers =
            choose_value(&mut self.random, &[Target::Machines, join_targets(successor, &Target::Managers)]);
        let duration_ms = timeout_ms * self.random.draw_between(2, 4);
        let mut isolation = vec![
            create_cut(at_ms, primary, self.draw_direction(), &peers, duration_ms),
            create_cut(at_ms, primary, LinkDirection::Inbound, &Target::Managers, duration_ms),
            self.create_polling(at_ms, roles, duration_ms),
        ];
        let mut faults = Vec::new();
        if self.random.draw_chance(2, 3) {
            let (cause, probe) = self.draw_proposal_cause(at_ms, primary.clone());
            let class = choose_value(&mut self.random, &[FaultClass::Freeze, FaultClass::StalledDisk]);
            let delay_ms = self.random.draw_between(timeout_ms / 2, 2 * timeout_ms);
            let delay = create_fault(at_ms, Target::Managers, self.draw_kind(class), delay_ms);
            isolation =
                isolation.into_iter().map(|fault| add_trigger(fault, probes::PRIMARY_CHANGED, 0)).collect();
            faults.extend([add_trigger(delay, probe, 0), cause]);
        }
        faults.extend(isolation);
        // The next primary must wait for both of its predecessors.
        if self.random.draw_chance(1, 3) {
            let kinds = [FaultKind::FailSync, FaultKind::Freeze, FaultKind::Shutdown, FaultKind::Drain];
            let kind = choose_value(&mut self.random, &kinds);
            let fault = create_fault(at_ms, Target::Primary(self.partition), kind, duration_ms);
            let delay_us = draw_magnitude(&mut self.random, 10, 250 * timeout_ms);
            faults.push(add_trigger(fault, probes::PRIMARY_CHANGED, delay_us));
        }
        if self.random.draw_chance(1, 2) {
            faults.extend(Self::create_opposed_drift(at_ms, roles));
        }
        faults
    }

    /// Reads at a backup that loses its primary, so that only the managers can confirm the reads. In most cases they are
    /// unreliable too: their answers are late or lost, or their leader is cut off together with the backup.
    fn draw_separated_backup(&mut self, at_ms: u64, roles: &Roles) -> Vec<Fault> {
        let Roles { primary, successor, other_backup } = roles;
        let (backup, other) =
            choose_value(&mut self.random, &[(successor, other_backup), (other_backup, successor)]);
        let (servers, timeout_ms) = (join_targets(primary, other), self.get_failover_timeout_ms());
        let cut_ms = at_ms + self.random.draw_between(20, 60);
        let mut duration_ms = timeout_ms * self.random.draw_between(1, 4);
        let mut faults = Vec::new();
        let delay = LinkEffect::DelayMs(self.random.draw_between(timeout_ms / 4, 2 * timeout_ms));
        match choose_value(
            &mut self.random,
            &[None, Some(delay), Some(LinkEffect::LosePercent(50)), Some(LinkEffect::Drop)],
        ) {
            None => {}
            Some(LinkEffect::Drop) => {
                duration_ms += 2 * self.plan.tuning.election_timeout_ms;
                let minority = join_targets(backup, &Target::ManagerLeader);
                faults.push(create_cut(
                    cut_ms,
                    &minority,
                    LinkDirection::Both,
                    &Target::Machines,
                    duration_ms,
                ));
            }
            Some(effect) => {
                let kind =
                    FaultKind::Link { peers: Target::Managers, direction: LinkDirection::Inbound, effect };
                faults.push(create_fault(cut_ms, backup.clone(), kind, duration_ms));
            }
        }
        faults.push(create_cut(cut_ms, backup, self.draw_direction(), &servers, duration_ms));
        let polling = FaultKind::PollPartition(self.partition);
        faults.push(create_fault(at_ms, backup.clone(), polling, cut_ms - at_ms + duration_ms));
        faults
    }

    /// Reads at a backup that is cut off together with its primary, until the other backup has replaced them both.
    fn draw_separated_pair(&mut self, at_ms: u64, roles: &Roles) -> Vec<Fault> {
        let pair = join_targets(&roles.primary, &roles.other_backup);
        let duration_ms = self.plan.tuning.takeover_delay_ms + 6 * self.get_failover_timeout_ms() + 300;
        vec![
            create_cut(at_ms, &pair, LinkDirection::Both, &Target::Machines, duration_ms),
            create_fault(
                at_ms,
                roles.other_backup.clone(),
                FaultKind::PollPartition(self.partition),
                duration_ms,
            ),
        ]
    }

    /// Takes out both backups, and delays the copy to the log replica that replaces them. Before that copy ends, the
    /// primary fails, or the log replica, or both.
    fn draw_lost_backups(&mut self, at_ms: u64, roles: &Roles) -> Vec<Fault> {
        let Roles { primary, successor, other_backup } = roles;
        let takeover_ms = self.plan.tuning.takeover_delay_ms + self.get_failover_timeout_ms();
        let mut faults = Vec::new();
        // With three servers, only a backup that returns without its log can become a log replica.
        let has_empty_disk = self.plan.topology.server_count == 3 || self.random.draw_chance(1, 4);
        if has_empty_disk {
            let (kind, duration_ms) = (FaultKind::LoseData(DataLoss::EmptyDisk), self.draw_duration_ms());
            faults.push(create_fault(at_ms, other_backup.clone(), kind, duration_ms.min(takeover_ms)));
        } else {
            faults.push(self.draw_member_failure(at_ms, other_backup, 4 * takeover_ms));
        }
        let second_failure_ms = at_ms + draw_magnitude(&mut self.random, 1, takeover_ms) - 1;
        faults.push(self.draw_member_failure(second_failure_ms, successor, 4 * takeover_ms));
        if self.random.draw_chance(7, 8) {
            let kind = FaultKind::DelayCompletions { class: JobClass::Bulk, job_count: 16 };
            let duration_ms = self.random.draw_between(takeover_ms, 3 * takeover_ms);
            faults.push(create_fault(at_ms, primary.clone(), kind, duration_ms));
        }
        let Hardware { network_latency_us, sync_latency_us, .. } = self.plan.hardware;
        let round_trip_us = 2 * network_latency_us + sync_latency_us;
        let log_replica = Target::TriggerSource;
        let victims = [primary, primary, primary, &log_replica, &join_targets(primary, &log_replica)];
        let victim = choose_value(&mut self.random, &victims);
        let mut later_faults = vec![self.draw_member_failure(at_ms, victim, 2 * takeover_ms)];
        later_faults.push(self.create_polling(at_ms, roles, takeover_ms));
        // The admission of the log replica takes a few round trips.
        let delay_us = draw_magnitude(&mut self.random, 2 * round_trip_us, 64 * round_trip_us);
        faults.extend(
            later_faults.into_iter().map(|fault| add_trigger(fault, probes::LOG_REPLICA_STARTED, delay_us)),
        );
        if self.random.draw_chance(1, 3) {
            let fault = self.draw_member_failure(at_ms, &log_replica, takeover_ms);
            let delay_us = draw_magnitude(&mut self.random, 10, 1_000 * takeover_ms);
            faults.push(add_trigger(fault, probes::LOG_REPLICA_APPOINTED, delay_us));
        }
        faults
    }

    /// Draws a failure of `target` that keeps its synced data, and lasts at least a third of `max_duration_ms`.
    fn draw_member_failure(&mut self, at_ms: u64, target: &Target, max_duration_ms: u64) -> Fault {
        use FaultClass::{Crash, Freeze, PowerLoss, Split, StalledDisk};
        let duration_ms = self.random.draw_between(max_duration_ms / 3, max_duration_ms);
        match choose_value(&mut self.random, &[Crash, PowerLoss, Freeze, StalledDisk, Split, Split]) {
            Split => create_cut(at_ms, target, self.draw_direction(), &Target::Machines, duration_ms),
            class => create_fault(at_ms, target.clone(), self.draw_kind(class), duration_ms),
        }
    }

    /// Delays the completions of a few jobs on every server, several times.
    fn draw_delayed_completions(&mut self, mut at_ms: u64) -> Vec<Fault> {
        let draw_fault = |_| {
            let duration_ms = draw_magnitude(&mut self.random, 200, 2_000);
            at_ms += duration_ms;
            create_fault(at_ms - duration_ms, Target::Servers, self.draw_completion_delay(), duration_ms)
        };
        (0..3).map(draw_fault).collect()
    }

    /// Changes the primary repeatedly, and delays the first reads of each new one, so that their results can arrive
    /// after it has lost the role and regained it.
    fn draw_overtaken_promotions(&mut self, start_ms: u64) -> Vec<Fault> {
        let (mut faults, end_ms) = (Vec::new(), start_ms + 4_000);
        let primary = Target::Primary(self.partition);
        for at_ms in (start_ms..end_ms).step_by(2 * self.get_failover_timeout_ms() as usize) {
            let kind = FaultKind::DelayCompletions { class: JobClass::Read, job_count: 1 };
            let delay =
                create_fault(at_ms, primary.clone(), kind, self.random.draw_between(1, end_ms - at_ms));
            faults.push(add_trigger(delay, probes::PRIMARY_CHANGED, 0));
            faults.push(self.draw_proposal_cause(at_ms, primary.clone()).0);
        }
        faults
    }

    pub(super) fn draw_completion_delay(&mut self) -> FaultKind {
        // One worker of a parallel lane stays free, so that later jobs overtake the delayed ones.
        let choices = [(JobClass::Read, 3), (JobClass::Read, 3), (JobClass::Bulk, 1), (JobClass::Write, 1)];
        let (class, job_count) = choose_value(&mut self.random, &choices);
        FaultKind::DelayCompletions { class, job_count }
    }

    /// Delays several client connections of the primary, one after another.
    fn draw_delayed_connections(&mut self, at_ms: u64, roles: &Roles) -> Vec<Fault> {
        let draw_fault = |index: u64| {
            let kind = FaultKind::DelayConnection(self.draw_direction());
            create_fault(
                at_ms + 200 * index,
                roles.primary.clone(),
                kind,
                self.random.draw_between(500, 4_000),
            )
        };
        (0..6).map(draw_fault).collect()
    }
}
