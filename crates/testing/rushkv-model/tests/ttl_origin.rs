//! Checks which designs give a write that starts a TTL the right deadline, although both clocks of some members stop once.
//!
//! Time is 0 before the stop and 1 after it. A stopped member stays at 0 until a frame shows it the later time. The *origin* of
//! the TTL must lie between the client's send and the acknowledgement. Either backup may take over alone at any moment.
//! Frames may be delayed or lost. Liveness is not checked. See `journal/ttl-round-trip.md`.

use stateright::{Checker, Model, Property};

type Time = u8;

/// The backups have the indexes 0 and 1.
const PRIMARY: usize = 2;

#[derive(Clone, Copy, Debug, Default)]
struct Design {
    /// The primary appends the entry only after both backups have answered a probe from after the arrival. The product does so.
    probes_first: bool,
    /// The primary replies only after those answers, and first corrects the origin if they show a stop.
    holds_reply: bool,
    /// A backup refuses an entry whose origin is before its own time.
    validates_entry: bool,
    /// A backup stores the entry only after the other backup has answered the probe to it too.
    exchanges_clocks: bool,
    /// A successor counts the TTL of an entry that it does not know to be committed from its promotion.
    restarts_ttl: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct State {
    now: Time,
    clocks: [Time; 3],
    sent_at: Option<Time>,
    has_arrived: bool,
    /// The time in the answer of each backup, and whether the primary has received it.
    answers: [Option<Time>; 2],
    has_answer: [bool; 2],
    /// The origin in the primary's first entry, which may be in flight after its correction.
    first_origin: Option<Time>,
    /// The origin in the log of each member.
    origins: [Option<Time>; 3],
    acknowledged_at: Option<Time>,
    successor: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// Time passes, except for the members in this bit set.
    StopClocks(u8),
    SendWrite,
    ReceiveWrite,
    AnswerProbe(usize),
    ReceiveAnswer(usize),
    /// The primary logs the entry, or its correction.
    AppendEntry,
    StoreEntry(usize, Time),
    AcknowledgeWrite,
    PromoteBackup(usize),
}

impl State {
    /// Returns the origin that reads use, once the write has committed.
    fn find_committed_origin(&self) -> Option<Time> {
        self.origins[self.successor.or(self.acknowledged_at.map(|_| PRIMARY))?]
    }
}

struct Search {
    design: Design,
    max_stopped_count: u32,
}

impl Search {
    fn can_store_entry(&self, state: &State, backup: usize, origin: Time) -> bool {
        (!self.design.validates_entry || origin >= state.clocks[backup])
            && (!self.design.exchanges_clocks || state.answers[1 - backup].is_some_and(|time| origin >= time))
            && state.origins[backup] < Some(origin)
    }
}

impl Model for Search {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut add_action = |is_enabled: bool, action| {
            actions.extend((is_enabled && state.successor.is_none()).then_some(action))
        };
        let (design, origin) = (self.design, state.origins[PRIMARY]);
        let has_answers = state.has_answer == [true; 2];
        for members in 0..8u8 {
            add_action(
                state.now == 0 && members.count_ones() <= self.max_stopped_count,
                Action::StopClocks(members),
            );
        }
        add_action(state.sent_at.is_none(), Action::SendWrite);
        add_action(state.sent_at.is_some(), Action::ReceiveWrite);
        let is_first_append = origin.is_none() && state.has_arrived && (has_answers || !design.probes_first);
        let is_pending = origin.is_some() && state.acknowledged_at.is_none();
        let needs_correction = design.holds_reply && is_pending && origin < Some(state.clocks[PRIMARY]);
        add_action(is_first_append || needs_correction, Action::AppendEntry);
        let is_committed = is_pending && state.origins == [origin; 3] && !needs_correction;
        add_action(is_committed && (has_answers || !design.holds_reply), Action::AcknowledgeWrite);
        for backup in 0..2 {
            add_action(state.has_arrived && state.answers[backup].is_none(), Action::AnswerProbe(backup));
            add_action(state.answers[backup].is_some(), Action::ReceiveAnswer(backup));
            add_action(true, Action::PromoteBackup(backup));
            for origin in state.first_origin.into_iter().chain(origin) {
                add_action(self.can_store_entry(state, backup, origin), Action::StoreEntry(backup, origin));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::StopClocks(members) => {
                state.now = 1;
                state.clocks = std::array::from_fn(|member| Time::from(members >> member & 1 == 0));
            }
            Action::SendWrite => state.sent_at = Some(state.now),
            Action::ReceiveWrite => state.has_arrived = true,
            Action::AnswerProbe(backup) => state.answers[backup] = Some(state.clocks[backup]),
            Action::ReceiveAnswer(backup) => {
                state.clocks[PRIMARY] = state.clocks[PRIMARY].max(state.answers[backup]?);
                state.has_answer[backup] = true;
            }
            Action::AppendEntry => {
                state.origins[PRIMARY] = Some(state.clocks[PRIMARY]);
                state.first_origin = state.first_origin.or(state.origins[PRIMARY]);
            }
            Action::StoreEntry(backup, origin) => state.origins[backup] = Some(origin),
            Action::AcknowledgeWrite => state.acknowledged_at = Some(state.now),
            Action::PromoteBackup(backup) => {
                state.successor = Some(backup);
                // The managers' answer shows the successor the true time.
                if self.design.restarts_ttl {
                    state.origins[backup] = state.origins[backup].and(Some(state.now));
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("early expiry", |_, state: &State| {
                state.find_committed_origin().is_none_or(|origin| Some(origin) >= state.sent_at)
            }),
            Property::always("late expiry", |_, state: &State| {
                state.acknowledged_at.is_none_or(|time| state.find_committed_origin() <= Some(time))
            }),
            Property::sometimes("write after the stop", |_, state: &State| {
                state.sent_at == Some(1) && state.clocks != [1; 3] && state.acknowledged_at.is_some()
            }),
        ]
    }
}

/// Returns the violated properties of `design` if the clocks of at most `max_stopped_count` members stop.
fn find_violations(design: Design, max_stopped_count: u32) -> Vec<&'static str> {
    let checker = Search { design, max_stopped_count }.checker().spawn_bfs().join();
    checker.assert_any_discovery("write after the stop");
    ["early expiry", "late expiry"].into_iter().filter(|name| checker.discovery(name).is_some()).collect()
}

#[test]
fn round_trip_before_the_append_tolerates_a_stop_of_all_members_but_one() {
    let design = Design { probes_first: true, ..Design::default() };
    assert_eq!(find_violations(design, 2), [""; 0]);
    assert_eq!(find_violations(design, 3), ["early expiry"]);
}

#[test]
fn every_design_with_one_round_trip_fails_if_two_members_stop() {
    for flags in 0..8 {
        let [holds_reply, validates_entry, restarts_ttl] = [1, 2, 4].map(|flag| flags & flag != 0);
        let design = Design { holds_reply, validates_entry, restarts_ttl, ..Design::default() };
        assert_ne!(find_violations(design, 2), [""; 0], "{design:?}");
    }
}

#[test]
fn validation_by_the_backups_tolerates_one_stopped_member_and_two_if_they_exchange_their_clocks() {
    let design = Design { holds_reply: true, validates_entry: true, ..Design::default() };
    assert_eq!(find_violations(design, 1), [""; 0]);
    assert_eq!(find_violations(Design { validates_entry: false, ..design }, 1), ["early expiry"]);
    assert_eq!(find_violations(Design { restarts_ttl: true, ..design }, 2), ["late expiry"]);
    assert_eq!(find_violations(Design { exchanges_clocks: true, ..design }, 2), [""; 0]);
}
