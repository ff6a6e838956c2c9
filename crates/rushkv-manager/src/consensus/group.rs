//! The life cycle of the manager group: creation, joining, replacement and the operator's override.
//!
//! A group always starts with one voter. Every other manager announces that it is empty, is added as a
//! learner under a new id, and is promoted when it has caught up. Its predecessor at the same address is
//! removed first.

use std::collections::BTreeSet;

use raft::StateRole;
use rushkv_types::driver::Host;
use rushkv_types::{Address, ClusterId, Duration, Instant};

use super::peers::Announcement;
use super::storage::{Image, LogPoint, decode_command};
use super::verification::{Answer, Verification};
use super::wire::{Body, Hello};
use super::{Consensus, QUARANTINE_TICKS, build_empty_image, get_tick};
use crate::admin::{AdminReply, ManagerStatus};
use crate::state::{ClusterState, Command, Effects, GroupId, InitialSize, ManagerChange, ManagerId};

const MAX_MANAGER_COUNT: usize = 15;

/// A leader with a bad reach lets the others campaign for this many election timeouts. It may have the only log that
/// can win, so it cannot abstain for good.
const ABSTENTION_TIMEOUT_COUNT: u32 = 6;

/// The interval between hellos while no manager waits for one.
const IDLE_HELLO_TICKS: u32 = 5;

impl Consensus {
    /// Returns whether this manager is the one that creates the group.
    pub fn is_founder(&self) -> bool {
        self.settings.managers.iter().all(|address| *address >= self.settings.address)
    }

    /// Returns whether any manager that answers has state.
    pub fn has_peer_with_state(&self, now: Instant) -> bool {
        self.peers.iter_announcements(now).any(|(_, peer)| peer.group.is_some())
    }

    /// Creates the group if all managers have confirmed that they are empty. Otherwise returns what it
    /// waits for.
    pub fn create_group(
        &mut self,
        partition_count: u32,
        server_count: u32,
        now: Instant,
    ) -> Result<(), String> {
        assert!(self.get_state().group.is_none(), "the group exists");
        let others = self.list_configured_addresses();
        let quarantine_end = self.get_quarantine_end();
        let is_confirmed = |address: &&Address| {
            let announcement = self.peers.find_announcement(address, now);
            announcement.is_some_and(|peer| peer.group.is_none() && peer.not_before >= quarantine_end)
        };
        if now < quarantine_end {
            return Err("the managers are starting".to_owned());
        }
        if let Some(address) = others.iter().find(|address| !is_confirmed(address)) {
            return Err(format!("waiting for manager {address}"));
        }
        if !self.is_founder() {
            return Err("waiting for the first manager to create the cluster".to_owned());
        }
        let size = InitialSize { partition_count, server_count, manager_count: others.len() as u32 + 1 };
        let (cluster, id) = (ClusterId(self.random.draw_u64()), self.random.draw_u64() | 1);
        tracing::info!(%cluster, "created the cluster");
        let state = ClusterState::create_cluster(cluster, size, id, self.settings.address.clone());
        self.lead_new_group(id, LogPoint { term: 1, index: 1 }, state);
        Ok(())
    }

    /// Returns the answering manager with the most recent log, unless that is this one.
    pub fn find_more_recent_manager(&self, now: Instant) -> Option<&Address> {
        let own_rank =
            (self.get_state().group.map(|group| group.generation), self.get_last_entry(), self.node.raft.id);
        let ranks = self.peers.iter_announcements(now).map(|(address, peer)| {
            ((peer.group.map(|group| group.generation), peer.hello.last_entry, peer.id), address)
        });
        ranks.max().filter(|(rank, _)| *rank > own_rank).map(|(_, address)| address)
    }

    /// Returns how long this manager has known no leader, or zero if another manager knows one.
    pub fn get_leaderless_duration(&self, now: Instant) -> Duration {
        let has_leader = self.peers.iter_announcements(now).any(|(_, peer)| peer.hello.has_leader);
        if has_leader || self.started_at.is_none() { Duration::ZERO } else { now - self.leader_seen_at }
    }

