//! The frames between managers.

use rushkv_types::control::deserialize_or_default;
use rushkv_types::{Address, Duration, Instant};
use serde::{Deserialize, Serialize};

use super::raft::{LogPoint, Message};
use crate::reach::Reach;
use crate::state::{GroupId, ManagerId, Members};

/// A clock reading of one run of one manager.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stamp {
    pub boot_id: u64,
    pub time: Instant,
}

/// One frame between managers.
#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub sender: Address,
    pub sender_id: ManagerId,
    pub group: Option<GroupId>,
    pub stamp: Stamp,
    /// The latest stamp received from the addressee. It bounds the age of the frame.
    pub echo: Stamp,
    pub body: Body,
}

/// The contents of an [`Envelope`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Body {
    Hello(Hello),
    /// Asks for a hello at once.
    HelloRequest,
    Raft(Message),
    /// A server's frame, for a manager whose address the server may not know.
    Forward(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// The state that each manager announces periodically.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hello {
    /// The sender's durable term.
    pub term: u64,
    pub last_entry: LogPoint,
    pub is_leader: bool,
    pub has_leader: bool,
    pub is_verified: bool,
    /// The sender's promotion is committed, and its log has caught up since its start.
    pub is_voting: bool,
    /// The sender's log may lack entries that it has acknowledged.
    pub is_damaged: bool,
    /// Asks managers without a leader to advance to this term.
    pub fence_term: u64,
    pub reach: Reach,
    pub applied_index: u64,
    /// The group's members as of `applied_index`.
    pub applied_members: Members,
    /// The group's members as of `last_entry`.
    pub members: Members,
    /// The round trip in which the sender reaches a majority of the voters, if it does.
    pub quorum_round_trip: Option<Duration>,
    /// The managers of which the sender has a valid hello. Earlier releases end the frame before this field.
    #[serde(deserialize_with = "deserialize_or_default")]
    pub linked_managers: Option<Vec<ManagerId>>,
}
