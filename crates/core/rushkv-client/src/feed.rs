//! The consumer of the change feed, without I/O. See [`rushkv_types::feed`] for the protocol.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rushkv_commands::changes::{ChangeEvent, decode_operations};
use rushkv_resp::{Reply, encode_request};
use rushkv_types::feed::{
    FEED_DISABLED_ERROR, FeedReply, FeedRequest, FeedStart, FeedTopology, FeedUpdate, FeedWrite, Subscription,
};
use rushkv_types::frame::take_value;
use rushkv_types::retention::{LogCursor, LogGap};
use rushkv_types::{Address, ClusterId, Epoch, PartitionId};
use serde::{Deserialize, Serialize};

use crate::is_retryable_error;

/// The point from which a feed continues. Store it, for example as JSON, after processing the events before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCursor {
    /// The id of the cluster.
    pub cluster: String,
    /// A partition without a cursor continues at its earliest retained write.
    pub partitions: BTreeMap<PartitionId, Option<LogCursor>>,
}

/// What a feed reports, and from where.
#[derive(Clone, Debug, Default)]
pub struct FeedOptions {
    /// Only keys with this prefix are reported. A flush always is.
    pub key_prefix: Vec<u8>,
    /// The partitions, so that several consumers can share the work. The default is all.
    pub partitions: Option<BTreeSet<PartitionId>>,
    /// Continues an earlier feed. It must cover `partitions`.
    pub cursor: Option<FeedCursor>,
    /// Without `cursor`: start with the earliest retained writes, instead of the next ones.
    pub starts_at_earliest: bool,
}

/// Why a feed does not continue.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    /// Writes of one partition are missing. It reports nothing more until `skip_gap` is called.
    #[error("partition {partition} has a gap: {gap}")]
    Gap {
        /// The partition.
        partition: PartitionId,
        /// The cause.
        gap: LogGap,
    },
    /// A server has refused the consumer, or the options do not fit the cluster.
    #[error("{0}")]
    Refused(String),
}

struct PartitionFeed {
    /// Follows the received events.
    start: FeedStart,
    /// Follows the events that [`FeedCore::take_events`] has returned.
    taken_start: FeedStart,
    /// The servers that announce to be its primary, with their epochs.
    primaries: BTreeMap<Address, Epoch>,
    /// The server and the id of the current subscription.
    source: Option<(Address, u64)>,
    gap: Option<GapState>,
}

/// A gap is reported together with the point at which the partition can continue, so that [`FeedCore::skip_gap`] leaves no
/// time in which writes could be trimmed unnoticed.
#[derive(Clone, Copy)]
enum GapState {
    /// The subscription asks for the earliest retained write.
    Resolving(LogGap),
    Reported(FeedStart),
}

impl PartitionFeed {
    fn has_cursor(&self) -> bool {
        matches!(self.start, FeedStart::After(_))
    }
}

/// An open connection.
#[derive(Default)]
struct Link {
    outstanding_count: usize,
    new_subscriptions: Vec<Subscription>,
}

/// The state of a consumer. Its driver keeps a connection to each of [`Self::get_addresses`].
pub struct FeedCore {
    options: FeedOptions,
    addresses: BTreeSet<Address>,
    /// The revision of the map that lists `addresses`.
    revision: u64,
    /// The servers whose last reply says that the feed is off. A few may only have an outdated map.
    disabled_addresses: BTreeSet<Address>,
    cluster: Option<ClusterId>,
    partitions: BTreeMap<PartitionId, PartitionFeed>,
    /// The number of partitions whose first cursor is unknown. The others wait for them, because nobody takes events until then.
    unresolved_count: usize,
    links: BTreeMap<Address, Link>,
    /// The links that may need a request.
    due_addresses: BTreeSet<Address>,
    last_subscription_id: u64,
    events: Vec<ChangeEvent>,
    /// The partitions whose `start` is ahead of their `taken_start`.
    advanced_partitions: Vec<PartitionId>,
    gaps: VecDeque<FeedError>,
}

