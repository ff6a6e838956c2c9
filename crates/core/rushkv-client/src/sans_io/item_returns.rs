//! Puts back the items of a pop whose caller has left, or has been told that its outcome is uncertain.
//!
//! The return has no effect when it is repeated. Like a fence, it delays the new calls of its slot, so they find the items.

use rushkv_commands::{ItemReturn, PopSource};
use rushkv_types::{FeatureVersion, Instant, Version};

use super::calls::{CallIndex, Owner};
use super::{CallResult, ClientCore, Request, WriteId};
use crate::fence_table::FenceGuard;
use crate::{CallError, Cause};

/// A return that needs a call.
pub(super) struct UnsentReturn {
    item_return: ItemReturn,
    guard: FenceGuard,
}

impl<Token> ClientCore<Token> {
    /// States that the write `id` is a pop from `source`. Its items are returned if it is abandoned or ends as uncertain.
    pub fn mark_pop(&mut self, id: WriteId, source: PopSource) {
        if let Some(index) = self.find_write(id) {
            self.calls.get_call_mut(index).pop_source = Some(source);
        }
    }

    /// Returns whether the reply to an abandoned pop may be replaced by the return of its items. Before the upgrade is
    /// finalized, the primary may run release 0.3.0, which refuses a return.
    pub fn may_withhold_items(&self) -> bool {
        self.get_feature_version() >= FeatureVersion::V1
    }

    /// Executes `item_return` exactly once, and before any later call of its slot. The routes must be known.
    pub fn return_items(&mut self, item_return: ItemReturn) {
        let guard = self.block_slot(item_return.slot, &item_return.command);
        self.unsent_returns.push(UnsentReturn { item_return, guard });
    }

    /// Returns the items in the `result` of a pop from `source`. Returns whether there are any.
    pub(super) fn return_popped_items(&mut self, source: Option<PopSource>, result: &CallResult<'_>) -> bool {
        let reply = source.zip(result.as_ref().ok());
        let item_return =
            reply.and_then(|(source, reply)| source.build_return(reply.bytes, Version(reply.version)));
        item_return.map(|item_return| self.return_items(item_return)).is_some()
    }

    /// Repeats the return `index` if its `result` is a timeout, an overload or uncertain.
    pub(super) fn finish_return(&mut self, index: CallIndex, result: &CallResult<'_>) {
        let call = self.calls.get_call_mut(index);
        if let Err(CallError::NotApplied(Cause::TimedOut(_) | Cause::Overloaded) | CallError::Uncertain(_)) =
            result
        {
            self.unsent_returns.push(UnsentReturn {
                item_return: ItemReturn { slot: call.slot, command: call.request.clone() },
                guard: *call.guard.take().expect("a return has a guard"),
            });
        }
    }

    #[inline]
    pub(super) fn send_returns(&mut self, now: Instant) {
        for UnsentReturn { item_return, guard } in std::mem::take(&mut self.unsent_returns) {
            let ItemReturn { slot, command } = item_return;
            let request = Request { slot, is_write: true, commands: &command, ..Request::default() };
            let index = self.calls.insert_call(&request, now + self.settings.call_timeout, Owner::Return);
            self.calls.get_call_mut(index).guard = Some(Box::new(guard));
            self.route_call(index);
        }
    }
}
