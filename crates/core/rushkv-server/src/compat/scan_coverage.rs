//! The partitions that `SCAN` and `KEYS` cover on this server, and the checks of `DBSIZE` and `FLUSHALL`.
//!
//! A stock client sends these commands to one server after another, from a list that may be outdated. A partition that moves
//! to a server which the client has passed, or does not know, would be missed. So a scan also covers the partitions that
//! this server has *lost*, and [`crate::compat::forwarded_scans`] fetches their keys. That returns some keys twice, which `SCAN`
//! permits. A count or a flush cannot be repeated harmlessly, so they fail instead. See `journal/cluster-scans.md`.
//!
//! A server that loses its last partition leaves the slot map, so a client with a current list never asks it. The partitions
//! that it has lost are then *orphaned*, and every other server covers them for a while. A restarted server does not know
//! which servers have left, so all partitions count as orphaned at its start.
//!
//! A client keeps its slot map while it replaces its connections. So the map of a connection that has not requested one
//! can be older than that connection.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::{ClusterMap, Duration, Instant, Member, PartitionId, StoreId};

use crate::frontend::connection::Connection;

/// A scan covers the partitions that were lost this long before it started, even if its connection is newer.
const SCAN_WINDOW: Duration = Duration::from_secs(600);
/// The longest time that a client is assumed to need from the end of one server's scan to the start of the next.
const ORPHAN_WINDOW: Duration = Duration::from_secs(60);
/// The longest time that a client is assumed to need for `DBSIZE` or `FLUSHALL` on all servers.
pub(crate) const BROADCAST_WINDOW: Duration = Duration::from_secs(2);
/// How long a warning is repeated, for commands that were in flight with the first one. redis-py retries after 250 ms.
const WARNING_DURATION: Duration = Duration::from_millis(200);

/// What the client of a connection is known to have seen, as revisions of the map.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClientRevisions {
    /// The revision at the connection's start, or at its last request for the slot map.
    pub topology: u64,
    /// The revision at the connection's start, or at the end of its last scan.
    pub scan: u64,
    /// The revision at which the connection was last told that its slot map is outdated.
    warning: u64,
    /// The time until which that warning is repeated.
    warning_ends_at: Instant,
    /// Whether the connection got a redirect that makes its library reload the slot map, and no warning since.
    pub is_warning_pending: bool,
    /// Whether the connection has requested the slot map. Otherwise the client's map can be older than `topology`.
    pub has_requested_topology: bool,
    /// Whether the connection has requested `CLUSTER INFO`, as a client does that tracks this server's slots during a scan.
    pub has_requested_epoch: bool,
}

impl ClientRevisions {
    /// Returns whether the next command may belong to a call that started before the client reloaded its slot map.
    pub(crate) fn is_warning_due(&self, now: Instant) -> bool {
        self.is_warning_pending || now < self.warning_ends_at
    }

    /// Records that the client has been told to reload its slot map. `revision` is `None` if it cannot do so yet.
    pub(crate) fn record_warning(&mut self, revision: Option<u64>, now: Instant) {
        (self.warning, self.is_warning_pending) = (revision.unwrap_or(self.warning), false);
        if now >= self.warning_ends_at {
            self.warning_ends_at = now + WARNING_DURATION;
        }
    }
}

/// Returns whether the client of `connection` may have loaded its slot map before `change`.
///
/// It is assumed to have loaded the map at most [`SCAN_WINDOW`] before it connected. A new client sends the same bytes as one that
/// has reconnected, so without that limit a short-lived client could never run `DBSIZE` again.
fn may_predate_change(connection: &Connection, change: Change) -> bool {
    let Connection { revisions, description, .. } = connection;
    change.revision > revisions.topology
        || !revisions.has_requested_topology && description.connected_at < change.time + SCAN_WINDOW
}

#[derive(Clone, Copy)]
struct Change {
    revision: u64,
    time: Instant,
}

/// The history of the cluster's primaries.
#[derive(Default)]
pub(crate) struct ScanCoverage {
    led_partitions: BTreeSet<PartitionId>,
    /// The partitions that an earlier process may have led. They count as lost at the registration of this one.
    inherited_partitions: Option<BTreeSet<PartitionId>>,
    /// The latest loss of each partition by this server.
    losses: BTreeMap<PartitionId, Change>,
    /// The latest entry into the slot map of each store that leads a partition. A restart of this server counts as an entry
    /// of all. `None` stands for an entry before this store was created.
    joins: BTreeMap<StoreId, Option<Change>>,
    /// The primary of each partition in the last map.
    primaries: Vec<StoreId>,
    /// The partitions that each other store has lost since it last entered the slot map.
    foreign_losses: BTreeMap<StoreId, BTreeSet<PartitionId>>,
    /// The latest departure from the slot map of a store that had lost the partition.
    orphans: BTreeMap<PartitionId, Change>,
    gain_revision: u64,
    changed_at: Option<Instant>,
}

