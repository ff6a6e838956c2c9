//! A server's part in the rebuild of the managers' state.
//!
//! The server reports its map and its logs, and promises to accept no map below the revision of the rebuilt one. Former
//! managers can then change nothing that it acts on. Its heartbeats carry the promise, which stops them if they return.
//! The name of an empty file keeps it across restarts.

use rushkv_types::ClusterMap;
use rushkv_types::control::{ManagerRequest, ToManager};
use rushkv_types::driver::{FrameLane, Host, JobLane};
use rushkv_types::frame::{FrameKind, encode_frame};
use rushkv_types::storage::StorageResult;
use rushkv_types::survey::{ReplicaSummary, SurveyReport, SurveyRequest};

use super::Replicator;
use crate::cluster::promise::MARKER_PREFIX;
use crate::jobs::Completion;
use crate::protocol::context::Context;
use crate::storage::catalog::UNKNOWN_INCARNATION;

impl Replicator {
    pub(crate) fn handle_survey(&mut self, host: &mut dyn Host, manager: &str, request: SurveyRequest) {
        let SurveyRequest { survey_id, map_revision, min_revision, managers, .. } = request;
        // Managers that do not reach each other each run a survey for the same request. Only one may complete it.
        let recipient = Some((survey_id, manager.to_owned()));
        let has_other_recipient = self
            .promise
            .recipient
            .as_ref()
            .is_some_and(|(id, address)| *id == survey_id && address != manager);
        if let Some(revision) =
            min_revision.filter(|revision| *revision > self.promise.min_revision && !has_other_recipient)
        {
            (self.promise.min_revision, self.promise.recipient) = (revision, recipient.clone());
            self.context.submit_job(JobLane::EngineWrite, move |storage| {
                let result = storage.disk.write_at(&format!("{MARKER_PREFIX}{revision}"), 0, &[]);
                Completion::PromiseStored(revision, result.and_then(|()| storage.disk.sync_directory()))
            });
        }
        self.set_manager_addresses(managers);
        let (context, promise) = (&self.context, &self.promise);
        let replicas = self.replicas.iter().map(|replica| &replica.state).map(|replica| ReplicaSummary {
            partition: replica.partition,
            is_log_replica: replica.is_log_replica(),
            recovery_epoch: replica.recovery_epoch,
            last_entry: replica.log.get_id(replica.durable_version).unwrap_or(replica.log.get_base()),
            committed: replica.log.get_id(replica.commit_version).unwrap_or_default(),
        });
        let incarnation =
            Some(context.checkpoint.first_intact_incarnation).filter(|n| *n != UNKNOWN_INCARNATION);
        let latest_map = self.get_latest_map();
        let map = (latest_map.revision > map_revision).then(|| latest_map.clone());
        let mut extensions = map.as_ref().map(ClusterMap::collect_extensions).unwrap_or_default();
        extensions.set(&self.build_history_report());
        // A server may know the versions without having a map.
        context.checkpoint.versions.merge_with(context.map.get_versions()).write_to(&mut extensions);
        let report = SurveyReport {
            survey_id,
            boot_id: self.boot_id,
            info: context.settings.info.clone(),
            has_promised: promise.recipient == recipient && promise.stored_revision == promise.min_revision,
            max_counter: promise.min_revision.max(incarnation.unwrap_or(0)),
            has_manager: context.is_manager_responsive() && context.manager.window.get_latest().is_some(),
            map,
            replicas: replicas.collect(),
            has_lost_members: false,
            extensions,
        };
        let message = ToManager {
            cluster: context.checkpoint.cluster,
            sender: context.member,
            reply_address: context.settings.info.peer_address.clone(),
            map_revision: latest_map.revision,
            request: ManagerRequest::SurveyReport(Box::new(report)),
        };
        host.send_frame(manager, FrameLane::Control, &encode_frame(FrameKind::ToManager, &message));
    }

    pub(crate) fn handle_promise_stored(&mut self, revision: u64, result: StorageResult<()>) {
        match result {
            Ok(()) => self.promise.stored_revision = self.promise.stored_revision.max(revision),
            // The rebuild fails and names this server. Its next attempt writes a higher revision.
            Err(error) => tracing::error!(%error, "cannot store the promise to the new managers"),
        }
    }

    /// Makes this server send to `addresses` as well as to the managers that it knows, until a leader answers.
    pub fn set_manager_addresses(&mut self, mut addresses: Vec<String>) {
        let Context { settings, manager, .. } = &mut self.context;
        addresses.retain(|address| {
            !settings.managers.contains(address) && !manager.learned_addresses.contains(address)
        });
        manager.proposed_addresses = addresses;
    }
}
