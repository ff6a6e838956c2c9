//! `PUBSUB`.

use std::collections::BTreeMap;
use std::sync::Arc;

use rushkv_commands::CommandError;
use rushkv_commands::publications::check_channel_size;
use rushkv_resp::ReplyWriter;
use serde::{Deserialize, Serialize};

use crate::pattern::{estimate_backtracking_steps, match_pattern};
use crate::topic::TopicTable;
use crate::{Topic, TopicKind};

/// A listing visits the topics on the event loop, so it fails if one table has more.
const MAX_LISTED_TOPIC_COUNT: usize = 50_000;
/// The same for the backtracking of its pattern. This takes about 100 ms.
const MAX_BACKTRACKING_STEPS: usize = 64 << 20;
/// With names of the maximum size, a query of this many topics still fits into one argument.
const MAX_COUNTED_TOPIC_COUNT: usize = 2_000;

/// A subcommand of `PUBSUB`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// `NUMSUB` or `SHARDNUMSUB`.
    CountSubscribers(Vec<Topic>),
    /// `CHANNELS` or `SHARDCHANNELS`, with their pattern.
    ListChannels(TopicKind, Option<Arc<[u8]>>),
    /// `NUMPAT`.
    CountPatterns,
}

/// The number of subscribers of each selected topic that has any, by name, or an error reply.
pub type Answer = Result<BTreeMap<Arc<[u8]>, u64>, String>;

impl Query {
    /// Returns an error reply if the query would take too long.
    pub fn check_limits(&self) -> Result<(), CommandError> {
        match self {
            Self::CountSubscribers(topics) if topics.len() > MAX_COUNTED_TOPIC_COUNT => {
                Err(format!("ERR {} channels exceed the limit of {MAX_COUNTED_TOPIC_COUNT}", topics.len())
                    .into())
            }
            Self::CountSubscribers(topics) => {
                topics.iter().try_for_each(|topic| check_channel_size(&topic.name))
            }
            Self::ListChannels(_, Some(pattern)) => check_channel_size(pattern),
            _ => Ok(()),
        }
    }

    /// Answers the query from `table`. `count_subscribers` returns 0 for a topic to omit.
    pub(crate) fn search_table<Value: Default>(
        &self,
        table: &TopicTable<Value>,
        count_subscribers: impl Fn(&Topic, &Value) -> u64,
    ) -> Answer {
        let count_topic = |topic: &Topic| {
            let count = count_subscribers(topic, table.get_value(topic)?);
            (count > 0).then(|| (topic.name.clone(), count))
        };
        let (kind, pattern) = match self {
            Self::CountSubscribers(topics) => return Ok(topics.iter().filter_map(count_topic).collect()),
            Self::ListChannels(kind, pattern) => (*kind, pattern.as_deref()),
            Self::CountPatterns => (TopicKind::Pattern, None),
        };
        let is_too_slow = |pattern| {
            let text_bytes = table.iter_topics(kind).map(|topic| topic.name.len()).sum();
            estimate_backtracking_steps(pattern, text_bytes) > MAX_BACKTRACKING_STEPS
        };
        match table.count_topics(kind) {
            ..=MAX_LISTED_TOPIC_COUNT if pattern.is_some_and(is_too_slow) => Err(format!(
                "ERR the pattern may need over {MAX_BACKTRACKING_STEPS} comparisons at a server; shorten it, or use only '*' in it"
            )),
            ..=MAX_LISTED_TOPIC_COUNT => Ok((table.iter_topics(kind))
                .filter(|topic| pattern.is_none_or(|pattern| match_pattern(pattern, &topic.name)))
                .filter_map(|topic| count_topic(&topic))
                .collect()),
            topic_count => Err(format!(
                "ERR a server has {topic_count} subscriptions of this kind, and can list at most {MAX_LISTED_TOPIC_COUNT}"
            )),
        }
    }

    /// Writes the reply for the sum of `answers`.
    pub fn write_reply(&self, answers: Vec<Answer>, writer: &mut ReplyWriter<'_>) {
        let mut counts = BTreeMap::<_, u64>::new();
        for answer in answers {
            match answer {
                Ok(answer) => {
                    answer.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count)
                }
                Err(error) => return writer.write_error(error),
            }
        }
        match self {
            Self::CountSubscribers(topics) => {
                writer.write_array_header(2 * topics.len());
                for topic in topics {
                    writer.write_bulk(&topic.name);
                    writer.write_unsigned(counts.get(&topic.name).copied().unwrap_or(0));
                }
            }
            Self::ListChannels(..) => {
                writer.write_array_header(counts.len());
                counts.keys().for_each(|name| writer.write_bulk(name));
            }
            Self::CountPatterns => writer.write_unsigned(counts.len() as u64),
        }
    }
}
