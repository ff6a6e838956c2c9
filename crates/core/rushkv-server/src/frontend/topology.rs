//! The topology replies of the CLUSTER command.
//!
//! Redis Cluster gives each node one role, and stock clients misroute scans when a node has both. So a backup is
//! listed only as a second node, at its server's *replica port*, and only in `CLUSTER SLOTS`: the other replies cannot
//! express that it follows several primaries. Many clients reload the whole topology after each `MOVED`, so each encoded
//! reply is cached until a member or an address in it may have changed, and the connections that send it share its buffer.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::num::NonZero;
use std::ops::Range;
use std::sync::{Arc, Weak};

use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_types::change_log::MapChange;
use rushkv_types::control::ClusterHealth;
use rushkv_types::frame::take_value;
use rushkv_types::{
    ClusterId, ClusterMap, Configuration, Duration, Epoch, Instant, Member, PartitionId, REPLICA_COUNT,
    SLOT_COUNT, Slot, StoreId, StoreInfo, get_slot_range,
};

use crate::compat::keyspace_scope::Assignment;

/// A manager repeats its report every 2 s.
const HEALTH_LIFETIME: Duration = Duration::from_secs(5);
/// The limit of the replies that connections share. Clients that do not read keep outdated ones alive.
const MAX_SHARED_REPLY_BYTES: usize = 16 << 20;
/// Smaller replies are copied, so that a pipeline needs only one write.
const MIN_SHARED_REPLY_BYTES: usize = 4 << 10;

/// A cached reply of the CLUSTER command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TopologyReply {
    Slots,
    /// [`Self::Slots`] with a further range that names this server and has no slots.
    SlotsWithEmptyRange,
    /// [`Self::Slots`] with only the primary of each range.
    SlotsWithoutReplicas,
    Shards,
    Nodes,
    Info,
    /// [`Self::Info`] with no slot serving.
    FailedInfo,
}

/// The routing-relevant part of the cluster map, and the replies encoded from it.
#[derive(Default)]
pub(crate) struct Topology {
    replica_port_offset: Option<NonZero<u16>>,
    /// The `primary_epoch` of each partition.
    route_epochs: Vec<Epoch>,
    /// The latest report of a manager.
    health: Option<ClusterHealth>,
    /// The time of that report, or of the first turn of this server.
    health_received_at: Option<Instant>,
    /// The key's flag is true for RESP3.
    replies: BTreeMap<(TopologyReply, bool), Arc<Vec<u8>>>,
    shared_replies: Vec<Weak<Vec<u8>>>,
}

impl Topology {
    pub(crate) fn new(replica_port_offset: Option<NonZero<u16>>) -> Self {
        Self { replica_port_offset, ..Self::default() }
    }

    /// Catches up with the `change` that has led to `map`, and returns the partitions whose route changed.
    pub(crate) fn update_routes(&mut self, map: &ClusterMap, change: &MapChange) -> Vec<PartitionId> {
        self.route_epochs.resize(map.partitions.len(), Epoch::NONE);
        let mut update_route = |&partition: &PartitionId| {
            let Configuration { primary, primary_epoch, .. } = map.partitions[partition];
            std::mem::replace(&mut self.route_epochs[partition], primary_epoch) != primary_epoch
                || change.readdressed_stores.contains(&primary.store)
        };
        let changed_partitions: Vec<_> = match change.readdressed_stores.is_empty() {
            true => change.partitions.iter().copied().filter(&mut update_route).collect(),
            false => map.iter_partition_ids().filter(&mut update_route).collect(),
        };
        if change.has_roster_changes || !changed_partitions.is_empty() {
            self.replies.clear();
        } else if self.replica_port_offset.is_some() {
            self.replies.retain(|&(kind, _), _| {
                !matches!(kind, TopologyReply::Slots | TopologyReply::SlotsWithEmptyRange)
            });
        }
        changed_partitions
    }

