//! What keeps the time from before a jump of most wall clocks in force while servers restart or are silent.

use rushkv_types::{Duration, Epoch, Instant, PartitionId, WallTime};

use crate::Replicator;
use crate::protocol::context::Context;
use crate::protocol::messages::{Envelope, Message};
use crate::protocol::peers::PeerIndex;
use crate::wall_clock::WallSample;

/// How long a peer that has failed counts as a missing voter once it shares no partition with this server.
const FAILED_VOTER_TIMEOUT: Duration = Duration::from_secs(600);

impl Replicator {
    /// Records the linked peers that have failed, and forgets those that are sampled again, removed or long unlinked.
    pub(super) fn update_failed_voters(&mut self) {
        let Context { peers, clock, map, .. } = &self.context;
        for peer in peers.iter_linked() {
            if !peer.is_current || !peer.health.is_working() {
                self.failed_voters.insert(peer.member.store, clock.run_time);
            } else if peer.wall_sample.is_some_and(|sample| sample.is_recent(clock.now)) {
                self.failed_voters.remove(&peer.member.store);
            }
        }
        self.failed_voters.retain(|&store, linked_at| {
            clock.run_time - *linked_at < FAILED_VOTER_TIMEOUT && map.get_current_member(store).is_some()
        });
    }

    /// Tells the linked peers the retained time from before a jump. Call it just before the
    /// frames are sent, because an older release ignores the rest of a frame after this message.
    #[inline]
    pub(super) fn queue_former_time(&mut self) {
        let Context { peers, clock, .. } = &mut self.context;
        let Some(time) = clock.wall.get_former_time(clock.now) else { return };
        let message = Message::FormerWallTime(time);
        let envelope = Envelope { partition: PartitionId::FIRST, primary_epoch: Epoch::default(), message };
        for peer in peers.get_linked_indices().to_vec() {
            peers.queue_message(peer, &envelope);
        }
    }

    /// Handles [`Message::FormerWallTime`] in a frame that answers one from `echo_time`.
    pub(super) fn handle_former_time(&mut self, peer: PeerIndex, time: WallTime, echo_time: Instant) {
        let Context { peers, clock, .. } = &mut self.context;
        if echo_time == Instant::ZERO {
            return;
        }
        let sample = WallSample::new(time, clock.now - echo_time, clock.now);
        if clock.wall.record_former_time(peers[peer].member.store, sample) {
            self.update_wall_clock();
        }
    }
}
