//! The protocol keeps its invariants, and each of its rules is needed for that.

use clap::ValueEnum;
use rushkv_model::{Bounds, Confirmer, Invariant, Protocol, Report, Rule, Situation, WriteEffect};

/// The tests run in parallel, and a search gains little from more threads.
const THREAD_COUNT: usize = 4;

fn create_bounds(store_count: u8, member_count: u8, change_count: u8, write_count: u8) -> Bounds {
    Bounds { store_count, member_count, change_count, write_count, ..Bounds::default() }
}

/// Returns bounds with three stores, of which the first primary receives the read.
fn create_read_bounds(member_count: u8, change_count: u8) -> Bounds {
    Bounds { reader: Some(0), ..create_bounds(3, member_count, change_count, 0) }
}

/// Returns bounds with three stores and one write, in which `confirmer` confirms the read.
fn create_confirmed_bounds(confirmer: Confirmer, reader: u8, member_count: u8, change_count: u8) -> Bounds {
    Bounds {
        confirmer: Some(confirmer),
        reader: Some(reader),
        ..create_bounds(3, member_count, change_count, 1)
    }
}

#[track_caller]
fn assert_safety(bounds: Bounds, broken_rule: Option<Rule>, situations: &[Situation]) {
    let protocol = Protocol { bounds, broken_rule, situations: situations.to_vec() };
    let Report { state_count, violation, missing_situations } = protocol.check_states(THREAD_COUNT);
    println!("{state_count} states within {bounds:?}");
    if let Some((invariant, steps)) = violation {
        panic!("{invariant:?} is violated by:\n{}", steps.join("\n"));
    }
    assert_eq!(missing_situations, []);
}

#[test]
fn first_primary_reads_and_confirms_nothing_stale() {
    let situations = [
        Situation::LateAnswer,
        Situation::FencedPrimary,
        Situation::AcknowledgedFence,
        Situation::AnswerByLearner,
        Situation::AnswerByUnreconciledPrimary,
    ];
    assert_safety(create_confirmed_bounds(Confirmer::Primary, 0, 3, 2), None, &situations);
}

#[test]
fn first_primary_reads_nothing_stale_after_all_members_are_replaced() {
    assert_safety(create_read_bounds(2, 3), None, &[Situation::LateAnswer, Situation::GrantAfterRevocation]);
}

#[test]
fn successor_reads_and_confirms_nothing_stale() {
    let situations = [Situation::LateAnswer, Situation::DivergentTail, Situation::AnswerBeforeReadVersion];
    assert_safety(create_confirmed_bounds(Confirmer::Primary, 1, 3, 2), None, &situations);
}

#[test]
fn second_partition_does_not_disturb_a_revocation() {
    let bounds = Bounds { other_change_count: 2, ..create_read_bounds(3, 1) };
    assert_safety(bounds, None, &[Situation::GrantAfterRevocation, Situation::FencedPrimary]);
}

#[test]
fn lease_of_length_zero_needs_no_clock_and_no_fence() {
    let bounds = Bounds { has_zero_lease: true, ..create_read_bounds(3, 2) };
    for broken_rule in [None, Some(Rule::GrantorOutlastsHolder), Some(Rule::FenceDelaysCommit)] {
        assert_safety(bounds, broken_rule, &[Situation::LateAnswer]);
    }
}

#[test]
fn held_reply_is_not_stale() {
    for bounds in [
        create_read_bounds(2, 3),
        Bounds { has_zero_lease: true, ..create_read_bounds(3, 2) },
        Bounds { other_change_count: 1, ..create_read_bounds(3, 1) },
        Bounds { reader: Some(1), has_zero_lease: true, ..create_bounds(3, 3, 1, 1) },
        create_confirmed_bounds(Confirmer::Manager, 0, 3, 1),
    ] {
        assert_safety(Bounds { holds_reply: true, ..bounds }, None, &[Situation::LateHeldReply]);
    }
}

#[test]
fn concurrent_proposals_lose_no_write() {
    assert_safety(create_bounds(4, 2, 2, 1), None, &[Situation::TwoProposedMembers]);
}

#[test]
fn deleted_replica_loses_no_write() {
    assert_safety(
        Bounds { deletion_count: 1, ..create_bounds(3, 2, 3, 1) },
        None,
        &[Situation::DivergentTail],
    );
}

#[test]
fn log_replica_loses_no_write() {
    let bounds = Bounds { copy_count: 2, ..create_bounds(3, 2, 3, 1) };
    assert_safety(bounds, None, &[Situation::ReconciledLogReplica]);
}

#[test]
fn log_replica_hands_over_to_a_former_member() {
    let bounds = Bounds { copy_count: 1, ..create_bounds(3, 2, 4, 0) };
    assert_safety(bounds, None, &[Situation::HandoverFromLogReplica]);
}