impl FeedCore {
    /// Creates a consumer that learns the cluster from any server at `addresses`.
    pub fn new(addresses: impl IntoIterator<Item = Address>, options: FeedOptions) -> Self {
        Self {
            options,
            addresses: addresses.into_iter().collect(),
            revision: 0,
            disabled_addresses: BTreeSet::new(),
            cluster: None,
            partitions: BTreeMap::new(),
            unresolved_count: 0,
            links: BTreeMap::new(),
            due_addresses: BTreeSet::new(),
            last_subscription_id: 0,
            events: Vec::new(),
            advanced_partitions: Vec::new(),
            gaps: VecDeque::new(),
        }
    }

    /// Returns the addresses of the servers.
    pub fn get_addresses(&self) -> &BTreeSet<Address> {
        &self.addresses
    }

    /// Returns the point after the events that have been taken, once the start of every partition is known.
    pub fn get_cursor(&self) -> Option<FeedCursor> {
        let cluster = self.cluster.filter(|_| self.unresolved_count == 0)?.to_string();
        let convert_start = |(&partition, feed): (_, &PartitionFeed)| match feed.taken_start {
            FeedStart::After(cursor) => (partition, Some(cursor)),
            FeedStart::Latest | FeedStart::Earliest => (partition, None),
        };
        Some(FeedCursor { cluster, partitions: self.partitions.iter().map(convert_start).collect() })
    }

    /// Returns whether [`Self::take_events`] has events or a gap.
    pub fn has_output(&self) -> bool {
        !self.events.is_empty() || !self.gaps.is_empty()
    }

    /// Returns the events since the previous call, or else the next gap.
    pub fn take_events(&mut self) -> Result<Vec<ChangeEvent>, FeedError> {
        for partition in self.advanced_partitions.drain(..) {
            self.partitions.entry(partition).and_modify(|feed| feed.taken_start = feed.start);
        }
        match self.gaps.pop_front_if(|_| self.events.is_empty()) {
            Some(gap) => Err(gap),
            None => Ok(std::mem::take(&mut self.events)),
        }
    }

    /// Continues `partition` after a gap, with the earliest write that was retained when the gap was found.
    pub fn skip_gap(&mut self, partition: PartitionId) {
        if let Some(feed) = self.partitions.get_mut(&partition)
            && let Some(GapState::Reported(start)) = feed.gap
        {
            (feed.start, feed.taken_start, feed.gap) = (start, start, None);
            self.select_source(partition);
        }
    }

    /// Records a new, authenticated connection to `address`.
    pub fn handle_connection(&mut self, address: &str) {
        self.handle_disconnection(address);
        self.links.insert(address.to_owned(), Link::default());
        self.due_addresses.insert(address.to_owned());
    }

    /// Records the end of the connection to `address`.
    pub fn handle_disconnection(&mut self, address: &str) {
        if self.links.remove(address).is_some() {
            let is_led = |(&partition, feed): (_, &PartitionFeed)| {
                feed.primaries.contains_key(address).then_some(partition)
            };
            for partition in self.partitions.iter().filter_map(is_led).collect::<Vec<_>>() {
                self.record_role(address, partition, None);
            }
        }
    }

    /// Returns the next request, and the address of the connection that must carry it.
    pub fn poll_request(&mut self) -> Option<(Address, Vec<u8>)> {
        loop {
            let address = self.due_addresses.pop_first()?;
            let Some(link) = self.links.get_mut(&address) else { continue };
            if link.outstanding_count > 0 && link.new_subscriptions.is_empty() {
                continue;
            }
            link.outstanding_count += 1;
            let (key_prefix, mut request) = (self.options.key_prefix.clone().into(), Vec::new());
            let body = FeedRequest { key_prefix, subscriptions: std::mem::take(&mut link.new_subscriptions) };
            encode_request(&mut request, &[&b"RKV.CHANGES"[..], &body.encode_argument()]);
            return Some((address, request));
        }
    }