impl ScanCoverage {
    /// Starts the history of a process whose predecessor may have led `inherited_partitions`.
    pub(crate) fn new(inherited_partitions: impl Iterator<Item = PartitionId>) -> Self {
        Self { inherited_partitions: Some(inherited_partitions.collect()), ..Self::default() }
    }

    /// Returns whether [`Self::record_map`] needs every map, and not only those in which a primary has changed.
    pub(crate) fn is_awaiting_registration(&self) -> bool {
        self.inherited_partitions.is_some()
    }

    /// Records the primaries of `map`. `own_address` is the client address of this server.
    pub(crate) fn record_map(
        &mut self,
        map: &ClusterMap,
        own_member: Member,
        own_address: &str,
        now: Instant,
    ) {
        let (is_first_map, change) =
            (self.primaries.is_empty(), Change { revision: map.revision, time: now });
        self.record_primaries(map, own_member.store, change);
        let is_led = |&partition: &PartitionId| self.primaries[partition] == own_member.store;
        let mut led_partitions: BTreeSet<_> = map.iter_partition_ids().filter(is_led).collect();
        if let Some(inherited_partitions) = &mut self.inherited_partitions {
            // The replicas of the store that this one has replaced are unknown.
            let mut records = map.stores.values().filter(|record| record.member.store != own_member.store);
            if inherited_partitions.is_empty()
                && records.any(|record| record.info.client_address == own_address)
            {
                inherited_partitions.extend(map.iter_partition_ids());
            }
            if !map.partitions.is_empty() {
                inherited_partitions.retain(|partition| partition.0 < map.get_partition_count());
            }
            if !inherited_partitions.is_empty() {
                self.orphans.extend(map.iter_partition_ids().map(|partition| (partition, change)));
                self.joins.values_mut().for_each(|join| *join = Some(change));
            }
            self.gain_revision = map.revision;
            match map.is_current(own_member) {
                true => self.led_partitions.extend(self.inherited_partitions.take().into_iter().flatten()),
                false => led_partitions.extend(inherited_partitions.iter()),
            }
        }
        self.losses
            .extend(self.led_partitions.difference(&led_partitions).map(|&partition| (partition, change)));
        if !led_partitions.is_subset(&self.led_partitions) {
            self.gain_revision = map.revision;
        }
        if !is_first_map && led_partitions != self.led_partitions {
            self.changed_at = Some(now);
        }
        self.led_partitions = led_partitions;
    }

    /// Records the stores that enter and leave the slot map.
    fn record_primaries(&mut self, map: &ClusterMap, own_store: StoreId, change: Change) {
        let is_first_map = self.primaries.is_empty();
        let primaries: Vec<_> =
            map.partitions.iter().map(|configuration| configuration.primary.store).collect();
        for (partition, (&former, &current)) in
            map.iter_partition_ids().zip(self.primaries.iter().zip(&primaries))
        {
            if former != current && former != own_store {
                self.foreign_losses.entry(former).or_default().insert(partition);
            }
        }
        let find_join = |store| self.joins.get(&store).copied().unwrap_or((!is_first_map).then_some(change));
        let joins: BTreeMap<_, _> =
            BTreeSet::from_iter(&primaries).into_iter().map(|&store| (store, find_join(store))).collect();
        for (_, partitions) in self.foreign_losses.extract_if(.., |store, _| !joins.contains_key(store)) {
            self.orphans.extend(partitions.into_iter().map(|partition| (partition, change)));
        }
        (self.primaries, self.joins) = (primaries, joins);
    }

    /// Returns the revision at which this server last gained a partition, or started.
    pub(crate) fn get_gain_revision(&self) -> u64 {
        self.gain_revision
    }

    /// Yields the partitions that this server leads, or has lost within [`SCAN_WINDOW`].
    pub(crate) fn iter_recent_partitions(&self, now: Instant) -> impl Iterator<Item = PartitionId> {
        let recent_losses = self.losses.iter().filter(move |(_, loss)| now - loss.time < SCAN_WINDOW);
        self.led_partitions.iter().chain(recent_losses.map(|(partition, _)| partition)).copied()
    }

