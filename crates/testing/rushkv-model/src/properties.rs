//! What must hold in every state, and what must hold in some.

use clap::ValueEnum;
use stateright::Property;

use crate::Search;
use crate::confirmations::Answer;
use crate::state::{MAX_STORE_COUNT, Primary, State, Store, get_store_index, iter_members};

/// A property of every reachable state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Invariant {
    /// Every member has every committed entry. A log replica has those after its start, and an old disk is exempt until
    /// its store is a member again.
    Durability,
    /// All primaries commit the same history.
    Order,
    /// An answer to the read includes every entry that had committed at its arrival.
    Freshness,
    /// An answer to a confirmed read shows only committed writes.
    Isolation,
}

impl Invariant {
    pub(crate) const ALL: [Self; 4] = [Self::Durability, Self::Order, Self::Freshness, Self::Isolation];

    pub(crate) fn get_property(self) -> Property<Search> {
        match self {
            Self::Durability => Property::always("durability", |_, state: &State| {
                iter_members(state.get_latest_map().get_members()).all(|member| {
                    let Store { log, has_old_disk, member: current, .. } =
                        &state.stores[get_store_index(member)];
                    (*has_old_disk && *current != member)
                        || (log.starts_with(&state.committed) && log.has_payloads_after(log.start_version))
                })
            }),
            Self::Order => Property::always("order", |_, state: &State| {
                iter_primaries(state).all(|(store, primary)| {
                    !primary.is_reconciled()
                        || state.committed.starts_with(&store.log.copy_ids(primary.commit_version))
                })
            }),
            Self::Freshness => Property::always("freshness", is_every_answer_fresh),
            Self::Isolation => Property::always("isolation", |search: &Search, state: &State| {
                let committed = &state.committed;
                !search.0.has_answer(state, |answer| {
                    answer.write_count > committed.count_writes(committed.last_version)
                })
            }),
        }
    }
}

/// A property of some reachable state, which shows that a search exercises a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Situation {
    /// A former primary may answer the read after its successor has committed.
    LateAnswer,
    /// The same with a held reply.
    LateHeldReply,
    /// A new primary has its first entry on all backups, and waits only for its fence.
    FencedPrimary,
    /// A new primary has committed before the lease that it granted has expired.
    AcknowledgedFence,
    /// The read is covered by a grant that follows a revocation.
    GrantAfterRevocation,
    /// Proposals of one primary at one epoch add two members.
    TwoProposedMembers,
    /// A follower holds an uncommitted entry at a version at which another entry has committed.
    DivergentTail,
    /// A log replica is a primary and has committed.
    ReconciledLogReplica,
    /// A log replica has admitted a store with all data, and has handed over to it.
    HandoverFromLogReplica,
    /// The manager has appointed a restarted store, while the former primary runs and is a member.
    RecoveryBesidePrimary,
    /// A store with an old disk is a primary and has committed.
    PrimaryWithOldDisk,
    /// A backup may answer a confirmed read although it has not applied an entry that had committed at the arrival.
    AnswerBeforeReadVersion,
    /// A store may answer a confirmed read although its log has a later write.
    AnswerBeforeLaterWrite,
    /// A store that is no member may answer a confirmed read.
    AnswerByLearner,
    /// A primary may answer a confirmed read before its first entry has committed.
    AnswerByUnreconciledPrimary,
    /// A restarted store has been admitted, and may answer a confirmed read.
    AnswerAfterReadmission,
}

