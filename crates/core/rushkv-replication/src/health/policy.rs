//! Chooses the configuration changes of one partition. Both functions are pure, and are evaluated again in each tick.
//!
//! Any result is safe, because the protocol offers only learners that may be admitted. Health only ranks the choices: a
//! partition that has nothing better keeps, and even admits, a slow member.

use rushkv_types::control::ChangeReason;
use rushkv_types::{Configuration, Duration, Member, REPLICA_COUNT};

use super::classifier::Health;
use crate::settings::Timeouts;

/// The relation of a candidate to the configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Membership {
    Backup,
    /// A proposal at the current epoch has named it, so commits need it until the epoch changes.
    Proposed,
    /// A learner that may be admitted now.
    Level,
}

/// A follower that can be a backup in the next configuration.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub member: Member,
    pub membership: Membership,
    pub health: Health,
    pub is_prompt: bool,
    /// It has no CPU time to spare for a cold cache, and the primary has no greater need of relief.
    pub is_busy: bool,
    pub is_log_replica: bool,
}

/// Whether a primary should keep its role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fitness {
    Fit,
    /// Its disk has just stalled, and may recover before a successor has found a second member.
    RecentlyUnfit,
    Unfit,
    /// It has no snapshot, and so serves nothing.
    LogReplica,
}

/// A partition as its primary sees it.
pub(crate) struct PrimaryView<'a> {
    pub configuration: &'a Configuration,
    pub fitness: Fitness,
    /// No backup has worked for a while.
    pub is_blocked: bool,
    /// The primary is a log replica that has found no store with the earlier data. Another one may reach such a store.
    pub is_search_over: bool,
    /// The primary is a log replica, and is about to admit a working learner that has the data.
    pub awaits_successor: bool,
    pub candidates: &'a [Candidate],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Change {
    pub primary: Member,
    pub backups: Vec<Member>,
    pub reason: ChangeReason,
}

/// Returns whether a learner with `health` should join members whose best health is `best_member_health`.
pub(crate) fn is_admissible(health: Health, best_member_health: Health, fitness: Fitness) -> bool {
    // A primary that must hand over needs a successor and a second backup.
    let is_needed = !best_member_health.is_working() || fitness != Fitness::Fit;
    health == Health::Healthy || (is_needed && health == Health::Flapping) || health < best_member_health
}

/// Returns the change that the primary should propose. The view lists only admissible learners.
pub(crate) fn choose_change(view: &PrimaryView<'_>) -> Option<Change> {
    let PrimaryView { configuration, fitness, candidates, .. } = *view;
    let max_health = candidates.iter().map(|candidate| candidate.health).min()?.max(Health::Flapping);
    // A recovery can appoint a log replica that the configuration does not list as one.
    let is_listed_wrongly =
        (fitness == Fitness::LogReplica) != configuration.log_replicas.contains(&configuration.primary.store);
    if max_health == Health::Unreachable {
        let Configuration { primary, backups, .. } = configuration.clone();
        return is_listed_wrongly.then_some(Change {
            primary,
            backups,
            reason: ChangeReason::SnapshotInstalled,
        });
    }
    let mut kept: Vec<_> = candidates.iter().filter(|candidate| candidate.health <= max_health).collect();
    if let Some(handover) = choose_handover(view, &kept) {
        return Some(handover);
    }
    let is_eviction = kept.len() < candidates.len();
    let is_target = |candidate: &&Candidate| configuration.targets.contains(&candidate.member.store);
    let is_own_target = configuration.targets.contains(&configuration.primary.store);
    let copy_count = kept.iter().copied().filter(is_target).filter(|target| !target.is_log_replica).count();
    let is_complete = copy_count > 0
        && copy_count + usize::from(is_own_target) >= configuration.targets.len().min(REPLICA_COUNT);
    let kept_count = kept.len();
    kept.retain(|candidate| !is_complete || is_target(candidate));
    let has_new_snapshot = |candidate: &&Candidate| {
        !candidate.is_log_replica && configuration.log_replicas.contains(&candidate.member.store)
    };
    let reason = if kept.iter().any(|candidate| candidate.membership != Membership::Backup) {
        ChangeReason::Admission
    } else if is_eviction {
        // If the remaining backups are going silent too, the failed link is this server's own.
        kept.iter().any(|candidate| candidate.is_prompt).then_some(ChangeReason::Eviction)?
    } else if kept.len() < kept_count {
        ChangeReason::Retirement
    } else if is_listed_wrongly || kept.iter().any(has_new_snapshot) {
        ChangeReason::SnapshotInstalled
    } else {
        return choose_role_swap(view, is_complete && !is_own_target);
    };
    Some(Change {
        primary: configuration.primary,
        backups: kept.iter().map(|kept| kept.member).collect(),
        reason,
    })
}