    /// Processes the next `reply` from `address`. Returns false if the driver must replace that connection.
    pub fn handle_reply(&mut self, address: &str, reply: &Reply<'_>) -> Result<bool, FeedError> {
        let describe_error =
            |cause: &dyn std::fmt::Display| FeedError::Refused(format!("{address}: {cause}"));
        let Some(link) = self.links.get_mut(address) else { return Ok(false) };
        link.outstanding_count = link.outstanding_count.saturating_sub(1);
        let FeedReply { topology, updates } = match reply {
            Reply::Bulk(body) => take_value(&mut &body[..]).map_err(|error| describe_error(&error))?,
            Reply::Error(message) if **message == *FEED_DISABLED_ERROR.as_bytes() => {
                self.disabled_addresses.insert(address.to_owned());
                let is_majority = self.disabled_addresses.len() * 2 > self.addresses.len();
                return if is_majority { Err(describe_error(&FEED_DISABLED_ERROR)) } else { Ok(false) };
            }
            Reply::Error(message) if is_retryable_error(&[b"-", &message[..]].concat()) => return Ok(false),
            Reply::Error(message) => return Err(describe_error(&String::from_utf8_lossy(message))),
            _ => return Err(describe_error(&"the reply is malformed")),
        };
        if let Some(topology) = topology {
            self.disabled_addresses.remove(address);
            self.apply_topology(topology).map_err(|cause| describe_error(&cause))?;
        }
        self.due_addresses.insert(address.to_owned());
        for (partition, update) in updates {
            let Some(feed) = self.partitions.get_mut(&partition) else { continue };
            let current_id = feed.source.as_ref().map(|source| source.1);
            match update {
                FeedUpdate::Promoted(epoch) => self.record_role(address, partition, Some(epoch)),
                FeedUpdate::Demoted => self.record_role(address, partition, None),
                FeedUpdate::Writes { id, writes, cursor } if Some(id) == current_id => {
                    let events = decode_events(partition, writes).map_err(|error| describe_error(&error))?;
                    self.record_events(partition, events, cursor);
                }
                FeedUpdate::Gap(id, gap) if Some(id) == current_id => {
                    if feed.has_cursor() {
                        feed.gap.get_or_insert(GapState::Resolving(gap));
                    }
                    feed.source = None;
                    self.select_source(partition);
                }
                FeedUpdate::Writes { .. } | FeedUpdate::Gap(..) => {}
            }
        }
        Ok(true)
    }