#[test]
fn log_replica_reads_nothing_before_its_snapshot() {
    let bounds = Bounds { copy_count: 2, reader: Some(2), ..create_bounds(3, 2, 2, 0) };
    assert_safety(bounds, None, &[Situation::ReconciledLogReplica]);
}

#[test]
fn recovery_with_one_old_disk_loses_no_write() {
    let bounds = Bounds { restart_count: 2, old_disk_count: 1, ..create_bounds(3, 3, 2, 1) };
    assert_safety(bounds, None, &[Situation::RecoveryBesidePrimary, Situation::PrimaryWithOldDisk]);
}

#[test]
fn recovery_from_a_log_replica_loses_no_write() {
    let bounds = Bounds { restart_count: 2, old_disk_count: 1, copy_count: 1, ..create_bounds(3, 2, 2, 0) };
    assert_safety(bounds, None, &[Situation::ReconciledLogReplica, Situation::PrimaryWithOldDisk]);
}

#[test]
fn primary_reads_nothing_stale_after_a_recovery_beside_it() {
    let bounds = Bounds { restart_count: 2, ..create_read_bounds(3, 2) };
    assert_safety(bounds, None, &[Situation::RecoveryBesidePrimary, Situation::LateAnswer]);
}

#[test]
fn manager_confirms_no_stale_read_at_a_primary() {
    let situations = [Situation::AnswerBeforeLaterWrite, Situation::AnswerByUnreconciledPrimary];
    assert_safety(create_confirmed_bounds(Confirmer::Manager, 0, 3, 2), None, &situations);
}

#[test]
fn manager_confirms_no_stale_read_at_a_backup() {
    let situations = [
        Situation::AnswerBeforeReadVersion,
        Situation::AnswerBeforeLaterWrite,
        Situation::AnswerByUnreconciledPrimary,
        Situation::AnswerByLearner,
        Situation::DivergentTail,
    ];
    assert_safety(create_confirmed_bounds(Confirmer::Manager, 1, 3, 2), None, &situations);
}

#[test]
fn manager_confirms_no_stale_read_at_a_log_replica_or_a_deleted_replica() {
    let bounds = create_confirmed_bounds(Confirmer::Manager, 2, 2, 2);
    assert_safety(Bounds { copy_count: 2, ..bounds }, None, &[Situation::ReconciledLogReplica]);
    assert_safety(Bounds { deletion_count: 1, ..bounds }, None, &[Situation::AnswerByLearner]);
}

#[test]
fn manager_confirms_no_stale_read_after_a_restart_with_an_old_disk() {
    let bounds = Bounds {
        restart_count: 1,
        old_disk_count: 1,
        ..create_confirmed_bounds(Confirmer::Manager, 5, 2, 2)
    };
    assert_safety(bounds, None, &[Situation::AnswerAfterReadmission]);
}

