//! The messages of a link, which is a RESP connection from a hub to a server. It needs feature version 1.
//!
//! The hub sends `RKV.LINK request`, and has at most one outstanding. The server sends each [`LinkUpdate`] as a bulk string, at any
//! time. An error reply ends the link, except for a [refusal](encode_refusal) of some topics, which precedes the acknowledgment.

use std::collections::BTreeSet;

use rushkv_commands::notifications::EventFlags;
use rushkv_commands::publications::{ChannelKind, check_channel_size};
use rushkv_resp::{Protocol, ReplyWriter, encode_request};
use rushkv_types::frame::{append_value, take_value};
use rushkv_types::{Epoch, PartitionId};
use serde::{Deserialize, Serialize};

use crate::{Answer, PlacementUpdate, Query, Topic};

/// The error for a subscription that a server has no memory for. On a link, the indexes of the refused topics follow.
pub(crate) const REGISTRY_FULL_ERROR: &str = "OOM a server has reached its memory limit for subscriptions;";

/// Returns the reply which states that the [`LinkRequest::counts`] at `indexes` are not registered. A hub of 0.4.0 ends its link.
pub fn encode_refusal(indexes: &[usize]) -> String {
    let list: String = indexes.iter().map(|index| format!(" {index}")).collect();
    format!("-{REGISTRY_FULL_ERROR}{list}\r\n")
}

/// Returns the indexes in the message of an error reply, if [`encode_refusal`] has made it.
pub(crate) fn parse_refusal(message: &str) -> Option<Vec<usize>> {
    message.strip_prefix(REGISTRY_FULL_ERROR)?.split_whitespace().map(|index| index.parse().ok()).collect()
}

/// A request of a hub. An empty one is a heartbeat.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LinkRequest {
    /// The revision of the map that the hub's placement reflects. Only that of the first request counts.
    pub known_revision: u64,
    /// The keyspace notifications that the hub's subscribers receive.
    pub event_flags: EventFlags,
    /// The new number of subscribers of each topic. 0 ends its registration.
    pub counts: Vec<(Topic, u32)>,
    /// Each query with the id for its answer.
    pub queries: Vec<(u64, Query)>,
}

impl LinkRequest {
    /// The most entries of `counts`.
    pub(crate) const MAX_TOPIC_COUNT: usize = 1024;
    /// The most entries of `queries`.
    pub(crate) const MAX_QUERY_COUNT: usize = 1;

    pub(crate) fn append_command(&self, output: &mut Vec<u8>) {
        let mut body = Vec::new();
        append_value(&mut body, self);
        encode_request(output, &[&b"RKV.LINK"[..], &body]);
    }

    /// Decodes the argument of `RKV.LINK`. Returns `None` if it is malformed or exceeds a limit.
    pub fn decode_argument(mut argument: &[u8]) -> Option<Self> {
        take_value(&mut argument).ok().filter(|request: &Self| {
            request.counts.len() <= Self::MAX_TOPIC_COUNT
                && request.counts.iter().all(|(topic, _)| check_channel_size(&topic.name).is_ok())
                && request.queries.len() <= Self::MAX_QUERY_COUNT
                && request.queries.iter().all(|(_, query)| query.check_limits().is_ok())
        })
    }
}

/// A message on its way to a hub.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delivery<'a> {
    /// The partition that has released the message.
    pub partition: PartitionId,
    /// The epoch in which its primary was appointed.
    pub epoch: Epoch,
    /// The namespace of `channel`.
    pub kind: ChannelKind,
    /// The name of the channel.
    #[serde(with = "serde_bytes")]
    pub channel: &'a [u8],
    /// The message.
    #[serde(with = "serde_bytes")]
    pub payload: &'a [u8],
}

/// What a server sends on a link.
#[derive(Debug, Serialize, Deserialize)]
pub enum LinkUpdate<'a> {
    /// A message that matches a registered topic.
    Message(#[serde(borrow)] Delivery<'a>),
    /// The changes of the map. If the hub's revision is older, the whole map precedes the first acknowledgment.
    Placement(PlacementUpdate),
    /// The outstanding request has taken effect.
    Acknowledgment {
        /// The prefixes of the channels that the link's user may subscribe to. None permit all.
        key_prefixes: Vec<String>,
        /// The answers to the request's queries.
        answers: Vec<(u64, Answer)>,
    },
    /// The server leads these partitions as a standby, or will not release some of their messages. The hub closes their subscribers.
    InactivePartitions(BTreeSet<PartitionId>),
}

impl LinkUpdate<'_> {
    /// Returns the bytes to send.
    pub fn encode_reply(&self) -> Vec<u8> {
        let message_bytes =
            if let Self::Message(each) = self { each.channel.len() + each.payload.len() } else { 0 };
        let mut body = Vec::with_capacity(message_bytes + 32);
        append_value(&mut body, self);
        let mut reply = Vec::with_capacity(body.len() + 16);
        ReplyWriter::new(&mut reply, Protocol::Resp2).write_bulk(&body);
        reply
    }
}