fn choose_handover(view: &PrimaryView<'_>, kept: &[&Candidate]) -> Option<Change> {
    let backups = || kept.iter().filter(|candidate| candidate.membership == Membership::Backup);
    let is_log_replica = view.fitness == Fitness::LogReplica;
    let successors = backups().filter(|backup| {
        !backup.is_log_replica && (backup.health.is_working() || (is_log_replica && view.is_blocked))
    });
    let successor = successors.min_by_key(|backup| (backup.health, backup.is_busy));
    // Its backup is then the primary that it has just replaced.
    if view.awaits_successor && successor.is_none_or(|backup| backup.health != Health::Healthy) {
        return None;
    }
    let successor =
        successor.or_else(|| backups().find(|backup| view.is_search_over && backup.health.is_working()))?;
    let mut backups: Vec<_> =
        backups().map(|backup| backup.member).filter(|&other| other != successor.member).collect();
    if view.fitness == Fitness::Fit || (view.fitness == Fitness::RecentlyUnfit && backups.is_empty()) {
        return None;
    }
    if backups.is_empty() || is_log_replica {
        backups.push(view.configuration.primary);
    }
    Some(Change { primary: successor.member, backups, reason: ChangeReason::Handover })
}

/// Swaps roles as the manager asks once the successor is not busy, or with any backup if the primary `must_leave`.
fn choose_role_swap(view: &PrimaryView<'_>, must_leave: bool) -> Option<Change> {
    let configuration = view.configuration;
    let backups = view.candidates.iter().filter(|candidate| candidate.membership == Membership::Backup);
    let mut successors = backups.filter(|backup| !backup.is_log_replica && backup.health.is_working());
    let preferred = successors
        .clone()
        .find(|backup| Some(backup.member.store) == configuration.preferred_primary && !backup.is_busy);
    let primary = preferred.or_else(|| successors.next().filter(|_| must_leave))?.member;
    let backups = configuration.iter_members().filter(|&member| member != primary).collect();
    Some(Change { primary, backups, reason: ChangeReason::RoleSwap })
}

/// A partition as one of its backups sees it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BackupView {
    pub primary_health: Health,
    /// The primary reports that it is unfit, or that its link to the managers fails while that of this server works.
    pub is_primary_stuck: bool,
    /// The number of backups that should propose themselves before this one.
    pub succession_index: u32,
    /// The time within which the earlier backups notice the same failure.
    pub timeout: Duration,
    /// No manager has answered for a while, which also explains why the primary reaches none.
    pub is_manager_lost: bool,
    /// This server is fit, is not receiving a snapshot from the primary, and has not just tried as a log replica.
    pub can_relieve_primary: bool,
    /// This server is unfit, or has no snapshot, or its own link may be the failed one.
    pub is_poor_successor: bool,
}

/// Returns how long `view` must last before the backup proposes itself, or `None` if it has no reason to.
pub(crate) fn choose_failover_delay(view: BackupView, timeouts: &Timeouts) -> Option<Duration> {
    let penalty = if view.is_poor_successor { timeouts.takeover_delay / 2 } else { Duration::ZERO };
    let delay = view.timeout * 2 * view.succession_index + penalty;
    if view.primary_health == Health::Unreachable {
        return Some(delay);
    }
    // A primary that answers gets time to hand over, which discards no write.
    let is_impaired = view.is_primary_stuck || view.primary_health == Health::Slow;
    (is_impaired && !view.is_manager_lost && view.can_relieve_primary)
        .then_some(delay + timeouts.takeover_delay)
}

#[cfg(test)]
mod tests {
    use rushkv_types::{EntryId, Epoch, StoreId};

    use super::*;

    fn create_member(store: u64) -> Member {
        Member { store: StoreId(store), incarnation: 1 }
    }