    /// Processes the body of a [`rushkv_types::frame::FrameKind::Health`] frame.
    pub(crate) fn record_health(&mut self, mut body: &[u8], own_cluster: Option<ClusterId>, now: Instant) {
        let health =
            take_value(&mut body).ok().filter(|health: &ClusterHealth| Some(health.cluster) == own_cluster);
        if health.is_none() {
            return;
        }
        self.health_received_at = Some(now);
        if health != self.health {
            self.health = health;
            self.replies.retain(|&(kind, _), _| kind == TopologyReply::Slots);
        }
    }

    /// Starts the timeout of the first report at `now`, unless it has started.
    #[inline]
    pub(crate) fn start_health_timeout(&mut self, now: Instant) {
        self.health_received_at.get_or_insert(now);
    }

    /// Returns whether the managers have stopped reporting the health.
    pub(crate) fn is_health_outdated(&self, now: Instant) -> bool {
        self.health_received_at.is_some_and(|time| now - time >= HEALTH_LIFETIME)
    }

    /// Returns whether a connection may send `reply` without a copy that counts toward its memory.
    pub(crate) fn admit_shared_reply(&mut self, reply: &Arc<Vec<u8>>) -> bool {
        self.shared_replies
            .retain(|shared| shared.strong_count() > 0 && shared.as_ptr() != Arc::as_ptr(reply));
        let other_bytes: usize =
            self.shared_replies.iter().filter_map(Weak::upgrade).map(|shared| shared.len()).sum();
        let is_admitted =
            reply.len() >= MIN_SHARED_REPLY_BYTES && other_bytes + reply.len() <= MAX_SHARED_REPLY_BYTES;
        self.shared_replies.extend(is_admitted.then(|| Arc::downgrade(reply)));
        is_admitted
    }

    /// Returns the reply of the given kind. `map` must be the one last passed to [`Self::update_routes`].
    pub(crate) fn encode_reply(
        &mut self,
        protocol: Protocol,
        kind: TopologyReply,
        map: &ClusterMap,
        own_store: StoreId,
    ) -> Arc<Vec<u8>> {
        let health = self.health.as_ref();
        let is_down = |store| {
            store != own_store
                && (map.get_current_member(store).is_none()
                    || health.is_some_and(|health| health.down_stores.binary_search(&store).is_ok()))
        };
        let reply = self.replies.entry((kind, protocol == Protocol::Resp3)).or_insert_with(|| {
            let mut reply = Vec::new();
            let writer = &mut ReplyWriter::new(&mut reply, protocol);
            match kind {
                TopologyReply::Slots => write_slots(writer, map, self.replica_port_offset, None),
                TopologyReply::SlotsWithEmptyRange => {
                    write_slots(writer, map, self.replica_port_offset, Some(own_store))
                }
                TopologyReply::SlotsWithoutReplicas => write_slots(writer, map, None, None),
                TopologyReply::Shards => write_shards(writer, map, is_down),
                TopologyReply::Nodes => writer.write_verbatim(format_nodes(map, own_store, is_down)),
                TopologyReply::Info => writer
                    .write_verbatim(format_info(map, health.map_or(0, |health| health.failed_slot_count))),
                TopologyReply::FailedInfo => writer.write_verbatim(format_info(map, SLOT_COUNT)),
            }
            Arc::new(reply)
        });
        reply.clone()
    }
}

/// Returns the 40-digit node id of `store`.
pub(crate) fn format_node_id(store: StoreId) -> String {
    format_role_id(store, false)
}

fn format_role_id(store: StoreId, is_replica: bool) -> String {
    format!("{store}{:024}", u8::from(is_replica))
}

/// Splits `address` into a host without IPv6 brackets and a port.
pub(crate) fn split_address(address: &str) -> (&str, u64) {
    let (host, port) = address.rsplit_once(':').unwrap_or((address, ""));
    (host.trim_start_matches('[').trim_end_matches(']'), port.parse().unwrap_or(0))
}

fn iter_stores(map: &ClusterMap) -> impl Iterator<Item = (StoreId, &StoreInfo)> {
    let stores = map.stores.iter().filter(|(store, _)| map.get_current_member(**store).is_some());
    stores.map(|(&store, record)| (store, &record.info))
}

