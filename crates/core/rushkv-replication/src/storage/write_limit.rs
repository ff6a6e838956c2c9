//! The rate at which a primary may write to a member whose engine is behind its log.
//!
//! The member offers each primary, itself included, the same rate, in proportion to the memory that it has left for
//! entries. That memory falls until the rates of all primaries add up to the rate of the engine. A primary that
//! needs less than the offer never waits. The measurements are in `journal/compaction-debt.md`.

use rushkv_types::Duration;
use serde::{Deserialize, Serialize};

use crate::clock::RunTime;

/// One primary alone would use up the remaining memory in this time, which is far longer than a round trip.
const DEPLETION_TIME: Duration = Duration::from_millis(200);
/// Held writes continue in batches at this interval, because each batch retries all partitions that hold one.
const BATCH_INTERVAL: Duration = Duration::from_millis(16);
/// The longest delay for earlier writes. A larger write also lowers the limit by its use of memory.
const MAX_DELAY: Duration = Duration::from_millis(100);

/// The bytes per second that each primary may write to a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WriteLimit(u64);

impl WriteLimit {
    pub fn from_free_memory(free_bytes: u64) -> Self {
        Self(free_bytes * 1000 / DEPLETION_TIME.as_millis() as u64)
    }

    pub fn is_zero(self) -> bool {
        self.0 == 0
    }
}

/// Applies the [`WriteLimit`] of one server to the writes of all local primaries.
#[derive(Debug, Default)]
pub(crate) struct WritePacer {
    /// The time until which the writes so far have used up the limit.
    busy_until: RunTime,
}

fn get_batch_start(now: RunTime) -> RunTime {
    let batch_index = (now - RunTime::default()).as_millis() / BATCH_INTERVAL.as_millis();
    RunTime::default() + Duration::from_millis((batch_index * BATCH_INTERVAL.as_millis()) as u64)
}

impl WritePacer {
    #[inline]
    pub fn permits_write(&self, limit: Option<WriteLimit>, now: RunTime) -> bool {
        limit.is_none_or(|limit| !limit.is_zero() && self.busy_until < get_batch_start(now) + BATCH_INTERVAL)
    }

    #[inline]
    pub fn charge_write(&mut self, limit: Option<WriteLimit>, byte_count: usize, now: RunTime) {
        let Some(WriteLimit(rate)) = limit else { return };
        let duration = Duration::from_nanos(byte_count as u64 * 1_000_000_000 / rate.max(1));
        self.busy_until = (self.busy_until.max(get_batch_start(now)) + duration).min(now + MAX_DELAY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the milliseconds, within one second, at which a primary with unlimited demand starts a write.
    fn list_write_times(limit: WriteLimit, write_bytes: usize) -> Vec<u64> {
        let (mut pacer, mut times) = (WritePacer::default(), Vec::new());
        for millisecond in 0..1000 {
            let now = RunTime::default() + Duration::from_millis(millisecond);
            while pacer.permits_write(Some(limit), now) {
                pacer.charge_write(Some(limit), write_bytes, now);
                times.push(millisecond);
            }
        }
        times
    }

    #[test]
    fn writes_follow_the_limit_in_even_batches() {
        let times = list_write_times(WriteLimit(1_000_000), 100);
        assert_eq!(times.len(), 10_080);
        assert!(times.chunks(160).enumerate().all(|(index, batch)| batch == [index as u64 * 16; 160]));
    }

    #[test]
    fn a_large_write_delays_the_next_only_briefly() {
        let times = list_write_times(WriteLimit(1_000), 32 << 20);
        assert_eq!(times[..3], [0, 96, 192]);
    }

    #[test]
    fn a_limit_of_zero_holds_all_writes() {
        assert!(list_write_times(WriteLimit::from_free_memory(0), 1).is_empty());
    }
}
