//! Administrative requests: their JSON types, and how managers answer them.

mod archive;
mod forced_recovery;
mod health;
mod leaderless;
mod managers;
mod messages;
mod progress;
mod requests;
mod retention;
mod space;
mod status;
mod superseded;
mod upgrade;
mod users;

use rushkv_types::SLOT_COUNT;
use rushkv_types::control::ManagerReply;

pub(crate) use health::ServiceTimes;
pub use health::{CopyTotals, PartitionHealth};
pub(crate) use leaderless::LeaderlessHandler;
pub(crate) use managers::ManagerProbe;
pub use messages::{
    AdminReply, AdminRequest, ClusterEvent, ClusterStatus, CopyStatus, Counters, ManagerStatus,
    PartitionRecovery, PartitionStatus, PlannedMove, RebuildOptions, ServerStatus, SupersededStatus,
};
pub(crate) use progress::LearnerProgress;
pub(crate) use requests::PendingRequests;
pub(crate) use status::build_status;

use crate::leader::encode_server_frame;
use crate::state::ClusterState;

pub(crate) fn encode_reply(reply: &AdminReply) -> String {
    serde_json::to_string(reply).expect("a reply has only string keys")
}

fn encode_reply_frame(state: &ClusterState, sender: &str, request_id: u64, reply: &AdminReply) -> Vec<u8> {
    encode_server_frame(state, sender, ManagerReply::Admin { request_id, body: encode_reply(reply) })
}

/// Parses a request and checks the limits of its parameters.
fn parse_request(body: &str) -> Result<AdminRequest, String> {
    match serde_json::from_str(body).map_err(|error| format!("invalid admin request: {error}"))? {
        AdminRequest::Init { partition_count, .. } if !(1..=SLOT_COUNT).contains(&partition_count) => {
            Err(format!("partition_count is {partition_count}; it must be from 1 to {SLOT_COUNT}"))
        }
        AdminRequest::Init { server_count, .. } if server_count < 2 => {
            Err(format!("server_count is {server_count}; it must be at least 2"))
        }
        request => Ok(request),
    }
}