    /// Records the next `events` of the current subscription to `partition`, which end at `cursor`.
    fn record_events(&mut self, partition: PartitionId, events: Vec<ChangeEvent>, cursor: LogCursor) {
        let feed = self.partitions.get_mut(&partition).expect("the partition is consumed");
        // The first update has only the start. Before an upgrade is complete, a server may send the earliest writes with it.
        let first_start = if events.is_empty() { FeedStart::After(cursor) } else { FeedStart::Earliest };
        if let Some(GapState::Resolving(gap)) = feed.gap {
            (feed.source, feed.gap) = (None, Some(GapState::Reported(first_start)));
            return self.gaps.push_back(FeedError::Gap { partition, gap });
        }
        let had_cursor = feed.has_cursor();
        feed.start = FeedStart::After(cursor);
        self.advanced_partitions.push(partition);
        self.events.extend(events);
        if !had_cursor {
            feed.taken_start = first_start;
        }
        if !had_cursor && self.unresolved_count > 0 {
            (feed.source, self.unresolved_count) = (None, self.unresolved_count - 1);
            if self.unresolved_count == 0 {
                self.partitions
                    .keys()
                    .copied()
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|each| self.select_source(each));
            }
        }
    }

    fn apply_topology(
        &mut self,
        FeedTopology { cluster, revision, partition_count, addresses }: FeedTopology,
    ) -> Result<(), String> {
        let cursor = self.options.cursor.as_ref();
        let expected =
            self.cluster.map(|cluster| cluster.to_string()).or(cursor.map(|cursor| cursor.cluster.clone()));
        if let Some(expected) = expected.filter(|expected| *expected != cluster.to_string()) {
            return Err(format!("the server belongs to the cluster {cluster}, but the cursor to {expected}"));
        }
        if revision >= self.revision {
            (self.revision, self.addresses) =
                (revision, addresses.into_iter().chain(self.links.keys().cloned()).collect());
        }
        if self.cluster.is_some() {
            return Ok(());
        }
        let partitions = self.options.partitions.clone();
        for partition in partitions.unwrap_or_else(|| PartitionId::iter_all(partition_count).collect()) {
            let start = match cursor.map(|cursor| cursor.partitions.get(&partition)) {
                _ if partition.0 >= partition_count => {
                    return Err(format!(
                        "there is no partition {partition}; the cluster has {partition_count}"
                    ));
                }
                Some(None) => return Err(format!("the cursor does not cover partition {partition}")),
                Some(Some(cursor)) => cursor.map_or(FeedStart::Earliest, FeedStart::After),
                None if self.options.starts_at_earliest => FeedStart::Earliest,
                None => FeedStart::Latest,
            };
            self.partitions.insert(
                partition,
                PartitionFeed {
                    start,
                    taken_start: start,
                    primaries: BTreeMap::new(),
                    source: None,
                    gap: None,
                },
            );
        }
        self.unresolved_count = self.partitions.values().filter(|feed| !feed.has_cursor()).count();
        self.cluster = Some(cluster);
        Ok(())
    }

    /// Records that the server at `address` is the primary of `epoch`, or none. Either ends its subscription.
    fn record_role(&mut self, address: &str, partition: PartitionId, epoch: Option<Epoch>) {
        let feed = self.partitions.get_mut(&partition).expect("the partition is consumed");
        feed.source.take_if(|(source, _)| source == address);
        feed.primaries.remove(address);
        feed.primaries.extend(epoch.map(|epoch| (address.to_owned(), epoch)));
        self.select_source(partition);
    }

    /// Subscribes to `partition` at the latest primary, unless that is its source.
    fn select_source(&mut self, partition: PartitionId) {
        let feed = self.partitions.get_mut(&partition).expect("the partition is consumed");
        let Some((address, _)) = feed.primaries.iter().max_by_key(|&(_, epoch)| epoch) else { return };
        let start = match feed.gap {
            _ if feed.source.as_ref().is_some_and(|(source, _)| source == address) => return,
            Some(GapState::Reported(_)) => return,
            Some(GapState::Resolving(_)) => FeedStart::Earliest,
            None if self.unresolved_count > 0 && feed.has_cursor() => return,
            None => feed.start,
        };
        self.last_subscription_id += 1;
        feed.source = Some((address.clone(), self.last_subscription_id));
        let link = self.links.get_mut(address).expect("a disconnection removes the roles of its server");
        link.new_subscriptions.push(Subscription { partition, id: self.last_subscription_id, start });
        self.due_addresses.insert(address.clone());
    }
}

fn decode_events(
    partition: PartitionId,
    writes: Vec<FeedWrite>,
) -> Result<Vec<ChangeEvent>, rushkv_commands::DecodeError> {
    let mut events = Vec::with_capacity(writes.len());
    for FeedWrite { version, time, clears_partition, mutations } in writes {
        let operations = decode_operations(clears_partition, &mutations)?;
        events.extend(operations.into_iter().map(|operation| ChangeEvent {
            partition,
            version,
            time_ms: time,
            operation,
        }));
    }
    Ok(events)
}
