//! Sampled request rates of the busiest keys and partitions.
//!
//! About one request in [`SAMPLE_INTERVAL`] is counted in a Space-Saving summary (Metwally, Agrawal and
//! El Abbadi, 2005), which finds every item above `1 / CAPACITY` of the samples in constant memory. The
//! gaps between samples are random, so a periodic request pattern cannot hide a key.

use std::cmp::Reverse;

use rushkv_types::{Duration, Instant, PartitionId, Random};

/// The mean number of requests per sample.
const SAMPLE_INTERVAL: u64 = 64;
/// The number of items in a summary.
const CAPACITY: usize = 64;
/// Longer keys are counted by their prefix of this length.
const MAX_SAMPLED_KEY_BYTES: usize = 256;
/// Rates cover the current window and the one before it.
const WINDOW: Duration = Duration::from_secs(5);

struct Counter<T> {
    item: T,
    count: u64,
    /// The part of `count` that was inherited from the item that this one replaced.
    inherited_count: u64,
}

struct Summary<T>(Vec<Counter<T>>);

impl<T> Default for Summary<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Clone + Ord> Summary<T> {
    fn count_item<Q: PartialEq + ToOwned<Owned = T> + ?Sized>(&mut self, item: &Q)
    where
        T: std::borrow::Borrow<Q>,
    {
        if let Some(counter) = self.0.iter_mut().find(|counter| counter.item.borrow() == item) {
            counter.count += 1;
        } else if self.0.len() < CAPACITY {
            self.0.push(Counter { item: item.to_owned(), count: 1, inherited_count: 0 });
        } else if let Some(counter) = self.0.iter_mut().min_by_key(|counter| counter.count) {
            item.clone_into(&mut counter.item);
            counter.inherited_count = counter.count;
            counter.count += 1;
        }
    }

    /// Returns the items of both summaries with their requests per second, highest first.
    fn estimate_rates(&self, other: &Self, elapsed: Duration) -> Vec<(T, u64)> {
        let mut counts = std::collections::BTreeMap::<&T, u64>::new();
        for counter in self.0.iter().chain(&other.0) {
            *counts.entry(&counter.item).or_default() += counter.count - counter.inherited_count;
        }
        let elapsed_ms = (elapsed.as_millis() as u64).max(1);
        let mut rates: Vec<_> = counts
            .into_iter()
            .map(|(item, count)| (item.clone(), count * SAMPLE_INTERVAL * 1000 / elapsed_ms))
            .collect();
        rates.sort_by_key(|(_, rate)| Reverse(*rate));
        rates
    }
}

#[derive(Default)]
struct Window {
    start: Instant,
    keys: Summary<Vec<u8>>,
    partitions: Summary<PartitionId>,
}

/// Samples requests and estimates the rates of the busiest keys and partitions.
pub(crate) struct HotKeySampler {
    random: Random,
    requests_until_sample: u64,
    current: Window,
    previous: Window,
}

impl HotKeySampler {
    pub(crate) fn new(random: Random) -> Self {
        Self { random, requests_until_sample: 1, current: Window::default(), previous: Window::default() }
    }

    /// Counts one request, and returns whether the caller must pass it to [`Self::record_sample`].
    #[inline]
    pub(crate) fn should_sample(&mut self) -> bool {
        self.requests_until_sample -= 1;
        let is_sampled = self.requests_until_sample == 0;
        if is_sampled {
            self.requests_until_sample = self.random.draw_between(1, 2 * SAMPLE_INTERVAL - 1);
        }
        is_sampled
    }

    /// Counts one sampled request for `key`.
    pub(crate) fn record_sample(&mut self, now: Instant, partition: PartitionId, key: &[u8]) {
        self.rotate_windows(now);
        self.current.keys.count_item(&key[..key.len().min(MAX_SAMPLED_KEY_BYTES)]);
        self.current.partitions.count_item(&partition);
    }

    /// Returns keys with their requests per second, highest first.
    pub(crate) fn estimate_key_rates(&mut self, now: Instant) -> Vec<(Vec<u8>, u64)> {
        self.rotate_windows(now);
        self.current.keys.estimate_rates(&self.previous.keys, now - self.previous.start)
    }

    /// Returns partitions with their requests per second, highest first.
    pub(crate) fn estimate_partition_rates(&mut self, now: Instant) -> Vec<(PartitionId, u64)> {
        self.rotate_windows(now);
        self.current.partitions.estimate_rates(&self.previous.partitions, now - self.previous.start)
    }

    fn rotate_windows(&mut self, now: Instant) {
        let age = now - self.current.start;
        let create_window = || Window { start: now, ..Window::default() };
        if age >= WINDOW {
            let finished = std::mem::replace(&mut self.current, create_window());
            self.previous = if age < 2 * WINDOW { finished } else { create_window() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hot_key_is_found_among_distinct_keys_and_expires() {
        let mut sampler = HotKeySampler::new(Random::new(1));
        let mut now = Instant::ZERO + Duration::from_secs(100);
        // 100,000 requests per second for 8 seconds; every fourth request is for one key.
        for index in 0..800_000_u32 {
            now += Duration::from_micros(10);
            match index % 4 {
                _ if !sampler.should_sample() => {}
                0 => sampler.record_sample(now, PartitionId(7), b"hot"),
                _ => sampler.record_sample(now, PartitionId(8 + index % 2000), &index.to_le_bytes()),
            }
        }
        let key_rates = sampler.estimate_key_rates(now);
        assert_eq!(key_rates[0].0, b"hot");
        assert!((22_500..27_500).contains(&key_rates[0].1), "{}", key_rates[0].1);
        assert!(key_rates[1].1 < 100);
        assert_eq!(sampler.estimate_partition_rates(now)[0].0, PartitionId(7));
        assert_eq!(sampler.estimate_key_rates(now + 2 * WINDOW), []);
    }
}
