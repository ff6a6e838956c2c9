//! Adapts the timeouts to the network, and detects that this server's own link is the degraded one.
//!
//! **Slack** is time that is added to the lease, the grace period and the timeouts of a pair of servers. It is zero
//! on a fast network. Each frame names the slack of the lease that it grants, so safety never depends on a
//! measurement, or on two servers agreeing about one.
//!
//! A server is **degraded**, and so unfit, while most of its links stay slow or keep missing beacons, although most of its peers
//! report good links of their own. A network that is bad everywhere therefore makes nobody unfit, as long as a lease
//! can cover its round trips. See `journal/gray-failures.md`.

use rushkv_types::Duration;

use crate::ReplicationSettings;
use crate::messages::FrameHeader;

/// The upper bound of the slack. A restarted server assumes that its previous run granted this much, so lowering
/// it needs a new wire version.
pub(crate) const MAX_SLACK: Duration = Duration::from_millis(450);
/// The slack as a multiple of the level.
const LEVEL_FACTOR: u32 = 6;
/// The second highest level of this many periods counts, so one stall of this server changes nothing.
const LEVEL_COUNT: usize = 4;
/// A link is bad in a period if an answer is overdue for longer than this.
const MAX_OVERDUE_DURATION: Duration = Duration::from_millis(150);
/// A longer wait for the manager shows loss on this server's link, unless the peers wait too.
const SEVERE_OVERDUE_DURATION: Duration = Duration::from_millis(500);
/// A link is also bad in a period if even its shortest round trip is longer than this.
const MAX_STANDING_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A server is idle once this many periods have ended since its last read or entry.
const IDLE_PERIOD_COUNT: u8 = 3;
/// The beacon interval grows by one part in this many of the slack, which is its share of the default lease.
pub(crate) const SLACK_PER_BEACON: u32 = 6;
/// A period with mostly bad links adds one to the score, and any other period subtracts one.
const DEGRADED_SCORE: u8 = 2;

/// Returns the addition to the grace period that outlasts `slack` on clocks whose rates are within 10% of true.
pub(crate) fn compute_grace_slack(slack: Duration) -> Duration {
    (slack * 11 + Duration::from_nanos(8)) / 9
}

/// Returns the length of the longest lease. No link with a longer round trip can carry one.
pub(crate) fn compute_max_lease(settings: &ReplicationSettings) -> Duration {
    settings.lease_period + MAX_SLACK
}

/// The measurements of one link in the current period.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LinkSample {
    /// The shortest and the longest round trip, or `None` if the other end has not answered.
    round_trips: Option<(Duration, Duration)>,
    /// The time for which an answer was overdue.
    pub overdue_duration: Duration,
    /// The other end's [`LinkHealth::is_impaired`], or `None` if no frame has arrived.
    pub is_peer_impaired: Option<bool>,
}

impl LinkSample {
    #[inline]
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        let (shortest, longest) = self.round_trips.unwrap_or((round_trip, round_trip));
        self.round_trips = Some((shortest.min(round_trip), longest.max(round_trip)));
    }

    pub fn get_shortest_round_trip(&self) -> Option<Duration> {
        self.round_trips.map(|(shortest, _)| shortest)
    }

    fn is_lossy(&self) -> bool {
        self.overdue_duration > MAX_OVERDUE_DURATION
    }

    fn is_slow(&self) -> bool {
        self.get_shortest_round_trip() > Some(MAX_STANDING_ROUND_TRIP)
    }
}

#[derive(Default)]
pub(crate) struct LinkHealth {
    /// For each recent period, the median over the links of their longest round trip.
    levels: [Duration; LEVEL_COUNT],
    /// The slack that every link of this server has at least.
    pub slack: Duration,
    measured_period_count: usize,
    score: u8,
    idle_period_count: u8,
    /// Most links or the link to the manager have recently been bad, so this server cannot tell where a fault is.
    pub is_impaired: bool,
    pub is_degraded: bool,
}

impl LinkHealth {
    pub fn is_idle(&self) -> bool {
        self.idle_period_count >= IDLE_PERIOD_COUNT
    }

    /// Records a read or an entry.
    #[inline]
    pub fn record_activity(&mut self) {
        self.idle_period_count = 0;
    }

    /// Returns the slack that the whole network needs. A server that has just started relies on the peer's
    /// measurement, since it would otherwise shorten the timeouts of all its pairs.
    #[inline]
    pub fn get_network_slack(&self, peer_slack_ms: u16) -> Duration {
        if self.measured_period_count == LEVEL_COUNT {
            return self.slack;
        }
        self.slack.max(Duration::from_millis(peer_slack_ms.into()))
    }

