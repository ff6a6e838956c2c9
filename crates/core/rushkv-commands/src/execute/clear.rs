//! The reply and the exactly-once record of `FLUSHALL` for one partition. The store deletes the keys.

use rushkv_resp::native::Envelope;
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_types::Version;

use crate::context::Environment;
use crate::mutation::MutationBuffer;
use crate::once::{Admission, SessionSlot};
use crate::pop_records::cancel_partition_returns;
use crate::view::{Miss, View};

/// The result of [`admit_clear`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClearAdmission {
    /// One log entry must clear the partition and hold the mutations.
    Execute,
    /// Nothing is logged. The version is that of an earlier attempt, or 0 if the envelope is refused.
    Answered(Version),
}

/// Decides whether a request with `envelope` clears its partition. Appends its reply to `reply`, and replaces the
/// contents of `mutations`. After a [`Miss`], `reply` is unchanged.
pub fn admit_clear(
    view: &dyn View,
    envelope: Option<Envelope>,
    environment: &Environment,
    reply: &mut Vec<u8>,
    mutations: &mut MutationBuffer,
) -> Result<ClearAdmission, Miss> {
    const OK_REPLY: &[u8] = b"+OK\r\n";
    mutations.clear();
    if let Some(session_slot) = envelope.map(SessionSlot::new) {
        match session_slot.check_admission(view, environment.now)? {
            Admission::Repeat { version, reply: stored_reply } => {
                reply.extend_from_slice(stored_reply);
                return Ok(ClearAdmission::Answered(version));
            }
            Admission::Refuse(error) => {
                ReplyWriter::new(reply, Protocol::Resp2).write_error(error);
                return Ok(ClearAdmission::Answered(Version::NONE));
            }
            Admission::Execute { retain_until } => {
                session_slot.put_record(mutations, environment.get_write_version(), retain_until, OK_REPLY)
            }
        }
    }
    cancel_partition_returns(view, environment, mutations)?;
    reply.extend_from_slice(OK_REPLY);
    Ok(ClearAdmission::Execute)
}
