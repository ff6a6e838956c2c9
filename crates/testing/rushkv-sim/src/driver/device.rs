//! The storage device of one machine: a [`Filesystem`] and an engine behind a layer that injects errors and
//! meters the work of each job.

use std::cell::{Cell, RefCell};

use rushkv_store::MemoryEngine;
use rushkv_types::Random;
use rushkv_types::storage::{
    Disk, DiskSpace, Engine, PartSource, Scan, SnapshotId, Storage, StorageError, StorageResult, WriteBatch,
};

use super::filesystem::Filesystem;
use super::padding::{Padding, is_replica_end, remove_padding};

/// The work that a job has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Bytes read or written.
    pub byte_count: u64,
    /// Syncs of a file, of the directory or of the engine.
    pub sync_count: u64,
}

/// A damaged block of an engine table.
#[derive(Clone, Debug)]
pub struct TableDamage {
    /// Every read that reaches this key fails.
    key: Vec<u8>,
    /// A compaction reaches the block after this many engine writes, and all later ones fail.
    remaining_write_count: Cell<u64>,
}

/// Implements [`Disk`] and [`Engine`]. A clone is an image of the device.
#[derive(Clone, Default)]
pub struct Device {
    /// The log directory.
    pub filesystem: RefCell<Filesystem>,
    engine: MemoryEngine,
    /// The accounted size of the replicas, if it exceeds the stored size.
    pub padding: Option<Padding>,
    /// While set, writes that allocate space fail with [`StorageError::NoSpace`].
    pub is_full: Cell<bool>,
    /// The measurement that the node receives. It does not follow the stored data.
    pub space: DiskSpace,
    /// Makes the next sync fail.
    pub has_pending_sync_error: Cell<bool>,
    /// Makes the next engine read fail.
    pub has_pending_read_error: Cell<bool>,
    /// Lasting damage to the engine.
    pub table_damage: Option<TableDamage>,
    /// The number of injected errors that the running process has received.
    pub error_count: Cell<u64>,
    remaining_operation_count: Cell<Option<u64>>,
    open_snapshots: RefCell<Vec<SnapshotId>>,
    usage: Cell<Usage>,
}

