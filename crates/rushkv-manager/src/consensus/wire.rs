//! The frames between managers. Raft messages use this codec, so network bytes never reach protobuf.

use std::collections::BTreeMap;

use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use rushkv_types::{Address, Duration, Instant};
use serde::{Deserialize, Serialize};

use super::storage::{LogPoint, build_snapshot};
use crate::reach::Reach;
use crate::state::{ClusterState, GroupId, ManagerId, ManagerRecord};

/// The message types that travel between managers, indexed by their code on the wire.
const MESSAGE_TYPES: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgTimeoutNow,
];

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
    Raft(RaftMessage),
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
    /// Asks managers without a leader to advance to this term.
    pub fence_term: u64,
    pub reach: Reach,
    pub applied_index: u64,
    /// The group's members as of `applied_index`.
    pub members: BTreeMap<ManagerId, ManagerRecord>,
    /// The round trip in which the sender reaches a majority of the voters, if it does.
    pub quorum_round_trip: Option<Duration>,
}

/// A Raft entry, on the wire and on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredEntry {
    pub point: LogPoint,
    pub is_membership_change: bool,
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
}

/// Returns the encoded command of `entry`. It is empty in the first entry of a term.
pub fn get_payload(entry: &Entry) -> &[u8] {
    if entry.entry_type == EntryType::EntryNormal { &entry.data } else { &entry.context }
}

impl From<&Entry> for StoredEntry {
    fn from(entry: &Entry) -> Self {
        Self {
            point: LogPoint { term: entry.term, index: entry.index },
            is_membership_change: entry.entry_type != EntryType::EntryNormal,
            payload: get_payload(entry).to_vec(),
        }
    }
}

impl From<StoredEntry> for Entry {
    fn from(stored: StoredEntry) -> Self {
        let mut entry = Self { term: stored.point.term, index: stored.point.index, ..Self::default() };
        if stored.is_membership_change {
            entry.entry_type = EntryType::EntryConfChange;
            entry.context = stored.payload.into();
        } else {
            entry.data = stored.payload.into();
        }
        entry
    }
}

/// The fields of a Raft message that the manager uses.
#[derive(Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    type_code: u8,
    to: ManagerId,
    term: u64,
    point: LogPoint,
    commit: LogPoint,
    reject_hint: Option<u64>,
    context: Vec<u8>,
    entries: Vec<StoredEntry>,
    snapshot: Option<(LogPoint, serde_bytes::ByteBuf)>,
}

impl RaftMessage {
    /// Converts an outgoing message.
    pub fn encode_message(message: &Message) -> Self {
        let type_code = MESSAGE_TYPES.iter().position(|message_type| *message_type == message.msg_type);
        Self {
            type_code: type_code.expect("only a leader proposes, and nobody requests a read index") as u8,
            to: message.to,
            term: message.term,
            point: LogPoint { term: message.log_term, index: message.index },
            commit: LogPoint { term: message.commit_term, index: message.commit },
            reject_hint: message.reject.then_some(message.reject_hint),
            context: message.context.to_vec(),
            entries: message.entries.iter().map(StoredEntry::from).collect(),
            snapshot: message.snapshot.as_ref().map(|snapshot| {
                let metadata = snapshot.get_metadata();
                (LogPoint { term: metadata.term, index: metadata.index }, snapshot.data.to_vec().into())
            }),
        }
    }

    /// Converts an incoming message, or returns `None` if it is malformed.
    pub fn decode_message(self, sender: ManagerId) -> Option<Message> {
        let mut numbered_entries = self.entries.iter().zip(1..);
        if !numbered_entries
            .all(|(entry, offset)| self.point.index.checked_add(offset) == Some(entry.point.index))
            || self.term == 0
            // The library's arithmetic on the following indexes would overflow.
            || self.snapshot.as_ref().is_some_and(|(point, _)| point.index > u64::MAX / 2)
        {
            return None;
        }
        let mut message = Message {
            msg_type: *MESSAGE_TYPES.get(usize::from(self.type_code))?,
            from: sender,
            to: self.to,
            term: self.term,
            log_term: self.point.term,
            index: self.point.index,
            commit: self.commit.index,
            commit_term: self.commit.term,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            context: self.context.into(),
            entries: self.entries.into_iter().map(Entry::from).collect(),
            ..Message::default()
        };
        if let Some((point, data)) = self.snapshot {
            let state: ClusterState = postcard::from_bytes(&data).ok()?;
            message.set_snapshot(build_snapshot(point, &state, data.into_vec()));
        }
        Some(message)
    }
}
