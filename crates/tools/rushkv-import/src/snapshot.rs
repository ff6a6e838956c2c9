//! The passes over one RDB file: inspecting, loading and verifying it.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use memmap2::Mmap;
use rushkv_rdb::{Entry, FileReader, Record, Value};
use rushkv_types::compute_slot;

use super::Import;
use super::findings::{Findings, quote_key};
use super::steps::find_unsupported_cause;
use super::target::Target;
use super::tracker::{KeyHash, hash_key, may_have_expired, read_wall_time};

/// The cause of a key that fails its verification.
pub const DIFFERENT_KEY: &str = "missing, or with another value or expiry time";
const VERIFIED_KEYS_PER_ROUND: usize = 1 << 17;
/// Each thread reads all keys of its snapshot, and decodes only its own values.
const MIN_THREAD_COUNT: usize = 4;
const KEYS_PER_PROGRESS_UPDATE: usize = 64;

/// Returns the cause of a key in `database`, which is not imported.
pub fn describe_other_database(database: impl std::fmt::Display) -> String {
    format!("key in database {database} (see --database)")
}

pub struct Snapshot {
    import: &'static Import,
    name: String,
    bytes: Mmap,
}

/// What snapshots hold.
#[derive(Default)]
pub struct Inventory {
    /// The supported keys.
    pub key_count: u64,
    pub expired_count: u64,
    pub unsupported: Findings,
    /// A stream or a hash with expiring fields, which a cluster refuses at feature version 0.
    pub version_1_key: Option<Vec<u8>>,
}

impl Inventory {
    pub fn merge(self, other: Self) -> Self {
        Self {
            key_count: self.key_count + other.key_count,
            expired_count: self.expired_count + other.expired_count,
            unsupported: [self.unsupported, other.unsupported].into_iter().sum(),
            version_1_key: self.version_1_key.or(other.version_1_key),
        }
    }
}

impl Snapshot {
    pub fn open(path: &Path, import: &'static Import) -> anyhow::Result<Self> {
        let open_file = || {
            ensure!(path.metadata()?.is_file(), "it is not a regular file");
            Self::from_file(&File::open(path)?, path.display().to_string(), import)
        };
        open_file().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn from_file(file: &File, name: String, import: &'static Import) -> anyhow::Result<Self> {
        // SAFETY: Redis replaces an RDB file by renaming another, so the mapped one does not change.
        Ok(Self { import, name, bytes: unsafe { Mmap::map(file) }? })
    }

    /// Visits the keys of the imported database, each with the cause if it is unsupported.
    pub fn visit_entries(
        self: &Arc<Self>,
        visit: impl FnMut(Entry<'_>, Option<String>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        SnapshotPart { snapshot: Arc::clone(self), index: 0, part_count: 1, thread_count: 1 }
            .visit_database(visit)
    }
}

/// The keys of a snapshot whose slots have one remainder. One thread inspects, loads or verifies them.
#[derive(Clone)]
pub struct SnapshotPart {
    snapshot: Arc<Snapshot>,
    index: usize,
    part_count: usize,
    /// The parts of all snapshots, which share the memory limits.
    thread_count: usize,
}

impl SnapshotPart {
    /// Divides `snapshots` into at least [`MIN_THREAD_COUNT`] parts.
    pub fn split_snapshots(snapshots: &[Arc<Snapshot>]) -> Vec<Self> {
        let part_count = MIN_THREAD_COUNT.div_ceil(snapshots.len());
        let thread_count = part_count * snapshots.len();
        let split_snapshot = |snapshot| {
            (0..part_count).map(move |index| Self {
                snapshot: Arc::clone(snapshot),
                index,
                part_count,
                thread_count,
            })
        };
        snapshots.iter().flat_map(split_snapshot).collect()
    }

    fn connect_target(&self) -> Target {
        Target::connect(self.snapshot.import).divide_queue_limits(self.thread_count)
    }

    fn visit_records<'a>(
        &'a self,
        verifies_checksum: bool,
        mut visit: impl FnMut(Record<'a>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let Snapshot { name, bytes, .. } = &*self.snapshot;
        let mut reader = FileReader::open(bytes).with_context(|| format!("cannot read {name}"))?;
        if !verifies_checksum {
            reader.skip_checksum();
        }
        let is_selected = |key: &[u8]| usize::from(compute_slot(key)) % self.part_count == self.index;
        while let Some(record) = reader.read_selected_record(is_selected).with_context(|| {
            let key = reader.get_failed_key().map(|key| format!(", in the key {}", quote_key(key)));
            format!("cannot read {name} at byte {}{}", reader.get_offset(), key.unwrap_or_default())
        })? {
            visit(record)?;
        }
        Ok(())
    }

    /// Visits the keys of the imported database, each with the cause if it is unsupported.
    fn visit_database<'a>(
        &'a self,
        mut visit: impl FnMut(Entry<'a>, Option<String>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.visit_records(false, |record| match record {
            Record::Key(database, entry) if database == self.snapshot.import.get_database() => {
                let cause = find_unsupported_cause(&entry);
                visit(entry, cause)
            }
            _ => Ok(()),
        })
    }

