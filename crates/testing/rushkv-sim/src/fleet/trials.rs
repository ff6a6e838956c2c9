//! Repeats a fault on different servers, and measures the partitions that each repetition affects.
//!
//! Trials overlap in time, which saves most of the simulated time, but never in a partition: a trial starts
//! only on servers whose partitions are complete and belong to no unfinished trial.

use std::collections::BTreeSet;

use rushkv_types::{PartitionId, StoreId};

use super::{Fleet, POLL_INTERVAL, ScriptResult};
use crate::clients::{WindowId, WindowResult};
use crate::driver::{MILLISECOND, SECOND, Time};
use crate::plan::{FaultKind, Target};
use crate::report::{Violation, ViolationKind};

/// The longest time without a trial starting or finishing.
const PROGRESS_TIMEOUT: Time = 90 * SECOND;

/// The nodes that one trial affects, relative to a watched partition.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Victims {
    Primary,
    Backup,
    PrimaryAndManagerLeader,
    /// Alternates between the primary with a backup, and both backups.
    TwoMembers,
}

/// A fault to repeat.
pub(super) struct TrialPlan {
    pub victims: Victims,
    pub kind: FaultKind,
    pub duration: Time,
    /// The shortest time between the starts of two trials.
    pub interval: Time,
    pub count: usize,
}

/// The worst results of all trials.
pub(super) struct TrialResults {
    /// The requests of partitions that lost only their primary.
    pub lost_primary: WindowResult,
    /// The requests of partitions that lost only a backup.
    pub lost_backup: WindowResult,
    /// The requests of partitions that lost two members.
    pub lost_two_members: WindowResult,
    /// The partitions in `lost_backup` whose victim was their primary after all, because a role swap
    /// coincided with the start of the fault.
    pub swapped_partitions: BTreeSet<PartitionId>,
    /// The longest time from the end of a fault until its partitions were complete.
    pub longest_return: Time,
    /// The most primaries that one server inherited from one victim.
    pub max_inherited_count: usize,
}

struct Trial {
    end_time: Time,
    partitions: BTreeSet<PartitionId>,
    /// The partitions that lost their primary. It is emptied when the fault is about to end.
    orphaned_partitions: Vec<PartitionId>,
    /// The partitions that lost a backup, each with that backup.
    lost_backups: Vec<(PartitionId, StoreId)>,
}

/// The windows of partitions that lost a primary, a backup and two members.
type TrialWindows = [WindowId; 3];