    /// Starts a new generation of the group from this manager's whole log. `seen_revision` is the highest
    /// map revision that a server has reported. The reply to `request_id` is kept in the new state.
    pub fn rebuild_group(&mut self, request_id: u64, seen_revision: u64) -> Result<(), String> {
        let mut state = ClusterState::clone(self.get_state());
        for entry in self.node.store().get_unapplied_entries() {
            if let Some((time, command)) = decode_command(entry)? {
                state.apply_command(time, command, &mut Effects::default());
            }
        }
        let address = self.settings.address.clone();
        let mut message = format!("manager {address} rebuilt the manager group; running managers rejoin it");
        if seen_revision > state.map.revision {
            message += ". Some configuration changes were lost: restart every server";
        }
        tracing::warn!("{message}");
        let id = self.random.draw_u64() | 1;
        state.rebuild_group(id, address, seen_revision);
        state.events.record_event(format!("operator: {message}"), None, &mut Effects::default());
        state.store_admin_reply(request_id, &AdminReply::Done { message });
        let point = LogPoint { term: self.node.raft.term + 1, index: self.get_last_entry().index + 1 };
        self.lead_new_group(id, point, state);
        Ok(())
    }

    /// Fails if a majority of the configured managers belongs to another cluster than this manager's disk.
    pub fn check_cluster(&self, now: Instant) -> Result<(), String> {
        let Some(GroupId { cluster, .. }) = self.get_state().group else { return Ok(()) };
        let peers = self
            .peers
            .iter_announcements(now)
            .filter(|(address, _)| self.settings.managers.contains(address));
        let mut foreign_groups =
            peers.filter_map(|(_, peer)| peer.group).filter(|group| group.cluster != cluster);
        match foreign_groups.nth(self.settings.managers.len() / 2) {
            Some(group) => Err(format!(
                "the data directory belongs to cluster {cluster}, but most of --managers serve cluster {}",
                group.cluster
            )),
            None => Ok(()),
        }
    }

    /// Describes each member of the group.
    pub fn describe_managers(&self, now: Instant) -> Vec<ManagerStatus> {
        let members = self.get_state().managers.iter();
        let mut statuses: Vec<_> = members
            .map(|(id, record)| {
                let state = match self.peers.find_announcement(&record.address, now) {
                    _ if *id == self.node.raft.id => "leader",
                    None => "down",
                    Some(peer) if !record.is_voter || peer.id != *id => "learner",
                    Some(peer) if !peer.hello.is_verified => "unverified",
                    Some(_) => "follower",
                };
                ManagerStatus { address: record.address.clone(), state: state.to_owned() }
            })
            .collect();
        statuses.sort_by(|left, right| left.address.cmp(&right.address));
        statuses
    }

    /// Forwards a server's frame if the leader joined at an address that servers were not started with.
    pub fn forward_to_leader(&self, host: &mut dyn Host, frame: &[u8]) {
        if let Some(leader) = self.get_state().managers.get(&self.node.raft.leader_id)
            && leader.address != self.settings.address
            && !self.settings.managers.contains(&leader.address)
        {
            self.forward_frame(host, &leader.address, frame);
        }
    }

    /// Forwards a server's frame to the manager at `address`.
    pub fn forward_frame(&self, host: &mut dyn Host, address: &str, frame: &[u8]) {
        self.send_body(host, address, Body::Forward(frame.to_vec()));
    }

    /// Starts to pass the leadership on, and returns whether there is a successor.
    pub fn transfer_leadership(&mut self, now: Instant) -> bool {
        let successor = self.choose_successor(now).filter(|_| self.node.raft.state == StateRole::Leader);
        successor.inspect(|id| self.node.transfer_leader(*id)).is_some()
    }

