//! The server's conversation with the managers: heartbeats, proposals and administrative requests.

use std::collections::BTreeMap;

use rushkv_clock::RemoteClock;
use rushkv_types::control::{ManagerRequest, Proposal, ToManager};
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameKind, encode_frame};
use rushkv_types::{Address, Duration, Instant};

use super::proposal_relay::ProposalRelay;
use crate::ReplicationSettings;
use crate::clock::{Clock, RunTime};
use crate::health::window::LatencyWindow;

/// The interval of retransmissions, and of heartbeats while the server needs a manager.
const RETRY_INTERVAL: Duration = Duration::from_millis(25);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const ADMIN_TIMEOUT: Duration = Duration::from_secs(15);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A manager pushes no map to a server that has been silent for 1 s, so this bound also counts a freeze.
const MAX_HEARTBEAT_GAP: Duration = Duration::from_millis(900);
/// Refusals of the registration that last this long cannot come from the last heartbeats of a stopped process.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);

/// A period of this length in which all heartbeats were lost is remembered for the second duration.
const MIN_LOSS_DURATION: Duration = Duration::from_millis(100);
const LOSS_RETENTION: Duration = Duration::from_secs(8);

/// A proposal whose outcome is unknown.
pub(crate) struct OpenProposal {
    pub proposal: Proposal,
    pub opened_at: RunTime,
    /// `None` until a manager or a forwarder has answered after `opened_at`.
    sent_at: Option<RunTime>,
}

struct AdminRequest {
    body: String,
    opened_at: RunTime,
    sent_at: Option<RunTime>,
}

#[derive(Default)]
pub(crate) struct ManagerLink {
    /// The manager that last answered a heartbeat.
    leader: Option<Address>,
    /// Managers that the settings do not list.
    pub learned_addresses: Vec<Address>,
    /// Further managers that a rebuild has named. It may yet be refused.
    pub proposed_addresses: Vec<Address>,
    /// The leader has asked that all managers receive every message.
    pub needs_broadcast: bool,
    /// The round trips of heartbeats.
    pub window: LatencyWindow,
    /// The wall clock of `leader`.
    pub wall_clock: RemoteClock,
    pub relay: ProposalRelay,

    lost_at: Option<RunTime>,
    heartbeat_sent_at: Option<RunTime>,
    heartbeat_deadline: Instant,
    /// When a manager first answered that the store runs at another address.
    refused_since: Option<RunTime>,
    needs_contact: bool,
    /// A proposal waits for the next answer.
    needs_answer: bool,
    answered_at: RunTime,
    needs_report: bool,
    reported_at: RunTime,
    /// `reported_at` on the monotonic clock. Requests also arrive while the run clock stands still.
    sampled_at: Instant,
    proposals: Vec<Proposal>,
    has_retransmission: bool,
    admin_requests: BTreeMap<u64, AdminRequest>,
}

