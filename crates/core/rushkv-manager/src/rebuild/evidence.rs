//! Decides from the servers' reports whether a rebuild is safe, and builds its map.
//!
//! The map is the newest that a server has stored. The former managers may have committed later configurations.
//! No running process knows one, so it matters only if a process that has ended acted on it:
//!
//! - A later primary has left an entry of its epoch in the logs before it served.
//! - The same primary may have changed its backups. The map includes all such changes if that process still runs, or if
//!   the map shows that it has ended. They do not matter if its server is gone, and its backups run with the latest log.
//!
//! A configuration that passes both tests is kept, and its partition serves throughout. In any other, the stores with
//! the latest logs become unverified members, and [`crate::recovery`] appoints the primary by its usual rules.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rushkv_types::history::{HistoryPoint, HistoryReport};
use rushkv_types::survey::{LOST_HISTORY_INCREMENT, ReplicaSummary, SurveyReport};
use rushkv_types::{
    ClusterMap, ClusterVersions, Configuration, EntryId, Epoch, Member, REPLICA_COUNT, StoreId, StoreInfo,
    StoreRecord, StoreState,
};

use crate::admin::RebuildOptions;
use crate::history::join_addresses;

const UNSTORED_MAP_ADVICE: &str =
    "Servers store it only once an upgrade is finalized, so run the rebuild with release 0.3.0 on all nodes";

/// The latest report of one store.
pub struct ServerReport {
    pub member: Member,
    pub map_revision: u64,
    pub history: HistoryReport,
    pub report: SurveyReport,
}

/// What a survey has found.
pub struct Evidence {
    pub options: RebuildOptions,
    /// The newest map.
    pub map: ClusterMap,
    /// The point of this manager's own map.
    pub manager_point: HistoryPoint,
    /// The highest feature versions of this manager and of any report.
    pub versions: ClusterVersions,
    pub reports: BTreeMap<StoreId, ServerReport>,
}

/// The replicas of one partition, latest first.
type Logs = Vec<(StoreId, ReplicaSummary)>;

impl Evidence {
    /// Iterates over the stores that must answer.
    pub fn iter_required_stores(&self) -> impl Iterator<Item = (StoreId, &StoreInfo)> {
        let silent_records = self.iter_silent_records().filter(|record| !self.is_declared_gone(record));
        let answering_stores = self.reports.iter().map(|(store, server)| (*store, &server.report.info));
        silent_records.map(|record| (record.member.store, &record.info)).chain(answering_stores)
    }

    /// Fails unless the reports are known to include the latest log of every partition. All required stores have
    /// answered.
    pub fn check_completeness(&self) -> Result<(), String> {
        let RebuildOptions { gone_servers, accept_data_loss, .. } = &self.options;
        let is_silent = |name: &str| {
            self.iter_silent_records().any(|record| matches_name(name, record.member.store, &record.info))
        };
        for (store, ServerReport { report, .. }) in &self.reports {
            let address = &report.info.client_address;
            if report.has_manager {
                return Err(format!(
                    "a manager leader answers server {address}; stop the former managers first"
                ));
            }
            if gone_servers.iter().any(|name| matches_name(name, *store, &report.info) && !is_silent(name)) {
                return Err(format!("server {address} is running, so it is not gone"));
            }
        }
        self.check_histories()?;
        if self.map.partitions.is_empty() {
            return Err(format!("no server or manager has a map of the partitions. {UNSTORED_MAP_ADVICE}"));
        }
        let has_stored_maps = !self.map.history.is_empty();
        let is_map_recent = has_stored_maps
            || self.reports.keys().any(|store| self.is_running(*store))
                && (self.map.partitions.iter().zip(&self.collect_logs()?))
                    .all(|(configuration, logs)| !has_later_log(configuration, logs));
        if let Some(name) = gone_servers.iter().find(|name| is_map_recent && !is_silent(name)) {
            return Err(format!("no server of the cluster has the address or id {name}"));
        }
        let has_answered =
            |store: &StoreId| self.reports.get(store).is_some_and(|server| !server.history.is_damaged);
        let (store_count, answer_count) = (
            self.map.iter_current_stores().count(),
            self.map.iter_current_stores().filter(has_answered).count(),
        );
        let cause = if !is_map_recent {
            format!("no running server has the latest map, so servers may be missing. {UNSTORED_MAP_ADVICE}")
        } else if gone_servers.len() >= 2 {
            // Even a kept configuration may have been followed by one that only two gone servers knew.
            let gone_count = gone_servers.len();
            format!(
                "the {gone_count} servers that are gone may have been the only members of a partition. Start one of them"
            )
        } else if has_stored_maps && 2 * answer_count <= store_count {
            format!(
                "only {answer_count} of {store_count} servers have answered with an intact log, so the others may have \
                 stored a later map. Start them"
            )
        } else {
            return Ok(());
        };
        match accept_data_loss {
            true => Ok(()),
            false => {
                Err(format!("{cause}, or add --accept-data-loss, which loses the writes that only they have"))
            }
        }
    }

