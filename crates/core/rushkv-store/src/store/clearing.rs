//! The write that deletes all user keys of a partition.

use rushkv_commands::{ClearAdmission, admit_clear};
use rushkv_resp::native::Envelope;
use rushkv_types::Version;

use super::{Store, get_partition};
use crate::view::CacheView;
use crate::{Call, Outcome};

impl Store {
    /// Deletes all user keys of a partition with one write, at most once per `envelope`. Appends the reply to `reply`,
    /// unless the outcome says that there is none.
    pub fn clear_partition(
        &mut self,
        call: Call,
        envelope: Option<Envelope>,
        reply: &mut Vec<u8>,
    ) -> Outcome<'_> {
        let partition = get_partition(&self.partitions, call.partition);
        if !partition.is_writable() {
            return Outcome::Waiting(self.block_request(call));
        }
        let Some(next_version) = call.next_version else { return Outcome::WriteRefused };
        let now = call.wall_time.max(partition.pending_state.time);
        let environment = call.create_environment(now, partition, 0);
        let view = CacheView::new(&partition.cache, true, self.compute_view_limits(None));
        match admit_clear(&view, envelope, &environment, reply, &mut self.mutations) {
            Ok(ClearAdmission::Execute) => self.reply_version = environment.get_write_version(),
            Ok(ClearAdmission::Answered(version)) => {
                self.reply_version = version;
                return match view.dependency.get() {
                    Version::NONE => Outcome::Read,
                    dependency => Outcome::WaitForCommit(dependency),
                };
            }
            Err(_) => {
                let loads = view.take_loads();
                return Outcome::Waiting(self.wait_for_loads(call, loads, 0));
            }
        }
        let mutations = std::mem::take(&mut self.mutations);
        self.update_partition(call.partition, |partition, _| {
            partition.stage_clear(next_version, call.wall_time, &mutations)
        });
        Outcome::Write(get_partition(&self.partitions, call.partition).get_last_payload())
    }
}
