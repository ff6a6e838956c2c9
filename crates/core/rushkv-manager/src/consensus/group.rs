//! The life cycle of the manager group: creation, joining, replacement and the operator's override.
//!
//! A group always starts with one voter. Every other manager announces that it is empty, is added as a
//! learner under a new id, and is promoted when it has caught up. The entry that adds it also removes
//! its predecessor at the same address.

use std::collections::BTreeSet;

use rushkv_types::control::{MAX_MANAGER_COUNT, ManagerGroup};
use rushkv_types::driver::Host;
use rushkv_types::{Address, ClusterId, ClusterMap, Duration, Instant, Member};

use super::peers::Announcement;
use super::raft::{Image, LogPoint};
use super::verification::{Answer, Verification};
use super::wire::{Body, Envelope, Hello, LinkSilence};
use super::{Consensus, QUARANTINE_TICKS, build_empty_image, get_tick};
use crate::admin::{AdminReply, ManagerStatus};
use crate::follower_checks::FollowerLinks;
use crate::state::{
    ClusterState, Command, GroupId, InitialSize, LeavingManager, ManagerChange, ManagerId, Members, is_voter,
    iter_voters,
};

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
        if self.log.is_none() {
            return Err(format!("manager {} cannot read its state", self.settings.address));
        }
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
        let mut state = ClusterState::create_cluster(cluster, size, id, self.settings.address.clone());
        self.choose_initial_versions(now).write_to(&mut state.map.extensions);
        self.lead_new_group(id, state, now);
        Ok(())
    }

    /// Returns the answering manager with the most recent log, unless that is this one.
    pub fn find_more_recent_manager(&self, now: Instant) -> Option<&Address> {
        let own_rank =
            (self.get_state().group.map(|group| group.generation), self.get_last_entry(), self.get_id());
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

    /// Starts a new generation of the group with the rebuilt `map`. The reply to `request_id` is kept in its state.
    pub fn rebuild_group(
        &mut self,
        host: &mut dyn Host,
        request_id: u64,
        cluster: ClusterId,
        map: ClusterMap,
    ) {
        let (id, address) = (self.random.draw_u64() | 1, self.settings.address.clone());
        // No process has the incarnation that the rebuild gives to the stores that have restarted.
        let is_running = |member: Member| map.is_current(member) && member.incarnation != map.revision;
        let serving_count = map.partitions.iter().filter(|partition| is_running(partition.primary)).count();
        let message = format!(
            "manager {address} rebuilt the managers' state; {serving_count} of {} partitions kept their primary",
            map.partitions.len()
        );
        tracing::warn!("{message}");
        host.count_event("manager_group_rebuilt");
        let manager_count = self.list_configured_addresses().len() as u32 + 1;
        let mut state = self.get_state().rebuild_from_map(cluster, map, (id, address), manager_count);
        state.record_operator_event(host.read_wall_clock(), &message);
        state.store_admin_reply(request_id, &AdminReply::Done { message });
        self.lead_new_group(id, state, host.read_clock());
    }

    /// Fails if a majority of the configured managers belongs to another cluster than this manager's disk.
    pub fn check_cluster(&self, now: Instant) -> Result<(), String> {
        let Some(GroupId { cluster, .. }) = self.get_state().group else { return Ok(()) };
        let mut counts = self.peers.count_clusters(&self.settings.managers, now).into_iter();
        match counts.find(|&(other, count)| other != cluster && count > self.settings.managers.len() / 2) {
            Some((other, _)) => Err(format!(
                "the data directory belongs to cluster {cluster}, but most of --managers serve cluster {other}"
            )),
            None => Ok(()),
        }
    }

    /// Returns whether an empty manager may take the state of `cluster`: one of the configured managers belongs to it, and
    /// no other cluster has as many.
    pub(super) fn may_join_cluster(&self, cluster: ClusterId, now: Instant) -> bool {
        let mut counts = self.peers.count_clusters(&self.settings.managers, now);
        let own_count = counts.remove(&cluster).unwrap_or(0);
        counts.into_values().max().unwrap_or(0) < own_count
    }

    /// Returns whether this manager is empty, and neither lists the sender of `envelope` nor may join its cluster. A group
    /// also sends to the addresses of its former members, and would add any empty manager that answers there.
    pub(super) fn is_unrelated_sender(&self, envelope: &Envelope, now: Instant) -> bool {
        self.get_state().group.is_none()
            && !self.settings.managers.contains(&envelope.sender)
            && envelope.group.is_none_or(|group| !self.may_join_cluster(group.cluster, now))
    }

    /// Describes each member of the group.
    pub fn describe_managers(&self, now: Instant) -> Vec<ManagerStatus> {
        let members = self.get_state().managers.iter();
        let mut statuses: Vec<_> = members
            .map(|(id, record)| {
                let state = match self.peers.find_announcement(&record.address, now) {
                    _ if *id == self.get_id() && self.is_stalled(*id) => "stalled",
                    _ if *id == self.get_id() => "leader",
                    None => "down",
                    Some(peer) if !record.is_voter || peer.id != *id => "learner",
                    Some(peer) if peer.hello.is_voting && self.is_stalled(*id) => "stalled",
                    Some(peer) if peer.hello.is_voting => "follower",
                    Some(peer) if is_voter(&peer.hello.applied_members, *id) => "unverified",
                    Some(_) => "learner",
                };
                ManagerStatus {
                    address: record.address.clone(),
                    state: state.to_owned(),
                    max_feature_version: None,
                }
            })
            .collect();
        statuses.sort_by(|left, right| left.address.cmp(&right.address));
        statuses
    }

    /// Describes the links of each other voter that answers.
    pub fn list_follower_links(&self, now: Instant) -> Vec<FollowerLinks<'_>> {
        let peers = self.peers.iter_announcements(now);
        peers
            .filter(|(_, peer)| is_voter(&self.get_state().managers, peer.id))
            .map(|(address, peer)| FollowerLinks {
                id: peer.id,
                address,
                server_count: peer.hello.reach.get_server_count(),
                linked_managers: peer.hello.linked_managers.as_deref().unwrap_or_default(),
            })
            .collect()
    }

    fn is_stalled(&self, id: ManagerId) -> bool {
        self.raft.get_matched_index(id) < self.entry_ages.overdue_index
    }

    /// Returns whether this leader's disk, or that of a follower that does not count as stalled yet, lacks the entry at
    /// `index`.
    pub fn has_unsynced_voter(&self, index: u64, now: Instant) -> bool {
        let mut followers =
            self.iter_successors(now).filter(|peer| peer.hello.is_voting && !self.is_stalled(peer.id));
        followers.any(|peer| self.raft.get_matched_index(peer.id) < index)
            || index > self.entry_ages.overdue_index && self.raft.get_matched_index(self.get_id()) < index
    }

    /// Asks the other members for a hello.
    pub fn request_hellos(&self, host: &mut dyn Host) {
        for record in
            self.get_state().managers.values().filter(|record| record.address != self.settings.address)
        {
            self.send_body(host, &record.address, Body::HelloRequest);
        }
    }

    /// Returns whether a member's latest hello is still valid, but it or its evidence of a link may precede `time`.
    pub fn has_hello_before(&self, time: Instant, now: Instant) -> bool {
        let members = self.get_state().managers.values();
        let mut announcements =
            members.filter_map(|record| self.peers.find_announcement(&record.address, now));
        announcements.any(|peer| peer.not_before < time + peer.hello.get_link_silence())
    }

    /// Forwards a server's frame if the server may not know the leader's address: that joined later, or the server is not
    /// registered, and so may have only the list of its own options.
    pub fn forward_to_leader(&self, host: &mut dyn Host, frame: &[u8], is_registered: bool) {
        if let Some(leader) = self.raft.get_leader().and_then(|id| self.raft.log.get_members().get(&id))
            && leader.address != self.settings.address
            && !(is_registered && self.settings.managers.contains(&leader.address))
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
        let successor = self.choose_successor(now).filter(|_| self.raft.is_leader());
        successor.inspect(|id| self.raft.transfer_leadership(*id, now)).is_some()
    }

    /// Passes the leadership to a manager that hears the servers much better, or hears them as well and would commit
    /// much sooner. If this leader `has_send_failure`, hearing them as well suffices. If a transfer has failed in this
    /// term, it steps down.
    pub fn transfer_to_reachable_manager(
        &mut self,
        host: &mut dyn Host,
        has_send_failure: bool,
        now: Instant,
    ) -> bool {
        // One ranking: the reach decides, and the round trip only between managers whose reach is comparable.
        let round_trip = self.measure_quorum_round_trip(now);
        let successors = self.iter_successors(now).filter(|peer| {
            peer.hello.reach.is_better_than(self.reach)
                || !self.reach.is_better_than(peer.hello.reach)
                    && (has_send_failure || self.is_faster(peer, round_trip))
        });
        let successor = successors.max_by_key(|peer| peer.hello.reach).map(|peer| peer.id);
        let Some(id) = successor.filter(|_| self.raft.is_leader()) else {
            return false;
        };
        host.count_event("manager_leader_cut_off_from_servers");
        self.next_campaign_at = now + self.settings.election_timeout * ABSTENTION_TIMEOUT_COUNT;
        // A transfer needs several messages to arrive in time, which a lossy link may never allow.
        let term = self.raft.get_term();
        if std::mem::replace(&mut self.transfer_term, term) == term {
            self.raft.step_down(term, now);
        } else {
            self.raft.transfer_leadership(id, now);
        }
        true
    }

    /// Returns what the leader tells the servers. They send to its followers only if it is late, so it asks them to if
    /// it `has_follower_check`, or the reach of a faster follower must be known.
    pub fn describe_group(&self, has_follower_check: bool, now: Instant) -> ManagerGroup {
        let round_trip = self.measure_quorum_round_trip(now);
        ManagerGroup {
            addresses: self.get_state().managers.values().map(|record| record.address.clone()).collect(),
            // On a very slow link, each hello expires before the next one arrives.
            needs_broadcast: round_trip.is_none()
                || has_follower_check
                || self.iter_successors(now).any(|peer| self.is_faster(peer, round_trip)),
        }
    }

    /// Returns whether `peer` reaches a majority much sooner than in `round_trip`.
    fn is_faster(&self, peer: &Announcement, round_trip: Option<Duration>) -> bool {
        // The margin is the interval between hellos, which is the error of a round trip.
        let margin = get_tick(&self.settings) * IDLE_HELLO_TICKS;
        peer.hello.quorum_round_trip.is_some_and(|other| Some(other + margin) < round_trip)
    }

    fn measure_quorum_round_trip(&self, now: Instant) -> Option<Duration> {
        let voter_count = iter_voters(self.raft.log.get_members()).count();
        let mut round_trips: Vec<_> = self.iter_successors(now).map(|peer| peer.round_trip).collect();
        round_trips.sort_unstable();
        round_trips.get((voter_count / 2).checked_sub(1)?).copied()
    }

    /// Returns the running voter with the longest known log.
    pub(super) fn choose_successor(&self, now: Instant) -> Option<ManagerId> {
        let best = self
            .iter_successors(now)
            .max_by_key(|peer| (self.raft.get_matched_index(peer.id), peer.not_before));
        best.map(|peer| peer.id)
    }

    fn iter_successors(&self, now: Instant) -> impl Iterator<Item = &Announcement> {
        let peers = self.peers.iter_announcements(now).map(|(_, peer)| peer);
        peers.filter(move |peer| peer.hello.is_verified && is_voter(self.raft.log.get_members(), peer.id))
    }

    pub(super) fn send_hellos(&mut self, host: &mut dyn Host, now: Instant) {
        let is_awaited = !self.verification.is_verified()
            || !self.get_state().is_formed
            || self.peers.iter_announcements(now).any(|(_, peer)| !peer.hello.is_verified);
        self.next_hello_at = now + get_tick(&self.settings) * if is_awaited { 1 } else { IDLE_HELLO_TICKS };
        let mut extensions = self.announce_history(self.get_own_versions().build_extensions());
        self.raft.log.get_leaving_member().inspect(|id| extensions.set(&LeavingManager(*id)));
        extensions.set(&LinkSilence(self.peers.measure_link_silence(now)));
        let hello = Hello {
            term: self.durable_term,
            last_entry: self.get_last_entry(),
            is_leader: self.raft.is_leader() && self.raft.get_term() == self.durable_term,
            has_leader: self.raft.get_leader().is_some(),
            is_verified: self.verification.is_verified(),
            is_voting: self.is_voting(),
            is_damaged: self.raft.log.is_damaged(),
            fence_term: match self.verification {
                Verification::Pending { fence_term, .. } => fence_term,
                Verification::Verified { .. } => 0,
            },
            reach: self.reach,
            applied_index: self.get_applied_index(),
            applied_members: self.get_state().managers.clone(),
            members: self.raft.log.get_members().clone(),
            quorum_round_trip: self.measure_quorum_round_trip(now),
            linked_managers: Some(self.peers.iter_announcements(now).map(|(_, peer)| peer.id).collect()),
            extensions,
        };
        let mut addresses = self.list_configured_addresses();
        addresses.extend(self.raft.log.get_members().values().map(|record| record.address.clone()));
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
            && !hello.applied_members.contains_key(&self.get_id());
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
        if group == own_group && hello.fence_term > self.raft.get_term() && self.raft.get_leader().is_none() {
            host.count_event("manager_fence_term_adopted");
            self.raft.step_down(hello.fence_term, now);
        }
    }

    pub(super) fn update_verification(&mut self, host: &mut dyn Host, now: Instant) {
        if self.has_caught_up() {
            return self.raft.log.clear_damage();
        }
        if now < self.get_quarantine_end() {
            return;
        }
        // An old disk has old member lists, so the most recent ones of any manager count. The last change may or may
        // not commit, so the members before and after it both do. So do those after an announced removal.
        let group = self.get_state().group;
        let mut applied = (self.get_applied_index(), &self.get_state().managers);
        let mut latest =
            (self.get_last_entry(), self.raft.log.get_members(), self.raft.log.get_leaving_member());
        for (_, Announcement { hello, .. }) in
            self.peers.iter_announcements(now).filter(|(_, peer)| peer.group == group)
        {
            if hello.applied_index > applied.0 {
                applied = (hello.applied_index, &hello.applied_members);
            }
            if hello.last_entry > latest.0 {
                latest = (hello.last_entry, &hello.members, LeavingManager::find_id(&hello.extensions));
            }
        }
        let mut remaining_members = latest.1.clone();
        remaining_members.retain(|id, _| Some(*id) != latest.2);
        let answers =
            [applied.1, latest.1, &remaining_members].map(|members| self.collect_answers(members, now));
        let mut verification = self.verification;
        verification.process_answers(&answers, self.raft.log.is_damaged(), now);
        let was_verified = std::mem::replace(&mut self.verification, verification).is_verified();
        if let Verification::Verified { voted_term, .. } = self.verification
            && !was_verified
        {
            tracing::info!("compared the log with the other managers; taking part in Raft again");
            host.count_event(if self.has_caught_up() {
                "manager_verified_current"
            } else {
                "manager_verified_behind"
            });
            if voted_term > self.raft.get_term() {
                self.raft.step_down(voted_term, now);
            }
        }
    }

    /// Returns what each of the other `members` has said since the quarantine.
    fn collect_answers(&self, members: &Members, now: Instant) -> Vec<Answer<'_>> {
        let state = self.get_state();
        // An image from the time of creation does not list the managers that joined afterwards.
        let mut addresses = if state.is_formed { BTreeSet::new() } else { self.list_configured_addresses() };
        addresses.extend(members.values().map(|record| record.address.clone()));
        addresses.remove(&self.settings.address);
        let has_voter_at =
            |address: &str| members.values().any(|record| record.is_voter && record.address == address);
        // A disk from before a rebuild has no member of this group, like an empty one.
        let is_foreign = |group: GroupId| {
            state.group.is_none_or(|own| {
                group != own && (group.cluster != own.cluster || group.generation >= own.generation)
            })
        };
        let get_answer = |address| match self.peers.find_announcement(address, now) {
            None => Answer::Silent,
            Some(peer) if peer.not_before < self.get_quarantine_end() => Answer::Silent,
            Some(peer) if peer.group.is_some_and(is_foreign) => Answer::Silent,
            Some(_) if !has_voter_at(address) => Answer::Learner,
            Some(peer) if peer.hello.is_damaged || !is_voter(members, peer.id) => Answer::Lost,
            // It has not received its promotion, so no commit has counted it, and it cannot campaign.
            Some(peer) if !is_voter(&peer.hello.members, peer.id) => Answer::Learner,
            Some(peer) => Answer::Present(&peer.hello),
        };
        addresses.iter().map(String::as_str).map(get_answer).collect()
    }

    /// Proposes the next membership change, if one is needed.
    pub(super) fn maintain_group(&mut self, host: &mut dyn Host, now: Instant) {
        let members = self.raft.log.get_members();
        let change =
            self.peers.iter_announcements(now).find_map(|(address, peer)| match members.get(&peer.id) {
                Some(record) => {
                    let has_caught_up = self.raft.get_matched_index(peer.id) >= self.get_applied_index();
                    (!record.is_voter && has_caught_up).then_some(ManagerChange::Promote(peer.id))
                }
                None => {
                    let other_count = members.values().filter(|record| record.address != *address).count();
                    (peer.group.is_none()
                        && peer.hello.get_versions().supported
                            >= self.get_state().map.get_versions().prepared
                        && *address != self.settings.address
                        && other_count < MAX_MANAGER_COUNT)
                        .then(|| ManagerChange::AddLearner(peer.id, address.clone()))
                }
            });
        if let Some(change) = self.raft.log.get_leaving_member().map(ManagerChange::Remove).or(change) {
            self.propose_command(host, &Command::ChangeManagers(change));
        }
    }

    fn lead_new_group(&mut self, id: ManagerId, state: ClusterState, now: Instant) {
        self.replace_image(Image::from_state(id, LogPoint { term: 1, index: 1 }, state));
        self.record_history_verification();
        self.raft.start_election(false, now);
    }

    fn get_quarantine_end(&self) -> Instant {
        self.started_at.map_or(Instant::NEVER, |start| start + get_tick(&self.settings) * QUARANTINE_TICKS)
    }

    fn list_configured_addresses(&self) -> BTreeSet<Address> {
        self.settings.managers.iter().filter(|address| **address != self.settings.address).cloned().collect()
    }
}
