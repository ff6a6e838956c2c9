//! The queue of a disk or a link, which foreground and background transfers share.

use super::clock::{MICROSECOND, Time};

/// A long transfer is issued in requests of 256 KiB. A foreground transfer waits for half of one on average.
const MEAN_BLOCKING_BYTES: u64 = 128 << 10;

/// Serves each class in arrival order. Foreground transfers delay background transfers by their whole
/// length, and are delayed only by the background request in progress.
#[derive(Clone, Copy, Debug, Default)]
pub struct BandwidthQueue {
    foreground_idle_time: Time,
    background_idle_time: Time,
}

impl BandwidthQueue {
    /// Returns the time at which the queued transfers of one class end.
    pub fn get_idle_time(&self, is_background: bool) -> Time {
        if is_background { self.background_idle_time } else { self.foreground_idle_time }
    }

    /// Queues a transfer at `now`, and returns the time at which it ends.
    #[inline]
    pub fn queue_transfer(
        &mut self,
        now: Time,
        byte_count: u64,
        bytes_per_us: u64,
        is_background: bool,
    ) -> Time {
        let duration = byte_count * MICROSECOND / bytes_per_us;
        if is_background {
            self.background_idle_time =
                self.background_idle_time.max(self.foreground_idle_time).max(now) + duration;
            return self.background_idle_time;
        }
        self.foreground_idle_time = self.foreground_idle_time.max(now) + duration;
        let backlog = self.background_idle_time.saturating_sub(now);
        if backlog == 0 {
            return self.foreground_idle_time;
        }
        self.background_idle_time += duration;
        self.foreground_idle_time + backlog.min(MEAN_BLOCKING_BYTES * MICROSECOND / bytes_per_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn foreground_transfer_passes_a_long_background_transfer_and_uses_its_bandwidth() {
        let mut queue = BandwidthQueue::default();
        assert_eq!(queue.queue_transfer(0, 1_000_000_000, 1_000, true), 1_000_000_000);
        assert_eq!(queue.queue_transfer(0, 4_000, 1_000, false), 4_000 + MEAN_BLOCKING_BYTES);
        assert_eq!(queue.queue_transfer(0, 0, 1_000, true), 1_000_004_000);
    }
}