fn strip_port(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// Returns `count` per second of `interval`. Truncation would hide up to a tenth of the load of small partitions.
pub(crate) fn compute_rate(interval: Duration, count: u64) -> u32 {
    let milliseconds = interval.as_millis().max(1);
    u32::try_from((u128::from(count) * 1000 + milliseconds / 2) / milliseconds).unwrap_or(u32::MAX)
}

impl ManagerLink {
    /// Returns the interval between attempts of something that has been unanswered for `age`. Retries within a round
    /// trip would add to the load of a leader that is slow because all servers need it.
    fn compute_retry_interval(&self, age: Duration) -> Duration {
        (age / 16)
            .max(self.window.get_latest().unwrap_or_default() * 2)
            .clamp(RETRY_INTERVAL, MAX_RETRY_INTERVAL)
    }

    /// Returns whether a proposal has waited for this answer.
    pub fn record_answer(&mut self, leader: Address, round_trip: Duration, now: RunTime) -> bool {
        let is_same_leader = self.leader.as_ref() == Some(&leader);
        (self.leader, self.answered_at) = (Some(leader), now);
        // After a stall, the first answer is that to the oldest heartbeat. An election loses heartbeats on a working link.
        if is_same_leader && self.window.get_pending_duration(now) >= round_trip + MIN_LOSS_DURATION {
            self.lost_at = Some(now);
        }
        self.window.record_sample(round_trip, now);
        self.window.pending_since = None;
        std::mem::take(&mut self.needs_answer)
    }

    pub fn has_recent_loss(&self, now: RunTime) -> bool {
        self.lost_at.is_some_and(|time| now - time <= LOSS_RETENTION)
    }

    /// Records that the store runs at another address, and returns whether that has lasted [`REFUSAL_TIMEOUT`].
    pub fn record_refusal(&mut self, now: RunTime) -> bool {
        now - *self.refused_since.get_or_insert(now) >= REFUSAL_TIMEOUT
    }

    /// Records the `addresses` of the managers that the leader has named.
    pub fn learn_addresses(&mut self, mut addresses: Vec<Address>, settings: &ReplicationSettings) {
        addresses.retain(|address| !settings.managers.contains(address));
        (self.learned_addresses, self.proposed_addresses) = (addresses, Vec::new());
    }

    /// Returns whether the host part of the leader's address differs from that of all `addresses`.
    pub fn is_leader_apart_from(&self, addresses: &[&Address]) -> bool {
        (self.leader.as_ref())
            .is_some_and(|leader| addresses.iter().all(|address| strip_port(address) != strip_port(leader)))
    }

    /// Brings the next heartbeat forward.
    pub fn request_contact(&mut self) {
        self.needs_contact = true;
    }

    /// Adds a report to the next heartbeat.
    pub fn request_report(&mut self) {
        self.needs_report = true;
    }

    /// Returns whether a heartbeat is due and, if so, whether it carries a report.
    pub fn poll_heartbeat(&mut self, clock: &Clock, settings: &ReplicationSettings) -> Option<bool> {
        let now = clock.run_time;
        let interval = match self.window.pending_since {
            _ if !self.needs_contact => settings.heartbeat_interval,
            Some(since) => self.compute_retry_interval(now - since),
            None if self.needs_answer => Duration::ZERO,
            None => self.compute_retry_interval(Duration::ZERO),
        };
        if self.heartbeat_sent_at.is_some_and(|sent_at| now - sent_at < interval)
            && clock.now < self.heartbeat_deadline
        {
            return None;
        }
        self.heartbeat_sent_at = Some(now);
        self.heartbeat_deadline = clock.now + MAX_HEARTBEAT_GAP;
        self.window.pending_since.get_or_insert(now);
        self.needs_contact = false;
        Some(std::mem::take(&mut self.needs_report) || now - self.reported_at >= REPORT_INTERVAL)
    }

    /// Returns the time since the previous report.
    pub fn record_report(&mut self, clock: &Clock) -> Duration {
        self.reported_at = clock.run_time;
        clock.now - std::mem::replace(&mut self.sampled_at, clock.now)
    }

    /// Sends `proposal` now or, if it `needs_answer`, once a manager or a forwarder has answered.
    pub fn open_proposal(&mut self, proposal: Proposal, needs_answer: bool, now: RunTime) -> OpenProposal {
        let mut open = OpenProposal { proposal, opened_at: now, sent_at: None };
        match needs_answer {
            true => self.repeat_proposal(&mut open, now),
            false => self.queue_proposal(&mut open, now),
        }
        open
    }

    pub fn repeat_proposal(&mut self, open: &mut OpenProposal, now: RunTime) {
        match open.sent_at {
            None if self.answered_at < open.opened_at && !self.relay.has_offer_since(open.opened_at) => {
                (self.needs_contact, self.needs_answer) = (true, true)
            }
            None => self.queue_proposal(open, now),
            Some(sent_at) if now - sent_at >= self.compute_retry_interval(now - open.opened_at) => {
                // The heartbeats show whether a manager answers at all.
                (self.needs_contact, self.has_retransmission) = (true, true);
                self.queue_proposal(open, now);
            }
            Some(_) => {}
        }
    }

    fn queue_proposal(&mut self, open: &mut OpenProposal, now: RunTime) {
        open.sent_at = Some(now);
        self.proposals.push(open.proposal.clone());
    }

    pub fn add_admin_request(&mut self, request_id: u64, body: String, now: RunTime) {
        self.admin_requests.insert(request_id, AdminRequest { body, opened_at: now, sent_at: None });
    }

    /// Returns whether the request was open.
    pub fn finish_admin_request(&mut self, request_id: u64) -> bool {
        self.admin_requests.remove(&request_id).is_some()
    }

    pub fn take_expired_admin_requests(&mut self, now: RunTime) -> Vec<u64> {
        let expired =
            self.admin_requests.extract_if(.., |_, request| now - request.opened_at > ADMIN_TIMEOUT);
        expired.map(|(request_id, _)| request_id).collect()
    }

    /// Returns the requests that are due, each with whether it goes to all managers.
    pub fn take_requests(&mut self, now: RunTime) -> Vec<(ManagerRequest, bool)> {
        let mut requests = Vec::new();
        if !self.proposals.is_empty() {
            let is_broadcast = std::mem::take(&mut self.has_retransmission);
            requests.push((ManagerRequest::Propose(std::mem::take(&mut self.proposals)), is_broadcast));
        }
        for (&request_id, request) in &mut self.admin_requests {
            if request.sent_at.is_none_or(|sent_at| now - sent_at >= MAX_RETRY_INTERVAL) {
                let is_broadcast = request.sent_at.replace(now).is_some();
                requests
                    .push((ManagerRequest::Admin { request_id, body: request.body.clone() }, is_broadcast));
            }
        }
        requests
    }

    /// Sends to the leader, and also to all other managers if `is_broadcast` or the leader is late.
    pub fn send_message(
        &self,
        host: &mut dyn Host,
        message: &ToManager,
        is_broadcast: bool,
        managers: &[Address],
        now: RunTime,
    ) {
        let frame = encode_frame(FrameKind::ToManager, message);
        let is_late = self
            .window
            .pending_since
            .is_some_and(|since| now - since >= self.compute_retry_interval(Duration::ZERO));
        if let Some(leader) = &self.leader {
            host.send_frame(leader, FrameLane::Control, &frame);
        }
        if is_broadcast || is_late || self.needs_broadcast || self.leader.is_none() {
            for address in managers
                .iter()
                .chain(&self.learned_addresses)
                .chain(&self.proposed_addresses)
                .filter(|&address| Some(address) != self.leader.as_ref())
            {
                host.send_frame(address, FrameLane::Control, &frame);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slightly_late_report_does_not_lower_a_small_rate() {
        assert_eq!(compute_rate(Duration::from_millis(1_005), 9), 9);
    }

    #[test]
    fn server_that_needs_a_slow_leader_sends_it_fewer_heartbeats() {
        let settings = ReplicationSettings::new(Default::default(), Vec::new());
        for (round_trip_ms, expected_counts) in [(1, (16, 31)), (50, (4, 10)), (900, (2, 5))] {
            let (mut link, mut clock, start) = (ManagerLink::default(), Clock::default(), RunTime::default());
            link.record_answer(Address::new(), Duration::from_millis(round_trip_ms), start);
            let is_heartbeat_due = |&elapsed_ms: &u64| {
                link.request_contact();
                clock.run_time = start + Duration::from_millis(elapsed_ms);
                link.poll_heartbeat(&clock, &settings).is_some()
            };
            // After 400 ms without an answer, the age lengthens the interval too.
            let send_times_ms: Vec<u64> = (0..1_000).filter(is_heartbeat_due).collect();
            assert_eq!(
                (send_times_ms.partition_point(|&time| time < 400), send_times_ms.len()),
                expected_counts
            );
        }
    }
}
