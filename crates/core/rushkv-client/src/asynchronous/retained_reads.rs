//! The attempts of `XREADGROUP` with `NOACK` whose futures have been dropped.
//!
//! No command puts their entries back, and no list of pending entries has them. So the next equal read of this client takes over
//! the attempt. A read starts a new one only if none is retained, so their number is at most that of concurrent reads.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard};

use super::client::{PendingCall, RawResponse};
use crate::CallError;

/// The attempts by [`rushkv_commands::Command::build_noack_read_id`], oldest first.
#[derive(Default)]
pub(super) struct RetainedReads(Mutex<BTreeMap<Vec<u8>, VecDeque<PendingCall>>>);

/// Retains an unfinished attempt when dropped.
struct AttemptGuard<'a> {
    reads: &'a RetainedReads,
    read_id: &'a [u8],
    call: Option<PendingCall>,
}

impl Drop for AttemptGuard<'_> {
    fn drop(&mut self) {
        if let Some(call) = self.call.take() {
            self.reads.lock_calls().entry(self.read_id.to_vec()).or_default().push_back(call);
        }
    }
}

impl RetainedReads {
    fn lock_calls(&self) -> MutexGuard<'_, BTreeMap<Vec<u8>, VecDeque<PendingCall>>> {
        self.0.lock().expect("the mutex of the retained reads is poisoned")
    }

    fn take_call(&self, read_id: &[u8]) -> Option<PendingCall> {
        let mut calls = self.lock_calls();
        let call = calls.get_mut(read_id)?.pop_front();
        if calls[read_id].is_empty() {
            calls.remove(read_id);
        }
        call
    }

    async fn await_call(&self, read_id: &[u8], call: PendingCall) -> Result<RawResponse, CallError> {
        let mut guard = AttemptGuard { reads: self, read_id, call: Some(call) };
        let result = guard.call.as_mut().expect("the call was just set").await;
        guard.call = None;
        result
    }

    /// Returns the result of the oldest retained attempt that has or may have taken entries, or else that of `submit_attempt`.
    pub(super) async fn execute_attempt(
        &self,
        read_id: &[u8],
        submit_attempt: impl FnOnce() -> PendingCall,
    ) -> Result<RawResponse, CallError> {
        while let Some(call) = self.take_call(read_id) {
            match self.await_call(read_id, call).await {
                // The transaction has one array of streams.
                Ok(response)
                    if response.bytes.starts_with(b"*1\r\n*") && !response.bytes.starts_with(b"*1\r\n*-") =>
                {
                    return Ok(response);
                }
                Err(error @ CallError::Uncertain(_)) => return Err(error),
                _ => {}
            }
        }
        self.await_call(read_id, submit_attempt()).await
    }
}
