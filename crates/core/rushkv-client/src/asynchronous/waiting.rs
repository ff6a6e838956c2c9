//! The wait of a blocking command.
//!
//! A pop that waited on a server would still take an item after its call had ended. `RKV.AWAIT` takes nothing, so it can be
//! abandoned and repeated at any time.

use std::time::Duration;

use rushkv_commands::{BlockingCondition, Command};
use rushkv_resp::{Reply, encode_request};
use rushkv_types::Slot;
use tokio::time::{Instant, sleep, timeout};

use super::Client;
use crate::{CallError, Cause, Request};

/// The longest `RKV.AWAIT`. With a failover, it still ends within the call timeout.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(4);
/// An `RKV.AWAIT` that is overdue by this much is given up. A failover restarts its timeout.
const WAIT_MARGIN: Duration = Duration::from_millis(100);
/// The pause after a wait that has failed, for example because a server has too many.
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Client {
    /// Returns the frame of `command`, which is in `slot`, with the current last id of a stream in place of each `$`, or `None`
    /// if it has none. Its attempts then miss no entry that is added between them.
    pub async fn resolve_last_ids(
        &self,
        slot: Slot,
        command: Command<'_>,
    ) -> Result<Option<Vec<u8>>, CallError> {
        let mut commands = Vec::new();
        command
            .list_unresolved_streams()
            .iter()
            .for_each(|&key| encode_request(&mut commands, &[b"RKV.XLASTID", key]));
        if commands.is_empty() {
            return Ok(None);
        }
        let request = Request { slot, is_transaction: true, commands: &commands, ..Request::default() };
        let reply = self.submit_request(request).await?.decode_reply();
        // After an error, the first attempt of the command reports its own.
        let ids = reply
            .as_ref()
            .and_then(Reply::as_array)
            .and_then(|ids| ids.iter().map(Reply::as_bytes).collect::<Option<Vec<_>>>());
        Ok(ids.map(|ids| command.encode_with_last_ids(&ids)))
    }

    /// Returns true when a blocking command should run again, and false if none of `keys` exists at `deadline`.
    pub async fn wait_for_keys(
        &self,
        slot: Slot,
        keys: &[&[u8]],
        deadline: Option<Instant>,
    ) -> Result<bool, CallError> {
        let condition =
            BlockingCondition { keys: keys.to_vec(), timeout: None, stream_ids: &[], group_member: None };
        self.wait_for_condition(slot, &condition, Instant::now(), deadline).await
    }

    /// Like [`Self::wait_for_keys`], for any blocking command. `deadline` replaces the timeout of `condition`.
    ///
    /// `attempted_at` is the start of the attempt that has found nothing. If `deadline` has passed since then, that attempt may
    /// have missed an item that arrived in time, so the result is true.
    pub async fn wait_for_condition(
        &self,
        slot: Slot,
        condition: &BlockingCondition<'_>,
        attempted_at: Instant,
        deadline: Option<Instant>,
    ) -> Result<bool, CallError> {
        let has_timed_out = || deadline.is_some_and(|deadline| Instant::now() >= deadline);
        if has_timed_out() {
            return Ok(deadline > Some(attempted_at));
        }
        loop {
            let remaining = deadline.map_or(Duration::MAX, |deadline| deadline - Instant::now());
            let commands = condition.encode_wait(remaining.min(MAX_WAIT_DURATION));
            let request = Request { slot, commands: &commands, ..Request::default() };
            let wait = self.get_waiting_client().submit_request(request);
            if let Ok(result) = timeout(remaining.saturating_add(WAIT_MARGIN), wait).await {
                match result.map(|response| response.decode_reply()) {
                    Ok(Some(Reply::Null)) if has_timed_out() => return Ok(false),
                    Ok(Some(Reply::Null)) => continue,
                    Ok(Some(Reply::Bulk(_))) => return Ok(true),
                    _ => sleep(RETRY_DELAY).await,
                }
            }
            // The wait has shown nothing. In a transaction, the same command tests the keys without blocking.
            let result = self.submit_request(Request { is_transaction: true, ..request }).await;
            match result.map(|response| response.into_command_reply()) {
                Ok(reply) if reply == b"*-1\r\n" && has_timed_out() => return Ok(false),
                Ok(reply) if reply == b"*-1\r\n" => {}
                // The next attempt also reports a refusal that lasts.
                Ok(_) | Err(CallError::NotApplied(Cause::Refused(_))) => return Ok(true),
                Err(error) if has_timed_out() => return Err(error),
                Err(_) => {}
            }
        }
    }
}
