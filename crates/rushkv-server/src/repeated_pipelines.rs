//! Pipelines that their library would repeat although a part has been applied, or in another order.
//!
//! redis-rs sends a whole pipeline again if any reply is a redirect or a retryable error. So the requests behind a logged write of
//! their pipeline get `TIMEDOUT` instead. RESP does not mark the end of a pipeline, but those of redis-rs have one slot. A pipeline
//! therefore ends before a request for another slot, or when its connection has neither input nor an unanswered request.
//!
//! ioredis and GLIDE send each write to a random server if the primary in their slot map is gone, and the redirects then arrive in any
//! order. So a server that gets several such writes of one slot together redirects only the first. It cannot see those at other servers.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::Command;
use rushkv_types::{Duration, Instant, PartitionId, Slot};

use crate::Server;
use crate::execution::Submission;
use crate::request::Origin;
use crate::stock_redirects::matches_library;

/// Misrouted writes that arrive within this time count as sent together. ioredis repeats a single one after 100 ms.
const MISROUTING_WINDOW: Duration = Duration::from_millis(50);

/// The relation of a request to the writes of its pipeline that must not be repeated.
#[derive(Clone, Copy, Debug)]
pub(crate) enum PipelineRole {
    /// No such write precedes the request or is the request, or its library repeats no pipelines.
    None,
    /// The request is the first such write of the pipeline with this id.
    FirstWrite(u64),
    /// The request follows that write.
    Successor(u64),
    /// The request is a write that its library repeats separately from the others.
    SeparateWrite,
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
    /// The slots of the misrouted writes since `misrouted_at`.
    misrouted_slots: BTreeSet<Slot>,
    misrouted_at: Instant,
    /// The revision of the map at the latest refusal of a misrouted write.
    refusal_revision: u64,
}

impl Pipelines {
    #[inline]
    pub(crate) fn has_write(&self) -> bool {
        self.last_id != 0
    }

    /// Ends all pipelines. The connection must have no unanswered request.
    pub(crate) fn end_pipelines(&mut self) {
        (self.last_id, self.open_slot, self.logged_ids) = Default::default();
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
        let connection = self.clients.modify_connection(submission.origin.connection);
        let Some(connection) = connection.filter(|connection| !connection.is_native) else {
            return PipelineRole::None;
        };
        let library_name = &connection.description.library_name;
        if !matches_library(library_name, &["redis-rs"]) {
            // ioredis does not know the key of an `RKV.` command, and sends it to a random server at any time.
            let is_routed_write =
                |command: &Command<'_>| command.is_write() && !command.spec.name.starts_with("rkv.");
            let is_separate = matches_library(library_name, &["ioredis", "iovalkey", "Glide"])
                && submission.commands.iter().any(is_routed_write);
            return if is_separate { PipelineRole::SeparateWrite } else { PipelineRole::None };
        }
        let Pipelines { last_id, open_slot, .. } = &mut connection.pipelines;
        if *open_slot == Some(slot) {
            return PipelineRole::Successor(*last_id);
        }
        let is_unrepeatable = |command: &Command<'_>| command.is_write() && !command.is_once();
        *open_slot = submission.commands.iter().any(is_unrepeatable).then_some(slot);
        *last_id += u64::from(open_slot.is_some());
        open_slot.map_or(PipelineRole::None, |_| PipelineRole::FirstWrite(*last_id))
    }

    /// Records a request for `slot` that this server must redirect. Returns whether it is a write that could then pass an earlier one.
    pub(crate) fn detect_scattered_write(
        &mut self,
        origin: Origin,
        partition: PartitionId,
        slot: Slot,
    ) -> bool {
        let (PipelineRole::SeparateWrite, Some(departure_revision), Some(connection)) = (
            origin.pipeline_role,
            self.scan_coverage.find_foreign_departure(partition, self.now),
            self.clients.modify_connection(origin.connection),
        ) else {
            return false;
        };
        let Pipelines { misrouted_slots, misrouted_at, refusal_revision, .. } = &mut connection.pipelines;
        if self.now - *misrouted_at >= MISROUTING_WINDOW {
            // ioredis reloads its slot map after a pipeline only if all errors are equal, so each further pipeline would fail too.
            if *refusal_revision >= departure_revision
                && !matches_library(&connection.description.library_name, &["Glide"])
            {
                return false;
            }
            (*misrouted_slots, *misrouted_at) = (BTreeSet::new(), self.now);
        }
        let is_scattered = !misrouted_slots.insert(slot);
        if is_scattered {
            *refusal_revision = self.replicator.get_map().revision;
        }
        is_scattered
    }

    /// Returns whether a retryable error for the request of `origin` could make its library repeat a write of `partition`.
    pub(crate) fn follows_logged_write(&self, origin: Origin, partition: PartitionId) -> bool {
        let PipelineRole::Successor(id) = origin.pipeline_role else { return false };
        let connection = self.clients.get_connection(origin.connection);
        connection.and_then(|connection| connection.pipelines.logged_ids.get(&partition)) >= Some(&id)
    }
}
