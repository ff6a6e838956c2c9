//! The start of a manager whose state cannot be read.
//!
//! The error may end, and other managers may have the same one, so the files stay unchanged. The manager announces itself
//! as empty, takes no part in Raft, and repeats the read. It gives the files up only once the group has committed its new
//! id, which removes the former one, or once an operator rebuilds the group from this manager.

use rushkv_types::driver::{Host, JobLane};
use rushkv_types::storage::{StorageError, StorageResult};
use rushkv_types::{Duration, Instant, Random};

use super::Consensus;
use super::durability::{DurableLog, quarantine_files};
use super::raft::Image;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The progress of a manager that has no [`DurableLog`] yet.
#[derive(Default)]
pub(super) struct UnreadableState {
    next_read_at: Instant,
    is_job_running: bool,
}

/// The output of an attempt to open the files.
pub(super) struct OpenResult {
    result: StorageResult<(DurableLog, Image)>,
    /// The job has first renamed the former state.
    is_replacement: bool,
}

impl Consensus {
    fn may_replace_state(&self, now: Instant) -> bool {
        let mut peers = self.peers.iter_announcements(now);
        self.get_state().group.is_some()
            || peers.any(|(_, peer)| peer.hello.applied_members.contains_key(&self.get_id()))
    }

    /// Starts the next attempt to open the files, if that is due.
    pub(super) fn retry_opening(&mut self, host: &mut dyn Host, now: Instant) {
        let is_replacement = self.may_replace_state(now);
        let state = &mut self.unreadable_state;
        if state.is_job_running || (now < state.next_read_at && !is_replacement) {
            return;
        }
        (state.is_job_running, state.next_read_at) = (true, now + RETRY_INTERVAL);
        let (settings, mut random) = (self.settings.clone(), Random::new(self.random.draw_u64()));
        host.submit_job(
            JobLane::EngineWrite,
            Box::new(move |storage| {
                let result = if is_replacement { quarantine_files(storage.disk) } else { Ok(()) };
                let result = result.and_then(|()| DurableLog::open(storage.disk, &settings, &mut random));
                Box::new(OpenResult { result, is_replacement })
            }),
        );
    }

    pub(super) fn handle_open_result(
        &mut self,
        host: &mut dyn Host,
        output: OpenResult,
    ) -> StorageResult<()> {
        self.unreadable_state.is_job_running = false;
        match output.result {
            Ok((log, _)) if output.is_replacement => {
                tracing::warn!(
                    "the group has replaced this manager; its former state is in the files *.damaged"
                );
                host.count_event("manager_unreadable_state_replaced");
                self.log = Some(log);
            }
            Ok(_) if self.may_replace_state(host.read_clock()) => {}
            Ok((log, image)) => {
                tracing::info!("the manager's state is readable again");
                host.count_event("manager_unreadable_state_recovered");
                *self =
                    Self::new(self.settings.clone(), Some(log), image, Random::new(self.random.draw_u64()));
            }
            Err(StorageError::DamagedTable(_)) if !output.is_replacement => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