impl Fleet<'_> {
    /// Returns the plan of the usual trials: faults of 3 s, which start 300 ms apart.
    pub(super) fn plan_trials(&self, victims: Victims, kind: FaultKind) -> TrialPlan {
        TrialPlan {
            victims,
            kind,
            duration: 3 * SECOND,
            interval: 300 * MILLISECOND,
            count: self.select_by_size(20, 3),
        }
    }

    /// Runs all trials of `plan`, until their partitions are complete again.
    pub(super) fn run_trials(&mut self, plan: &TrialPlan) -> ScriptResult<TrialResults> {
        self.report.notes.push(format!("outages are the worst of {} trials", plan.count));
        let windows: TrialWindows = [(); 3].map(|()| self.open_window(false));
        let (mut trials, mut past_victims) = (Vec::<Trial>::new(), BTreeSet::new());
        let (mut started_count, mut longest_return, mut max_inherited_count) = (0, 0, 0);
        let (mut next_start_time, mut progress_time) = (self.get_time(), self.get_time());
        let mut swapped_partitions = BTreeSet::new();
        while started_count < plan.count || !trials.is_empty() {
            let now = self.get_time();
            if started_count < plan.count && now >= next_start_time {
                next_start_time = now + 10 * POLL_INTERVAL;
                if let Some(victims) =
                    self.choose_victims(plan.victims, started_count, &trials, &past_victims)
                {
                    trials.push(self.start_trial(plan, &victims, windows));
                    past_victims.extend(victims);
                    (started_count, next_start_time, progress_time) =
                        (started_count + 1, now + plan.interval, now);
                }
            }
            swapped_partitions.extend(trials.iter().flat_map(|trial| self.find_swapped_partitions(trial)));
            for trial in trials.iter_mut().filter(|trial| now + 2 * POLL_INTERVAL >= trial.end_time) {
                let orphaned_partitions = std::mem::take(&mut trial.orphaned_partitions);
                max_inherited_count =
                    max_inherited_count.max(self.count_shared_primaries(&orphaned_partitions));
            }
            let has_returned = |trial: &mut Trial| {
                now > trial.end_time
                    && trial
                        .partitions
                        .iter()
                        .all(|&partition| self.is_complete(self.get_configuration(partition)))
            };
            for trial in trials.extract_if(.., has_returned).collect::<Vec<_>>() {
                (longest_return, progress_time) = (longest_return.max(now - trial.end_time), now);
                for window in windows {
                    trial.partitions.iter().for_each(|&partition| {
                        self.get_load().set_partition_included(window, partition, false)
                    });
                }
            }
            if now > progress_time + PROGRESS_TIMEOUT {
                let message = format!(
                    "{} of {started_count} trials are unfinished, and no other can start",
                    trials.len()
                );
                return Err(Violation::new(ViolationKind::Convergence, None, message));
            }
            // The random part keeps the faults out of phase with the product's timers.
            let delay = self.random.draw_between(POLL_INTERVAL / 2, POLL_INTERVAL);
            self.run_for(delay)?;
        }
        Ok(TrialResults {
            lost_primary: self.close_window(windows[0])?,
            lost_backup: self.close_window(windows[1])?,
            lost_two_members: self.close_window(windows[2])?,
            swapped_partitions,
            longest_return,
            max_inherited_count,
        })
    }

    /// Returns members of a watched partition that no trial has affected. The first trial aims at the hottest.
    fn choose_victims(
        &mut self,
        victims: Victims,
        trial_index: usize,
        trials: &[Trial],
        past_victims: &BTreeSet<StoreId>,
    ) -> Option<Vec<StoreId>> {
        let watched_count = self.watched_partitions.len();
        let offset = if trial_index == 0 { 0 } else { self.random.draw_below(watched_count as u64) as usize };
        let is_undisturbed = |partition: &PartitionId| {
            self.is_complete(self.get_configuration(*partition))
                && trials.iter().all(|trial| !trial.partitions.contains(partition))
        };
        let member_range = match victims {
            Victims::Primary | Victims::PrimaryAndManagerLeader => 0..1,
            Victims::Backup => 1 + trial_index % 2..2 + trial_index % 2,
            Victims::TwoMembers => trial_index % 2..2 + trial_index % 2,
        };
        let partitions = self.watched_partitions.iter().cycle().skip(offset).take(watched_count);
        partitions.filter(|partition| is_undisturbed(partition)).find_map(|&partition| {
            let members: Vec<_> =
                self.get_configuration(partition).iter_members().map(|member| member.store).collect();
            let stores = &members[member_range.clone()];
            let is_eligible = |store| {
                !past_victims.contains(store) && self.list_partitions(*store).iter().all(is_undisturbed)
            };
            stores.iter().all(is_eligible).then(|| stores.to_vec())
        })
    }

    fn start_trial(&mut self, plan: &TrialPlan, victims: &[StoreId], windows: TrialWindows) -> Trial {
        let partitions: BTreeSet<_> = victims.iter().flat_map(|&store| self.list_partitions(store)).collect();
        let (mut orphaned_partitions, mut lost_backups) = (Vec::new(), Vec::new());
        for &partition in &partitions {
            let configuration = self.get_configuration(partition);
            let window = if victims.iter().filter(|&&store| configuration.contains_store(store)).count() > 1 {
                windows[2]
            } else if victims.contains(&configuration.primary.store) {
                orphaned_partitions.push(partition);
                windows[0]
            } else {
                lost_backups.extend(
                    victims
                        .iter()
                        .filter(|&&store| configuration.contains_store(store))
                        .map(|&store| (partition, store)),
                );
                windows[1]
            };
            self.get_load().set_partition_included(window, partition, true);
        }
        victims.iter().for_each(|&store| self.inject_server_fault(store, plan.kind.clone(), plan.duration));
        if plan.victims == Victims::PrimaryAndManagerLeader {
            self.inject_fault(Target::ManagerLeader, plan.kind.clone(), plan.duration);
        }
        Trial { end_time: self.get_time() + plan.duration, partitions, orphaned_partitions, lost_backups }
    }

    /// Returns the partitions whose lost backup has become their primary while its fault lasts.
    fn find_swapped_partitions(&self, trial: &Trial) -> Vec<PartitionId> {
        let is_swapped = |&&(partition, store): &&(PartitionId, StoreId)| {
            self.get_time() < trial.end_time && self.get_configuration(partition).primary.store == store
        };
        trial.lost_backups.iter().filter(is_swapped).map(|lost| lost.0).collect()
    }

    /// Returns the largest number of `partitions` that have the same primary.
    fn count_shared_primaries(&self, partitions: &[PartitionId]) -> usize {
        let mut primaries: Vec<_> =
            partitions.iter().map(|&partition| self.get_configuration(partition).primary.store).collect();
        primaries.sort_unstable();
        primaries.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap_or(0)
    }
}
