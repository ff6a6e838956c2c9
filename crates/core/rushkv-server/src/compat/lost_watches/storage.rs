//! The loads and the log entries of watch records.

use rushkv_commands::{WatchRecordWrite, read_watch_records, write_watch_records};
use rushkv_store::{Call, Mode, Ticket};
use rushkv_types::driver::Host;
use rushkv_types::{Duration, Instant, PartitionId, Version};

use crate::Server;
use crate::executor::waiting::Wait;

/// The number of records that one step loads, or that one entry deletes.
const RECORDS_PER_STEP: usize = 128;
/// The pause after a step without a request that has had to wait.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

impl Server {
    /// Loads the next records of a served partition. Returns whether all are loaded.
    pub(super) fn load_watch_records(
        &mut self,
        host: &mut dyn Host,
        partition: PartitionId,
        ticket: Option<Ticket>,
    ) -> Result<bool, Wait> {
        let call = Call { ticket, ..self.create_call(partition) };
        let table = &mut self.lost_watches.table;
        let Some(watches) = table.partitions.get_mut(&partition).filter(|watches| !watches.is_loaded) else {
            return Ok(true);
        };
        let previous_id = watches.last_loaded_id.as_ref();
        let (records, _) = (self.store)
            .execute_internal(call, |view, _| read_watch_records(view, previous_id, RECORDS_PER_STEP as u64))
            .map_err(Wait::Load)?;
        let is_loaded = records.len() < RECORDS_PER_STEP;
        (watches.is_loaded, watches.synchronize_at) = (is_loaded, self.now);
        watches.last_loaded_id = records.last().map(|(id, _)| id.clone());
        for (id, record) in records {
            host.count_event("server_watch_record_inherited");
            table.insert_loaded_record(partition, id, record);
        }
        Ok(is_loaded)
    }

    /// Logs `write` and queued deletions at `version`, which is the next one of a served partition.
    pub(super) fn log_watch_records(
        &mut self,
        partition: PartitionId,
        ticket: Option<Ticket>,
        version: Version,
        write: Option<WatchRecordWrite<'_>>,
    ) -> Result<(), Wait> {
        let call = Call { ticket, next_version: Some(version), ..self.create_call(partition) };
        let deletions = &mut self.lost_watches.table.get_partition(partition).deletions;
        let written_id = write.as_ref().map(|write| write.id);
        let write = write.map(|write| WatchRecordWrite {
            is_new: write.is_new && !deletions.contains_key(write.id),
            ..write
        });
        let deleted_ids = deletions.keys().filter(|&id| Some(id) != written_id).take(RECORDS_PER_STEP);
        let (_, payload) = (self.store)
            .execute_internal(call, |view, mutations| {
                write_watch_records(view, mutations, version, deleted_ids, write)
            })
            .map_err(Wait::Load)?;
        self.replicator
            .append_entry(partition, payload.expect("the header of the records is always written"));
        written_id.and_then(|id| deletions.remove(id));
        std::iter::from_fn(|| deletions.pop_first()).take(RECORDS_PER_STEP).for_each(drop);
        Ok(())
    }

    /// Makes a step of the loads and deletions that no request has made. Returns the time at which the next one is due.
    pub(super) fn synchronize_watch_records(&mut self, host: &mut dyn Host) -> Instant {
        let partitions = self.lost_watches.table.partitions.iter();
        let outdated_partitions: Vec<_> = partitions
            .filter(|(_, watches)| !watches.is_loaded || !watches.deletions.is_empty())
            .map(|(&partition, watches)| (partition, watches.is_loaded, watches.synchronize_at))
            .collect();
        let mut deadline = Instant::NEVER;
        for (partition, is_loaded, mut due_at) in outdated_partitions {
            if matches!(self.store.get_mode(partition), Mode::Inactive | Mode::Reset) {
                // Its activation loads the records again.
                self.lost_watches.table.remove_partition(partition);
                continue;
            }
            if self.now >= due_at {
                let has_advanced = self.replicator.is_serving(partition)
                    && match is_loaded {
                        true => (self.get_next_version(partition)).is_some_and(|version| {
                            self.log_watch_records(partition, None, version, None).is_ok()
                        }),
                        false => self.load_watch_records(host, partition, None).is_ok(),
                    };
                due_at = if has_advanced { self.now } else { self.now + RETRY_INTERVAL };
                self.lost_watches.table.get_partition(partition).synchronize_at = due_at;
            }
            deadline = deadline.min(due_at);
        }
        deadline
    }
}