    /// Parses one word per follower, for the stores 1, 2 and so on. Its letters are the membership, the health, `l` for
    /// a log replica, `e` if the search is over, `a` if a successor is awaited,
    /// `p` for the preferred primary, `b` for a busy one, `x` for a store that is no target, and `?` for one that is not prompt.
    fn choose_for(fitness: Fitness, followers: &str) -> String {
        let parse_candidate = |(store, word): (u64, &str)| Candidate {
            member: create_member(store),
            membership: [Membership::Backup, Membership::Proposed, Membership::Level]
                ["BPL".find(&word[..1]).unwrap()],
            health: [Health::Healthy, Health::Flapping, Health::Slow, Health::Unreachable]
                ["HFSU".find(&word[1..2]).unwrap()],
            is_prompt: !word.contains('?'),
            is_busy: word.contains('b'),
            is_log_replica: word.contains('l'),
        };
        let words = || (1..).zip(followers.split(' '));
        let candidates: Vec<_> = words().map(parse_candidate).collect();
        let backups = candidates.iter().filter(|candidate| candidate.membership == Membership::Backup);
        let targets = words().filter(|(_, word)| !word.contains('x')).map(|(store, _)| StoreId(store));
        let configuration = Configuration {
            epoch: Epoch(1),
            primary_epoch: Epoch(1),
            recovery_epoch: Epoch::NONE,
            primary: create_member(0),
            backups: backups.map(|backup| backup.member).collect(),
            log_replicas: Vec::from_iter((fitness == Fitness::LogReplica).then_some(StoreId(0))),
            targets: targets.chain([StoreId(0)]).collect(),
            preferred_primary: words().find(|(_, word)| word.contains('p')).map(|(store, _)| StoreId(store)),
            extensions: Default::default(),
            committed: EntryId::default(),
        };
        let change = choose_change(&PrimaryView {
            configuration: &configuration,
            fitness,
            is_blocked: true,
            is_search_over: followers.contains('e'),
            awaits_successor: followers.contains('a'),
            candidates: &candidates,
        });
        change.map_or_else(String::new, |Change { primary, backups, reason }| {
            let stores: Vec<_> = [primary].iter().chain(&backups).map(|member| member.store.0).collect();
            format!("{reason:?} {stores:?}")
        })
    }

    #[test]
    fn primary_keeps_the_best_followers() {
        let cases = [
            (Fitness::Fit, "BH BF", ""),
            (Fitness::Fit, "BH BU", "Eviction [0, 1]"),
            (Fitness::Fit, "BH? BU", ""),
            (Fitness::Fit, "BS BS", ""),
            (Fitness::Fit, "BS BU", "Eviction [0, 1]"),
            (Fitness::Fit, "BU BU", ""),
            (Fitness::Fit, "BU BU LHl", "Admission [0, 3]"),
            (Fitness::Fit, "BH PH", "Admission [0, 1, 2]"),
            (Fitness::Fit, "BH PU", "Eviction [0, 1]"),
            (Fitness::Fit, "BH BHx BH", "Retirement [0, 1, 3]"),
            (Fitness::Fit, "BH BHx BHl", ""),
            (Fitness::Fit, "BH BHp", "RoleSwap [2, 0, 1]"),
            (Fitness::Fit, "BH BHpb", ""),
            (Fitness::RecentlyUnfit, "BH BH", "Handover [1, 2]"),
            (Fitness::Unfit, "BHb BH", "Handover [2, 1]"),
            (Fitness::RecentlyUnfit, "BH", ""),
            (Fitness::Unfit, "BH", "Handover [1, 0]"),
            (Fitness::Unfit, "BHl", ""),
            (Fitness::LogReplica, "BU LH", "Admission [0, 2]"),
            (Fitness::LogReplica, "BS", "Handover [1, 0]"),
            (Fitness::LogReplica, "BFa", ""),
            (Fitness::LogReplica, "BF BH", "Handover [2, 1, 0]"),
            (Fitness::LogReplica, "BHl", ""),
            (Fitness::LogReplica, "BHle", "Handover [1, 0]"),
            (Fitness::LogReplica, "BHle BH", "Handover [2, 1, 0]"),
        ];
        for (fitness, followers, expected) in cases {
            assert_eq!(choose_for(fitness, followers), expected, "{fitness:?} {followers}");
        }
    }

    #[test]
    fn backup_replaces_an_unreachable_primary_at_once_and_an_impaired_one_later() {
        let base = BackupView {
            timeout: Duration::from_millis(24),
            can_relieve_primary: true,
            ..Default::default()
        };
        let unreachable = BackupView { primary_health: Health::Unreachable, ..base };
        let slow = BackupView { primary_health: Health::Slow, ..base };
        let cases = [
            (base, None),
            (unreachable, Some(0)),
            (BackupView { succession_index: 1, ..unreachable }, Some(48)),
            (BackupView { is_poor_successor: true, ..unreachable }, Some(500)),
            (slow, Some(1_000)),
            (BackupView { can_relieve_primary: false, ..slow }, None),
            (BackupView { is_primary_stuck: true, ..base }, Some(1_000)),
            (BackupView { is_primary_stuck: true, is_manager_lost: true, ..base }, None),
        ];
        for (view, expected_ms) in cases {
            let delay = choose_failover_delay(view, &Timeouts::default());
            assert_eq!(delay, expected_ms.map(Duration::from_millis), "{view:?}");
        }
    }
}
