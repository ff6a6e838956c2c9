//! Pipelines that their library would repeat although a part has been applied.
//!
//! redis-rs sends a whole pipeline again if any reply is a redirect or a retryable error. So the requests behind a logged write of
//! their pipeline get `TIMEDOUT` instead. RESP does not mark the end of a pipeline, but those of redis-rs have one slot. A pipeline
//! therefore ends before a request for another slot, or when its connection has neither input nor an unanswered request.

use std::collections::BTreeMap;

use rushkv_commands::Command;
use rushkv_types::{PartitionId, Slot};

use crate::Server;
use crate::execution::Submission;
use crate::request::Origin;
use crate::stock_redirects::matches_library;

/// The relation of a request to the writes of its pipeline that must not be repeated.
#[derive(Clone, Copy, Debug)]
pub(crate) enum PipelineRole {
    /// No such write precedes the request or is the request, or its library repeats no pipelines.
    None,
    /// The request is the first such write of the pipeline with this id.
    FirstWrite(u64),
    /// The request follows that write.
    Successor(u64),
}

/// The pipelines of one connection.
#[derive(Default)]
pub(crate) struct Pipelines {
    /// The id of the latest pipeline with a write.
    last_id: u64,
    /// Its slot, until it ends.
    open_slot: Option<Slot>,
    /// For each partition, the latest pipeline with a logged write. Requests execute in order within a partition.
    logged_ids: BTreeMap<PartitionId, u64>,
}

impl Pipelines {
    #[inline]
    pub(crate) fn has_write(&self) -> bool {
        self.last_id != 0
    }

    #[inline]
    pub(crate) fn record_logged_write(&mut self, role: PipelineRole, partition: PartitionId) {
        if let PipelineRole::FirstWrite(id) | PipelineRole::Successor(id) = role {
            self.logged_ids.insert(partition, id);
        }
    }
}

impl Server {
    /// Adds `submission`, whose keys are in `slot`, to the pipelines of its connection.
    #[inline]
    pub(crate) fn assign_pipeline_role(&mut self, submission: &Submission<'_>, slot: Slot) -> PipelineRole {
        let connection = self.clients.modify_connection(submission.origin.connection).filter(|connection| {
            !connection.is_native && matches_library(&connection.description.library_name, &["redis-rs"])
        });
        let Some(Pipelines { last_id, open_slot, .. }) =
            connection.map(|connection| &mut connection.pipelines)
        else {
            return PipelineRole::None;
        };
        if *open_slot == Some(slot) {
            return PipelineRole::Successor(*last_id);
        }
        let is_unrepeatable = |command: &Command<'_>| command.is_write() && !command.is_once();
        *open_slot = submission.commands.iter().any(is_unrepeatable).then_some(slot);
        *last_id += u64::from(open_slot.is_some());
        open_slot.map_or(PipelineRole::None, |_| PipelineRole::FirstWrite(*last_id))
    }

    /// Returns whether a retryable error for the request of `origin` could make its library repeat a write of `partition`.
    pub(crate) fn follows_logged_write(&self, origin: Origin, partition: PartitionId) -> bool {
        let PipelineRole::Successor(id) = origin.pipeline_role else { return false };
        let connection = self.clients.get_connection(origin.connection);
        connection.and_then(|connection| connection.pipelines.logged_ids.get(&partition)) >= Some(&id)
    }
}
