//! What a client subscribes to, and the table that finds the topics of a message.

use std::collections::BTreeMap;
use std::sync::Arc;

use rushkv_commands::publications::{
    ChannelKind, MAX_CHANNEL_BYTES, find_routing_key, is_channel_permitted, is_channel_prefix_permitted,
};
use rushkv_types::{Slot, compute_slot};
use serde::{Deserialize, Serialize};

use crate::pattern::{estimate_backtracking_steps, match_pattern};

/// The memory of the entries of one subscription, without its name.
const SUBSCRIPTION_OVERHEAD_BYTES: usize = 256;

/// The three namespaces of subscriptions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TopicKind {
    /// That of `SUBSCRIBE`.
    Channel,
    /// That of `SSUBSCRIBE`.
    ShardChannel,
    /// That of `PSUBSCRIBE`.
    Pattern,
}

/// A channel or a pattern.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Topic {
    /// The namespace.
    pub kind: TopicKind,
    /// The name of the channel, or the pattern.
    pub name: Arc<[u8]>,
}

/// The slot whose primary releases the messages of a topic, or `None` if any server may.
pub(crate) type Scope = Option<Slot>;

/// Returns the bytes with which every match of `pattern` starts.
fn get_literal_prefix(pattern: &[u8]) -> &[u8] {
    &pattern[..pattern.iter().position(|byte| b"*?[\\".contains(byte)).unwrap_or(pattern.len())]
}

impl TopicKind {
    /// Returns whether a user with `key_prefixes` may subscribe to `name`. A pattern must match only permitted channels.
    pub fn is_permitted(self, key_prefixes: &[String], name: &[u8]) -> bool {
        match self {
            Self::Pattern => is_channel_prefix_permitted(key_prefixes, get_literal_prefix(name)),
            Self::Channel | Self::ShardChannel => is_channel_permitted(key_prefixes, name),
        }
    }
}

impl Topic {
    /// Returns the slot whose primary releases the messages of the topic, or `None` if any server may.
    pub fn compute_slot(&self) -> Option<Slot> {
        match self.kind {
            TopicKind::Channel => find_routing_key(&self.name).map(compute_slot),
            TopicKind::ShardChannel => Some(compute_slot(&self.name)),
            TopicKind::Pattern => None,
        }
    }

    /// Returns the charge of a subscription. It includes the backtracking of a pattern, so a memory limit also bounds the work of a message.
    pub(crate) fn get_memory_bytes(&self) -> usize {
        let text_bytes = if self.kind == TopicKind::Pattern { MAX_CHANNEL_BYTES } else { 0 };
        SUBSCRIPTION_OVERHEAD_BYTES + self.name.len() + estimate_backtracking_steps(&self.name, text_bytes)
    }
}

type Entries<Value> = BTreeMap<Arc<[u8]>, Value>;

/// A value for each topic. A message is compared only with the patterns whose literal prefix its channel has.
#[derive(Default)]
pub(crate) struct TopicTable<Value> {
    /// Indexed by [`TopicKind`].
    channels: [Entries<Value>; 2],
    /// By literal prefix.
    patterns: Entries<Entries<Value>>,
    /// The number of patterns by the length of their literal prefix.
    pattern_counts: BTreeMap<usize, usize>,
}

impl<Value: Default> TopicTable<Value> {
    pub(crate) fn get_value(&self, Topic { kind, name }: &Topic) -> Option<&Value> {
        match kind {
            TopicKind::Pattern => self.patterns.get(get_literal_prefix(name))?.get(name),
            _ => self.channels[*kind as usize].get(name),
        }
    }

    /// Calls `update` with the value of `topic`, or with a new one. The entry is kept if that returns true.
    pub(crate) fn update_value(&mut self, topic: &Topic, update: impl FnOnce(&mut Value) -> bool) {
        let update_entries = |entries: &mut Entries<Value>| {
            let former_count = entries.len();
            if !update(entries.entry(topic.name.clone()).or_default()) {
                entries.remove(&topic.name);
            }
            entries.len() as isize - former_count as isize
        };
        if topic.kind != TopicKind::Pattern {
            update_entries(&mut self.channels[topic.kind as usize]);
            return;
        }
        let prefix = get_literal_prefix(&topic.name);
        let entries = self.patterns.entry(prefix.into()).or_default();
        let pattern_count = self.pattern_counts.entry(prefix.len()).or_default();
        *pattern_count = pattern_count.strict_add_signed(update_entries(entries));
        if entries.is_empty() {
            self.patterns.remove(prefix);
        }
        if *pattern_count == 0 {
            self.pattern_counts.remove(&prefix.len());
        }
    }