    /// Fails if a server's map, or this manager's, belongs to another history than the newest map.
    fn check_histories(&self) -> Result<(), String> {
        let (newest_servers, other_servers): (Vec<_>, Vec<_>) =
            self.reports.values().partition(|server| self.map.contains_point(server.history.point));
        let has_newest_manager = self.map.contains_point(self.manager_point);
        if other_servers.is_empty() && has_newest_manager {
            return Ok(());
        }
        let describe_side = |servers: &[&ServerReport], has_manager: bool| {
            let addresses = servers.iter().map(|server| server.report.info.client_address.as_str());
            join_addresses(has_manager.then_some("the managers").into_iter().chain(addresses))
        };
        Err(format!(
            "the disks have two histories, as after a rollback. One is on {}, and the other on {}. Choose one: stop the \
             servers of the other and name them in --gone, and start its managers with empty directories",
            describe_side(&newest_servers, has_newest_manager),
            describe_side(&other_servers, !has_newest_manager)
        ))
    }

    /// Returns a number above every revision, epoch and incarnation that the cluster may have used.
    pub fn compute_floor(&self) -> Result<u64, String> {
        let replicas = self.reports.values().flat_map(|server| &server.report.replicas);
        let highest = (replicas.map(|replica| replica.last_entry.epoch.max(replica.recovery_epoch).0))
            .chain(
                self.reports.values().map(|server| server.report.max_counter.max(server.member.incarnation)),
            )
            .chain(self.map.partitions.iter().map(|configuration| configuration.epoch.0))
            .chain(self.map.stores.values().map(|record| record.member.incarnation))
            .fold(self.map.revision, u64::max);
        // A multiple of the increment is the same for the next attempt, unless a server that answers has promised it.
        (highest < u64::MAX / 2)
            .then(|| (highest / LOST_HISTORY_INCREMENT + 2) * LOST_HISTORY_INCREMENT)
            .ok_or_else(|| format!("a server has reported the invalid counter {highest}"))
    }

    /// Returns the map whose revision and epochs are `floor`. `term_id` must be random.
    pub fn build_map(&self, floor: u64, term_id: u64) -> Result<ClusterMap, String> {
        let mut stores = self.map.stores.clone();
        for record in self.iter_silent_records() {
            stores.insert(record.member.store, StoreRecord { state: StoreState::Removed, ..record.clone() });
        }
        for (&store, ServerReport { member, report, .. }) in &self.reports {
            let state =
                stores.get(&store).map(|record| record.state).filter(|state| *state != StoreState::Replaced);
            let (info, state) = (report.info.clone(), state.unwrap_or(StoreState::Active));
            stores.insert(store, StoreRecord { member: *member, boot_id: report.boot_id, info, state });
        }
        // A process that is not registered asks for the incarnation after this one.
        for (_, record) in stores.iter_mut().filter(|(store, _)| !self.is_running(**store)) {
            (record.member.incarnation, record.boot_id) = (floor, 0);
        }
        let build_configuration =
            |(partition, logs): (usize, &Logs)| match self.find_kept_configuration(partition, logs) {
                Some(configuration) => Ok(Configuration { epoch: Epoch(floor), ..configuration.clone() }),
                None => self.build_configuration(&self.map.partitions[partition], logs, floor),
            };
        let partitions =
            self.collect_logs()?.iter().enumerate().map(build_configuration).collect::<Result<_, _>>()?;
        let mut extensions = self.map.extensions.clone();
        self.versions.write_to(&mut extensions);
        // A server that is gone may have stored later revisions of the last term.
        let mut history = self.map.history.clone();
        if !history.is_empty() {
            history.append_term(HistoryPoint { revision: self.map.revision + 1, term_id });
        }
        Ok(ClusterMap { revision: floor, stores, partitions, extensions, history })
    }

