//! Turns whose effects are applied later, so that they can run while other events are processed.
//!
//! No frame, reply or job of a turn arrives before the *lookahead* has passed. The effects are applied before that
//! time, and before any event that concerns the turn's machine. This order depends only on the events, and not on
//! when or where a turn runs.

use std::collections::VecDeque;

use super::{Action, Endpoint, MICROSECOND, Step, Time, World};

/// The turns between [`World::defer_turn`] and [`World::finish_turn`].
pub(super) struct DeferredTurns {
    /// The machine of each turn and the end of its lookahead, oldest first.
    turns: VecDeque<(Endpoint, Time)>,
    /// Whether each machine is in `turns`.
    machine_flags: Vec<bool>,
}

impl DeferredTurns {
    pub fn new(machine_count: usize) -> Self {
        Self { turns: VecDeque::new(), machine_flags: vec![false; machine_count] }
    }

    /// Forgets the turn of `machine`, if it was deferred.
    pub fn remove_turn(&mut self, machine: Endpoint) {
        if std::mem::take(&mut self.machine_flags[machine]) {
            let oldest_machine = self.turns.pop_front().map(|(machine, _)| machine);
            assert_eq!(oldest_machine, Some(machine), "deferred turns must finish in order");
        }
    }

    /// Returns whether `action` can be processed while these turns are unfinished.
    fn is_independent(&self, action: &Action) -> bool {
        match *action {
            Action::DeliverFrame { destination: machine, .. }
            | Action::NotifyUnreachable { machine, .. }
            | Action::WakeMachine(machine)
            | Action::RunJob { machine, .. }
            | Action::CompleteJob { machine, .. }
            | Action::ResumeDisk(machine)
            | Action::PumpStream { server: machine, .. } => !self.machine_flags[machine],
            Action::Yield(ref step) => matches!(step, Step::ClientTimer(_)),
        }
    }
}

impl World {
    /// Lets time advance during the turn that `machine` has just begun, until [`Step::DeferredTurnEnd`].
    pub fn defer_turn(&mut self, machine: Endpoint) {
        let hardware = &self.hardware;
        let job_latency = hardware.read_latency_us.min(hardware.sync_latency_us) * MICROSECOND / 2;
        // Submitting a job costs CPU time, but a connection can be closed at the very start of a turn.
        let lookahead =
            (hardware.event_cost_ns + job_latency).min(hardware.network_latency_us * MICROSECOND / 2);
        self.deferred_turns.turns.push_back((machine, self.now + lookahead));
        self.deferred_turns.machine_flags[machine] = true;
    }

    /// Iterates over the machines whose turn is deferred.
    pub fn iter_deferred_machines(&self) -> impl Iterator<Item = Endpoint> {
        self.deferred_turns.turns.iter().map(|&(machine, _)| machine)
    }

    /// Returns whether the oldest deferred turn must finish before the next event, or before `limit` is reached.
    #[inline]
    pub(super) fn is_deferred_turn_due(&self, limit: Time) -> bool {
        self.deferred_turns.turns.front().is_some_and(|&(_, due_time)| {
            self.queue.peek_event().is_none_or(|(time, action)| {
                time >= due_time || time > limit || !self.deferred_turns.is_independent(action)
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use rushkv_types::driver::{Event, Host, Node};
    use rushkv_types::{Instant, Random};

    use super::*;
    use crate::fleet::HardwareProfile;
    use crate::trace::{Recorder, Recording, Trace};

    struct IdleNode;

    impl Node for IdleNode {
        fn handle_event(&mut self, _: &mut dyn Host, _: Event<'_>) {}

        fn finish_turn(&mut self, _: &mut dyn Host) -> Instant {
            Instant::NEVER
        }
    }

    /// `advance_time` asserts that no event is in the past.
    #[test]
    fn end_of_a_connection_arrives_after_the_lookahead() {
        let trace = Trace::new(Recording::Nothing, Recorder::default(), Vec::new());
        let hardware = HardwareProfile::Loopback.create_hardware();
        let mut world = World::new(vec!["server".to_owned()], 1, hardware, trace, &mut Random::new(1));
        world.start_process(0);
        world.schedule_step(0, Step::ClientTimer(1));
        let (mut deferred_turn, mut turn_count) = (None, 0);
        for _ in 0..500 {
            let connection = world.open_connection(1, 0);
            for _ in 0..2 {
                let limit = world.now + 200 * MICROSECOND;
                while let Some(step) = world.advance_time(limit) {
                    match step {
                        Step::Turn(machine) => {
                            deferred_turn.insert(world.begin_turn(machine)).run_node(&mut IdleNode);
                            world.defer_turn(machine);
                            turn_count += 1;
                        }
                        Step::DeferredTurnEnd => _ = world.finish_turn(deferred_turn.take().unwrap()),
                        Step::ClientTimer(_) => world.schedule_step(world.now + 200, step),
                        _ => {}
                    }
                }
                world.close_client_end(connection);
            }
        }
        assert!(turn_count > 900, "only {turn_count} turns ran");
    }
}
