//! The messages of `RKV.CHANGES`, whose argument is a [`FeedRequest`] and whose reply is a [`FeedReply`].
//!
//! A consumer keeps one connection to every server, and one request outstanding on each. A server announces the partitions
//! that it leads, and the consumer subscribes to each at the server with the latest epoch. A subscription ends with its
//! connection, so only the consumer knows its cursors. A further request makes the server answer the outstanding one.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::frame::{append_value, take_value};
use crate::retention::{LogCursor, LogGap};
use crate::{Address, ClusterId, Duration, Epoch, PartitionId, Version, WallTime};

/// The first byte of a request.
const FORMAT_VERSION: u8 = 1;
/// The reply while the cluster retains no log.
pub const FEED_DISABLED_ERROR: &str = "ERR the change feed is off; run `rushkv admin changes enable`";
/// A server answers a request after this time, even if nothing has changed.
pub const FEED_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// Where a subscription starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedStart {
    /// After the last committed write.
    Latest,
    /// Before the first retained write. The first update has that cursor, and no writes.
    Earliest,
    /// After a cursor.
    After(LogCursor),
}

/// Replaces the connection's subscription to a partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Subscription {
    /// The partition.
    pub partition: PartitionId,
    /// Distinguishes its updates from those of the subscriptions that it replaces.
    pub id: u64,
    /// The start.
    pub start: FeedStart,
}

/// Changes the subscriptions of a connection, and waits for updates.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FeedRequest {
    /// Only keys with this prefix are reported. The first request of a connection sets it.
    pub key_prefix: ByteBuf,
    /// The new subscriptions.
    pub subscriptions: Vec<Subscription>,
}

impl FeedRequest {
    /// Returns the argument of the command.
    pub fn encode_argument(&self) -> Vec<u8> {
        let mut argument = vec![FORMAT_VERSION];
        append_value(&mut argument, self);
        argument
    }

    /// Decodes the result of [`Self::encode_argument`].
    pub fn decode_argument(argument: &[u8]) -> Option<Self> {
        take_value(&mut argument.strip_prefix(&[FORMAT_VERSION])?).ok()
    }
}

/// What a consumer needs in order to reach all partitions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedTopology {
    /// The cluster.
    pub cluster: ClusterId,
    /// The revision of the map.
    pub revision: u64,
    /// The number of partitions.
    pub partition_count: u32,
    /// The client addresses of the servers.
    pub addresses: Vec<Address>,
}

/// The part of a committed write that a consumer may see.
#[derive(Debug, Serialize, Deserialize)]
pub struct FeedWrite {
    /// The version of its last entry.
    pub version: Version,
    /// The partition time.
    pub time: WallTime,
    /// All keys of the partition are deleted before the mutations.
    pub clears_partition: bool,
    /// The encoded mutations.
    pub mutations: ByteBuf,
}

/// The news about one partition.
#[derive(Debug, Serialize, Deserialize)]
pub enum FeedUpdate {
    /// The server is the primary that was appointed in this epoch. An earlier subscription has ended.
    Promoted(Epoch),
    /// It is no longer the primary, and has ended the subscription.
    Demoted,
    /// The next writes of a subscription.
    Writes {
        /// See [`Subscription::id`].
        id: u64,
        /// The writes with a matching key, in order.
        writes: Vec<FeedWrite>,
        /// Follows them, and the writes that have no matching key.
        cursor: LogCursor,
    },
    /// The subscription with this id has ended at a gap.
    Gap(u64, LogGap),
}

/// The answer to a [`FeedRequest`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FeedReply {
    /// Present in the first reply, and after a change.
    pub topology: Option<FeedTopology>,
    /// In the order in which they must be applied.
    pub updates: Vec<(PartitionId, FeedUpdate)>,
}