/// Returns the maximal slot ranges whose configurations have equal results of `get_owner`, in slot order.
fn collect_slot_ranges<T: PartialEq>(
    map: &ClusterMap,
    get_owner: impl Fn(&Configuration) -> T,
) -> Vec<(T, Range<Slot>)> {
    let mut ranges: Vec<(T, Range<Slot>)> = Vec::new();
    for (partition, configuration) in map.iter_configurations() {
        let (owner, slots) = (get_owner(configuration), get_slot_range(partition, map.get_partition_count()));
        match ranges.last_mut() {
            Some((last_owner, range)) if *last_owner == owner => range.end = slots.end,
            _ => ranges.push((owner, slots)),
        }
    }
    ranges
}

/// Returns the slot ranges of each live store, and of each store that is gone but still a primary.
fn group_slot_ranges(map: &ClusterMap) -> BTreeMap<StoreId, Vec<Range<Slot>>> {
    let mut groups: BTreeMap<_, Vec<_>> = iter_stores(map).map(|(store, _)| (store, Vec::new())).collect();
    for (store, range) in collect_slot_ranges(map, |configuration| configuration.primary.store) {
        groups.entry(store).or_default().push(range);
    }
    groups
}

fn get_endpoint(map: &ClusterMap, store: StoreId) -> (&str, u64) {
    split_address(map.stores.get(&store).map_or("", |record| &record.info.client_address))
}

fn write_slots(
    writer: &mut ReplyWriter<'_>,
    map: &ClusterMap,
    replica_port_offset: Option<NonZero<u16>>,
    empty_range_owner: Option<StoreId>,
) {
    let (mut ranges, member_count) = match replica_port_offset {
        Some(_) => (collect_replicated_ranges(map), REPLICA_COUNT),
        None => (collect_slot_ranges(map, |configuration| [configuration.primary.store; _]), 1),
    };
    ranges.extend(empty_range_owner.map(|store| ([store; _], 1..1)));
    writer.write_array_header(ranges.len());
    for (stores, range) in ranges {
        writer.write_array_header(2 + member_count);
        writer.write_unsigned(range.start.into());
        writer.write_unsigned((range.end - 1).into());
        for (index, &store) in stores[..member_count].iter().enumerate() {
            let (host, port) = get_endpoint(map, store);
            let offset = replica_port_offset.filter(|_| index > 0);
            writer.write_array_header(4);
            writer.write_bulk(host);
            writer.write_unsigned(port + offset.map_or(0, |offset| offset.get().into()));
            writer.write_bulk(format_role_id(store, offset.is_some()));
            writer.write_map_header(0);
        }
    }
}

/// Returns slot ranges with their primary and two replicas. Clients assume that all ranges of a primary are alike, so
/// the primary itself stands in for a missing backup: valkey-py fails on unequal lengths. It also does for both in its
/// first slot, whose replicas GLIDE uses for all its slots, scans included.
fn collect_replicated_ranges(map: &ClusterMap) -> Vec<([StoreId; REPLICA_COUNT], Range<Slot>)> {
    let list_stores = |configuration: &Configuration| {
        let is_backup = |&member: &Member| member != configuration.primary && map.is_current(member);
        let mut stores = [configuration.primary.store; REPLICA_COUNT];
        let backups = configuration.iter_full_members().filter(is_backup);
        stores[1..].iter_mut().zip(backups).for_each(|(store, backup)| *store = backup.store);
        stores
    };
    let (mut primaries, mut ranges) = (BTreeSet::new(), Vec::new());
    for (stores, mut range) in collect_slot_ranges(map, list_stores) {
        if primaries.insert(stores[0]) {
            ranges.push(([stores[0]; _], range.start..range.start + 1));
            range.start += 1;
        }
        ranges.extend((!range.is_empty()).then_some((stores, range)));
    }
    ranges
}

