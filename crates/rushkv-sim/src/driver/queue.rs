//! The priority queue that orders all simulated events.
//!
//! A fleet has thousands of pending events, and most are due within a millisecond. A timing wheel takes those
//! in constant time. It also yields the order of the next few events, so that their data can be prefetched.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use rushkv_types::prefetch_value;

use super::clock::Time;

/// The time, the sequence number and the slot of an event, in that order of significance.
type Key = u128;

const SLOT_BITS: u32 = 24;
/// A bucket covers about 8 µs.
const BUCKET_TIME_BITS: u32 = 13;
const BUCKET_COUNT: u64 = u128::BITS as u64;
/// The number of events by which the prefetch of a slot precedes its removal.
const PREFETCH_DISTANCE: usize = 8;

fn get_bucket(key: Key) -> u64 {
    (key >> (64 + BUCKET_TIME_BITS)) as u64
}

fn get_slot(key: Key) -> usize {
    key as usize & ((1 << SLOT_BITS) - 1)
}

/// Yields events by time, and events of equal time in insertion order.
pub struct EventQueue<T> {
    /// The keys of all buckets before `next_bucket`, sorted.
    imminent_keys: VecDeque<Key>,
    next_bucket: u64,
    /// The unsorted keys of the buckets from `next_bucket` on, indexed modulo [`BUCKET_COUNT`].
    wheel: Vec<Vec<Key>>,
    /// One bit for each element of `wheel` that has keys.
    occupied_mask: u128,
    /// The keys that were beyond the wheel when they were inserted.
    distant_keys: BinaryHeap<Reverse<Key>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<usize>,
    sequence: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self {
            imminent_keys: VecDeque::new(),
            next_bucket: 0,
            wheel: vec![Vec::new(); BUCKET_COUNT as usize],
            occupied_mask: 0,
            distant_keys: BinaryHeap::new(),
            slots: Vec::new(),
            free_slots: Vec::new(),
            sequence: 0,
        }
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
        let key = Key::from(time) << 64 | Key::from(self.sequence << SLOT_BITS | slot as u64);
        let bucket = get_bucket(key);
        if bucket < self.next_bucket {
            self.imminent_keys.insert(self.imminent_keys.partition_point(|&other| other < key), key);
        } else if bucket < self.next_bucket + BUCKET_COUNT {
            self.wheel[(bucket % BUCKET_COUNT) as usize].push(key);
            self.occupied_mask |= 1 << (bucket % BUCKET_COUNT);
        } else {
            self.distant_keys.push(Reverse(key));
        }
    }

    /// Removes the earliest event, if its time is at most `limit`.
    #[inline]
    pub fn pop_event(&mut self, limit: Time) -> Option<(Time, T)> {
        if self.imminent_keys.is_empty() {
            self.load_bucket(self.find_occupied_bucket().filter(|&bucket| bucket <= limit >> BUCKET_TIME_BITS)?);
        } else if self.imminent_keys.len() == PREFETCH_DISTANCE + 1 {
            self.load_bucket(self.next_bucket);
        }
        let key = self.imminent_keys.pop_front_if(|key| (*key >> 64) as Time <= limit)?;
        if let Some(&later_key) = self.imminent_keys.get(PREFETCH_DISTANCE) {
            prefetch_value(&self.slots[get_slot(later_key)]);
        }
        self.free_slots.push(get_slot(key));
        Some(((key >> 64) as Time, self.slots[get_slot(key)].take().expect("a queued slot holds an event")))
    }

    /// Returns the event that `distance` others precede, if that is cheap to determine.
    #[inline]
    pub fn peek_event(&self, distance: usize) -> Option<&T> {
        self.slots[get_slot(*self.imminent_keys.get(distance)?)].as_ref()
    }

    fn find_occupied_bucket(&self) -> Option<u64> {
        let offset = self.occupied_mask.rotate_right((self.next_bucket % BUCKET_COUNT) as u32).trailing_zeros();
        let wheel_bucket = (self.occupied_mask != 0).then(|| self.next_bucket + u64::from(offset));
        wheel_bucket.into_iter().chain(self.distant_keys.peek().map(|key| get_bucket(key.0))).min()
    }

    /// Makes the keys of `bucket` imminent. No earlier bucket from `next_bucket` on may have any.
    fn load_bucket(&mut self, bucket: u64) {
        let keys = &mut self.wheel[(bucket % BUCKET_COUNT) as usize];
        while let Some(&Reverse(key)) = self.distant_keys.peek().filter(|key| get_bucket(key.0) == bucket) {
            self.distant_keys.pop();
            keys.push(key);
        }
        keys.sort_unstable();
        self.imminent_keys.extend(keys.drain(..));
        self.occupied_mask &= !(1 << (bucket % BUCKET_COUNT));
        self.next_bucket = bucket + 1;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rushkv_types::Random;

    use super::*;

    #[test]
    fn events_are_ordered_by_time_then_insertion() {
        let (mut queue, mut expected) = (EventQueue::default(), BTreeSet::new());
        let (mut random, mut now) = (Random::new(1), 0);
        for index in 0..200_000 {
            let max_delay = 1 << random.draw_below(26);
            let time = now + random.draw_below(max_delay);
            if random.draw_chance(1, 2) {
                queue.push_event(time, index);
                expected.insert((time, index));
            } else {
                let event = expected.first().copied().filter(|event| event.0 <= time);
                assert_eq!(queue.pop_event(time), event);
                now = event.inspect(|event| _ = expected.remove(event)).map_or(time, |event| event.0);
            }
        }
    }
}
