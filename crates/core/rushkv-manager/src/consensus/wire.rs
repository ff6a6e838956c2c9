//! The frames between managers.

use std::sync::Arc;

use rushkv_types::extension::{Extension, Extensions};
use rushkv_types::frame::FrameError;
use rushkv_types::{Address, Duration, Instant, NodeVersions};
use serde::{Deserialize, Serialize};

use super::raft::{Content, LogPoint, Message};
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
    /// A snapshot and the extensions of its state. Release 0.3.0 would drop the extensions after [`Self::Raft`].
    ExtendedSnapshot(Message, Extensions),
}

impl Body {
    /// Returns the body that carries `message`.
    pub fn from_message(message: Message) -> Self {
        let Content::Snapshot { state, .. } = &message.content else { return Self::Raft(message) };
        let extensions = state.collect_extensions();
        if extensions.is_empty() { Self::Raft(message) } else { Self::ExtendedSnapshot(message, extensions) }
    }

    /// Validates the extensions of a received body, and turns an extended snapshot into [`Self::Raft`].
    pub fn resolve_extensions(self) -> Result<Self, FrameError> {
        match self {
            Self::Hello(ref hello) => {
                hello.extensions.get::<LinkSilence>()?;
                NodeVersions::read_from(&hello.extensions).map(|_| self)
            }
            Self::ExtendedSnapshot(mut message, extensions) => {
                let Content::Snapshot { state, .. } = &mut message.content else {
                    return Err(FrameError::InvalidValue);
                };
                Arc::make_mut(state).restore_extensions(&extensions)?;
                Ok(Self::Raft(message))
            }
            body => Ok(body),
        }
    }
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
    /// The managers of which the sender has a valid hello. Every sender includes it.
    pub linked_managers: Option<Vec<ManagerId>>,
    pub extensions: Extensions,
}

/// The extension of a hello with the longest time since a frame from one of [`Hello::linked_managers`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LinkSilence(pub Duration);

impl Extension for LinkSilence {
    const TAG: &'static str = "manager-link-silence";
}

impl Hello {
    /// Returns the sender's [`LinkSilence`], which is zero for releases before 0.5.0.
    pub fn get_link_silence(&self) -> Duration {
        self.extensions
            .get::<LinkSilence>()
            .expect("extensions are validated on receipt")
            .unwrap_or_default()
            .0
    }

    /// Returns the sender's feature versions.
    pub fn get_versions(&self) -> NodeVersions {
        NodeVersions::read_from(&self.extensions).expect("extensions are validated on receipt")
    }
}
