//! The priority queue that orders all simulated events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rushkv_types::prefetch_value;

use super::clock::Time;

/// Yields events by time, and events of equal time in insertion order.
///
/// The heap holds only 16-byte keys, so that sifting never moves an event.
pub struct EventQueue<T> {
    heap: BinaryHeap<Reverse<u128>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<usize>,
    sequence: u64,
}

const SLOT_BITS: u32 = 24;

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self { heap: BinaryHeap::new(), slots: Vec::new(), free_slots: Vec::new(), sequence: 0 }
    }
}

impl<T> EventQueue<T> {
    /// Schedules `event` at `time`.
    #[inline]
    pub fn push_event(&mut self, time: Time, event: T) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            assert!(self.slots.len() < 1 << SLOT_BITS, "more than 2^{SLOT_BITS} events are pending");
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.sequence += 1;
        self.heap
            .push(Reverse(u128::from(time) << 64 | u128::from(self.sequence << SLOT_BITS | slot as u64)));
    }

    /// Returns the earliest event.
    #[inline]
    pub fn peek_event(&self) -> Option<(Time, &T)> {
        let Reverse(key) = *self.heap.peek()?;
        Some(((key >> 64) as Time, self.slots[key as usize & ((1 << SLOT_BITS) - 1)].as_ref()?))
    }

    /// Removes the earliest event, if its time is at most `limit`.
    #[inline]
    pub fn pop_event(&mut self, limit: Time) -> Option<(Time, T)> {
        let Reverse(key) = *self.heap.peek()?;
        let time = (key >> 64) as Time;
        if time > limit {
            return None;
        }
        self.heap.pop();
        if let Some(&Reverse(next_key)) = self.heap.peek() {
            prefetch_value(&self.slots[next_key as usize & ((1 << SLOT_BITS) - 1)]);
        }
        let slot = key as usize & ((1 << SLOT_BITS) - 1);
        self.free_slots.push(slot);
        Some((time, self.slots[slot].take().expect("a queued slot holds an event")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_are_ordered_by_time_then_insertion() {
        let mut queue = EventQueue::default();
        queue.push_event(1, 'a');
        queue.push_event(2, 'b');
        assert_eq!(queue.pop_event(9), Some((1, 'a')));
        queue.push_event(2, 'c');
        queue.push_event(10, 'd');
        assert_eq!(queue.pop_event(9), Some((2, 'b')));
        assert_eq!(queue.pop_event(9), Some((2, 'c')));
        assert_eq!(queue.pop_event(9), None);
    }
}
