//! The requests that a manager answers although it does not lead: those that create or rescue a cluster.

use std::collections::VecDeque;

use rushkv_types::control::{ManagerRequest, ToManager};
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameKind, encode_frame};
use rushkv_types::{ClusterId, Duration, Instant};

use super::managers::describe_stalled_disk;
use super::{AdminReply, AdminRequest, RebuildOptions, encode_reply_frame, parse_request};
use crate::ManagerSettings;
use crate::consensus::Consensus;
use crate::history::HistoryVerification;
use crate::rebuild::Survey;
use crate::state::ClusterState;

/// A request that is still retransmitted after this time has evidently reached no leader.
const UNANSWERED_TIMEOUT: Duration = Duration::from_millis(1_500);
const MAX_TRACKED_REQUEST_COUNT: usize = 64;

/// A server of another cluster prevents `admin init` for this long after its last message.
const FOREIGN_SERVER_RETENTION: Duration = Duration::from_secs(2);

const NO_LEADER_MESSAGE: &str = "the managers have no leader; start the missing managers, or if their disks are lost or \
                                 damaged, run `rushkv admin recover --managers`";

/// What a manager learns from servers, whether or not it leads.
#[derive(Default)]
pub struct LeaderlessHandler {
    pub history: HistoryVerification,
    /// The highest map revision that a server of this cluster has reported, and that one has promised to a rebuild.
    seen_revision: u64,
    promised_revision: u64,
    /// The last server that belonged to a cluster that this manager does not know.
    foreign_server: Option<(ClusterId, Instant)>,
    first_seen_times: VecDeque<(u64, Instant)>,
    survey: Option<Survey>,
}

impl LeaderlessHandler {
    /// Records what `message` proves about the cluster's history.
    pub fn observe_message(&mut self, consensus: &Consensus, message: &ToManager, now: Instant) {
        let Some(cluster) = message.cluster else { return };
        if let Some(survey) = &mut self.survey {
            survey.record_message(message);
        }
        if consensus.get_state().group.is_some_and(|group| group.cluster == cluster) {
            if let ManagerRequest::Heartbeat(heartbeat) = &message.request {
                self.promised_revision = self.promised_revision.max(heartbeat.min_revision);
            }
            self.seen_revision = self.seen_revision.max(message.map_revision);
            self.history.record_message(consensus, message);
        } else {
            self.foreign_server = Some((cluster, now));
        }
    }

    /// Returns whether the state has been rebuilt without this manager, which then must not act. While the history has no
    /// term ids, any later revision of a server counts too.
    pub fn is_behind_servers(&self, consensus: &Consensus) -> bool {
        let map = &consensus.get_state().map;
        self.promised_revision > map.revision || map.history.is_empty() && self.seen_revision > map.revision
    }

    /// Returns why this manager would not act as the leader.
    fn find_obstacle(&self, consensus: &Consensus) -> Option<String> {
        let message = "the managers' disks are older than the servers' map, or than a rebuild; restore a newer disk, or run \
                       `rushkv admin recover --managers`";
        self.is_behind_servers(consensus)
            .then(|| message.to_owned())
            .or_else(|| self.history.find_obstacle(consensus))
    }

