//! An exhaustive model of the rules in `rushkv-replication/src/protocol` and of the manager's recovery.
//!
//! The model has no policy and no timeout: every step that the rules permit can happen at any time. It shares no code with
//! the implementation. `docs/design/testing.md` lists its bounds and what it leaves out.

mod confirmations;
mod held_reads;
mod leases;
mod log;
mod manager;
mod properties;
mod replication;
mod settings;
mod state;

pub use properties::{Invariant, Situation};
pub use settings::{Bounds, Confirmer, Rule, WriteEffect};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::confirmations::ConfirmationAction;
use crate::leases::LeaseAction;
use crate::manager::ManagerAction;
use crate::replication::StoreAction;
use crate::state::State;

/// The protocol within `bounds`.
#[derive(Clone)]
pub struct Protocol {
    /// The limits of the search.
    pub bounds: Bounds,
    /// The rule that the protocol ignores, if any.
    pub broken_rule: Option<Rule>,
    /// The situations to look for.
    pub situations: Vec<Situation>,
}

/// The result of a search.
pub struct Report {
    /// The number of distinct states that the search visited.
    pub state_count: usize,
    /// A violated invariant, and the steps that lead to the violation.
    pub violation: Option<(Invariant, Vec<String>)>,
    /// The situations that the search looked for and did not find.
    pub missing_situations: Vec<Situation>,
}

impl Protocol {
    /// Visits every reachable state, or stops at the first violation.
    pub fn check_states(&self, thread_count: usize) -> Report {
        let builder = Search(self.clone()).checker().threads(thread_count);
        let checker = builder.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let mut discoveries = checker.discoveries();
        let violation = Invariant::ALL.into_iter().find_map(|invariant| {
            let actions = discoveries.remove(invariant.get_property().name)?.into_actions();
            Some((invariant, actions.iter().map(|action| format!("{action:?}")).collect()))
        });
        let is_missing = |situation: &Situation| !discoveries.contains_key(situation.get_property().name);
        Report {
            state_count: checker.unique_state_count(),
            violation,
            missing_situations: self.situations.iter().copied().filter(is_missing).collect(),
        }
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.broken_rule != Some(rule)
    }
}

/// Keeps the types of states and actions private.
struct Search(Protocol);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Manager(ManagerAction),
    /// A step of the store with the given index.
    Store(usize, StoreAction),
    Lease(LeaseAction),
    Confirmation(ConfirmationAction),
    /// The reader executes the read, and holds its reply.
    ExecuteRead,
}

impl Model for Search {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let state = State::new(&self.0.bounds);
        let mut states = vec![state];
        if self.0.bounds.other_change_count > 0 {
            states.push(state);
            states[1].maps[0].is_reader_other_primary = true;
        }
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let protocol = &self.0;
        protocol.list_manager_actions(state, &mut |action| actions.push(Action::Manager(action)));
        for index in 0..protocol.bounds.store_count.into() {
            protocol
                .list_store_actions(state, index, &mut |action| actions.push(Action::Store(index, action)));
        }
        protocol.list_lease_actions(state, &mut |action| actions.push(Action::Lease(action)));
        protocol.list_confirmation_actions(state, &mut |action| actions.push(Action::Confirmation(action)));
        if state.held_reply.is_none() && protocol.execute_read(state).is_some() {
            actions.push(Action::ExecuteRead);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let (protocol, mut state) = (&self.0, *previous);
        match action {
            Action::Manager(action) => protocol.apply_manager_action(&mut state, action),
            Action::Store(index, action) => protocol.apply_store_action(&mut state, index, action),
            Action::Lease(action) => protocol.apply_lease_action(&mut state, action),
            Action::Confirmation(action) => protocol.apply_confirmation_action(&mut state, action),
            Action::ExecuteRead => state.held_reply = protocol.execute_read(previous),
        }
        protocol.discard_held_reply(previous, &mut state);
        state.erase_unreachable_history(&protocol.bounds);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let situations = self.0.situations.iter().map(|situation| situation.get_property());
        Invariant::ALL.into_iter().map(Invariant::get_property).chain(situations).collect()
    }
}
