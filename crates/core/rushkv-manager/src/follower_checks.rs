//! The checks of the links that the followers would need after the stop of the leader.
//!
//! Servers normally send only to the leader. A status request makes them send to all managers, until each follower has
//! heard as many servers as work.

use std::collections::BTreeMap;

use rushkv_types::{Duration, Instant};

use crate::consensus::Consensus;
use crate::link_checks::LINK_CHECK_TIMEOUT;
use crate::liveness::Liveness;
use crate::state::ManagerId;

/// An update scans all stores, so it does not run in every turn.
const UPDATE_INTERVAL: Duration = Duration::from_millis(20);

/// What the latest hello of a follower says about its links.
pub struct FollowerLinks<'a> {
    pub id: ManagerId,
    pub address: &'a str,
    pub server_count: usize,
    pub linked_managers: &'a [ManagerId],
}

impl FollowerLinks<'_> {
    fn lacks_link(&self, other: &Self) -> bool {
        !self.linked_managers.contains(&other.id)
    }
}

/// The checks of one leader.
#[derive(Default)]
pub struct FollowerChecks {
    /// The start time of each check that has not passed. An overdue check continues, so its warning ends with the failure.
    start_times: BTreeMap<ManagerId, Instant>,
    working_server_count: usize,
    next_update_at: Instant,
}

impl FollowerChecks {
    /// Starts a check of each follower that has none in progress.
    pub fn start_checks(&mut self, consensus: &Consensus, now: Instant) {
        for follower in consensus.list_follower_links(now) {
            self.start_times.entry(follower.id).or_insert(now);
        }
    }

    /// Ends the checks of the followers that have heard enough servers, or are down.
    pub fn update_checks(&mut self, consensus: &Consensus, liveness: &Liveness, now: Instant) {
        if self.start_times.is_empty() || now < self.next_update_at {
            return;
        }
        self.next_update_at = now + UPDATE_INTERVAL;
        let map = &consensus.get_state().map;
        let members = map.stores.values().map(|record| record.member);
        self.working_server_count =
            members.filter(|member| map.is_current(*member) && liveness.is_working(*member, now)).count();
        let followers = consensus.list_follower_links(now);
        self.start_times.retain(|id, _| {
            followers
                .iter()
                .any(|follower| follower.id == *id && follower.server_count < self.working_server_count)
        });
    }

    /// Returns whether the servers must send to all managers.
    pub fn needs_broadcast(&self) -> bool {
        !self.start_times.is_empty()
    }

    /// Returns whether a check that had started by `time` has neither passed nor timed out.
    pub fn has_pending_check(&self, time: Instant, now: Instant) -> bool {
        self.start_times
            .values()
            .any(|&start_time| start_time <= time && now - start_time < LINK_CHECK_TIMEOUT)
    }

    /// Returns a warning for each pair of followers without a link, and for each follower whose check has timed out.
    pub fn list_warnings(&self, consensus: &Consensus, now: Instant) -> Vec<String> {
        let followers = consensus.list_follower_links(now);
        let mut causes = Vec::new();
        for (index, follower) in followers.iter().enumerate() {
            let FollowerLinks { id, address, server_count, .. } = follower;
            for other in &followers[index + 1..] {
                if follower.lacks_link(other) || other.lacks_link(follower) {
                    causes.push(format!("managers {address} and {} do not reach each other", other.address));
                }
            }
            if self.start_times.get(id).is_some_and(|&start_time| now - start_time >= LINK_CHECK_TIMEOUT) {
                let expected_count = self.working_server_count;
                causes
                    .push(format!("manager {address} hears only {server_count} of {expected_count} servers"));
            }
        }
        causes.into_iter().map(|cause| format!("{cause}; repair the network, and stop no manager")).collect()
    }
}
