//! A read that the primary executes before it is confirmed.
//!
//! The primary keeps the reply, and the set of followers that it required at the execution. Their grants release the reply, and
//! so does the manager. The end of the tenure discards it.

use crate::confirmations::Confirmation;
use crate::state::{MemberSet, State, Version, iter_members};
use crate::{Protocol, Rule};

/// The reply of the read.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub(crate) struct HeldReply {
    /// The last entry that the reply reflects.
    pub version: Version,
    followers: MemberSet,
}

impl Protocol {
    /// Returns the reply that the reader would hold if it executed the read now.
    pub(crate) fn execute_read(&self, state: &State) -> Option<HeldReply> {
        let has_arrived = state.arrival_version.is_some() || !self.obeys(Rule::ExecutionFollowsArrival);
        let reader = self.find_reader(state).filter(|_| self.bounds.holds_reply && has_arrived)?;
        let primary = reader.primary.filter(|primary| self.is_serving(reader, primary))?;
        let proposed = if self.obeys(Rule::HeldReplyNeedsProposedMembers) { primary.proposed } else { 0 };
        Some(HeldReply {
            version: primary.commit_version,
            followers: state.get_map(reader).backups | proposed,
        })
    }

    /// Discards the reply if the reader, which was the primary in `previous`, has left that tenure.
    pub(crate) fn discard_held_reply(&self, previous: &State, state: &mut State) {
        let get_tenure = |state: &State| Some(state.get_map(self.find_reader(state)?).primary_epoch);
        let is_demoted =
            get_tenure(state) != get_tenure(previous) && self.obeys(Rule::DemotionDiscardsHeldReply);
        if is_demoted || self.find_reader(state).is_none() {
            state.held_reply = None;
        }
    }

    /// Returns the held reply if the reader may send it now.
    pub(crate) fn find_released_reply(&self, state: &State) -> Option<HeldReply> {
        let (reply, reader) = state.held_reply.zip(self.find_reader(state))?;
        let is_confirmed = match state.confirmation {
            Some(Confirmation::ByManager { epoch, .. }) => state.get_map(reader).epoch >= epoch,
            _ => iter_members(reply.followers).all(|grantor| state.has_valid_grant(reader, grantor)),
        };
        is_confirmed.then_some(reply)
    }
}
