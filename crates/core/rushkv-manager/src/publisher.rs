//! Pushes map deltas to servers.
//!
//! The stores that a change involves receive it in the same turn. All others receive the accumulated
//! changes with the reply to their next heartbeat, which costs no further packet. Clients learn of a failover
//! from arbitrary servers, so a failover also starts a sweep over all stores, at an interval that grows with
//! the cluster. Each turn sends a bounded amount, and stores at the same revision share one encoded frame.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rushkv_types::control::ManagerReply;
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::{Address, Duration, Instant, StoreId};

use crate::leader::encode_server_frame;
use crate::state::ClusterState;

const MAX_SUBSCRIBER_COUNT: usize = 16_384;
/// A server that has been silent for this long receives no pushes; it catches up at its next message.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(1);

const MIN_SWEEP_INTERVAL: Duration = Duration::from_millis(2);
const SWEEP_INTERVAL_PER_SUBSCRIBER: Duration = Duration::from_micros(50);
const MAX_FRAMES_PER_TURN: usize = 64;
/// The assumed speed of the leader's link, 64 MB/s. Large maps are sent no faster, so they do not queue in
/// front of heartbeat replies and Raft messages, and are not mistaken for lost and sent again.
const SEND_TIME_PER_BYTE: Duration = Duration::from_nanos(16);
const MAX_LINK_BACKLOG: Duration = Duration::from_millis(16);
/// The pause after a turn that reached its bound.
const TURN_PAUSE: Duration = Duration::from_micros(500);

/// A delta is sent again when the server still lacks it after this time, plus the time for its bytes.
const RESEND_TIMEOUT: Duration = Duration::from_millis(20);
const RESEND_TIMEOUT_PER_KIB: Duration = Duration::from_micros(250);

/// An urgent delta starts at the revision that the server has confirmed, if that is at most this old. It
/// then applies even if an earlier delta was lost.
const MAX_REPEATED_REVISION_COUNT: u64 = 64;

/// A store that has lost this many deltas in a row may receive nothing. The time for a delta's bytes doubles as often.
const MAX_LOSS_COUNT: u32 = 2;

/// A frame of this size takes so long to encode that it is also sent at later revisions, with a second delta.
const MIN_LARGE_FRAME_BYTES: usize = 64 << 10;
const LARGE_FRAME_LIFETIME: Duration = Duration::from_millis(500);

struct LargeFrame {
    revisions: Range<u64>,
    partition_count: usize,
    expires_at: Instant,
    bytes: Vec<u8>,
}

impl LargeFrame {
    /// Returns whether the frame applies at `base`, and most of its partitions are both needed there and still current.
    fn is_useful(&self, state: &ClusterState, base: u64) -> bool {
        self.revisions.contains(&base)
            && 4 * (state.count_changed_partitions(base) - state.count_changed_partitions(self.revisions.end))
                > 3 * self.partition_count
    }
}

struct Subscriber {
    address: Address,
    heard_at: Instant,
    confirmed_revision: u64,
    sent_revision: u64,
    /// The oldest unconfirmed delta's revision, and the time at which it counts as lost.
    outstanding: Option<(u64, Instant)>,
    /// The deltas that have timed out since the server last confirmed one.
    loss_count: u32,
    is_urgent: bool,
}

/// The servers' revisions and the queues of those that lag.
#[derive(Default)]
pub struct Publisher {
    subscribers: BTreeMap<StoreId, Subscriber>,
    urgent_queue: VecDeque<StoreId>,
    sweep_queue: VecDeque<StoreId>,
    needs_sweep: bool,
    next_sweep_at: Instant,
    /// When the frames sent so far will have left the link.
    link_idle_at: Instant,
    /// The frames that lead to `cached_revision`, by base revision. Emptied when the queues are.
    cached_frames: BTreeMap<u64, Vec<u8>>,
    cached_revision: u64,
    large_frame: Option<LargeFrame>,
}

impl Publisher {
    /// Records that the server at `address` has the map at `revision`.
    pub fn record_revision(
        &mut self,
        store: StoreId,
        address: &str,
        revision: u64,
        latest_revision: u64,
        now: Instant,
    ) {
        if self.subscribers.len() >= MAX_SUBSCRIBER_COUNT && !self.subscribers.contains_key(&store) {
            self.subscribers.retain(|_, subscriber| now - subscriber.heard_at < SUBSCRIPTION_TIMEOUT);
            return;
        }
        let subscriber = self.subscribers.entry(store).or_insert_with(|| Subscriber {
            address: address.to_owned(),
            heard_at: now,
            confirmed_revision: revision,
            sent_revision: revision,
            outstanding: None,
            loss_count: 0,
            is_urgent: false,
        });
        address.clone_into(&mut subscriber.address);
        subscriber.heard_at = now;
        subscriber.confirmed_revision = revision;
        subscriber.sent_revision = subscriber.sent_revision.max(revision);
        match subscriber.outstanding {
            Some((expected, lost_at)) if revision < expected && now < lost_at => return,
            // Later deltas may be in flight; the next message shows whether they arrived.
            Some((expected, lost_at)) if revision >= expected => {
                subscriber.loss_count = 0;
                subscriber.outstanding = (revision < subscriber.sent_revision)
                    .then(|| (subscriber.sent_revision, lost_at.max(now + RESEND_TIMEOUT)));
            }
            outstanding => {
                subscriber.loss_count =
                    MAX_LOSS_COUNT.min(subscriber.loss_count + u32::from(outstanding.is_some()));
                subscriber.sent_revision = revision;
                subscriber.outstanding = None;
            }
        }
        if subscriber.sent_revision < latest_revision {
            self.prioritize_store(store);
        }
    }

