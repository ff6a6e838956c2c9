//! Loads the data of the next events into the processor's cache.
//!
//! Consecutive events of a fleet belong to different machines, whose state no cache holds. Each event therefore
//! passes three stages before it runs, and each stage follows one more pointer. Nothing here affects a result.

use rushkv_types::prefetch_value;

use super::machine::Input;
use super::{Action, World};

/// A smaller cluster fits in the cache.
const MIN_MACHINE_COUNT: usize = 64;

impl World {
    /// Advances the prefetch stages by one event.
    #[inline]
    pub(super) fn prefetch_events(&mut self) {
        if self.machines.len() < MIN_MACHINE_COUNT {
            return;
        }
        self.queue.peek_event(5).inspect(|action| self.prefetch_owner(action));
        self.queue.peek_event(3).inspect(|action| self.prefetch_queue(action));
        self.queue.peek_event(1).inspect(|action| self.prefetch_payload(action));
        if let Some(&Action::WakeMachine(machine)) = self.queue.peek_event(2) {
            self.predicted_turn = Some(machine);
        }
    }

    fn prefetch_owner(&self, action: &Action) {
        match *action {
            Action::DeliverFrame { destination: machine, .. } | Action::CompleteJob { machine, .. } => {
                prefetch_value(&self.machines[machine].process);
            }
            Action::WakeMachine(machine) | Action::RunJob { machine, .. } => {
                prefetch_value(&self.machines[machine]);
                prefetch_value(&self.clocks[machine]);
            }
            Action::PumpStream(id, _) => _ = self.connections.get(&id).inspect(|value| prefetch_value(*value)),
            _ => {}
        }
    }

    fn prefetch_queue(&self, action: &Action) {
        match *action {
            Action::WakeMachine(machine) => {
                let Some(process) = &self.machines[machine].process else { return };
                process.inbox.iter().take(4).for_each(prefetch_value);
                self.network.prefetch_sender(machine);
            }
            Action::RunJob { machine, .. } => {
                self.machines[machine].process.as_ref().inspect(|process| process.jobs.prefetch_started());
            }
            Action::PumpStream(id, direction) => {
                self.connections.get(&id).and_then(|value| value.peek_segment(direction)).inspect(|segment| prefetch_value(*segment));
            }
            _ => {}
        }
    }

    fn prefetch_payload(&self, action: &Action) {
        match *action {
            Action::WakeMachine(machine) => {
                let Some(process) = &self.machines[machine].process else { return };
                for input in process.inbox.iter().take(4) {
                    match input {
                        Input::Frame(_, frame) => prefetch_prefix(&frame.bytes),
                        Input::JobFinished(output) => prefetch_value(&**output),
                        Input::ClientReadable(id) => {
                            let bytes = self.connections.get(id).and_then(|value| value.received.front());
                            bytes.inspect(|bytes| prefetch_prefix(bytes));
                        }
                        _ => {}
                    }
                }
            }
            Action::RunJob { machine, .. } => {
                self.machines[machine].process.as_ref().inspect(|process| process.jobs.prefetch_closures());
            }
            Action::PumpStream(id, direction) => {
                let segment = self.connections.get(&id).and_then(|value| value.peek_segment(direction));
                if let Some(super::StreamEvent::Data(bytes)) = segment.map(|segment| &segment.event) {
                    prefetch_prefix(bytes);
                }
            }
            _ => {}
        }
    }
}

/// Prefetches the start of `bytes`. The processor follows a longer buffer by itself.
fn prefetch_prefix(bytes: &[u8]) {
    prefetch_value(&bytes[..bytes.len().min(512)]);
}
