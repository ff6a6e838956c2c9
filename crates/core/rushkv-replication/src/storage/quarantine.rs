//! The repair of a store whose engine has a damaged table.
//!
//! The engine cannot compact past a damaged block, so the whole store is rebuilt from the other members. A marker
//! file in the log directory carries the state across the restarts of the server:
//!
//! 1. The server finds the damage, writes [`DAMAGED_MARKER`], hands over its partitions and exits.
//! 2. A [`Quarantine`] runs in its place. It neither serves nor registers, so it is no witness for a recovery. When
//!    the managers have committed that no partition needs the store, it renames the marker to [`RELEASED_MARKER`] and
//!    exits. It cannot open the engine, so it takes the store id from the name of an empty file.
//! 3. The driver empties the data directory, and the server starts as a new store.
//!
//! See `journal/damaged-tables.md`.

use rushkv_types::control::{FromManager, ManagerReply, ManagerRequest, ToManager};
use rushkv_types::driver::{Event, FrameLane, Host, JobLane, Node};
use rushkv_types::frame::{FrameKind, encode_frame, split_frame, take_value};
use rushkv_types::storage::{Disk, StorageError, StorageResult};
use rushkv_types::{Address, Duration, Instant, Member, StoreId};

use super::superseded::SUPERSEDED_MARKER;
use crate::settings::ReplicationSettings;

/// The file that keeps a server from opening its store.
pub const DAMAGED_MARKER: &str = "damaged";
/// The file that permits the deletion of the store. It must be deleted last.
pub const RELEASED_MARKER: &str = "released";
/// The name that an operator gives [`DAMAGED_MARKER`] to permit [`crate::salvage_replicas`].
pub const SALVAGE_MARKER: &str = "salvage";
/// Precedes the store id in a file name.
const STORE_MARKER_PREFIX: &str = "store-";

const REQUEST_INTERVAL: Duration = Duration::from_millis(200);

/// Returns whether the log directory holds the file `marker`.
pub fn has_marker(disk: &dyn Disk, marker: &str) -> StorageResult<bool> {
    Ok(disk.list_files()?.iter().any(|(name, _)| name == marker))
}

/// Durably marks the store if `cause` is a damaged table. If that fails, the next run finds the damage again.
pub fn mark_damage(disk: &dyn Disk, cause: &StorageError) {
    if !matches!(cause, StorageError::DamagedTable(_)) {
        return;
    }
    if let Err(error) = disk.write_at(DAMAGED_MARKER, 0, &[]).and_then(|()| disk.sync_directory()) {
        tracing::warn!(%error, "cannot mark the store as damaged");
    }
}

pub(super) fn read_store_marker(disk: &dyn Disk) -> StorageResult<Option<StoreId>> {
    Ok(disk.list_files()?.iter().find_map(|(name, _)| name.strip_prefix(STORE_MARKER_PREFIX)?.parse().ok()))
}

/// Durably records the id of the store outside its engine.
pub(crate) fn write_store_marker(disk: &dyn Disk, store: StoreId) -> StorageResult<()> {
    if read_store_marker(disk)? == Some(store) {
        return Ok(());
    }
    disk.write_at(&format!("{STORE_MARKER_PREFIX}{store}"), 0, &[])?;
    disk.sync_directory()
}

/// Fails unless the log directory belongs to an engine with the store `engine_store`. Either may be a volume that is not
/// mounted yet, and a start would make the other one useless.
pub fn check_store_marker(disk: &dyn Disk, engine_store: Option<StoreId>) -> StorageResult<()> {
    match (read_store_marker(disk)?, engine_store) {
        (Some(store), None) => Err(StorageError::DamagedTable(format!(
            "engine/ is empty or lacks its file CURRENT, but log/ belongs to the store {store}"
        ))),
        (Some(log_store), Some(store)) if log_store != store => Err(StorageError::Corrupt(format!(
            "engine/ belongs to the store {store}, but log/ to the store {log_store}"
        ))),
        (None, Some(store)) if disk.list_files()?.is_empty() => {
            // The quarantine needs the id. If an operator ends it, the next start continues with a damaged log.
            write_store_marker(disk, store)?;
            Err(StorageError::DamagedTable(format!(
                "log/ is empty, but engine/ belongs to the store {store}"
            )))
        }
        _ => Ok(()),
    }
}