    /// Calls `visit` with the value of the channel, and then with each matching pattern and its value.
    pub(crate) fn visit_matches(
        &self,
        kind: ChannelKind,
        channel: &[u8],
        mut visit: impl FnMut(Option<&[u8]>, &Value),
    ) {
        let topic_kind =
            if kind == ChannelKind::Sharded { TopicKind::ShardChannel } else { TopicKind::Channel };
        if let Some(value) = self.channels[topic_kind as usize].get(channel) {
            visit(None, value);
        }
        if kind == ChannelKind::Sharded {
            return;
        }
        for (&length, _) in self.pattern_counts.range(..=channel.len()) {
            for (pattern, value) in self.patterns.get(&channel[..length]).into_iter().flatten() {
                if match_pattern(&pattern[length..], &channel[length..]) {
                    visit(Some(pattern), value);
                }
            }
        }
    }

    pub(crate) fn count_topics(&self, kind: TopicKind) -> usize {
        self.channels.get(kind as usize).map_or_else(|| self.pattern_counts.values().sum(), BTreeMap::len)
    }

    pub(crate) fn iter_topics(&self, kind: TopicKind) -> impl Iterator<Item = Topic> {
        let patterns = (kind == TopicKind::Pattern).then(|| self.patterns.values()).into_iter().flatten();
        let tables = self.channels.get(kind as usize).into_iter().chain(patterns);
        tables.flat_map(BTreeMap::keys).map(move |name| Topic { kind, name: name.clone() })
    }
}

#[cfg(test)]
mod tests {
    use rushkv_commands::match_glob;
    use rushkv_types::Random;

    use super::*;

    fn draw_name(random: &mut Random, alphabet: &[u8]) -> Vec<u8> {
        (0..random.draw_below(5))
            .map(|_| alphabet[random.draw_below(alphabet.len() as u64) as usize])
            .collect()
    }

    #[test]
    fn prefix_index_finds_the_same_patterns_as_a_scan() {
        let (mut random, mut table) = (Random::new(1), TopicTable::<()>::default());
        let mut patterns = std::collections::BTreeSet::new();
        for _ in 0..5_000 {
            let (pattern, is_kept) = (draw_name(&mut random, b"aab*?[]\\"), random.draw_chance(1, 2));
            table.update_value(&Topic { kind: TopicKind::Pattern, name: pattern.clone().into() }, |()| {
                is_kept
            });
            _ = if is_kept { patterns.insert(pattern) } else { patterns.remove(&pattern) };
            let (channel, mut matches) = (draw_name(&mut random, b"aab*]"), Vec::new());
            table.visit_matches(ChannelKind::Classic, &channel, |pattern, ()| {
                matches.extend(pattern.map(Vec::from))
            });
            matches.sort();
            assert!(matches.iter().eq(patterns.iter().filter(|pattern| match_glob(pattern, &channel))));
            assert_eq!(table.count_topics(TopicKind::Pattern), patterns.len());
        }
    }

    #[test]
    fn pattern_is_permitted_only_if_all_its_matches_are() {
        let is_permitted =
            |name: &str| TopicKind::Pattern.is_permitted(&["chat:".to_owned()], name.as_bytes());
        assert!(is_permitted("chat:*") && is_permitted("__keyspace@0__:chat:?"));
        assert!(!is_permitted("*") && !is_permitted("chat?1") && !is_permitted("__keyevent@0__:chat:*"));
    }

    #[test]
    fn prefix_of_the_notification_channels_reveals_no_other_key() {
        for prefix in ["_", "__key", "__keyspace@0__:", "__keyevent@0__:"] {
            let is_permitted =
                |kind: TopicKind, name: &str| kind.is_permitted(&[prefix.to_owned()], name.as_bytes());
            assert!(!is_permitted(TopicKind::Pattern, &format!("{prefix}*")), "{prefix}");
            assert!(!is_permitted(TopicKind::Pattern, "__keyevent@0__:s*"), "{prefix}");
            assert!(!is_permitted(TopicKind::Channel, "__keyevent@0__:set"), "{prefix}");
            assert!(is_permitted(TopicKind::Pattern, &format!("__keyspace@0__:{prefix}*")), "{prefix}");
        }
    }
}