    /// Answers `message` if it is an administrative request that no leader will answer.
    pub fn handle_message(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        settings: &ManagerSettings,
        message: &ToManager,
        now: Instant,
    ) {
        let ManagerRequest::Admin { request_id, ref body } = message.request else { return };
        let is_unanswered = self.track_request(request_id, now) >= UNANSWERED_TIMEOUT;
        let is_leaderless = consensus.get_leaderless_duration(now) >= UNANSWERED_TIMEOUT;
        let obstacle = self.find_obstacle(consensus);
        let is_stale_leader = consensus.get_leader_term().is_some() && obstacle.is_some();
        let is_uninitialized = consensus.get_state().group.is_none() && !consensus.has_peer_with_state(now);
        let is_stuck = is_unanswered && (is_leaderless || is_stale_leader);
        // The follower of a stale leader may have the most recent log. It may also have reports that the leader has missed.
        let is_unverified = consensus.get_state().needs_server_quorum() && !consensus.is_history_verified();
        let may_rebuild = is_unanswered && (is_leaderless || is_unverified || obstacle.is_some());
        let is_forming = consensus.get_state().group.is_some() && !consensus.get_state().is_formed;
        let reply = match parse_request(body) {
            Err(message) => AdminReply::Error { message },
            Ok(AdminRequest::Init { partition_count, server_count }) if is_uninitialized => {
                if !consensus.is_founder() && !is_unanswered {
                    return;
                }
                self.initialize_cluster(consensus, partition_count, server_count, now)
            }
            Ok(AdminRequest::Init { .. }) if is_forming || is_stuck => AdminReply::Pending {
                message: (obstacle.filter(|_| is_stale_leader))
                    .unwrap_or_else(|| "waiting for the managers to elect a leader and join it".to_owned()),
            },
            // This manager may be the one that runs the survey, and could not store its result.
            Ok(AdminRequest::RecoverManagers(_))
                if consensus.is_disk_stalled(now) && !consensus.is_following() =>
            {
                AdminReply::Error { message: describe_stalled_disk(&settings.address) }
            }
            Ok(AdminRequest::RecoverManagers(_)) if !may_rebuild => return,
            Ok(AdminRequest::RecoverManagers(options)) => {
                match self.rebuild_state(host, consensus, settings, message, (request_id, options), now) {
                    Ok(()) => return,
                    Err(message) => AdminReply::Error { message },
                }
            }
            Ok(_) if is_uninitialized && is_unanswered => AdminReply::Error {
                message: self
                    .describe_foreign_server(now)
                    .unwrap_or_else(|| "the cluster is not initialized; run `rushkv admin init`".to_owned()),
            },
            Ok(_) if is_stuck => AdminReply::Error {
                message: obstacle.filter(|_| is_stale_leader).unwrap_or_else(|| NO_LEADER_MESSAGE.to_owned()),
            },
            Ok(_) => return,
        };
        // The reply names no cluster: a server would join it durably, and a new cluster may not be synced yet.
        let frame = encode_reply_frame(&ClusterState::default(), &settings.address, request_id, &reply);
        host.send_frame(&message.reply_address, FrameLane::Control, &frame);
    }

    /// Advances the rebuild that `message` asks for. The new leader answers it after a success.
    fn rebuild_state(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        settings: &ManagerSettings,
        message: &ToManager,
        (request_id, options): (u64, RebuildOptions),
        now: Instant,
    ) -> Result<(), String> {
        if let Some(address) = consensus.find_more_recent_manager(now) {
            // That manager may have joined at an address that the server does not know.
            consensus.forward_frame(host, address, &encode_frame(FrameKind::ToManager, message));
            return Ok(());
        }
        let state = consensus.get_state();
        let cluster = match (state.group.map(|group| group.cluster), message.cluster) {
            (Some(own), Some(other)) if own != other => {
                return Err(format!(
                    "the server belongs to cluster {other}, but the managers to cluster {own}"
                ));
            }
            (Some(cluster), _) | (_, Some(cluster)) => cluster,
            (None, None) => {
                return Err("the server has never joined a cluster; use another --address".to_owned());
            }
        };
        self.survey.take_if(|survey| survey.request_id != request_id && survey.has_ended(now));
        let survey = self
            .survey
            .get_or_insert_with(|| Survey::new(request_id, cluster, options, state.map.clone(), now));
        if survey.request_id != request_id {
            return Ok(());
        }
        survey.record_message(message);
        if let Some(map) = survey.advance_survey(host, settings, now)? {
            self.survey = None;
            consensus.rebuild_group(host, request_id, cluster, map);
        }
        Ok(())
    }

    fn initialize_cluster(
        &self,
        consensus: &mut Consensus,
        partition_count: u32,
        server_count: u32,
        now: Instant,
    ) -> AdminReply {
        if let Some(message) = self.describe_foreign_server(now) {
            return AdminReply::Error { message };
        }
        let message = consensus.create_group(partition_count, server_count, now).err();
        AdminReply::Pending {
            message: message.unwrap_or_else(|| "waiting for the managers to join".to_owned()),
        }
    }

    fn describe_foreign_server(&self, now: Instant) -> Option<String> {
        let (cluster, _) = self.foreign_server.filter(|(_, time)| now - *time < FOREIGN_SERVER_RETENTION)?;
        Some(format!(
            "running servers belong to cluster {cluster}, but no reachable manager has its state; \
             start a manager that has it, or run `rushkv admin recover --managers`"
        ))
    }

    /// Returns how long ago `request_id` was first seen.
    fn track_request(&mut self, request_id: u64, now: Instant) -> Duration {
        if let Some((_, time)) = self.first_seen_times.iter().find(|(id, _)| *id == request_id) {
            return now - *time;
        }
        if self.first_seen_times.len() == MAX_TRACKED_REQUEST_COUNT {
            self.first_seen_times.pop_front();
        }
        self.first_seen_times.push_back((request_id, now));
        Duration::ZERO
    }
}
