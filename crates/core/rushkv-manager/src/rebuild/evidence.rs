//! Decides from the servers' reports whether a rebuild is safe, and builds its map.
//!
//! The former managers may have committed configurations after the newest map that was found. No running process knows
//! one, so it matters only if a process that has ended acted on it:
//!
//! - A later primary has left an entry of its epoch in the logs before it served.
//! - The same primary may have changed its backups. The map includes all such changes if that process still runs, or if
//!   the map shows that it has ended. They do not matter if its server is gone, and its backups run with the latest log.
//!
//! A configuration that passes both tests is kept, and its partition serves throughout. In any other, the stores with
//! the latest logs become unverified members, and [`crate::recovery`] appoints the primary by its usual rules.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rushkv_types::history::HistoryPoint;
use rushkv_types::survey::{LOST_HISTORY_INCREMENT, ReplicaSummary, SurveyReport};
use rushkv_types::{
    ClusterMap, ClusterVersions, Configuration, EntryId, Epoch, Member, REPLICA_COUNT, SLOT_COUNT, StoreId,
    StoreInfo, StoreRecord, StoreState,
};

use crate::admin::RebuildOptions;

/// The latest report of one store.
pub struct ServerReport {
    pub member: Member,
    pub map_revision: u64,
    pub report: SurveyReport,
}

/// What a survey has found.
pub struct Evidence {
    pub options: RebuildOptions,
    /// The newest map.
    pub map: ClusterMap,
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
        let RebuildOptions { gone_servers, server_count, accept_data_loss, .. } = &self.options;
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
        let logs = self.collect_logs()?;
        let is_map_recent = self.reports.keys().any(|store| self.is_running(*store))
            && self.map.partitions.len() == logs.len()
            && self
                .map
                .partitions
                .iter()
                .zip(&logs)
                .all(|(configuration, logs)| !has_later_log(configuration, logs));
        if let Some(name) = gone_servers.iter().find(|name| is_map_recent && !is_silent(name)) {
            return Err(format!("no server of the cluster has the address or id {name}"));
        }
        let (answer_count, gone_count) = (self.reports.len(), gone_servers.len());
        match server_count {
            Some(expected_count) if answer_count + gone_count < *expected_count as usize => {
                return Err(format!(
                    "{answer_count} of {expected_count} servers have answered, and {gone_count} are declared gone. Start \
                     the others with the new --managers, or name them in --gone"
                ));
            }
            None if !is_map_recent && (!accept_data_loss || self.map.partitions.is_empty()) => {
                return Err(format!(
                    "{answer_count} servers have answered, but none has the latest map, so there may be more. Add \
                     --servers with the number of servers in the cluster, including those that are gone"
                ));
            }
            _ => {}
        }
        self.check_lost_servers(is_map_recent)
    }

    /// Fails if lost servers may have been the only members of a partition, unless `accept_data_loss` is set.
    fn check_lost_servers(&self, is_map_recent: bool) -> Result<(), String> {
        let (gone_count, accept_data_loss) = (self.options.gone_servers.len(), self.options.accept_data_loss);
        // Even a kept configuration may have been followed by one that only two gone servers knew.
        if gone_count >= 2 && !accept_data_loss {
            return Err(format!(
                "the {gone_count} servers that are gone may have been the only members of a partition. Start one of \
                 them, or add --accept-data-loss, which loses the writes that only they have"
            ));
        }
        // Only a recent map shows whether the former store of a server that has lost its disk was a member.
        let is_empty = |(store, server): &(&StoreId, &ServerReport)| {
            !self.map.stores.contains_key(store)
                && server.report.replicas.iter().all(|replica| replica.last_entry == EntryId::default())
        };
        let empty_count = self.reports.iter().filter(is_empty).count();
        if !is_map_recent && gone_count + empty_count >= 2 && !accept_data_loss {
            return Err(format!(
                "{gone_count} gone and {empty_count} empty servers may have been the only members of a partition. Start \
                 one of them with its data, or add --accept-data-loss, which loses any writes that only they had"
            ));
        }
        // Without the configuration that names the lost members, the logs of former members would count as the latest.
        let shows_lost_members = is_map_recent
            && self.map.partitions.iter().any(|configuration| self.map.has_lost_members(configuration));
        if let Some(server) = self.reports.values().find(|server| server.report.has_lost_members)
            && !shows_lost_members
            && !accept_data_loss
        {
            return Err(format!(
                "in the last map of server {}, a partition had fewer than two remaining members, so its logs may be \
                 outdated. Add --accept-data-loss, which loses any writes that only removed, emptied or gone servers had",
                server.report.info.client_address
            ));
        }
        Ok(())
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
                None => self.build_configuration(self.map.partitions.get(partition), logs, floor),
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
        old: Option<&Configuration>,
        logs: &Logs,
        floor: u64,
    ) -> Result<Configuration, String> {
        let replica_points = logs.iter().map(|(_, replica)| (replica.recovery_epoch, replica.committed));
        let old_point = old.map(|configuration| (configuration.recovery_epoch, configuration.committed));
        let (recovery_epoch, committed) = replica_points.chain(old_point).max().unwrap_or_default();
        // If a log may be missing, a store that the map shows as evicted proves nothing. It may be ahead of a member's old disk.
        let is_evicted = |store: StoreId| {
            old.is_some_and(|old| {
                let may_lack_log = !self.options.gone_servers.is_empty()
                    || old.iter_members().any(|member| !self.reports.contains_key(&member.store));
                may_lack_log && !old.contains_store(store) && !has_later_log(old, logs)
            })
        };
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
            extensions: old.map(|configuration| configuration.extensions.clone()).unwrap_or_default(),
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
        let replicas = || {
            let servers = self.reports.iter();
            servers
                .flat_map(|(store, server)| server.report.replicas.iter().map(|replica| (*store, *replica)))
        };
        let min_count =
            replicas().map(|(_, replica)| replica.partition.0.saturating_add(1)).max().unwrap_or(1);
        let partition_count = match (self.map.get_partition_count(), self.options.partition_count) {
            (0, None) => {
                return Err(format!(
                    "no server has a map, so add --partition-count and --servers. The logs that were found belong to a \
                     cluster of at least {min_count} partitions"
                ));
            }
            (0, Some(count)) | (count, None) => count,
            (count, Some(expected_count)) if count == expected_count => count,
            (count, Some(expected_count)) => {
                return Err(format!("the cluster has {count} partitions, not {expected_count}"));
            }
        };
        if !(min_count..=SLOT_COUNT).contains(&partition_count) {
            return Err(format!(
                "the partition count {partition_count} is not from {min_count}, which the logs show, to {SLOT_COUNT}"
            ));
        }
        // Another count assigns every key to another partition.
        if self.map.partitions.is_empty() && partition_count > min_count && !self.options.accept_data_loss {
            return Err(format!(
                "no server has a log of partition {min_count} or above. If the cluster has {partition_count} partitions, \
                 start their servers, or add --accept-data-loss"
            ));
        }
        let mut logs = vec![Logs::new(); partition_count as usize];
        for (store, replica) in replicas() {
            let logs = &mut logs[replica.partition];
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
