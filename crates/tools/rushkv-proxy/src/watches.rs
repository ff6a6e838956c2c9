//! The watches of one client connection, as the servers know them.
//!
//! The servers record watches, and refuse a transaction that may have lost one. The proxy only tells them which connection a
//! request belongs to, and when a watch ends.

use std::time::{Duration, Instant};

use rushkv_client::{Client, Request};
use rushkv_commands::{
    LOST_WATCH_ERROR, SessionAction, SessionAnnotation, WATCH_CHUNK_KEY_COUNT, encode_version_reads,
};
use rushkv_resp::Reply;
use rushkv_runtime::generate_random_bytes;
use rushkv_types::{Slot, Version, compute_slot};

use crate::keyspace::Keyspace;
use crate::{CommandResult, UNEXPECTED_REPLY, fetch_reply};

/// A watch that the servers have recorded.
struct OpenWatch {
    /// The client of the user that has sent `WATCH`.
    client: Client,
    /// One of its keys, which determines the slot.
    key: Vec<u8>,
}

/// Dropping it reports an open watch as lost.
pub struct WatchSession {
    id: u64,
    connected_at: Instant,
    watch_number: u64,
    open_watch: Option<Box<OpenWatch>>,
    /// Whether all partitions have checked a transaction without keys. Only the first can continue the watch of another connection.
    pub has_checked_partitions: bool,
}

impl Default for WatchSession {
    fn default() -> Self {
        let id = u64::from_le_bytes(generate_random_bytes());
        Self {
            id,
            connected_at: Instant::now(),
            watch_number: 0,
            open_watch: None,
            has_checked_partitions: false,
        }
    }
}

impl Drop for WatchSession {
    fn drop(&mut self) {
        self.report_end(SessionAction::Lose(self.watch_number));
    }
}

impl WatchSession {
    pub fn has_open_watch(&self) -> bool {
        self.open_watch.is_some()
    }

    pub fn get_connection_age(&self) -> Duration {
        self.connected_at.elapsed()
    }

    /// Returns the annotation for a transaction.
    pub fn create_annotation(&self) -> SessionAnnotation {
        SessionAnnotation { session_id: self.id, action: SessionAction::Execute(self.connected_at.elapsed()) }
    }

    /// Fails if a transaction without keys may have lost a watch in any partition.
    pub async fn check_partitions(&mut self, keyspace: &Keyspace<'_>) -> CommandResult {
        let (id, age_us) =
            ((self.id as i64).to_string(), self.connected_at.elapsed().as_micros().to_string());
        let mut has_lost_watch = false;
        for result in keyspace.call_all_partitions(&[b"LOSTWATCHES", id.as_bytes(), age_us.as_bytes()]).await
        {
            match result {
                // A server of 0.3.0 has no records.
                Err(error) if error.as_bytes().starts_with(b"ERR unknown command") => {}
                result => has_lost_watch |= result?.as_integer() != Some(0),
            }
        }
        self.has_checked_partitions = true;
        if has_lost_watch { Err(LOST_WATCH_ERROR.into()) } else { Ok(()) }
    }

    /// Starts the watches of a new transaction, of which the first is for `key`.
    pub fn begin_watch(&mut self, client: &Client, key: &[u8]) {
        self.end_watch();
        self.watch_number += 1;
        self.open_watch = Some(Box::new(OpenWatch { client: client.clone(), key: key.to_vec() }));
    }

    pub fn end_watch(&mut self) {
        self.report_end(SessionAction::End(self.watch_number));
    }

    /// Adds `keys`, which are in `slot`, to the open watch, and returns their versions.
    pub async fn fetch_versions(
        &self,
        client: &Client,
        slot: Slot,
        keys: &[&[u8]],
    ) -> CommandResult<Vec<Version>> {
        let mut versions = Vec::with_capacity(keys.len());
        for keys in keys.chunks(WATCH_CHUNK_KEY_COUNT) {
            let reply = self.send_action(client, SessionAction::Watch(self.watch_number), slot, keys).await?;
            let replies =
                reply.as_array().filter(|replies| replies.len() == keys.len() + 1).ok_or(UNEXPECTED_REPLY)?;
            for reply in &replies[1..] {
                versions.push(Version(reply.as_integer().ok_or(UNEXPECTED_REPLY)? as u64));
            }
        }
        Ok(versions)
    }

    fn report_end(&mut self, action: SessionAction) {
        if let Some(watch) = self.open_watch.take() {
            drop(self.send_action(&watch.client, action, compute_slot(&watch.key), &[&watch.key]));
        }
    }

    /// Starts the call at once. Dropping the future does not cancel it.
    fn send_action(
        &self,
        client: &Client,
        action: SessionAction,
        slot: Slot,
        keys: &[&[u8]],
    ) -> impl Future<Output = CommandResult<Reply<'static>>> + use<> {
        let mut commands = Vec::new();
        SessionAnnotation { session_id: self.id, action }.encode_command(&mut commands);
        encode_version_reads(&mut commands, keys.iter().copied());
        // A watch version keeps the call from backups.
        let watch_version = Some(Version::MAX.0);
        fetch_reply(
            client,
            Request { slot, is_transaction: true, watch_version, commands: &commands, ..Request::default() },
        )
    }
}
