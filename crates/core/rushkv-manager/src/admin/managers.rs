//! The administrative requests that depend on which managers are running.
//!
//! A hello stays valid for 500 ms, which is longer than a script needs to stop one manager and ask whether it may stop
//! the next. These requests therefore wait until every manager has answered after their arrival, or its hello expires.
//! Each answer must also follow a frame from every manager that it lists as linked.
//! They wait likewise for a heartbeat and a link check of every server, and for every manager's disk to sync a new entry.

use rushkv_types::control::{ManagerRequest, ToManager};
use rushkv_types::driver::Host;
use rushkv_types::{Duration, FeatureVersion, Instant};

use super::{AdminReply, AdminRequest, ManagerStatus, parse_request};
use crate::consensus::Consensus;
use crate::leader::Leader;
use crate::link_checks::LINK_CHECK_TIMEOUT;
use crate::state::{ClusterState, ManagerChange, iter_voters};

/// Further requests are dropped, and retransmitted by their servers.
const MAX_HELD_REQUEST_COUNT: usize = 16;
/// The first hellos of two followers cross, so only later ones show the link between them.
const HELLO_REQUEST_INTERVAL: Duration = Duration::from_millis(20);
/// The smallest group that tolerates a failure.
const MIN_VOTER_COUNT: u32 = 3;

struct HeldRequest {
    request_id: u64,
    arrived_at: Instant,
    /// The index of the entry that tests the managers' disks.
    probe_index: u64,
    link_check_id: u64,
    message: ToManager,
}

/// The requests that wait for signs of life of all nodes.
#[derive(Default)]
pub struct ManagerProbe {
    /// Oldest first.
    requests: Vec<HeldRequest>,
    next_hello_request_at: Instant,
}

impl ManagerProbe {
    /// Holds `message` if its answer describes the managers, and otherwise returns it.
    pub fn hold_request(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        leader: &mut Leader,
        message: ToManager,
        now: Instant,
    ) -> Option<ToManager> {
        let ManagerRequest::Admin { request_id, ref body } = message.request else { return Some(message) };
        if !matches!(parse_request(body), Ok(AdminRequest::Status | AdminRequest::Remove { .. })) {
            return Some(message);
        }
        if self.requests.len() < MAX_HELD_REQUEST_COUNT
            && self.requests.iter().all(|held| held.request_id != request_id)
        {
            let probe_index = consensus.probe_disks(host);
            let link_check_id = leader.liveness.link_checks.start_check();
            leader.follower_checks.start_checks(consensus, now);
            self.requests.push(HeldRequest {
                request_id,
                arrived_at: now,
                probe_index,
                link_check_id,
                message,
            });
            self.next_hello_request_at = now;
        }
        None
    }

    /// Asks the managers for hellos while a request waits for them.
    pub fn request_hellos(&mut self, host: &mut dyn Host, consensus: &Consensus, now: Instant) {
        if now >= self.next_hello_request_at
            && self.requests.last().is_some_and(|request| consensus.has_hello_before(request.arrived_at, now))
        {
            self.next_hello_request_at = now + HELLO_REQUEST_INTERVAL;
            consensus.request_hellos(host);
        }
    }

    /// Returns the requests that every running node has answered.
    pub fn take_ready_requests(
        &mut self,
        consensus: &Consensus,
        leader: &mut Leader,
        now: Instant,
    ) -> Vec<ToManager> {
        let map = &consensus.get_state().map;
        let ready = self.requests.extract_if(.., |request| {
            let has_timed_out = now - request.arrived_at >= LINK_CHECK_TIMEOUT;
            !consensus.has_hello_before(request.arrived_at, now)
                && !consensus.has_unsynced_voter(request.probe_index, now)
                && !leader.liveness.has_heartbeat_before(map, request.arrived_at, now)
                && leader.liveness.poll_link_check(map, request.link_check_id, has_timed_out, now)
                && !leader.follower_checks.has_pending_check(request.arrived_at, now)
        });
        ready.map(|request| request.message).collect()
    }
}

/// Returns whether the group has its minimum size, and no manager is still joining it or stalled.
pub fn is_group_complete(state: &ClusterState, managers: &[ManagerStatus]) -> bool {
    iter_voters(&state.managers).count() >= get_min_voter_count(state)
        && managers.iter().all(|manager| !matches!(&*manager.state, "learner" | "stalled"))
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
    if state.managers[&id].is_voter {
        check_former_majority(remaining_count, managers)
            .map_err(|cause| format!("manager {address} was not removed, because {cause}"))?;
        if state.get_feature_version() >= FeatureVersion::V1 {
            return Ok(ManagerChange::AnnounceRemoval(id));
        }
    }
    Ok(ManagerChange::Remove(id))
}

/// Answers the request to remove the manager at `address`, once that has taken effect.
pub fn confirm_manager_removal(
    state: &ClusterState,
    managers: &[ManagerStatus],
    address: &str,
) -> Result<AdminReply, String> {
    check_former_majority(iter_voters(&state.managers).count(), managers).map_err(|cause| {
        format!("the removal of manager {address} is not complete, because {cause}. Keep it stopped, and repeat the command")
    })?;
    Ok(AdminReply::Done { message: "the manager is removed".to_owned() })
}

/// Fails unless the managers that store entries are also a majority of the `remaining_count` voters and the removed one.
/// Otherwise the removed manager and one that lacks its removal could vouch for an old disk.
fn check_former_majority(remaining_count: usize, managers: &[ManagerStatus]) -> Result<(), String> {
    let required_count = remaining_count.min(remaining_count.div_ceil(2) + 1);
    match managers.iter().filter(|manager| matches!(&*manager.state, "leader" | "follower")).count() {
        count if count >= required_count => Ok(()),
        count => Err(format!(
            "{count} of the other managers work and {required_count} are needed; see `rushkv admin status`"
        )),
    }
}

/// Says why a leader refuses a rebuild. It keeps its role for a few seconds after its followers' disks stall.
pub fn describe_rebuild_refusal(managers: &[ManagerStatus]) -> String {
    let stalled = managers.iter().filter(|manager| manager.state == "stalled");
    let advice: String =
        stalled.map(|manager| format!("; {}", describe_stalled_disk(&manager.address))).collect();
    format!("the managers have a leader; nothing was changed{advice}")
}

/// Says how to rebuild the state although the manager at `address` cannot write.
pub fn describe_stalled_disk(address: &str) -> String {
    format!("the disk of manager {address} is stalled, so repair or stop it, and run the command again")
}

fn get_min_voter_count(state: &ClusterState) -> usize {
    state.initial_size.manager_count.min(MIN_VOTER_COUNT) as usize
}