    /// Yields the partitions that this server leads, or has ever lost.
    pub(crate) fn iter_known_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.led_partitions.iter().chain(self.losses.keys()).copied()
    }

    /// Yields the partitions that a scan of `connection` covers if it starts now. `has_pages` is false for `KEYS`.
    pub(crate) fn iter_expected_partitions(
        &self,
        connection: &Connection,
        has_pages: bool,
        now: Instant,
    ) -> impl Iterator<Item = PartitionId> {
        let losses = self.losses.iter().filter(move |&(&partition, _)| {
            self.is_always_covered(connection, partition, now)
                || has_pages && self.is_lost_to_unknown_server(connection, partition, 0)
        });
        self.led_partitions.iter().chain(losses.map(|(partition, _)| partition)).copied()
    }

    /// Yields the partitions that were orphaned within [`ORPHAN_WINDOW`].
    pub(crate) fn iter_recent_orphans(&self, now: Instant) -> impl Iterator<Item = PartitionId> {
        let orphans = self.orphans.iter().filter(move |(_, departure)| now - departure.time < ORPHAN_WINDOW);
        orphans.map(|(&partition, _)| partition)
    }

    /// Returns a revision after which every partition was orphaned that a scan in progress may have to cover.
    /// `scan_revision` is [`ClientRevisions::scan`].
    pub(crate) fn compute_oldest_scan_revision(&self, scan_revision: u64, now: Instant) -> u64 {
        let departures = self.orphans.values().filter(|departure| now - departure.time < SCAN_WINDOW);
        departures
            .map(|departure| departure.revision - 1)
            .fold(scan_revision.min(self.compute_departure_revision()), u64::min)
    }

    /// Returns the revision at which `partition` was orphaned, if that was within [`ORPHAN_WINDOW`] and this server has not lost it since.
    pub(crate) fn find_foreign_departure(&self, partition: PartitionId, now: Instant) -> Option<u64> {
        let departure = self.orphans.get(&partition)?;
        let is_foreign = self.losses.get(&partition).is_none_or(|loss| loss.revision < departure.revision);
        (is_foreign && now - departure.time < ORPHAN_WINDOW).then_some(departure.revision)
    }

    /// Returns the revision at which a partition was last orphaned, or 0.
    pub(crate) fn compute_departure_revision(&self) -> u64 {
        self.orphans.values().map(|departure| departure.revision).max().unwrap_or(0)
    }

    /// Yields the partitions that were orphaned after `revision`.
    pub(crate) fn iter_orphans_after(&self, revision: u64) -> impl Iterator<Item = PartitionId> {
        let orphans = self.orphans.iter().filter(move |(_, departure)| departure.revision > revision);
        orphans.map(|(&partition, _)| partition)
    }

    /// Returns whether a command of `connection` would omit a partition that this server has lost to one which the client's
    /// slot map may lack, since its last warning. `is_keys` is false for `DBSIZE` and the flushes, which omit every loss.
    pub(crate) fn has_loss_to_unknown_server(
        &self,
        connection: &Connection,
        is_keys: bool,
        now: Instant,
    ) -> bool {
        self.losses.keys().any(|&partition| {
            !(is_keys && self.is_always_covered(connection, partition, now))
                && self.is_lost_to_unknown_server(connection, partition, connection.revisions.warning)
        })
    }

    /// Returns when a store last entered the slot map.
    pub(crate) fn find_last_join_time(&self) -> Option<Instant> {
        self.joins.values().flatten().map(|join| join.time).max()
    }

    /// Returns whether this server has gained or lost a partition within [`BROADCAST_WINDOW`].
    pub(crate) fn has_recent_change(&self, now: Instant) -> bool {
        self.changed_at.is_some_and(|time| now - time < BROADCAST_WINDOW)
    }

    /// Returns whether the client may have a map from `min_revision` on in which this server leads the lost `partition`, and
    /// which lacks the current primary.
    fn is_lost_to_unknown_server(
        &self,
        connection: &Connection,
        partition: PartitionId,
        min_revision: u64,
    ) -> bool {
        let is_unseen =
            |change: Change| change.revision > min_revision && may_predate_change(connection, change);
        self.find_loss_and_join(partition).is_some_and(|changes| changes.into_iter().all(is_unseen))
    }

    /// Returns whether `SCAN` and `KEYS` cover the lost `partition` even if the client's map is as new as `connection`.
    fn is_always_covered(
        &self,
        Connection { revisions, .. }: &Connection,
        partition: PartitionId,
        now: Instant,
    ) -> bool {
        let (loss, is_unseen) =
            (self.losses[&partition], |change: Change| change.revision > revisions.topology);
        now - loss.time < SCAN_WINDOW
            || loss.revision > revisions.scan
            || self.find_loss_and_join(partition).is_some_and(|changes| changes.into_iter().all(is_unseen))
    }

    /// Returns the loss of `partition` and the entry of its primary into the slot map, unless this server leads it again.
    fn find_loss_and_join(&self, partition: PartitionId) -> Option<[Change; 2]> {
        let join = self.joins[self.primaries.get(partition.to_index())?]?;
        (!self.led_partitions.contains(&partition)).then_some([self.losses[&partition], join])
    }
}