fn write_shards(writer: &mut ReplyWriter<'_>, map: &ClusterMap, is_down: impl Fn(StoreId) -> bool) {
    let groups = group_slot_ranges(map);
    writer.write_array_header(groups.len());
    for (store, ranges) in groups {
        let (host, port) = get_endpoint(map, store);
        writer.write_map_header(2);
        writer.write_bulk("slots");
        writer.write_array_header(ranges.len() * 2);
        for range in ranges {
            writer.write_unsigned(range.start.into());
            writer.write_unsigned((range.end - 1).into());
        }
        writer.write_bulk("nodes");
        writer.write_array_header(1);
        let node_id = format_node_id(store);
        let health = if is_down(store) { "fail" } else { "online" };
        let zone = map.stores.get(&store).map_or("", |record| &record.info.zone);
        let text_fields = [
            ("id", &*node_id),
            ("ip", host),
            ("endpoint", host),
            ("role", "master"),
            ("health", health),
            ("availability-zone", zone),
        ];
        let integer_fields = [("port", port), ("replication-offset", 0)];
        writer.write_map_header(text_fields.len() + integer_fields.len());
        for (name, value) in text_fields {
            writer.write_bulk(name);
            writer.write_bulk(value);
        }
        for (name, value) in integer_fields {
            writer.write_bulk(name);
            writer.write_unsigned(value);
        }
    }
}

fn format_nodes(map: &ClusterMap, own_store: StoreId, is_down: impl Fn(StoreId) -> bool) -> String {
    let mut text = String::new();
    for (store, ranges) in group_slot_ranges(map) {
        let (host, port) = get_endpoint(map, store);
        let peer_port = map.stores.get(&store).map_or(0, |record| split_address(&record.info.peer_address).1);
        let (flags, link_state) = match is_down(store) {
            true => ("master,fail", "disconnected"),
            false => (if store == own_store { "myself,master" } else { "master" }, "connected"),
        };
        let _ =
            write!(text, "{} {host}:{port}@{peer_port} {flags} - 0 0 0 {link_state}", format_node_id(store));
        for range in ranges {
            let _ = match range.len() {
                1 => write!(text, " {}", range.start),
                _ => write!(text, " {}-{}", range.start, range.end - 1),
            };
        }
        text.push('\n');
    }
    text
}

/// The state is `ok` while any partition serves, because at `fail` stock clients refuse all keys.
fn format_info(map: &ClusterMap, failed_slot_count: u32) -> String {
    let groups = group_slot_ranges(map);
    let slot_count = if map.partitions.is_empty() { 0 } else { SLOT_COUNT };
    let failed_count = failed_slot_count.min(slot_count);
    let serving_count = slot_count - failed_count;
    let state = if serving_count == 0 { "fail" } else { "ok" };
    let Assignment(current_epoch) = Assignment::from_map(map);
    // The own epoch is constant, because GLIDE repeats its scan of a server after each change.
    format!(
        "cluster_state:{state}\r\ncluster_slots_assigned:{slot_count}\r\ncluster_slots_ok:{serving_count}\r\n\
         cluster_slots_pfail:0\r\ncluster_slots_fail:{failed_count}\r\ncluster_known_nodes:{}\r\ncluster_size:{}\r\n\
         cluster_current_epoch:{current_epoch}\r\ncluster_my_epoch:1\r\n",
        groups.len(),
        groups.values().filter(|ranges| !ranges.is_empty()).count(),
    )
}

#[cfg(test)]
mod tests {
    use rushkv_resp::{Reply, parse_reply};
    use rushkv_types::{EntryId, StoreRecord, StoreState};

    use super::*;

    fn create_member(store: u64) -> Member {
        Member { store: StoreId(store), incarnation: 1 }
    }

    /// Returns a map with stores 1 to 3 and the given primary for each partition.
    fn create_map(primaries: &[u64]) -> ClusterMap {
        let create_record = |store: u64| StoreRecord {
            member: create_member(store),
            boot_id: 0,
            info: StoreInfo {
                client_address: format!("[::1]:700{store}"),
                peer_address: format!("[::1]:730{store}"),
                ..StoreInfo::default()
            },
            state: StoreState::Active,
        };
        let create_configuration = |&store: &u64| Configuration {
            log_replicas: Vec::new(),
            epoch: Epoch(1),
            primary_epoch: Epoch(1),
            recovery_epoch: Epoch::NONE,
            primary: create_member(store),
            backups: vec![create_member(3)],
            targets: Vec::new(),
            preferred_primary: None,
            extensions: Default::default(),
            committed: EntryId::default(),
        };
        ClusterMap {
            revision: 1,
            stores: (1..=3).map(|store| (StoreId(store), create_record(store))).collect(),
            partitions: primaries.iter().map(create_configuration).collect(),
            ..ClusterMap::default()
        }
    }

