//! The administrative requests that depend on which managers are running.
//!
//! A hello stays valid for 500 ms, which is longer than a script needs to stop one manager and ask whether it may stop
//! the next. These requests therefore wait until every manager has answered after their arrival, or its hello expires.

use rushkv_types::Instant;
use rushkv_types::control::{ManagerRequest, ToManager};
use rushkv_types::driver::Host;

use super::{AdminRequest, ManagerStatus, parse_request};
use crate::consensus::Consensus;
use crate::state::{ClusterState, ManagerChange, iter_voters};

/// Further requests are dropped, and retransmitted by their servers.
const MAX_HELD_REQUEST_COUNT: usize = 16;
/// The smallest group that tolerates a failure.
const MIN_VOTER_COUNT: u32 = 3;

/// The requests that wait for the hellos of the other managers.
#[derive(Default)]
pub struct ManagerProbe {
    /// The request id, the time of arrival and the message, oldest first.
    requests: Vec<(u64, Instant, ToManager)>,
}

impl ManagerProbe {
    /// Holds `message` if its answer describes the managers, and otherwise returns it.
    pub fn hold_request(
        &mut self,
        host: &mut dyn Host,
        consensus: &Consensus,
        message: ToManager,
        now: Instant,
    ) -> Option<ToManager> {
        let ManagerRequest::Admin { request_id, ref body } = message.request else { return Some(message) };
        if !matches!(parse_request(body), Ok(AdminRequest::Status | AdminRequest::Remove { .. })) {
            return Some(message);
        }
        if self.requests.len() < MAX_HELD_REQUEST_COUNT
            && self.requests.iter().all(|held| held.0 != request_id)
        {
            self.requests.push((request_id, now, message));
            consensus.request_hellos(host);
        }
        None
    }

    /// Returns the requests that every running manager has answered.
    pub fn take_ready_requests(&mut self, consensus: &Consensus, now: Instant) -> Vec<ToManager> {
        let ready =
            self.requests.extract_if(.., |(_, arrived_at, _)| !consensus.has_hello_before(*arrived_at, now));
        ready.map(|(_, _, message)| message).collect()
    }
}

/// Returns whether the group has its minimum size, and no manager is still joining it.
pub fn is_group_complete(state: &ClusterState, managers: &[ManagerStatus]) -> bool {
    iter_voters(&state.managers).count() >= get_min_voter_count(state)
        && managers.iter().all(|manager| manager.state != "learner")
}

/// Returns the change that removes the manager at `address`, unless that is unsafe.
pub fn plan_manager_removal(
    state: &ClusterState,
    managers: &[ManagerStatus],
    address: &str,
) -> Result<ManagerChange, String> {
    let is_down = managers.iter().any(|manager| manager.address == address && manager.state == "down");
    let (&id, _) = (state.managers.iter().find(|(_, record)| record.address == address).filter(|_| is_down))
        .ok_or_else(|| format!("manager {address} is up; stop it first"))?;
    let remaining_count = iter_voters(&state.managers).filter(|voter| *voter != id).count();
    if state.managers[&id].is_voter && remaining_count < get_min_voter_count(state) {
        return Err(format!(
            "removing manager {address} would leave {remaining_count} voters; start its replacement first, and wait \
             until `rushkv admin status` shows that one as a follower"
        ));
    }
    Ok(ManagerChange::Remove(id))
}

fn get_min_voter_count(state: &ClusterState) -> usize {
    state.initial_size.manager_count.min(MIN_VOTER_COUNT) as usize
}