/// The node that runs instead of a server whose store is damaged.
pub struct Quarantine {
    store: StoreId,
    peer_address: Address,
    managers: Vec<Address>,
    /// Distinguishes the answer from a delayed one to an earlier run.
    request_id: u64,
    next_request_at: Instant,
    is_released: bool,
}

impl Quarantine {
    /// Creates the node for the server that `settings` describes. `seed` must differ between starts.
    pub fn open(settings: &ReplicationSettings, disk: &dyn Disk, seed: u64) -> StorageResult<Self> {
        let store = read_store_marker(disk)?.ok_or_else(|| {
            StorageError::Corrupt(
                "the store is damaged and its id is unknown; empty the data directory once `rushkv admin status` \
                 shows that every partition serves"
                    .to_owned(),
            )
        })?;
        let has_superseded_replicas = has_marker(disk, SUPERSEDED_MARKER)?;
        if has_superseded_replicas {
            tracing::error!(
                "the damaged store has superseded replicas, so it is not emptied; run it as described below and export \
                 them, or empty the data directory to discard them"
            );
        }
        tracing::warn!(
            "the store has a damaged table; it will be emptied and rebuilt once every partition has two other \
             working members. To run with the damaged data instead, delete the file log/{DAMAGED_MARKER} and restart. \
             To run without the damaged slots, rename it to log/{SALVAGE_MARKER} and restart"
        );
        Ok(Self {
            store,
            peer_address: settings.info.peer_address.clone(),
            managers: settings.managers.clone(),
            request_id: seed,
            next_request_at: if has_superseded_replicas { Instant::NEVER } else { Instant::ZERO },
            is_released: false,
        })
    }

    fn is_release(&self, frame: &[u8]) -> bool {
        let Ok((FrameKind::FromManager, mut body)) = split_frame(frame) else { return false };
        let reply = take_value(&mut body).map(|message: FromManager| message.reply);
        matches!(reply, Ok(ManagerReply::Release { request_id }) if request_id == self.request_id)
    }
}

impl Node for Quarantine {
    fn handle_event(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Frame(frame) if !self.is_released && self.is_release(frame) => {
                self.is_released = true;
                host.count_event("replication_damaged_store_released");
                let rename_marker = |disk: &dyn Disk| {
                    disk.rename_file(DAMAGED_MARKER, RELEASED_MARKER).and_then(|()| disk.sync_directory())
                };
                host.submit_job(JobLane::Log, Box::new(move |storage| Box::new(rename_marker(storage.disk))));
            }
            Event::JobFinished(output) => {
                let result = output.downcast::<StorageResult<()>>().expect("the only job renames the marker");
                // An error makes a supervisor start the server again.
                host.stop_node(Err(match *result {
                    Ok(()) => "no partition needs the damaged store; the next start empties it".to_owned(),
                    Err(error) => error.to_string(),
                }));
            }
            Event::ClientConnected(connection, _) => host.close_client(connection),
            Event::ShutdownRequested => host.stop_node(Ok(())),
            _ => {}
        }
    }

    fn finish_turn(&mut self, host: &mut dyn Host) -> Instant {
        let now = host.read_clock();
        if now >= self.next_request_at {
            self.next_request_at = now + REQUEST_INTERVAL;
            let message = ToManager {
                cluster: None,
                sender: Member { store: self.store, incarnation: 0 },
                reply_address: self.peer_address.clone(),
                map_revision: 0,
                request: ManagerRequest::Release { request_id: self.request_id },
            };
            let frame = encode_frame(FrameKind::ToManager, &message);
            self.managers.iter().for_each(|manager| host.send_frame(manager, FrameLane::Control, &frame));
        }
        self.next_request_at
    }
}
