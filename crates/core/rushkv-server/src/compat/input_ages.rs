//! The age of the input that waits in a connection's buffer, for [`crate::compat::late_writes`].
//!
//! The age of a byte is the longest *stall* that it has waited through: a period in which its connection had complete
//! requests and executed none. The whole time in the buffer would make every write of a bulk load late.

use std::collections::VecDeque;

use rushkv_types::{Duration, Instant};

/// Bytes that arrive within this time of each other share one age.
const ARRIVAL_RESOLUTION: Duration = Duration::from_millis(50);
/// Further bytes get the age of the last chunk.
const MAX_CHUNK_COUNT: usize = 64;

struct Chunk {
    byte_count: usize,
    arrived_at: Instant,
    age: Duration,
}

/// The ages of the unexecuted bytes of one connection.
#[derive(Default)]
pub(crate) struct InputAges {
    chunks: VecDeque<Chunk>,
    /// The start of the current stall.
    pub stalled_since: Option<Instant>,
}

impl InputAges {
    /// Records `byte_count` bytes that arrived at `arrived_at`, and have been added to the buffer at `now`.
    pub(crate) fn add_bytes(&mut self, byte_count: usize, arrived_at: Instant, now: Instant) {
        let is_full = self.chunks.len() == MAX_CHUNK_COUNT;
        match self.chunks.back_mut() {
            _ if byte_count == 0 => {}
            Some(last) if is_full || arrived_at - last.arrived_at < ARRIVAL_RESOLUTION => {
                last.byte_count += byte_count;
                last.age = last.age.max(now - arrived_at);
            }
            _ => self.chunks.push_back(Chunk { byte_count, arrived_at, age: now - arrived_at }),
        }
    }

    /// Forgets the first `byte_count` bytes.
    pub(crate) fn remove_bytes(&mut self, mut byte_count: usize) {
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.byte_count <= byte_count) {
            byte_count -= chunk.byte_count;
        }
        match self.chunks.front_mut() {
            Some(chunk) => chunk.byte_count -= byte_count,
            None => self.chunks = VecDeque::new(),
        }
    }

    /// Adds the current stall, up to `now`, to the ages.
    pub(crate) fn record_stall(&mut self, now: Instant) {
        let Some(stalled_since) = self.stalled_since else { return };
        for chunk in &mut self.chunks {
            chunk.age = chunk.age.max(now - stalled_since.max(chunk.arrived_at));
        }
    }

    /// Returns the age and the arrival of the byte at `offset`, or zero and `NEVER` if that is not in the buffer.
    #[inline]
    pub(crate) fn get_age_and_arrival(&self, offset: usize) -> (Duration, Instant) {
        let mut end_offset = 0;
        let chunk = self.chunks.iter().find(|chunk| {
            end_offset += chunk.byte_count;
            offset < end_offset
        });
        chunk.map_or((Duration::ZERO, Instant::NEVER), |chunk| (chunk.age, chunk.arrived_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn age_is_the_longest_stall_since_the_arrival() {
        let create_instant = |milliseconds| Instant::ZERO + Duration::from_millis(milliseconds);
        let mut ages = InputAges::default();
        for (byte_count, arrival_ms) in [(10, 0), (20, 1_500)] {
            ages.add_bytes(byte_count, create_instant(arrival_ms), create_instant(arrival_ms));
        }
        for (start_ms, end_ms) in [(100, 2_000), (2_000, 2_300), (2_300, 2_600)] {
            ages.stalled_since = Some(create_instant(start_ms));
            ages.record_stall(create_instant(end_ms));
        }
        ages.remove_bytes(4);
        assert_eq!(
            [5, 6, 25, 26].map(|offset| ages.get_age_and_arrival(offset).0.as_millis()),
            [1_900, 500, 500, 0]
        );
    }
}
