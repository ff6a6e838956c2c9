//! Collects the wall clocks of the peers and the manager for [`rushkv_clock::WallClock`].

use std::collections::BTreeMap;

use rushkv_clock::{ClockSample, Doubt, SampleEffect, Voters};
use rushkv_types::extension::Extensions;
use rushkv_types::{Duration, Epoch, Instant, ManagerInstant, PartitionId, WallTime};

use crate::protocol::context::Context;
use crate::protocol::messages::{Envelope, Message};
use crate::{Arrival, ClockStop, Notification, Replicator};

/// The longest wait of a request for the clock of the manager.
const MANAGER_CLOCK_TIMEOUT: Duration = Duration::from_millis(100);
/// A sample of this age is 5 ms wider on each side.
const MAX_DOUBT_SAMPLE_AGE: Duration = Duration::from_millis(45);

impl Replicator {
    /// Returns whether every required follower of `partition` has answered a frame from after `arrival`. It probes none.
    #[inline]
    pub fn is_time_confirmed(&self, partition: PartitionId, arrival: Arrival) -> bool {
        let primary = self.replicas.get(partition).and_then(|replica| replica.as_primary());
        let mut followers = primary.expect("a served partition has a primary").iter_required();
        followers.all(|follower| self.context.peers[follower.peer].monitor.has_answered_since(arrival.time))
    }

    /// Returns whether the backups of a served partition and a working manager have answered a frame from after `time`, and
    /// otherwise asks them. [`Notification::ClockStopped`] precedes a true result if their clocks show a stop.
    pub fn compare_clocks(&mut self, partition: PartitionId, time: Instant) -> bool {
        let context = &mut self.context;
        let needs_manager = context.is_manager_responsive()
            && context.clock.now - time < MANAGER_CLOCK_TIMEOUT
            && !context.manager.wall_clock.get_sample().is_some_and(|sample| sample.is_requested_after(time));
        if needs_manager {
            context.manager.request_contact();
        }
        let (primary, state) =
            self.replicas.find_primary(partition).expect("a served partition has a primary");
        primary.require_round_trip(state, context, time) && !needs_manager
    }

    /// Compares the wall clocks of the linked hosts. Servers and managers on one host share a clock, which votes once.
    pub(super) fn count_clock_votes(&mut self) {
        let Context { peers, clock, map, manager, settings, .. } = &mut self.context;
        let mut voters = BTreeMap::new();
        for peer in peers.iter_linked().filter(|peer| peer.is_current) {
            if let Some(sample) = clock.wall.get_vote(&peer.wall_clock, clock.now) {
                let info = &map.stores[&peer.member.store].info;
                let voter = voters.entry(&info.host).or_insert((&info.peer_address, sample));
                voter.1 = ClockSample::select_later(voter.1, sample);
            }
        }
        let has_local_peer = voters.remove(&settings.info.host).is_some();
        let is_only_host = (map.stores.iter()).all(|(&store, record)| {
            record.info.host == settings.info.host || map.get_current_member(store).is_none()
        });
        let (mut addresses, servers): (Vec<_>, Vec<_>) = voters.into_values().unzip();
        addresses.push(&settings.info.peer_address);
        let manager = clock
            .wall
            .get_vote(&manager.wall_clock, clock.now)
            .filter(|_| manager.is_leader_apart_from(&addresses));
        clock
            .wall
            .count_votes(Voters { servers: &servers, manager, has_local_peer, is_only_host }, clock.now);
        if clock.wall.get_doubt() != Doubt::None {
            // An idle pair exchanges no frames, but each further clock may end the doubt.
            self.context.watch_linked_peers();
            self.refresh_clock_samples();
        }
    }

    /// Probes the peers whose samples are about to widen a doubt. The interval of other probes follows the failure timeout.
    fn refresh_clock_samples(&mut self) {
        let Context { peers, clock, .. } = &mut self.context;
        for position in 0..peers.linked.len() {
            let index = peers.linked[position];
            let monitor = &peers[index].monitor;
            if peers[index].is_current
                && monitor.window.pending_since.is_none()
                && clock.now - monitor.get_receipt_time() >= MAX_DOUBT_SAMPLE_AGE
            {
                peers.queue_probe(index, clock);
            }
        }
    }

    #[inline]
    pub(super) fn apply_sample_effect(&mut self, effect: SampleEffect) {
        if effect == SampleEffect::VoteAndResample {
            self.request_clock_samples();
        }
        if effect != SampleEffect::None {
            self.count_clock_votes();
        }
    }

    /// Records that the manager's clock showed `wall_time` in its answer to the heartbeat from `sent_at`.
    pub(super) fn record_manager_clock(
        &mut self,
        wall_time: WallTime,
        extensions: &Extensions,
        sent_at: Instant,
    ) {
        let Context { manager, clock, .. } = &mut self.context;
        let remote_time = extensions.get().ok().flatten().map(|ManagerInstant(time)| time);
        let sample = ClockSample::new(wall_time, remote_time, clock.now - sent_at, clock.now);
        let stop = manager.wall_clock.get_sample().and_then(|previous| sample.measure_stop(&previous));
        let effect = clock.wall.record_sample(&mut manager.wall_clock, sample);
        if let Some((earliest_start, duration)) = stop {
            self.context.notify_server(Notification::ClockStopped(ClockStop { earliest_start, duration }));
        }
        self.apply_sample_effect(effect);
    }

    /// Asks the peers and the manager for their clocks.
    #[cold]
    pub(super) fn request_clock_samples(&mut self) {
        self.context.watch_linked_peers();
        self.context.manager.request_contact();
        self.request_immediate_tick(false);
    }

    /// Adds the agreed time to the frames of this turn while the clocks contradict it.
    #[inline]
    pub(super) fn queue_disputed_time(&mut self) {
        let Context { peers, clock, .. } = &mut self.context;
        if let Some(time) = clock.wall.get_disputed_time(clock.now) {
            let message = Message::DisputedTime(time);
            let envelope =
                Envelope { partition: PartitionId::FIRST, primary_epoch: Epoch::default(), message };
            peers.append_to_queued_frames(&envelope);
        }
    }

    /// Handles [`Message::DisputedTime`] in a frame that answers one from `echo_time`.
    pub(super) fn handle_disputed_time(&mut self, time: WallTime, echo_time: Instant) {
        let clock = &mut self.context.clock;
        let sample = ClockSample::new(time, None, clock.now - echo_time, clock.now);
        if echo_time != Instant::ZERO && clock.wall.adopt_disputed_time(sample) {
            self.count_clock_votes();
        }
    }
}