    /// Returns the slack for peers that have just started. If this server `has_restarted` and has no measurement
    /// either, probably all servers have restarted, and the clients' backlog is about to saturate them.
    pub fn get_announced_slack(&self, has_restarted: bool) -> Duration {
        if has_restarted && self.measured_period_count < LEVEL_COUNT { MAX_SLACK } else { self.slack }
    }

    /// Returns the slack of a link whose latest round trip took `round_trip`. Two idle servers halve their
    /// beacons, which are all the work that they do.
    #[inline]
    pub fn compute_slack(
        &self,
        round_trip: Duration,
        header: &FrameHeader,
        settings: &ReplicationSettings,
    ) -> Duration {
        let mut slack = self
            .get_network_slack(header.network_slack_ms)
            .max(round_trip.saturating_sub(settings.beacon_interval) * 2);
        if header.is_idle && self.is_idle() {
            slack = slack.max(settings.beacon_interval * SLACK_PER_BEACON);
        }
        slack.min(MAX_SLACK)
    }

    /// Ends a period. `peers` omits those that have been silent for so long that they may be down.
    pub fn finish_period(
        &mut self,
        peers: &[LinkSample],
        manager: LinkSample,
        settings: &ReplicationSettings,
    ) {
        let mut peaks: Vec<Duration> = peers.iter().filter_map(|peer| Some(peer.round_trips?.1)).collect();
        peaks.sort_unstable();
        self.measured_period_count =
            (self.measured_period_count + usize::from(!peaks.is_empty())).min(LEVEL_COUNT);
        self.levels.rotate_right(1);
        self.levels[0] = peaks.get(peaks.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let mut levels = self.levels;
        levels.sort_unstable();
        // The timeouts cover short delays already, so the slack fades in from three fifths of the beacon interval.
        let level = levels[LEVEL_COUNT - 2];
        let faded_level = level.saturating_sub(settings.beacon_interval * 3 / 5) * 2;
        self.slack = (level.min(faded_level) * LEVEL_FACTOR).min(MAX_SLACK);
        self.idle_period_count = self.idle_period_count.saturating_add(1);
        self.assess_links(peers, manager, settings);
    }

    fn assess_links(&mut self, peers: &[LinkSample], manager: LinkSample, settings: &ReplicationSettings) {
        // A peer that has just failed also makes its link bad, so only those that are heard corroborate.
        let reports = peers.iter().filter_map(|peer| peer.is_peer_impaired);
        let (report_count, impaired_count) = (reports.clone().count(), reports.filter(|&flag| flag).count());
        let is_outlier = if report_count == 0 { self.is_degraded } else { impaired_count * 2 < report_count };

        // One short round trip to a peer shows that the delay is on the manager's side.
        let has_fast_peer = peers.iter().any(|peer| peer.round_trips.is_some() && !peer.is_slow());
        let is_manager_bad = manager.is_lossy() || (manager.is_slow() && !has_fast_peer);
        let bad_peer_count = peers.iter().filter(|peer| peer.is_lossy() || peer.is_slow()).count();
        let bad_count = bad_peer_count + usize::from(is_manager_bad);
        let are_most_links_bad = !peers.is_empty() && bad_count * 4 >= (peers.len() + 1) * 3;

        // The manager's link shows two faults long before the peers' links do. It cannot show which end has the fault, so
        // alone it raises the score to just below the threshold, and a peer must confirm it.
        // Loss: a busy link sends so many frames that an answer is rarely overdue.
        let is_loss_suspected =
            manager.overdue_duration > SEVERE_OVERDUE_DURATION && (is_outlier || report_count == 0);
        let is_lossy =
            is_loss_suspected && is_outlier && peers.iter().any(|peer| !peer.overdue_duration.is_zero());
        // Round trips that no lease covers: the server soon loses its peers, and a new one takes seconds to answer.
        let max_round_trip = Some(compute_max_lease(settings) - settings.beacon_interval);
        let peer_round_trip = peers.iter().filter_map(LinkSample::get_shortest_round_trip).min();
        let is_delay_suspected = manager.get_shortest_round_trip() > max_round_trip
            && (peer_round_trip.is_none() || peer_round_trip > max_round_trip);
        let is_beyond_lease = is_delay_suspected && (peer_round_trip.is_some() || self.is_degraded);

        self.score = if are_most_links_bad || is_lossy || is_beyond_lease {
            (self.score + 1).min(DEGRADED_SCORE + 1)
        } else if is_loss_suspected || is_delay_suspected {
            self.score.max(DEGRADED_SCORE) - 1
        } else {
            self.score.saturating_sub(1)
        };
        self.is_impaired = self.score > 0 || is_manager_bad;
        self.is_degraded = self.score >= DEGRADED_SCORE && (is_outlier || is_beyond_lease);
    }
}

#[cfg(test)]
mod tests {
    use rushkv_types::StoreInfo;

