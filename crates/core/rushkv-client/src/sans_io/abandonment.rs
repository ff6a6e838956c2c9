//! Writes whose caller has left. No further attempt is sent, and a server refuses a pop that it has not started.

use rushkv_resp::native;
use rushkv_types::Instant;

use super::calls::{CallIndex, Phase};
use super::{CallResult, ClientCore, Request, ServerIndex};
use crate::{CallError, Cause};

/// Identifies a write for [`ClientCore::abandon_write`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteId {
    index: CallIndex,
    submission_index: u64,
}

impl<Token> ClientCore<Token> {
    /// Like [`Self::submit_call`], but also returns the id of a write.
    pub fn submit_abandonable_call(
        &mut self,
        now: Instant,
        request: Request<'_>,
        token: Token,
    ) -> Result<Option<WriteId>, (Token, CallError)> {
        self.submit_call(now, request, token)?;
        // Only a read can share an older call.
        let index = self.calls.get_newest_call().filter(|_| request.is_write);
        Ok(index
            .map(|index| WriteId { index, submission_index: self.calls.get_call(index).submission_index }))
    }

    /// Makes the write `id` fail with [`Cause::Abandoned`] instead of starting another attempt. Does nothing if it has
    /// finished.
    pub fn abandon_write(&mut self, id: WriteId) {
        if let Some(index) = self.find_write(id) {
            let call = self.calls.get_call(index);
            let may_take_items =
                call.pop.is_some() && (call.is_uncertain || matches!(call.phase, Phase::Sent(_)));
            let guard = may_take_items
                .then(|| Box::new(self.block_slot(call.slot, &call.request, call.has_only_copy())));
            let call = self.calls.get_call_mut(index);
            call.guard = guard;
            call.is_abandoned = true;
            let (Phase::Sent(generation), server) = (call.phase, call.server) else {
                self.end_attempt(index, true);
                return self.route_call(index);
            };
            let link = &mut self.links[server as usize];
            if link.generation == generation && call.is_transaction {
                native::write_abandonment(&mut link.output, self.calls.get_tag(index));
                self.mark_dirty(server);
            }
        }
    }

    /// Makes the calls whose token satisfies `is_abandoned` fail with [`Cause::Abandoned`]. The connections that carry one are
    /// replaced, so that their servers drop it unless it has started. The other calls of those connections are repeated.
    pub fn abandon_calls(&mut self, now: Instant, is_abandoned: impl Fn(&Token) -> bool) {
        let is_selected = |&index: &CallIndex| self.calls.get_token(index).is_some_and(&is_abandoned);
        for index in self.calls.iter_calls().filter(is_selected).collect::<Vec<_>>() {
            let call = self.calls.get_call_mut(index);
            call.is_abandoned = true;
            let (phase, server) = (call.phase, call.server);
            if matches!(phase, Phase::Sent(generation) if generation == self.links[server as usize].generation)
            {
                self.abort_connection(now, server, "it carries an abandoned call");
            }
            self.end_attempt(index, false);
            self.route_call(index);
        }
    }

    /// Abandons all unfinished pops, and replaces all connections. A driver calls it after it has lost its callers and its transport.
    pub fn abandon_pops_and_connections(&mut self, now: Instant) {
        for index in self.calls.iter_calls().collect::<Vec<_>>() {
            let call = self.calls.get_call(index);
            if call.pop.is_some() && !call.is_abandoned {
                self.abandon_write(WriteId { index, submission_index: call.submission_index });
            }
        }
        for server in 0..self.links.len() as ServerIndex {
            self.handle_closed(
                now,
                self.links[server as usize].get_connection_id(server),
                "its runtime has ended",
            );
        }
    }

    /// Returns the write `id` unless it has finished.
    fn find_write(&self, WriteId { index, submission_index }: WriteId) -> Option<CallIndex> {
        let index = self.calls.find_call(self.calls.get_tag(index))?;
        (self.calls.get_call(index).submission_index == submission_index).then_some(index)
    }

    pub(super) fn fail_abandoned_calls(&mut self, complete: &mut impl FnMut(Token, CallResult<'_>)) {
        while let Some(tag) = self.abandoned_calls.pop() {
            if let Some(index) = self.calls.find_call(tag) {
                self.fail_call(index, Cause::Abandoned, complete);
            }
        }
    }
}