/// Returns small bounds within which the protocol needs `rule`, and the invariant that then fails.
fn get_counterexample_bounds(rule: Rule) -> (Bounds, Invariant) {
    use Confirmer::{Manager, Primary};
    use Invariant::{Durability, Freshness, Isolation};
    use Rule::*;
    let backup_bounds = create_confirmed_bounds(Manager, 1, 3, 1);
    match rule {
        GrantorOutlastsHolder | NewPrimaryRevokesLease | FenceDelaysCommit => {
            (create_read_bounds(3, 1), Freshness)
        }
        ZeroLeaseFollowsArrival => (Bounds { has_zero_lease: true, ..create_read_bounds(3, 1) }, Freshness),
        LeaseNeedsEveryBackup | FenceOutlastsLaterChanges => (create_read_bounds(3, 2), Freshness),
        LeaseNeedsProposedMembers | FenceDelaysAdmission => (create_read_bounds(2, 3), Freshness),
        RevocationOutlastsOtherPartitions | AcknowledgementNamesRevision => {
            (Bounds { other_change_count: 1, ..create_read_bounds(3, 1) }, Freshness)
        }
        ReadFollowsReconciliation => (Bounds { reader: Some(1), ..create_bounds(3, 3, 1, 1) }, Freshness),
        LogReplicaServesNothing => {
            (Bounds { copy_count: 1, reader: Some(2), ..create_bounds(3, 2, 2, 0) }, Freshness)
        }
        ReportFollowsLeaseExpiry => (Bounds { restart_count: 2, ..create_read_bounds(3, 2) }, Freshness),
        ExecutionFollowsArrival => {
            (Bounds { holds_reply: true, write_count: 1, ..create_read_bounds(2, 0) }, Freshness)
        }
        HeldReplyNeedsProposedMembers => {
            (Bounds { holds_reply: true, ..create_read_bounds(2, 3) }, Freshness)
        }
        DemotionDiscardsHeldReply => (Bounds { holds_reply: true, ..create_read_bounds(3, 1) }, Freshness),
        CommitNeedsEveryBackup => (create_bounds(3, 3, 0, 1), Durability),
        CommitNeedsProposedMembers
        | ProposedMemberStaysRequired
        | ProposalEndsWithEpoch
        | LearnerHasCommittedEntries
        | LearnerHasInheritedEntries
        | PrimaryWasMember => (create_bounds(3, 2, 2, 1), Durability),
        LearnerAcknowledgedAtEpoch => (Bounds { deletion_count: 1, ..create_bounds(3, 2, 2, 0) }, Durability),
        LogStartKeepsLongerLog | SnapshotReachesLogStart | SnapshotKeepsLaterEntries => {
            (Bounds { copy_count: 2, ..create_bounds(3, 2, 1, 1) }, Durability)
        }
        LogReplicaSuppliesNoSnapshot => (Bounds { copy_count: 2, ..create_bounds(3, 2, 3, 0) }, Durability),
        FollowerReachesLogStart => {
            (Bounds { copy_count: 1, deletion_count: 1, ..create_bounds(3, 2, 4, 0) }, Durability)
        }
        RecoveryNeedsTwoLogs | RecoveryTakesLatestLog => {
            (Bounds { restart_count: 2, old_disk_count: 1, ..create_bounds(3, 3, 1, 1) }, Durability)
        }
        ConfirmationFollowsArrival | ConfirmationNeedsLease | ReaderHasNamedEntry => {
            (create_confirmed_bounds(Primary, 0, 3, 1), Freshness)
        }
        ConfirmationNamesEpoch => (create_confirmed_bounds(Primary, 1, 3, 1), Isolation),
        ManagerReadFollowsArrival
        | ReaderHasConfirmedEpoch
        | ReaderIsMember
        | MutationTouchesKey
        | InheritedEntryTouchesRead => (backup_bounds, Freshness),
        BackupConfirmsNothing => (Bounds { store_count: 4, ..backup_bounds }, Freshness),
        MembershipNamesIncarnation => {
            (Bounds { reader: Some(5), restart_count: 1, old_disk_count: 1, ..backup_bounds }, Freshness)
        }
        ReadVersionFollowsAdmission => (Bounds { change_count: 2, ..backup_bounds }, Freshness),
        ReadVersionEndsWithReplica => (Bounds { deletion_count: 1, ..backup_bounds }, Freshness),
        FlushTouchesEveryKey => (Bounds { write_effect: WriteEffect::Flush, ..backup_bounds }, Freshness),
        TimeTouchesExpiringKey => (Bounds { write_effect: WriteEffect::Expiry, ..backup_bounds }, Freshness),
        WriteTouchesKeylessRead => {
            (Bounds { write_effect: WriteEffect::KeyCount, ..backup_bounds }, Freshness)
        }
        ExpiryNeedsCommittedTime => {
            (Bounds { write_effect: WriteEffect::Expiry, ..backup_bounds }, Isolation)
        }
    }
}

#[track_caller]
fn assert_violation(bounds: Bounds, rule: Rule, expected_invariant: Invariant) {
    let Report { state_count, violation, .. } =
        Protocol { bounds, broken_rule: Some(rule), situations: Vec::new() }.check_states(THREAD_COUNT);
    let invariant = violation.map(|(invariant, _)| invariant);
    assert_eq!(invariant, Some(expected_invariant), "without {rule:?}, after {state_count} states");
}

#[test]
fn every_broken_rule_violates_an_invariant() {
    for &rule in Rule::value_variants() {
        let (bounds, expected_invariant) = get_counterexample_bounds(rule);
        assert_violation(bounds, rule, expected_invariant);
    }
}

#[test]
fn confirmed_read_needs_the_rules_of_a_read_under_a_lease() {
    let bounds = create_confirmed_bounds(Confirmer::Manager, 1, 3, 1);
    assert_violation(bounds, Rule::ReadFollowsReconciliation, Invariant::Freshness);
    for confirmer in [Confirmer::Primary, Confirmer::Manager] {
        let reader = if confirmer == Confirmer::Primary { 0 } else { 2 };
        let bounds = Bounds { copy_count: 1, ..create_confirmed_bounds(confirmer, reader, 2, 1) };
        assert_violation(bounds, Rule::LogReplicaServesNothing, Invariant::Freshness);
    }
}

#[test]
fn situation_beyond_the_bounds_is_reported_as_missing() {
    let situations = vec![Situation::LateAnswer];
    let protocol = Protocol { bounds: create_read_bounds(3, 0), broken_rule: None, situations };
    assert_eq!(protocol.check_states(THREAD_COUNT).missing_situations, [Situation::LateAnswer]);
}