    use super::*;

    fn create_sample(peak_ms: u64, overdue_ms: u64, is_peer_impaired: bool) -> LinkSample {
        LinkSample {
            round_trips: Some((Duration::ZERO, Duration::from_millis(peak_ms))),
            overdue_duration: Duration::from_millis(overdue_ms),
            is_peer_impaired: Some(is_peer_impaired),
        }
    }

    fn run_periods(health: &mut LinkHealth, period_count: usize, peers: &[LinkSample]) {
        let settings = ReplicationSettings::new(StoreInfo::default(), Vec::new());
        (0..period_count).for_each(|_| health.finish_period(peers, peers[0], &settings));
    }

    #[test]
    fn slack_ignores_one_slow_peer_and_one_slow_period() {
        let (mut health, fast, slow) =
            (LinkHealth::default(), create_sample(1, 0, false), create_sample(50, 0, false));
        run_periods(&mut health, 4, &[slow, fast, fast]);
        run_periods(&mut health, 1, &[slow, slow, slow]);
        assert_eq!(health.slack, Duration::ZERO);
        run_periods(&mut health, 1, &[slow, slow, fast]);
        assert_eq!(health.slack, Duration::from_millis(300));
        run_periods(&mut health, 3, &[fast, fast, fast]);
        assert_eq!(health.slack, Duration::ZERO);
    }

    #[test]
    fn slow_manager_impairs_a_server_only_if_no_peer_is_fast() {
        let settings = ReplicationSettings::new(StoreInfo::default(), Vec::new());
        let mut slow = LinkSample::default();
        slow.record_round_trip(Duration::from_millis(110));
        for (peer, is_impaired) in [(create_sample(1, 500, true), false), (slow, true)] {
            let mut health = LinkHealth::default();
            health.finish_period(&[peer], slow, &settings);
            assert_eq!(health.is_impaired, is_impaired);
        }
    }

    #[test]
    fn server_beyond_every_lease_stays_degraded_without_peers_until_one_is_fast() {
        let settings = ReplicationSettings::new(StoreInfo::default(), Vec::new());
        let (mut health, mut slow) = (LinkHealth::default(), LinkSample::default());
        slow.record_round_trip(Duration::from_secs(2));
        let fast = create_sample(1, 0, false);
        let periods: [(&[LinkSample], bool); 7] = [
            (&[], false),
            (&[], false),
            (&[slow], true),
            (&[], true),
            (&[LinkSample::default()], true),
            (&[fast], true),
            (&[fast], false),
        ];
        for (peers, is_degraded) in periods {
            health.finish_period(peers, slow, &settings);
            assert_eq!(health.is_degraded, is_degraded, "{peers:?}");
        }
    }

    #[test]
    fn lost_heartbeats_degrade_a_server_only_if_a_peer_is_late_too_and_reaches_the_manager() {
        let settings = ReplicationSettings::new(StoreInfo::default(), Vec::new());
        for (overdue_ms, is_peer_impaired, is_degraded) in
            [(20, false, true), (0, false, false), (20, true, false)]
        {
            let mut health = LinkHealth::default();
            let peers = [overdue_ms, 0].map(|overdue_ms| create_sample(1, overdue_ms, is_peer_impaired));
            (0..2).for_each(|_| health.finish_period(&peers, create_sample(1, 700, false), &settings));
            assert_eq!(health.is_degraded, is_degraded);
        }
    }

    #[test]
    fn server_is_degraded_only_while_its_peers_are_not_impaired() {
        let mut health = LinkHealth::default();
        run_periods(&mut health, 1, &[create_sample(1, 500, false); 2]);
        assert!(health.is_impaired && !health.is_degraded);
        run_periods(&mut health, 1, &[create_sample(1, 500, false); 2]);
        assert!(health.is_degraded);
        run_periods(&mut health, 1, &[create_sample(1, 500, true); 2]);
        assert!(health.is_impaired && !health.is_degraded);
        run_periods(&mut health, 3, &[create_sample(1, 0, false), create_sample(1, 500, false)]);
        assert!(!health.is_impaired && !health.is_degraded);
    }
}
