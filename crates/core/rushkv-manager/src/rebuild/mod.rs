//! Rebuilds the managers' state from the servers, when no manager group can act.
//!
//! The survey has two rounds, in each of which every server answers or has been declared gone:
//!
//! 1. The first finds the newest map, the servers, and the highest revision, epoch and incarnation. It changes nothing,
//!    so an operator who learns that a server is missing can still bring the former managers back.
//! 2. In the second, each server promises to accept no map below a *floor* that exceeds all those numbers, and reports
//!    again. The same process must answer both rounds, so the reports cover everything that an ended process has done.
//!
//! [`evidence`] then builds the map. The retransmissions of the operator's request drive the survey, so it ends when
//! the command is interrupted.

mod evidence;

use std::collections::BTreeMap;

use rushkv_types::control::{FromManager, ManagerReply, ManagerRequest, ToManager};
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameKind, encode_frame};
use rushkv_types::survey::SurveyRequest;
use rushkv_types::{
    Address, ClusterId, ClusterMap, ClusterVersions, Duration, Instant, MapDelta, NodeVersions, StoreId,
};

use crate::ManagerSettings;
use crate::admin::RebuildOptions;
use evidence::{Evidence, ServerReport};

/// Servers that no map names have sent a heartbeat within this time.
const DISCOVERY_PERIOD: Duration = Duration::from_secs(1);
/// Both rounds, and the wait before them, end within the timeout of an administrative request.
const ROUND_TIMEOUT: Duration = Duration::from_secs(3);
/// A request that has not been retransmitted for this long has ended.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// Each retransmission of the operator's request arrives once through every manager.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const MAX_SERVER_COUNT: usize = 16_384;

enum Round {
    Discovery,
    Promise {
        floor: u64,
    },
    /// Retransmissions of the request receive the same error.
    Failed(String),
}

/// One attempt to rebuild the state.
pub struct Survey {
    pub request_id: u64,
    cluster: ClusterId,
    round: Round,
    round_started_at: Instant,
    advanced_at: Instant,
    next_request_at: Instant,
    /// The servers that have sent any message.
    addresses: BTreeMap<StoreId, Address>,
    evidence: Evidence,
}

impl Survey {
    /// Starts a survey of `cluster`. `map` is this manager's own, and may be empty.
    pub fn new(
        request_id: u64,
        cluster: ClusterId,
        options: RebuildOptions,
        map: ClusterMap,
        now: Instant,
    ) -> Self {
        Self {
            request_id,
            cluster,
            round: Round::Discovery,
            round_started_at: now,
            advanced_at: now,
            next_request_at: now,
            addresses: BTreeMap::new(),
            evidence: Evidence {
                options,
                versions: map.get_versions(),
                manager_point: map.get_point(),
                map,
                reports: BTreeMap::new(),
            },
        }
    }

    /// Returns whether another request may replace this one.
    pub fn has_ended(&self, now: Instant) -> bool {
        matches!(self.round, Round::Failed(_)) || now - self.advanced_at >= ABANDONMENT_TIMEOUT
    }

    /// Records the sender of `message`, and its report if it has one.
    pub fn record_message(&mut self, message: &ToManager) {
        let store = message.sender.store;
        if message.cluster != Some(self.cluster)
            || self.addresses.len() >= MAX_SERVER_COUNT && !self.addresses.contains_key(&store)
        {
            return;
        }
        let address = &message.reply_address;
        if let Some(other) = self.addresses.insert(store, address.clone()).filter(|other| other != address) {
            self.round = Round::Failed(format!(
                "store {store} runs at both {other} and {address}; stop the one whose directory is a copy"
            ));
        }
        let ManagerRequest::SurveyReport(report) = &message.request else { return };
        if report.survey_id != self.request_id || self.is_answered(store) {
            return;
        }
        let Ok(versions) = ClusterVersions::read_from(&report.extensions) else { return };
        let Ok(history) = report.extensions.get().map(Option::unwrap_or_default) else { return };
        self.evidence.versions = self.evidence.versions.merge_with(versions);
        let mut report = report.as_ref().clone();
        if let Some(mut map) = report.map.take().filter(|map| map.revision > self.evidence.map.revision) {
            if !is_map_valid(&map) || map.restore_extensions(&report.extensions).is_err() {
                return;
            }
            self.evidence.map = map;
        }
        let earlier = self.evidence.reports.get(&store);
        if matches!(self.round, Round::Promise { .. })
            && earlier.is_none_or(|earlier| earlier.report.boot_id != report.boot_id)
        {
            let address = &report.info.client_address;
            self.round =
                Round::Failed(format!("server {address} started during the rebuild; run the command again"));
        }
        self.evidence.reports.insert(
            store,
            ServerReport { member: message.sender, map_revision: message.map_revision, history, report },
        );
    }