    /// Visits the supported keys.
    fn visit_entries<'a>(
        &'a self,
        mut visit: impl FnMut(Entry<'a>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut key_count = 0;
        self.visit_database(|entry, cause| {
            if cause.is_some() {
                return Ok(());
            }
            key_count += 1;
            self.report_progress(key_count);
            visit(entry)
        })
    }

    fn report_progress(&self, key_count: u64) {
        if key_count.is_multiple_of(KEYS_PER_PROGRESS_UPDATE as u64) {
            self.snapshot.import.add_progress(KEYS_PER_PROGRESS_UPDATE);
        }
    }

    /// Decodes every key. The first part of a snapshot also covers its checksum and its function libraries.
    pub fn inspect_records(self) -> anyhow::Result<Inventory> {
        let (mut inventory, now) = (Inventory::default(), read_wall_time());
        let import = self.snapshot.import;
        self.visit_records(self.index == 0, |record| {
            match record {
                Record::FunctionLibrary(_) if self.index > 0 => {}
                Record::FunctionLibrary(source) => {
                    let first_line = source.split(|&byte| byte == b'\n').next().unwrap_or_default();
                    inventory.unsupported.add_key("function library", first_line);
                }
                Record::Key(database, entry) if database != import.get_database() => {
                    if import.options.database.is_none() {
                        inventory.unsupported.add_key(&describe_other_database(database), &entry.key);
                    }
                }
                Record::Key(_, entry) => match find_unsupported_cause(&entry) {
                    Some(cause) => inventory.unsupported.add_key(&cause, &entry.key),
                    None => {
                        if matches!(entry.value, Value::Stream(_) | Value::ExpiringHash(_)) {
                            inventory.version_1_key.get_or_insert_with(|| entry.key.to_vec());
                        }
                        inventory.key_count += 1;
                        inventory.expired_count +=
                            u64::from(entry.expires_at.is_some_and(|time| time <= now));
                        self.report_progress(inventory.key_count);
                    }
                },
            }
            Ok(())
        })?;
        Ok(inventory)
    }

    /// Writes the supported keys, and returns their hashes.
    pub fn load_keys(self) -> anyhow::Result<Vec<KeyHash>> {
        let (mut target, mut key_hashes) = (self.connect_target(), Vec::new());
        self.visit_entries(|entry| {
            key_hashes.push(hash_key(&entry.key));
            target.write_entry(&entry)
        })?;
        target.finish_commands()?;
        Ok(key_hashes)
    }

    /// Compares the supported keys with the cluster. Returns those that differ.
    pub fn verify_keys(self) -> anyhow::Result<Findings> {
        let (target, round_size) = (&mut self.connect_target(), VERIFIED_KEYS_PER_ROUND / self.thread_count);
        let (mut differences, mut round) = (Findings::default(), Vec::new());
        let mut finish_round =
            |target: &mut Target, round: &mut Vec<(rushkv_rdb::Bytes<'_>, Option<i64>)>| {
                for (key, expires_at) in
                    target.finish_commands()?.into_iter().map(|failure| &round[failure.tag])
                {
                    if !may_have_expired(*expires_at, read_wall_time()) {
                        differences.add_key(DIFFERENT_KEY, key);
                    }
                }
                round.clear();
                Ok(())
            };
        self.visit_entries(|entry| {
            target.check_entry(&entry, round.len())?;
            let deadline = super::steps::find_next_deadline(&entry);
            round.push((entry.key, deadline));
            if round.len() == round_size { finish_round(target, &mut round) } else { Ok(()) }
        })?;
        finish_round(target, &mut round)?;
        Ok(differences)
    }
}
