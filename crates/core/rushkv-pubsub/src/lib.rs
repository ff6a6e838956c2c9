//! The subscriptions of pub/sub. The crate performs no I/O and reads no clock.
//!
//! A channel has a slot like a key, and `PUBLISH` is a write at the primary of that slot. So routing, order and exactly-once
//! retries are those of any write, and each message is released by exactly one server.
//!
//! A server or a proxy, called an *endpoint*, keeps the subscriptions of its clients in a [`Hub`]. The hub has a *link* to each
//! server that it needs, and registers each [`Topic`] once in their [`Registry`]: a channel at all members of its partition,
//! so that a failover finds it in place, and a pattern at all servers. A server sends a message once on each link that has
//! a matching topic, and the hub passes it to its subscribers.
//!
//! Nothing is sent twice, so delivery is at most once. Each message carries the epoch of its primary, and a hub delivers
//! the epochs in order: it waits for a former primary that still answers, and drops what arrives later.
//!
//! A server that cannot serve a link or a topic says so, and the hub disconnects the subscribers that would miss messages. See `journal/pub-sub.md`.

mod hub;
mod pattern;
mod placement;
mod protocol;
mod query;
mod registry;
mod topic;

pub use hub::{Hub, HubCommand, OutputSink, SubscriberId, SubscriberStatus};
pub use placement::PlacementUpdate;
pub use protocol::{Delivery, LinkRequest, LinkUpdate, encode_refusal};
pub use query::{Answer, Query};
pub use registry::Registry;
pub use topic::{Topic, TopicKind};

/// The size of the unsent messages at which a subscriber is disconnected, or a link is closed.
pub const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// The size from which the receivers of a message share its payload instead of copying it.
pub const SHARED_PAYLOAD_BYTES: usize = 16 << 10;