    /// Repeats the open questions. Returns the rebuilt map once all are answered.
    pub fn advance_survey(
        &mut self,
        host: &mut dyn Host,
        settings: &ManagerSettings,
        now: Instant,
    ) -> Result<Option<ClusterMap>, String> {
        self.advanced_at = now;
        let result =
            self.advance_round(now).inspect_err(|message| self.round = Round::Failed(message.clone()));
        if matches!(result, Ok(None)) && now >= self.next_request_at {
            self.next_request_at = now + MIN_REQUEST_INTERVAL;
            self.send_requests(host, settings);
        }
        result
    }

    fn advance_round(&mut self, now: Instant) -> Result<Option<ClusterMap>, String> {
        let floor = match &self.round {
            Round::Discovery => None,
            Round::Promise { floor } => Some(*floor),
            Round::Failed(message) => return Err(message.clone()),
        };
        let (age, evidence) = (now - self.round_started_at, &self.evidence);
        let open_stores = evidence.iter_required_stores().filter(|(store, _)| !self.is_answered(*store));
        let open_addresses: Vec<_> = open_stores.map(|(_, info)| info.client_address.as_str()).collect();
        if !open_addresses.is_empty() && age >= ROUND_TIMEOUT {
            let addresses = open_addresses.join(",");
            if floor.is_some() {
                return Err(format!(
                    "these servers have answered, but have not stored their promise to this manager: {addresses}. Check \
                     their disks, and that all managers reach each other; then run the command again"
                ));
            }
            return Err(format!(
                "these servers have not answered: {addresses}. Start them, or if their data is lost and they are \
                 stopped or empty, add `--gone {addresses}`"
            ));
        }
        if !open_addresses.is_empty() || floor.is_none() && age < DISCOVERY_PERIOD {
            return Ok(None);
        }
        evidence.check_completeness()?;
        if floor.is_none() {
            (self.round, self.round_started_at) = (Round::Promise { floor: evidence.compute_floor()? }, now);
        }
        floor.map(|floor| evidence.build_map(floor, self.request_id | 1)).transpose()
    }

    fn is_answered(&self, store: StoreId) -> bool {
        self.evidence.reports.get(&store).is_some_and(|server| {
            server.map_revision <= self.evidence.map.revision
                && (matches!(self.round, Round::Discovery) || server.report.has_promised)
        })
    }

    fn send_requests(&self, host: &mut dyn Host, settings: &ManagerSettings) {
        let min_revision = match self.round {
            Round::Promise { floor } => Some(floor),
            Round::Discovery | Round::Failed(_) => None,
        };
        let encode_request = |map_revision| {
            let managers = settings.managers.clone();
            let versions =
                NodeVersions { supported: settings.max_feature_version, ..NodeVersions::default() };
            let reply = ManagerReply::Survey(SurveyRequest {
                survey_id: self.request_id,
                map_revision,
                min_revision,
                managers,
                extensions: versions.build_extensions(),
            });
            encode_frame(
                FrameKind::FromManager,
                &FromManager { cluster: Some(self.cluster), sender: settings.address.clone(), reply },
            )
        };
        // A map has up to a megabyte, so only the server with the newest one is asked for it.
        let newest = self
            .evidence
            .reports
            .iter()
            .max_by_key(|(_, server)| server.map_revision)
            .map(|(store, _)| store);
        // A server that is declared gone is asked too, because it must not be running.
        let map = &self.evidence.map;
        let records = map.stores.values().filter(|record| map.is_current(record.member));
        let mut addresses: BTreeMap<_, _> =
            records.map(|record| (record.member.store, &record.info.peer_address)).collect();
        addresses.extend(self.addresses.iter().map(|(store, address)| (*store, address)));
        let may_ask = |store: &StoreId| {
            matches!(self.round, Round::Discovery) || self.evidence.reports.contains_key(store)
        };
        for (store, address) in
            addresses.iter().filter(|(store, _)| may_ask(store) && !self.is_answered(**store))
        {
            let frame = encode_request(if Some(store) == newest { map.revision } else { u64::MAX });
            host.send_frame(address, FrameLane::Control, &frame);
        }
    }
}

fn is_map_valid(map: &ClusterMap) -> bool {
    let delta = MapDelta {
        base_revision: 0,
        revision: map.revision,
        stores: map.stores.values().cloned().collect(),
        partitions: map.iter_partition_ids().zip(map.partitions.iter().cloned()).collect(),
        ..MapDelta::default()
    };
    ClusterMap::default().is_delta_valid(&delta)
        && map.stores.iter().all(|(store, record)| *store == record.member.store)
}