    fn describe_change(partitions: &[u32]) -> MapChange {
        MapChange {
            partitions: partitions.iter().copied().map(PartitionId).collect(),
            ..MapChange::default()
        }
    }

    #[test]
    fn nodes_merge_adjacent_partitions_and_list_stores_without_slots() {
        let expected = "\
            0000000000000001000000000000000000000000 ::1:7001@7301 master - 0 0 0 connected 0-8191 12288-16383\n\
            0000000000000002000000000000000000000000 ::1:7002@7302 myself,master - 0 0 0 connected 8192-12287\n\
            0000000000000003000000000000000000000000 ::1:7003@7303 master - 0 0 0 connected\n";
        assert_eq!(format_nodes(&create_map(&[1, 1, 2, 1]), StoreId(2), |_| false), expected);
    }

    #[test]
    fn slots_list_full_backups_at_their_replica_ports() {
        let (mut map, mut topology) = (create_map(&[1, 1, 2, 2]), Topology::new(NonZero::new(100)));
        let mut list_ports = |map: &ClusterMap| {
            topology.update_routes(map, &describe_change(&[0, 1, 2, 3]));
            let bytes = topology.encode_reply(Protocol::Resp2, TopologyReply::Slots, map, StoreId(1));
            let (reply, _) = parse_reply(&bytes).unwrap().unwrap();
            let get_port = |node: &Reply<'_>| node.as_array().unwrap()[1].as_integer().unwrap();
            let get_ports = |range: &Reply<'_>| range.as_array().unwrap()[2..].iter().map(get_port).collect();
            reply.as_array().unwrap().iter().map(get_ports).collect::<Vec<Vec<_>>>()
        };
        let [first, second] = [[7001, 7101, 7101], [7002, 7102, 7102]];
        assert_eq!(list_ports(&map), [first, [7001, 7103, 7101], second, [7002, 7103, 7102]]);
        (map.revision, map.partitions[3].log_replicas) = (2, vec![StoreId(3)]);
        map.partitions[0].backups.push(create_member(2));
        let expected = [first, [7001, 7103, 7102], [7001, 7103, 7101], second, [7002, 7103, 7102], second];
        assert_eq!(list_ports(&map), expected);
    }

    #[test]
    fn shared_replies_are_limited_while_connections_hold_them() {
        let mut topology = Topology::default();
        let [first, second, third] = [(); 3].map(|()| Arc::new(vec![0; MAX_SHARED_REPLY_BYTES / 2]));
        let admissions =
            [&first, &first, &second, &third, &first].map(|reply| topology.admit_shared_reply(reply));
        assert_eq!(admissions, [true, true, true, false, true]);
        drop(first);
        assert!(topology.admit_shared_reply(&third));
    }

    #[test]
    fn only_route_changes_invalidate_the_cache() {
        let mut map = create_map(&[1, 1, 2, 1]);
        let mut topology = Topology::default();
        assert_eq!(
            topology.update_routes(&map, &describe_change(&[0, 1, 2, 3])),
            [0, 1, 2, 3].map(PartitionId)
        );
        topology.encode_reply(Protocol::Resp2, TopologyReply::Slots, &map, StoreId(1));

        (map.revision, map.partitions[1].epoch) = (2, Epoch(2));
        assert_eq!(
            (topology.update_routes(&map, &describe_change(&[1])), topology.replies.len()),
            (vec![], 1)
        );

        (map.revision, map.partitions[1].primary_epoch) = (3, Epoch(3));
        assert_eq!(
            (topology.update_routes(&map, &describe_change(&[1])), topology.replies.len()),
            (vec![PartitionId(1)], 0)
        );

        map.revision = 4;
        map.stores.get_mut(&StoreId(2)).unwrap().info.client_address = "[::1]:8000".into();
        let change = MapChange { readdressed_stores: vec![StoreId(2)], ..MapChange::default() };
        assert_eq!(topology.update_routes(&map, &change), [PartitionId(2)]);
    }
}
