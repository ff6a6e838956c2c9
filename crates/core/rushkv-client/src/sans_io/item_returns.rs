//! Puts back the items of a pop whose caller has left, or has been told that its outcome is uncertain.
//!
//! The return has no effect when it is repeated. Like a fence, it delays the new calls of its slot, so they find the items.
//! From feature version 2 on, the partition keeps a receipt of the items, which the caller confirms or this return releases. A
//! refusal ends either, and the primary later stores a dead letter. Without a receipt, this client repeats the dead letter of a
//! refused return until a primary accepts that.

use rushkv_commands::{ItemReturn, Pop, ReceiptId};
use rushkv_types::{FeatureVersion, Instant, Slot, Version, compute_slot};

use super::calls::{CallIndex, CallState, Owner};
use super::{CallResult, ClientCore, Request};
use crate::fence_table::{FenceGuard, Scope};
use crate::{CallError, Cause};

/// A return that needs a call.
pub(super) struct UnsentReturn {
    /// The return, its dead letter, or a confirmation.
    item_return: ItemReturn,
    /// It has [`Scope::NONE`] for a dead letter and a confirmation.
    guard: FenceGuard,
    /// Whether the previous attempt may have failed at once, so that the next waits for a tick.
    is_retry: bool,
}

impl<Token> ClientCore<Token> {
    /// Handles the `result` of the pop `index`, and returns the one for its caller.
    pub(super) fn finish_pop<'a>(&mut self, index: CallIndex, result: CallResult<'a>) -> CallResult<'a> {
        let &CallState { pop, slot, is_abandoned, .. } = self.calls.get_call(index);
        if is_abandoned && self.return_popped_items(pop, &result) {
            return Err(CallError::Uncertain(Cause::Abandoned));
        }
        if let Ok(reply) = &result
            && pop.is_some_and(|pop| pop.has_receipt)
            && !is_abandoned
        {
            self.open_receipts.insert((slot, Version(reply.version)));
        }
        result
    }

    /// Returns whether the pop in `slot` that has replied with `version` has a receipt for any items. The caller must then pass
    /// that to [`Self::confirm_delivery`], or its release to [`Self::return_items`].
    pub fn take_receipt(&mut self, slot: Slot, version: Version) -> bool {
        self.open_receipts.remove(&(slot, version))
    }

    /// Deletes `receipt`, whose items have reached their consumer. It delays no call.
    pub fn confirm_delivery(&mut self, receipt: &ReceiptId) {
        self.unsent_returns.push(UnsentReturn {
            item_return: ItemReturn {
                slot: compute_slot(&receipt.key),
                command: receipt.encode_confirmation(),
            },
            guard: self.settings.fences.add_fence(Scope::NONE, false),
            is_retry: false,
        });
    }

    /// Returns whether a pop, or a write about its items, is unfinished.
    pub fn has_undecided_pop(&self) -> bool {
        let is_about_pop = |index| self.calls.is_return(index) || self.calls.get_call(index).pop.is_some();
        !self.unsent_returns.is_empty()
            || self.fences.has_unanswered_pop()
            || self.calls.iter_calls().any(is_about_pop)
    }

    /// Executes `item_return` exactly once and before any later call of its slot, or else stores its dead letter. The routes
    /// must be known.
    pub fn return_items(&mut self, item_return: ItemReturn) {
        // A primary of release 0.3.0 records no deletion, so the return could recreate a deleted key.
        if self.get_feature_version() < FeatureVersion::V1 {
            return self.add_dead_letter(&item_return);
        }
        let guard =
            self.block_slot(item_return.slot, &item_return.command, item_return.get_receipt_id().is_none());
        self.unsent_returns.push(UnsentReturn { item_return, guard, is_retry: false });
    }

    fn add_dead_letter(&mut self, item_return: &ItemReturn) {
        self.unsent_returns.push(UnsentReturn {
            item_return: ItemReturn { slot: item_return.slot, command: item_return.encode_dead_letter(None) },
            guard: self.settings.fences.add_fence(Scope::NONE, true),
            is_retry: false,
        });
    }

    /// Returns the items in the `result` of `pop`. Returns whether there are any.
    pub(super) fn return_popped_items(&mut self, pop: Option<Pop>, result: &CallResult<'_>) -> bool {
        let reply = pop.zip(result.as_ref().ok());
        let item_return =
            reply.and_then(|(pop, reply)| pop.build_return(reply.bytes, Version(reply.version)));
        item_return.map(|item_return| self.return_items(item_return)).is_some()
    }

    /// Handles the `result` of the return `index`. One with the only copy of its items ends only with a reply that is no error.
    pub(super) fn finish_return(&mut self, index: CallIndex, result: &CallResult<'_>) {
        let call = self.calls.get_call_mut(index);
        let guard = *call.guard.take().expect("a return has a guard");
        let is_dead_letter = guard.scope == Scope::NONE && guard.has_items;
        if let Some(reply) = result.as_ref().ok().filter(|reply| !reply.bytes.starts_with(b"-")) {
            self.counters.dead_letter_count +=
                u64::from(is_dead_letter || reply.bytes == ItemReturn::DEAD_LETTER_REPLY);
            return;
        }
        let item_return = ItemReturn { slot: call.slot, command: call.request.clone() };
        let is_transient = matches!(
            result,
            Err(CallError::NotApplied(Cause::TimedOut(_) | Cause::Overloaded) | CallError::Uncertain(_))
        );
        match is_transient || is_dead_letter {
            true => self.unsent_returns.push(UnsentReturn { item_return, guard, is_retry: !is_transient }),
            false if guard.has_items => self.add_dead_letter(&item_return),
            false => {}
        }
    }

    #[inline]
    pub(super) fn send_returns(&mut self, now: Instant, is_tick: bool) {
        if self.unsent_returns.is_empty() {
            return;
        }
        let due_returns: Vec<_> =
            self.unsent_returns.extract_if(.., |each| is_tick || !each.is_retry).collect();
        for UnsentReturn { item_return, guard, .. } in due_returns {
            let ItemReturn { slot, command } = item_return;
            let request = Request { slot, is_write: true, commands: &command, ..Request::default() };
            let index = self.calls.insert_call(&request, now + self.settings.call_timeout, Owner::Return);
            self.calls.get_call_mut(index).guard = Some(Box::new(guard));
            self.route_call(index);
        }
    }
}