    /// Passes the leadership to a manager that hears the servers much better, or would commit much sooner. If that
    /// has failed in this term, it steps down.
    pub fn transfer_to_reachable_manager(&mut self, host: &mut dyn Host, now: Instant) -> bool {
        // The margin is the interval between hellos, which is the error of a round trip.
        let margin = get_tick(&self.settings) * IDLE_HELLO_TICKS;
        let round_trip = self.measure_quorum_round_trip(now);
        let successors = self.iter_successors(now).filter(|peer| {
            peer.hello.reach.is_better_than(self.reach)
                || peer.hello.quorum_round_trip.is_some_and(|other| Some(other + margin) < round_trip)
        });
        let successor = successors.max_by_key(|peer| peer.hello.reach).map(|peer| peer.id);
        let Some(id) = successor.filter(|_| self.node.raft.state == StateRole::Leader) else {
            return false;
        };
        host.count_event("manager_leader_cut_off_from_servers");
        self.next_campaign_at = now + self.settings.election_timeout * ABSTENTION_TIMEOUT_COUNT;
        // A transfer needs several messages to arrive in time, which a lossy link may never allow.
        let term = self.node.raft.term;
        if std::mem::replace(&mut self.transfer_term, term) == term {
            self.node.raft.become_follower(term, raft::INVALID_ID);
        } else {
            self.node.transfer_leader(id);
        }
        true
    }

    fn measure_quorum_round_trip(&self, now: Instant) -> Option<Duration> {
        let voter_count = self.get_state().managers.values().filter(|record| record.is_voter).count();
        let mut round_trips: Vec<_> = self.iter_successors(now).map(|peer| peer.round_trip).collect();
        round_trips.sort_unstable();
        round_trips.get((voter_count / 2).checked_sub(1)?).copied()
    }

    /// Returns the running voter with the longest known log.
    pub(super) fn choose_successor(&self, now: Instant) -> Option<ManagerId> {
        let get_matched_index = |id| self.node.raft.prs().get(id).map(|progress| progress.matched);
        let best = self.iter_successors(now).max_by_key(|peer| (get_matched_index(peer.id), peer.not_before));
        best.map(|peer| peer.id)
    }

    fn iter_successors(&self, now: Instant) -> impl Iterator<Item = &Announcement> {
        let is_voter = |id| self.get_state().managers.get(id).is_some_and(|record| record.is_voter);
        let peers = self.peers.iter_announcements(now).map(|(_, peer)| peer);
        peers.filter(move |peer| peer.hello.is_verified && is_voter(&peer.id))
    }

    pub(super) fn send_hellos(&mut self, host: &mut dyn Host, now: Instant) {
        let is_awaited = !self.verification.is_verified()
            || !self.get_state().is_formed
            || self.peers.iter_announcements(now).any(|(_, peer)| !peer.hello.is_verified);
        self.next_hello_at = now + get_tick(&self.settings) * if is_awaited { 1 } else { IDLE_HELLO_TICKS };
        let raft = &self.node.raft;
        let hello = Hello {
            term: self.durable_term,
            last_entry: self.get_last_entry(),
            is_leader: raft.state == StateRole::Leader && raft.term == self.durable_term,
            has_leader: raft.leader_id != raft::INVALID_ID,
            is_verified: self.verification.is_verified(),
            fence_term: match self.verification {
                Verification::Pending { fence_term, .. } => fence_term,
                Verification::Verified { .. } => 0,
            },
            reach: self.reach,
            applied_index: self.get_applied_index(),
            members: self.get_state().managers.clone(),
            quorum_round_trip: self.measure_quorum_round_trip(now),
        };
        let mut addresses = self.list_configured_addresses();
        addresses.extend(self.get_state().managers.values().map(|record| record.address.clone()));
        addresses.extend(self.peers.list_recent_addresses(now));
        addresses.remove(&self.settings.address);
        for address in &addresses {
            self.send_body(host, address, Body::Hello(hello.clone()));
        }
    }

    pub(super) fn handle_hello(
        &mut self,
        host: &mut dyn Host,
        group: Option<GroupId>,
        hello: &Hello,
        now: Instant,
    ) {
        let (Some(own_group), Some(group)) = (self.get_state().group, group) else { return };
        if group.cluster != own_group.cluster || group.generation < own_group.generation {
            return;
        }
        let is_removed = hello.applied_index >= self.get_applied_index()
            && !hello.members.contains_key(&self.node.raft.id);
        // A rebuilt group counts once it has a leader, because it is durable then.
        let is_obsolete = if group == own_group { is_removed } else { hello.is_leader };
        if is_obsolete {
            tracing::warn!("this manager is no longer a member; discarding its state to rejoin");
            host.count_event("manager_state_discarded");
            let image = build_empty_image(&mut self.random);
            self.replace_image(image);
            self.next_hello_at = now;
            return;
        }
        let raft = &mut self.node.raft;
        if group == own_group && hello.fence_term > raft.term && raft.leader_id == raft::INVALID_ID {
            host.count_event("manager_fence_term_adopted");
            raft.become_follower(hello.fence_term, raft::INVALID_ID);
        }
    }