impl Device {
    /// Returns the interfaces that a job receives.
    pub fn get_storage(&self) -> Storage<'_> {
        Storage { disk: self, engine: self }
    }

    /// Returns the engine without fault injection or metering, for oracles.
    pub fn get_engine(&self) -> &dyn Engine {
        &self.engine
    }

    /// Returns the contents of the engine, unless a read of it may fail.
    pub fn copy_readable_engine(&self) -> Option<MemoryEngine> {
        (self.table_damage.is_none() && !self.has_pending_read_error.get()).then(|| self.engine.clone())
    }

    /// Damages the block of a random key, and returns whether the engine has any.
    pub fn damage_table(&mut self, random: &mut Random) -> bool {
        let mut keys = Vec::new();
        let scan = Scan { start: &[], end: &[u8::MAX], is_reverse: false, snapshot: None };
        let result = self.engine.scan_range(scan, &mut |key, _| {
            keys.push(key.to_vec());
            true
        });
        if result.is_ok() && !keys.is_empty() {
            let key = keys.swap_remove(random.draw_below(keys.len() as u64) as usize);
            self.table_damage =
                Some(TableDamage { key, remaining_write_count: random.draw_below(32).into() });
        }
        self.table_damage.is_some()
    }

    /// Returns and resets the metered work.
    pub fn take_usage(&self) -> Usage {
        self.usage.take()
    }

    /// Runs `work` as a process that is killed after `operation_count` modifying operations. Later
    /// operations have no effect.
    pub fn run_interrupted(&self, operation_count: u64, work: impl FnOnce(Storage<'_>)) {
        self.remaining_operation_count.set(Some(operation_count));
        work(self.get_storage());
        self.remaining_operation_count.set(None);
    }

    /// Releases the state that belonged to a process that has ended.
    pub fn release_process_state(&self) {
        self.open_snapshots.take().into_iter().for_each(|snapshot| self.engine.close_snapshot(snapshot));
        self.error_count.set(0);
    }

    /// Returns an image that holds only the durable state, and has no faults.
    pub fn create_durable_image(&self) -> Self {
        let filesystem = self.filesystem.borrow().copy_durable_state();
        let (engine, open_snapshots) = (self.engine.clone(), self.open_snapshots.clone());
        let image = Self { filesystem: filesystem.into(), engine, open_snapshots, ..Self::default() };
        image.release_process_state();
        image
    }

    /// Runs `read` on the state that a power loss is certain to keep, without fault injection.
    pub fn read_durable_state<T>(&self, read: impl FnOnce(Storage<'_>) -> T) -> T {
        let disk =
            Self { filesystem: self.filesystem.borrow().copy_durable_state().into(), ..Self::default() };
        read(Storage { disk: &disk, engine: &self.engine })
    }

    fn begin_modification(&self) -> StorageResult<()> {
        match self.remaining_operation_count.get() {
            Some(0) => return Err(StorageError::Io("the process was killed".to_owned())),
            remaining => self.remaining_operation_count.set(remaining.map(|count| count - 1)),
        }
        Ok(())
    }

    fn add_usage(&self, byte_count: usize, sync_count: u64) {
        let mut usage = self.usage.get();
        usage.byte_count += byte_count as u64;
        usage.sync_count += sync_count;
        self.usage.set(usage);
    }

    fn inject_error(&self, error: StorageError) -> StorageResult<()> {
        self.error_count.set(self.error_count.get() + 1);
        Err(error)
    }

    fn check_sync(&self) -> StorageResult<()> {
        self.add_usage(0, 1);
        if self.has_pending_sync_error.take() {
            return self.inject_error(StorageError::Io("injected sync failure".to_owned()));
        }
        Ok(())
    }

    fn check_read(&self) -> StorageResult<()> {
        if self.has_pending_read_error.take() {
            return self.inject_error(StorageError::Io("injected read failure".to_owned()));
        }
        Ok(())
    }

    fn is_key_damaged(&self, key: &[u8]) -> bool {
        self.table_damage.as_ref().is_some_and(|damage| damage.key == key)
    }

    fn report_damage(&self) -> StorageResult<()> {
        self.inject_error(StorageError::DamagedTable("injected block checksum mismatch".to_owned()))
    }
}

fn create_missing_file_error(name: &str) -> StorageError {
    StorageError::Io(format!("file {name} does not exist"))
}

impl Disk for Device {
    fn list_files(&self) -> StorageResult<Vec<(String, u64)>> {
        Ok(self.filesystem.borrow().list_files())
    }

    fn read_file(&self, name: &str) -> StorageResult<Vec<u8>> {
        let filesystem = self.filesystem.borrow();
        let contents = filesystem.get_contents(name).ok_or_else(|| create_missing_file_error(name))?;
        self.add_usage(contents.len(), 0);
        Ok(contents)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> StorageResult<()> {
        self.begin_modification()?;
        self.add_usage(bytes.len(), 0);
        let mut filesystem = self.filesystem.borrow_mut();
        if self.is_full.get() {
            let allocated_bytes = filesystem.get_contents(name).map_or(0, |contents| contents.len());
            let writable_bytes = allocated_bytes.saturating_sub(offset as usize);
            if writable_bytes < bytes.len() {
                filesystem.write_at(
                    name,
                    offset.min(allocated_bytes as u64) as usize,
                    &bytes[..writable_bytes],
                );
                return self.inject_error(StorageError::NoSpace);
            }
        }
        filesystem.write_at(name, offset as usize, bytes);
        Ok(())
    }

    fn sync_file(&self, name: &str) -> StorageResult<()> {
        self.begin_modification()?;
        let result = self.check_sync();
        let found = self.filesystem.borrow_mut().sync_file(name, result.is_ok());
        found.ok_or_else(|| create_missing_file_error(name)).and(result)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> StorageResult<()> {
        self.begin_modification()?;
        let found = self.filesystem.borrow_mut().move_file(old_name, Some(new_name));
        found.ok_or_else(|| create_missing_file_error(old_name))
    }

    fn remove_file(&self, name: &str) -> StorageResult<()> {
        self.begin_modification()?;
        self.filesystem.borrow_mut().move_file(name, None).ok_or_else(|| create_missing_file_error(name))
    }

    fn sync_directory(&self) -> StorageResult<()> {
        self.begin_modification()?;
        self.check_sync()?;
        self.filesystem.borrow_mut().sync_directory();
        Ok(())
    }
}

impl Engine for Device {
    fn get_value(&self, key: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        self.check_read()?;
        if self.is_key_damaged(key) {
            self.report_damage()?;
        }
        let value = self.engine.get_value(key)?;
        self.add_usage(value.as_ref().map_or(0, Vec::len), 0);
        Ok(value)
    }

    fn scan_range(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> StorageResult<()> {
        self.check_read()?;
        if let Some(padding) = self.padding.filter(|_| scan.snapshot.is_some() && is_replica_end(scan.end)) {
            self.add_usage(padding.scan_snapshot(&self.engine, scan, visit)? as usize, 0);
            return Ok(());
        }
        let mut is_damaged = false;
        self.engine.scan_range(scan, &mut |key, value| {
            self.add_usage(key.len() + value.len(), 0);
            is_damaged = self.is_key_damaged(key);
            !is_damaged && visit(key, value)
        })?;
        if is_damaged { self.report_damage() } else { Ok(()) }
    }

    fn write_parts(&self, parts: PartSource<'_>) -> StorageResult<()> {
        let batch = &WriteBatch::join_parts(parts)?;
        self.begin_modification()?;
        if self.is_full.get() {
            return self.inject_error(StorageError::NoSpace);
        }
        if let Some(TableDamage { remaining_write_count: count, .. }) = &self.table_damage
            && count.replace(count.get().saturating_sub(1)) == 0
        {
            return self.report_damage();
        }
        let unpadded = self.padding.and_then(|_| remove_padding(batch));
        let (batch, padding_bytes) = unpadded.as_ref().map_or((batch, 0), |(batch, bytes)| (batch, *bytes));
        self.add_usage(batch.get_byte_count() + padding_bytes as usize, 0);
        let result = self.check_sync();
        // A batch whose sync failed may be present or absent. The parity of its size selects the case.
        if result.is_ok() || batch.get_byte_count().is_multiple_of(2) {
            self.engine.apply_batch(batch);
        }
        result
    }

    fn open_snapshot(&self) -> SnapshotId {
        let snapshot = self.engine.open_snapshot();
        self.open_snapshots.borrow_mut().push(snapshot);
        snapshot
    }

    fn close_snapshot(&self, snapshot: SnapshotId) {
        self.open_snapshots.borrow_mut().retain(|&open| open != snapshot);
        self.engine.close_snapshot(snapshot);
    }

    fn estimate_size(&self, start: &[u8], end: &[u8]) -> u64 {
        // Like those of a real engine, the estimates of two halves do not add up to that of the whole.
        let percent = 50 + xxhash_rust::xxh3::xxh3_64(&[start, end].concat()) % 100;
        let estimate_bytes = || self.engine.estimate_size(start, end) * percent / 100;
        self.padding.map_or_else(estimate_bytes, |padding| padding.replica_bytes)
    }
}
