//! The topics that hubs have registered at one server.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::notifications::EventFlags;
use rushkv_commands::publications::ChannelKind;
use rushkv_types::driver::ConnectionId;

use crate::topic::TopicTable;
use crate::{Answer, Query, Topic};

/// The registrations of closed links that one call removes.
const REMOVALS_PER_CALL: usize = 2048;

#[derive(Default)]
struct Link {
    topics: BTreeSet<Topic>,
    memory_bytes: usize,
    event_flags: EventFlags,
}

/// The registrations of all links of a server.
#[derive(Default)]
pub struct Registry {
    /// The number of subscribers behind each link.
    table: TopicTable<BTreeMap<ConnectionId, u32>>,
    links: BTreeMap<ConnectionId, Link>,
    /// The registrations that `table` still has.
    closed_links: Vec<(ConnectionId, BTreeSet<Topic>)>,
    /// The number of links that receive keyspace notifications.
    notified_link_count: usize,
    /// The memory of the registrations of `links`.
    memory_bytes: usize,
}

impl Registry {
    /// Applies a request of the link `id`, and returns the indexes of the new topics that do not fit into `max_memory_bytes`.
    pub fn update_link(
        &mut self,
        id: ConnectionId,
        event_flags: EventFlags,
        counts: impl Iterator<Item = (Topic, u32)>,
        max_memory_bytes: usize,
    ) -> Vec<usize> {
        let link = self.links.entry(id).or_default();
        self.notified_link_count += usize::from(event_flags.is_enabled());
        self.notified_link_count -=
            usize::from(std::mem::replace(&mut link.event_flags, event_flags).is_enabled());
        let (other_bytes, mut refused_indexes) = (self.memory_bytes - link.memory_bytes, Vec::new());
        for (index, (topic, count)) in counts.enumerate() {
            let memory_bytes = topic.get_memory_bytes();
            match (count, link.topics.contains(&topic)) {
                (0, true) => {
                    link.topics.remove(&topic);
                    link.memory_bytes -= memory_bytes;
                }
                (1.., false) if other_bytes + link.memory_bytes + memory_bytes > max_memory_bytes => {
                    refused_indexes.push(index);
                    continue;
                }
                (1.., false) => {
                    link.topics.insert(topic.clone());
                    link.memory_bytes += memory_bytes;
                }
                _ => {}
            }
            set_count(&mut self.table, id, &topic, count);
        }
        self.memory_bytes = other_bytes + link.memory_bytes;
        refused_indexes
    }

    /// Starts to remove the registrations of the link `id`, if there is one.
    pub fn close_link(&mut self, id: ConnectionId) {
        if let Some(link) = self.links.remove(&id) {
            self.notified_link_count -= usize::from(link.event_flags.is_enabled());
            self.memory_bytes -= link.memory_bytes;
            self.closed_links.push((id, link.topics));
        }
    }

    /// Removes some registrations of closed links, and returns whether any remain.
    pub fn remove_closed_registrations(&mut self) -> bool {
        for _ in 0..REMOVALS_PER_CALL {
            let Some((id, topics)) = self.closed_links.last_mut() else { break };
            match topics.pop_first() {
                Some(topic) => set_count(&mut self.table, *id, &topic, 0),
                None => _ = self.closed_links.pop(),
            }
        }
        !self.closed_links.is_empty()
    }

    /// Returns whether any link receives keyspace notifications.
    pub fn has_notified_link(&self) -> bool {
        self.notified_link_count > 0
    }

    /// Returns the number of subscriptions that match `channel`.
    pub fn count_receivers(&self, kind: ChannelKind, channel: &[u8]) -> u64 {
        let mut receiver_count = 0;
        self.table.visit_matches(kind, channel, |_, counts| {
            receiver_count += counts.values().copied().map(u64::from).sum::<u64>()
        });
        receiver_count
    }

    /// Returns each link that needs a message of `channel` once. For a keyspace notification, it must have all `event_flags`.
    pub fn find_links(
        &self,
        kind: ChannelKind,
        channel: &[u8],
        event_flags: EventFlags,
    ) -> Vec<ConnectionId> {
        let mut ids = Vec::new();
        self.table.visit_matches(kind, channel, |_, counts| ids.extend(counts.keys()));
        ids.sort_unstable();
        ids.dedup();
        ids.retain(|id| self.links.get(id).is_some_and(|link| link.event_flags.contains_flags(event_flags)));
        ids
    }

    /// Answers `query` from the registrations that `is_selected` accepts.
    pub fn answer_query(&self, query: &Query, is_selected: impl Fn(&Topic, ConnectionId) -> bool) -> Answer {
        query.search_table(&self.table, |topic, counts| {
            counts.iter().filter(|(id, _)| is_selected(topic, **id)).map(|(_, &count)| u64::from(count)).sum()
        })
    }
}

fn set_count(
    table: &mut TopicTable<BTreeMap<ConnectionId, u32>>,
    id: ConnectionId,
    topic: &Topic,
    count: u32,
) {
    table.update_value(topic, |counts| {
        _ = if count == 0 { counts.remove(&id) } else { counts.insert(id, count) };
        !counts.is_empty()
    });
}