    /// Returns a configuration whose members are the stores with the latest `logs`, all unverified.
    fn build_configuration(
        &self,
        old: &Configuration,
        logs: &Logs,
        floor: u64,
    ) -> Result<Configuration, String> {
        let replica_points = logs.iter().map(|(_, replica)| (replica.recovery_epoch, replica.committed));
        let (recovery_epoch, committed) = replica_points.fold((old.recovery_epoch, old.committed), Ord::max);
        // If a log may be missing, a store that the map shows as evicted proves nothing. It may be ahead of a member's old disk.
        let may_lack_log = !self.options.gone_servers.is_empty()
            || old.iter_members().any(|member| !self.reports.contains_key(&member.store));
        let is_evicted =
            |store: StoreId| may_lack_log && !old.contains_store(store) && !has_later_log(old, logs);
        // Recovery accepts any two witnesses, so all but one must equal the latest log. A log that lacks a committed
        // entry was no member's, and incarnation 0 keeps it from being a witness. No process has the incarnation `floor`.
        let create_member = |(rank, &(store, replica)): (usize, &(StoreId, ReplicaSummary))| {
            let is_witness = (rank < 2 || replica.last_entry == logs[0].1.last_entry)
                && !is_evicted(store)
                && replica.recovery_epoch == recovery_epoch
                && replica.last_entry >= committed
                && replica.last_entry != EntryId::default();
            Member { store, incarnation: if is_witness { floor } else { 0 } }
        };
        let mut members: Vec<_> = logs.iter().take(REPLICA_COUNT).enumerate().map(create_member).collect();
        let other_stores =
            self.reports.keys().chain(self.iter_silent_records().map(|record| &record.member.store));
        let other_stores = other_stores.filter(|store| logs.iter().all(|(holder, _)| holder != *store));
        let missing_count = 2usize.saturating_sub(members.len());
        members.extend(other_stores.take(missing_count).map(|&store| Member { store, incarnation: 0 }));
        let [primary, ref backups @ ..] = members[..] else {
            return Err("no server has answered".to_owned());
        };
        if backups.is_empty() {
            return Err("only one server is known, and a partition needs two; start another".to_owned());
        }
        Ok(Configuration {
            epoch: Epoch(floor),
            primary_epoch: Epoch(floor),
            recovery_epoch,
            primary,
            backups: backups.to_vec(),
            log_replicas: logs
                .iter()
                .take(REPLICA_COUNT)
                .filter(|(_, replica)| replica.is_log_replica)
                .map(|(store, _)| *store)
                .collect(),
            targets: members.iter().map(|member| member.store).collect(),
            preferred_primary: None,
            extensions: old.extensions.clone(),
            committed,
        })
    }

    /// Returns the configuration of `partition` in the newest map, unless a process may have acted on a later one.
    fn find_kept_configuration(&self, partition: usize, logs: &Logs) -> Option<&Configuration> {
        self.map.partitions.get(partition).filter(|configuration| {
            !has_later_log(configuration, logs)
                && (!self.map.is_current(configuration.primary)
                    || self.is_running(configuration.primary.store)
                    || self.has_complete_backups(configuration, logs))
        })
    }

    /// Returns whether the primary is gone, and every backup still runs and has the latest of `logs`. Each then has every
    /// entry that the primary has committed with any server that has answered, so it may take over.
    fn has_complete_backups(&self, configuration: &Configuration, logs: &Logs) -> bool {
        let has_latest_log = |store: StoreId| {
            logs.iter()
                .any(|(holder, replica)| *holder == store && replica.last_entry == logs[0].1.last_entry)
        };
        !self.reports.contains_key(&configuration.primary.store)
            && configuration.backups.iter().all(|backup| {
                self.map.is_current(*backup) && self.is_running(backup.store) && has_latest_log(backup.store)
            })
    }

    /// Returns the logs of each partition.
    fn collect_logs(&self) -> Result<Vec<Logs>, String> {
        let mut logs = vec![Logs::new(); self.map.partitions.len()];
        let servers = self.reports.iter();
        for (store, replica) in servers
            .flat_map(|(store, server)| server.report.replicas.iter().map(|replica| (*store, *replica)))
        {
            let partition = replica.partition;
            let logs = logs.get_mut(partition.to_index()).ok_or_else(|| {
                format!("store {store} has a log of partition {partition}, which the map lacks")
            })?;
            if logs.last().is_none_or(|(previous_store, _)| *previous_store != store) {
                logs.push((store, replica));
            }
        }
        for logs in &mut logs {
            logs.sort_by_key(|(_, replica)| Reverse((replica.recovery_epoch, replica.last_entry)));
        }
        Ok(logs)
    }

    /// Returns whether the process that the newest map names for `store` has answered.
    fn is_running(&self, store: StoreId) -> bool {
        let server_and_record = self.reports.get(&store).zip(self.map.stores.get(&store));
        server_and_record.is_some_and(|(server, record)| {
            (server.member, server.report.boot_id) == (record.member, record.boot_id)
        })
    }

    /// Iterates over the stores of the newest map whose data is not gone, and that have not answered.
    fn iter_silent_records(&self) -> impl Iterator<Item = &StoreRecord> {
        let records = self.map.stores.values().filter(|record| self.map.is_current(record.member));
        records.filter(|record| !self.reports.contains_key(&record.member.store))
    }

    fn is_declared_gone(&self, record: &StoreRecord) -> bool {
        self.options.gone_servers.iter().any(|name| matches_name(name, record.member.store, &record.info))
    }
}

fn has_later_log(configuration: &Configuration, logs: &Logs) -> bool {
    logs.iter().any(|(_, replica)| replica.last_entry.epoch.max(replica.recovery_epoch) > configuration.epoch)
}

fn matches_name(name: &str, store: StoreId, info: &StoreInfo) -> bool {
    info.client_address == name || info.peer_address == name || store.to_string() == name
}
