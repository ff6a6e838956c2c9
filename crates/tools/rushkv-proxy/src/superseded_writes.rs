//! The write of a client that has ended its input does not follow a write of its hash key that this proxy has started since.
//!
//! A thread can start the later write before another one has seen that end, so all threads record all writes. The table has a fixed
//! size, and a write can replace the record of another hash key.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::fast::FixedState;
use rushkv_types::{Duration, Instant, get_hash_key};

use super::tcp_state::MAX_TICK_DURATION;

const ENTRY_COUNT: usize = 1 << 16;
/// An entry has 20 bits of the hash, 16 bits of the connection id, and this many bits of the time, which wrap after five hours.
const TIME_BITS: u32 = 28;
const TIME_MASK: u64 = (1 << TIME_BITS) - 1;
const TAG_SHIFT: u32 = TIME_BITS + 16;

static ENTRIES: [AtomicU64; ENTRY_COUNT] = [const { AtomicU64::new(0) }; ENTRY_COUNT];
/// The latest write of any key and the latest flush, each as a time above 16 bits of the connection id.
static LATEST_WRITE: AtomicU64 = AtomicU64::new(0);
static LATEST_FLUSH: AtomicU64 = AtomicU64::new(0);

/// The writes of one connection.
#[derive(Default)]
pub struct WriteOrder {
    /// The start of the current pass over the input.
    pub now: Instant,
    /// The arrival of the last bytes, once the input has ended.
    ended_at: Option<Instant>,
}

/// Returns the hash of the hash key of `key`.
#[inline]
pub fn compute_key_hash(key: &[u8]) -> u64 {
    FixedState::default().hash_one(get_hash_key(key))
}

/// Converts `time` to units of 66 µs.
fn convert_time(time: Instant) -> u64 {
    time.0 >> 16
}

/// Returns whether `record` has a time after `ended_at`, and another connection than `id`.
fn has_later_record(record: &AtomicU64, id: u16, ended_at: Instant) -> bool {
    let value = record.load(Ordering::Relaxed);
    value as u16 != id && value >> u16::BITS > convert_time(ended_at)
}

impl WriteOrder {
    /// Records that the input has ended at `now`, behind bytes of `input_age`.
    pub fn record_input_end(&mut self, input_age: Duration, now: Instant) {
        let input_age = input_age.saturating_sub(MAX_TICK_DURATION);
        self.ended_at.get_or_insert(Instant::ZERO + (now - (Instant::ZERO + input_age)));
    }

    /// Updates `record` at most once per unit of time, because all threads share its cache line.
    #[inline]
    fn update_record(&self, record: &AtomicU64, id: u16) {
        if convert_time(self.now) > record.load(Ordering::Relaxed) >> u16::BITS {
            record.fetch_max(convert_time(self.now) << u16::BITS | u64::from(id), Ordering::Relaxed);
        }
    }

    /// Returns whether the connection `id` may flush, and records that unless its input has ended.
    pub fn admit_flush(&self, id: u64) -> bool {
        let Some(ended_at) = self.ended_at else {
            self.update_record(&LATEST_FLUSH, id as u16);
            return true;
        };
        !has_later_record(&LATEST_WRITE, id as u16, ended_at)
    }

    /// Returns whether the connection `id` may write the hash key with `hash`, and records that unless its input has ended.
    #[inline]
    pub fn admit_write(&self, id: u64, hash: u64) -> bool {
        let (entry, tag, id) = (&ENTRIES[hash as usize % ENTRY_COUNT], hash >> TAG_SHIFT, id as u16);
        let Some(ended_at) = self.ended_at else {
            let value = tag << TAG_SHIFT | u64::from(id) << TIME_BITS | convert_time(self.now) & TIME_MASK;
            entry.store(value, Ordering::Relaxed);
            self.update_record(&LATEST_WRITE, id);
            return true;
        };
        if has_later_record(&LATEST_FLUSH, id, ended_at) {
            return false;
        }
        let value = entry.load(Ordering::Relaxed);
        let elapsed = value.wrapping_sub(convert_time(ended_at)) & TIME_MASK;
        // Another thread may have a slightly later clock reading.
        let max_elapsed = convert_time(self.now + Duration::from_secs(1)) - convert_time(ended_at);
        value >> TAG_SHIFT != tag
            || (value >> TIME_BITS) as u16 == id
            || !(1..=max_elapsed).contains(&elapsed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_write_of_another_connection_to_the_hash_key_supersedes() {
        let create_order =
            |now_ms| WriteOrder { now: Instant::ZERO + Duration::from_millis(now_ms), ended_at: None };
        for (id, now_ms, key) in [(1, 900, "earlier"), (1, 1_100, "{later}:a"), (2, 1_100, "own")] {
            assert!(create_order(now_ms).admit_write(id, compute_key_hash(key.as_bytes())));
        }
        let mut order = create_order(1_400);
        order.record_input_end(Duration::from_millis(400), order.now);
        let results = ["earlier", "{later}:b", "own", "other"]
            .map(|key| order.admit_write(2, compute_key_hash(key.as_bytes())));
        assert_eq!(results, [true, false, true, true]);
        // The records of flushes are global, so a parallel test would disturb this one.
        assert_eq!([1, 3].map(|id| order.admit_flush(id)), [true, false]);
        assert!(create_order(900).admit_flush(1) && order.admit_write(2, compute_key_hash(b"other")));
        assert!(create_order(1_200).admit_flush(1));
        assert_eq!([1, 2].map(|id| order.admit_write(id, compute_key_hash(b"other"))), [true, false]);
    }
}