    /// Returns whether several deltas in a row have been sent to `store` without effect.
    pub fn has_lost_deltas(&self, store: StoreId) -> bool {
        self.subscribers.get(&store).is_some_and(|subscriber| subscriber.loss_count >= MAX_LOSS_COUNT)
    }

    /// Sends `store` the latest map ahead of the sweep.
    pub fn prioritize_store(&mut self, store: StoreId) {
        if let Some(subscriber) = self.subscribers.get_mut(&store)
            && !std::mem::replace(&mut subscriber.is_urgent, true)
        {
            self.urgent_queue.push_back(store);
        }
    }

    /// Sends all stores the latest map without waiting for their heartbeats.
    pub fn request_sweep(&mut self) {
        self.needs_sweep = true;
    }

    /// Returns whether a running server has not registered yet.
    pub fn has_unregistered_server(&self, state: &ClusterState, now: Instant) -> bool {
        self.subscribers.iter().any(|(store, subscriber)| {
            now - subscriber.heard_at < SUBSCRIPTION_TIMEOUT && !state.map.stores.contains_key(store)
        })
    }

    /// Sends the deltas that are due, and returns the time of the next required call.
    pub fn send_deltas(
        &mut self,
        host: &mut dyn Host,
        state: &ClusterState,
        own_address: &str,
        now: Instant,
    ) -> Instant {
        if self.link_idle_at > now + MAX_LINK_BACKLOG {
            return now + (self.link_idle_at - now - MAX_LINK_BACKLOG);
        }
        let revision = state.map.revision;
        if self.cached_revision != revision {
            self.cached_revision = revision;
            self.cached_frames.clear();
        }
        if self.needs_sweep && self.sweep_queue.is_empty() && now >= self.next_sweep_at {
            self.needs_sweep = false;
            self.next_sweep_at =
                now + MIN_SWEEP_INTERVAL.max(SWEEP_INTERVAL_PER_SUBSCRIBER * self.subscribers.len() as u32);
            self.sweep_queue.extend(self.subscribers.keys());
        }
        self.large_frame.take_if(|frame| now >= frame.expires_at);
        let mut frame_count = 0;
        while let Some(store) = self.urgent_queue.pop_front().or_else(|| self.sweep_queue.pop_front()) {
            let Some(subscriber) = self.subscribers.get_mut(&store) else { continue };
            let is_urgent = std::mem::take(&mut subscriber.is_urgent);
            if subscriber.sent_revision >= revision || now - subscriber.heard_at >= SUBSCRIPTION_TIMEOUT {
                continue;
            }
            // The initial placement is one revision, and too large to repeat.
            let is_repeatable = subscriber
                .outstanding
                .is_none_or(|(_, lost_at)| lost_at - now <= 2 * RESEND_TIMEOUT)
                && subscriber.sent_revision - subscriber.confirmed_revision <= MAX_REPEATED_REVISION_COUNT;
            let mut base = if is_urgent && is_repeatable {
                subscriber.confirmed_revision
            } else {
                subscriber.sent_revision
            };
            let mut sent_bytes = 0;
            if let Some(frame) = self.large_frame.as_ref().filter(|frame| frame.is_useful(state, base)) {
                host.send_frame(&subscriber.address, FrameLane::Control, &frame.bytes);
                (base, sent_bytes) = (frame.revisions.end, frame.bytes.len());
            }
            let frame = self.cached_frames.entry(base).or_insert_with(|| {
                let delta = state.build_delta(base);
                let partition_count = delta.partitions.len();
                let bytes = encode_server_frame(state, own_address, ManagerReply::Map(delta));
                if bytes.len() >= MIN_LARGE_FRAME_BYTES && sent_bytes == 0 {
                    host.count_event("manager_large_map_encoded");
                    let (revisions, expires_at) = (base..revision, now + LARGE_FRAME_LIFETIME);
                    self.large_frame =
                        Some(LargeFrame { revisions, partition_count, expires_at, bytes: bytes.clone() });
                }
                bytes
            });
            host.send_frame(&subscriber.address, FrameLane::Control, frame);
            sent_bytes += frame.len();
            let transfer_time = RESEND_TIMEOUT_PER_KIB * (sent_bytes >> 10) as u32;
            let lost_at = now + RESEND_TIMEOUT + transfer_time * (1 << subscriber.loss_count);
            let (expected, earlier_lost_at) = subscriber.outstanding.unwrap_or((revision, lost_at));
            let is_large = lost_at - now > 2 * RESEND_TIMEOUT;
            subscriber.outstanding = Some((expected, if is_large { lost_at } else { earlier_lost_at }));
            subscriber.sent_revision = revision;
            frame_count += 1;
            self.link_idle_at = self.link_idle_at.max(now) + SEND_TIME_PER_BYTE * sent_bytes as u32;
            if frame_count >= MAX_FRAMES_PER_TURN || self.link_idle_at > now + MAX_LINK_BACKLOG {
                return now + TURN_PAUSE;
            }
        }
        self.cached_frames.clear();
        if self.needs_sweep { self.next_sweep_at } else { Instant::NEVER }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn store_that_waits_in_the_queue_has_lost_no_delta() {
        let (mut publisher, store) = (Publisher::default(), StoreId(1));
        for seconds in 0..10 {
            publisher.record_revision(store, "server", 1, 2, Instant::ZERO + Duration::from_secs(seconds));
        }
        assert!(!publisher.has_lost_deltas(store));
    }
}