impl Situation {
    pub(crate) fn get_property(self) -> Property<Search> {
        let (name, condition): (_, fn(&Search, &State) -> bool) = match self {
            Self::LateAnswer => ("late answer", |search, state| {
                let reader = search.0.find_covered_reader(state);
                reader.is_some_and(|(_, primary)| primary.commit_version < state.committed.last_version)
            }),
            Self::LateHeldReply => ("late held reply", has_late_held_reply),
            Self::FencedPrimary => ("fenced primary", |search, state| {
                iter_primaries(state).any(|(store, primary)| {
                    let has_entry =
                        |backup| primary.acknowledged[usize::from(backup)] >= primary.first_version;
                    search.0.is_fenced(state, store)
                        && iter_members(state.get_map(store).backups).all(has_entry)
                })
            }),
            Self::AcknowledgedFence => ("acknowledged fence", |_, state| {
                state.arrival_version.is_none()
                    && iter_reconciled_successors(state).any(|store| {
                        let grant = state.grants[usize::from(store.member)];
                        grant.is_some_and(|grant| !grant.is_expired && grant.min_revision == 0)
                    })
            }),
            Self::GrantAfterRevocation => ("grant after revocation", |search, state| {
                search.0.find_covered_reader(state).is_some_and(|(reader, _)| {
                    iter_members(state.get_map(reader).backups).any(|backup| {
                        state.grants[usize::from(backup)].is_some_and(|grant| grant.min_revision > 0)
                    })
                })
            }),
            Self::TwoProposedMembers => ("two proposed members", |_, state| state.proposed.count_ones() == 2),
            Self::DivergentTail => ("divergent tail", |_, state| {
                let is_divergent = |store: &Store| {
                    !store.log.starts_with(&state.committed) && !state.committed.starts_with(&store.log)
                };
                state.stores.iter().any(|store| store.is_follower && is_divergent(store))
            }),
            Self::ReconciledLogReplica => ("reconciled log replica", |_, state| {
                iter_reconciled_successors(state).any(|store| store.log.is_log_replica())
            }),
            Self::HandoverFromLogReplica => ("handover from log replica", has_handover_from_log_replica),
            Self::RecoveryBesidePrimary => ("recovery beside primary", |_, state| {
                let map = state.get_latest_map();
                usize::from(map.primary) >= MAX_STORE_COUNT
                    && map.epoch == 2
                    && iter_primaries(state).any(|(store, _)| map.backups & 1 << store.member != 0)
            }),
            Self::PrimaryWithOldDisk => ("primary with old disk", |_, state| {
                iter_reconciled_successors(state).any(|store| store.has_old_disk)
            }),
            Self::AnswerBeforeReadVersion => ("answer before read version", |search, state| {
                search.0.has_answer(state, |answer| {
                    answer.store.is_follower && Some(answer.version) < state.arrival_version
                })
            }),
            Self::AnswerBeforeLaterWrite => ("answer before later write", |search, state| {
                search.0.has_answer(state, |Answer { store: Store { log, .. }, write_count, .. }| {
                    *write_count < log.count_writes(log.last_version)
                })
            }),
            Self::AnswerByLearner => ("answer by learner", |search, state| {
                search.0.has_answer(state, |answer| !is_member(state, answer.store))
            }),
            Self::AnswerByUnreconciledPrimary => ("answer by unreconciled primary", |search, state| {
                search.0.has_answer(state, |answer| {
                    answer.store.primary.is_some_and(|primary| !primary.is_reconciled())
                })
            }),
            Self::AnswerAfterReadmission => ("answer after readmission", has_answer_after_readmission),
        };
        Property::sometimes(name, condition)
    }
}

fn is_every_answer_fresh(search: &Search, state: &State) -> bool {
    let Some(arrival_version) = state.arrival_version else { return true };
    let is_stale = |answer: &Answer<'_>| {
        answer.write_count < state.committed.count_writes(arrival_version)
            || !answer.store.log.has_payloads_after(0)
    };
    !search.0.has_answer(state, is_stale)
        && search.0.find_released_reply(state).is_none_or(|reply| reply.version >= arrival_version)
        && search.0.find_covered_reader(state).is_none_or(|(reader, primary)| {
            primary.commit_version >= arrival_version && reader.log.has_payloads_after(0)
        })
}

fn has_late_held_reply(search: &Search, state: &State) -> bool {
    search.0.find_released_reply(state).is_some() && iter_reconciled_successors(state).next().is_some()
}

fn is_member(state: &State, store: &Store) -> bool {
    state.get_latest_map().get_members() & 1 << store.member != 0
}

fn iter_primaries(state: &State) -> impl Iterator<Item = (&Store, &Primary)> {
    state.stores.iter().filter_map(|store| Some((store, store.primary.as_ref()?)))
}

fn iter_reconciled_successors(state: &State) -> impl Iterator<Item = &Store> {
    let primaries = iter_primaries(state);
    primaries
        .filter(|(_, primary)| primary.first_version > 1 && primary.is_reconciled())
        .map(|(store, _)| store)
}

fn has_handover_from_log_replica(_: &Search, state: &State) -> bool {
    let [.., before_admission, admission, handover] = &state.maps[..=usize::from(state.revision)] else {
        return false;
    };
    let is_log_replica = |member| state.stores[get_store_index(member)].log.is_log_replica();
    before_admission.epoch > 0
        && before_admission.get_members() & 1 << handover.primary == 0
        && is_log_replica(admission.primary)
        && !is_log_replica(handover.primary)
}

fn has_answer_after_readmission(search: &Search, state: &State) -> bool {
    search.0.has_answer(state, |Answer { store, .. }| {
        usize::from(store.member) >= MAX_STORE_COUNT && store.is_follower && is_member(state, store)
    })
}