    pub(super) fn update_verification(&mut self, host: &mut dyn Host, now: Instant) {
        let quarantine_end = self.get_quarantine_end();
        if now < quarantine_end || self.verification.permits_vote(u64::MAX, self.get_last_entry()) {
            return;
        }
        let state = self.node.store().state.as_ref();
        // An old disk has an old member list, so the most recent list that any manager has applied counts.
        let peers = self.peers.iter_announcements(now).filter(|(_, peer)| peer.group == state.group);
        let lists = peers.map(|(_, peer)| (peer.hello.applied_index, &peer.hello.members));
        let own_list = (self.get_applied_index(), &state.managers);
        let (_, members) = lists.fold(own_list, |best, list| if list.0 > best.0 { list } else { best });
        // An image from the time of creation does not list the managers that joined afterwards.
        let mut addresses = if state.is_formed { BTreeSet::new() } else { self.list_configured_addresses() };
        addresses.extend(members.values().map(|record| record.address.clone()));
        addresses.remove(&self.settings.address);
        let get_answer = |address: &Address| match self.peers.find_announcement(address, now) {
            Some(peer) if peer.not_before < quarantine_end => Answer::Silent,
            Some(peer) if peer.group.is_some() && peer.group != state.group => Answer::Silent,
            Some(peer) if members.get(&peer.id).is_some_and(|record| record.is_voter) => {
                Answer::Present(&peer.hello)
            }
            Some(_) => Answer::Gone,
            None => Answer::Silent,
        };
        let answers: Vec<_> = addresses.iter().map(get_answer).collect();
        if self.node.store().is_damaged && !answers.iter().any(|answer| matches!(answer, Answer::Present(_)))
        {
            return;
        }
        let was_verified = self.verification.is_verified();
        self.verification.process_answers(&answers, now);
        if let Verification::Verified { voted_term, .. } = self.verification
            && !was_verified
        {
            tracing::info!("compared the log with the other managers; taking part in Raft again");
            host.count_event(if self.is_voting() {
                "manager_verified_current"
            } else {
                "manager_verified_behind"
            });
            self.node.mut_store().is_damaged = false;
            if voted_term > self.node.raft.term {
                self.node.raft.become_follower(voted_term, raft::INVALID_ID);
            }
        }
    }

    /// Proposes the next membership change, if one is needed.
    pub(super) fn maintain_group(&mut self, host: &mut dyn Host, now: Instant) {
        let members = &self.get_state().managers;
        let raft = &self.node.raft;
        let change = self.peers.iter_announcements(now).find_map(|(address, peer)| {
            let predecessor =
                members.iter().find(|(_, record)| record.address == *address).map(|(id, _)| *id);
            match (members.get(&peer.id), predecessor) {
                (Some(record), _) => {
                    let has_caught_up = raft.prs().get(peer.id)?.matched >= raft.raft_log.committed;
                    (!record.is_voter && has_caught_up).then_some(ManagerChange::Promote(peer.id))
                }
                (None, _) if peer.group.is_some() => None,
                (None, Some(id)) => (id != raft.id).then_some(ManagerChange::Remove(id)),
                (None, None) => (members.len() < MAX_MANAGER_COUNT)
                    .then(|| ManagerChange::AddLearner(peer.id, address.clone())),
            }
        });
        if let Some(change) = change {
            self.propose_command(host, &Command::ChangeManagers(change));
        }
    }

    fn lead_new_group(&mut self, id: ManagerId, point: LogPoint, state: ClusterState) {
        self.replace_image(Image::from_state(id, point, state));
        self.node.campaign().expect("a sole voter can campaign");
    }

    fn get_quarantine_end(&self) -> Instant {
        self.started_at.map_or(Instant::NEVER, |start| start + get_tick(&self.settings) * QUARANTINE_TICKS)
    }

    fn list_configured_addresses(&self) -> BTreeSet<Address> {
        self.settings.managers.iter().filter(|address| **address != self.settings.address).cloned().collect()
    }
}
