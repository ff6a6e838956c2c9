//! Ensures that a reopened database has every write that succeeded, and no write whose tables are gone.
//!
//! RocksDB's `MANIFEST` is a log of the changes of the set of tables, and RocksDB alone guarantees neither:
//!
//! - It takes a truncated or damaged tail for a torn write, opens an earlier state, and deletes the newer tables.
//! - After a failed sync it deletes the tables of an ingestion, although the record that names them may be stored.
//!
//! So the name of an empty marker file records the prefix of the `MANIFEST` that holds all successful writes and
//! compactions. Later records are unfinished ones, and any longer prefix whose tables exist is a correct state.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rushkv_runtime::LockedFile;
use rushkv_types::storage::{StorageError, StorageResult};
use rust_rocksdb::{DB, DBPath, FileType, LiveFile, LiveFilesStorageInfoOptions, Options};

use super::damage::{is_damage, is_read_damage};
use super::shards::LEVEL_COUNT;
use super::{convert_error, convert_io_error};

/// RocksDB ignores files whose names it does not recognize.
const MARKER_PREFIX: &str = "committed-";
/// The subdirectory in which a shorter `MANIFEST` is tested.
const ROLLBACK_DIRECTORY_NAME: &str = "rollback";
/// A failed write is the last one of its `MANIFEST`. It has one record per ingestion and compaction in progress.
const MAX_FAILED_RECORDS: usize = 16;
/// The framing of RocksDB's logs. A header has a checksum, the length of the fragment and its type.
const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;
/// The types of a whole record, and of the last fragment of one.
const FINAL_FRAGMENT_TYPES: [u8; 2] = [1, 4];
/// RocksDB adds this to a rotated checksum.
const CHECKSUM_MASK_DELTA: u32 = 0xa282_ead8;
/// The tag of the field of a record that removes a table. Its level and its number follow.
const DELETED_FILE_TAG: u64 = 6;
/// The tag of the field that holds the number of the next new file.
const NEXT_FILE_NUMBER_TAG: u64 = 3;

/// A durable prefix of a `MANIFEST`, which ends with a record.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Prefix {
    file_number: u64,
    byte_count: u64,
    checksum: u32,
}

impl Prefix {
    fn build_marker_name(self) -> String {
        format!("{MARKER_PREFIX}{}-{}-{}", self.file_number, self.byte_count, self.checksum)
    }

    fn parse_marker_name(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix(MARKER_PREFIX)?.splitn(3, '-');
        let (file_number, byte_count) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        Some(Self { file_number, byte_count, checksum: fields.next()?.parse().ok()? })
    }

    fn is_prefix_of(self, contents: &[u8]) -> bool {
        contents.get(..self.byte_count as usize).is_some_and(|bytes| crc32c::crc32c(bytes) == self.checksum)
    }
}

/// The marker file of one database. It also holds the lock of the directory.
pub(super) struct ManifestMarker {
    path: PathBuf,
    directory: LockedFile,
    /// `None` if no release that writes the marker has opened the database.
    prefix: Option<Prefix>,
}

impl ManifestMarker {
    /// Locks the directory `path`, and reads its marker.
    pub fn open(path: &Path) -> io::Result<Self> {
        let directory = LockedFile::acquire_lock(File::open(path)?)?;
        let mut prefix = None;
        for entry in fs::read_dir(path)? {
            prefix = prefix.max(Prefix::parse_marker_name(&entry?.file_name().to_string_lossy()));
        }
        Ok(Self { path: path.to_owned(), directory, prefix })
    }

    /// Returns the number of the `MANIFEST` that the marker names, or 0.
    pub fn get_file_number(&self) -> u64 {
        self.prefix.unwrap_or_default().file_number
    }

    /// Fails if the `MANIFEST` lacks a successful write, and removes the records of a failed one. Call it before the
    /// database is opened, which deletes the tables that the `MANIFEST` does not name.
    pub fn recover_manifest(&self) -> StorageResult<()> {
        let Some(prefix) = self.prefix else { return Ok(()) };
        let name = build_manifest_name(prefix.file_number);
        let build_damage =
            |problem: &str| StorageError::DamagedTable(format!("{}: {problem}", self.path.display()));
        let current_number = self.read_file("CURRENT")?.and_then(|contents| parse_current_file(&contents));
        let Some(current_number) = current_number.filter(|&number| number >= prefix.file_number) else {
            return Err(build_damage(&format!("the file CURRENT does not name {name} or a later one")));
        };
        let contents = self.read_file(&name)?.filter(|contents| prefix.is_prefix_of(contents));
        let is_current = current_number == prefix.file_number;
        match contents {
            None if is_current => {
                Err(build_damage(&format!("the first {} bytes of {name} have changed", prefix.byte_count)))
            }
            None => Ok(()),
            Some(contents) if is_current && contents.len() as u64 == prefix.byte_count => Ok(()),
            Some(_) if self.has_all_tables(&self.path)? => Ok(()),
            Some(contents) => self.remove_failed_records(prefix, &contents),
        }
    }

    /// Durably records that all changes of `database` so far must survive a restart.
    pub fn record_commits(&mut self, database: &DB) -> StorageResult<()> {
        let prefix = self.read_committed_prefix(database)?;
        if self.prefix == Some(prefix) {
            return Ok(());
        }
        let path = self.path.join(prefix.build_marker_name());
        match self.prefix {
            Some(old_prefix) => fs::rename(self.path.join(old_prefix.build_marker_name()), path),
            None => File::create(path).map(drop),
        }
        .map_err(convert_io_error)?;
        self.prefix = Some(prefix);
        self.directory.sync_all().map_err(convert_io_error)
    }

    fn read_committed_prefix(&self, database: &DB) -> StorageResult<Prefix> {
        let (file_number, byte_count) = find_committed_length(database)?;
        let old_prefix = self.prefix.filter(|prefix| prefix.file_number == file_number).unwrap_or_default();
        let mut bytes = vec![0; (byte_count - old_prefix.byte_count) as usize];
        let result = File::open(self.path.join(build_manifest_name(file_number)))
            .and_then(|file| file.read_exact_at(&mut bytes, old_prefix.byte_count));
        match result {
            Ok(()) => Ok(Prefix {
                file_number,
                byte_count,
                checksum: crc32c::crc32c_append(old_prefix.checksum, &bytes),
            }),
            // A compaction has replaced the file meanwhile.
            Err(_) if find_committed_length(database)?.0 != file_number => {
                self.read_committed_prefix(database)
            }
            Err(error) => Err(convert_io_error(error)),
        }
    }

    /// Returns `None` if the file `name` is missing or unreadable.
    fn read_file(&self, name: &str) -> StorageResult<Option<Vec<u8>>> {
        match fs::read(self.path.join(name)) {
            Err(error) if is_read_damage(&error) => Ok(None),
            result => result.map(Some).map_err(convert_io_error),
        }
    }

    /// Returns whether the current `MANIFEST` of `manifest_directory` is valid, and all its tables exist.
    fn has_all_tables(&self, manifest_directory: &Path) -> StorageResult<bool> {
        let table_path = DBPath::new(&self.path, u64::MAX).map_err(convert_error)?;
        let mut options = Options::default();
        options.set_num_levels(LEVEL_COUNT as i32);
        options.set_db_paths(&[table_path]);
        // RocksDB then opens only a few tables.
        options.set_max_open_files(20);
        options.set_skip_stats_update_on_db_open(true);
        let tables = DB::open_for_read_only(&options, manifest_directory, false)
            .and_then(|database| database.live_files());
        if tables.as_ref().is_err_and(is_damage) {
            return Ok(false);
        }
        for table in tables.map_err(convert_error)? {
            match fs::metadata(self.path.join(table.name.trim_start_matches('/'))) {
                Err(error) if is_read_damage(&error) => return Ok(false),
                result => result.map_err(convert_io_error)?,
            };
        }
        Ok(true)
    }

    /// Makes the longest part of `contents` current that includes `prefix` and has all its tables. If there is none,
    /// nothing changes, and RocksDB reports the missing table.
    fn remove_failed_records(&self, prefix: Prefix, contents: &[u8]) -> StorageResult<()> {
        let trial_path = self.path.join(ROLLBACK_DIRECTORY_NAME);
        let name = build_manifest_name(prefix.file_number);
        fs::create_dir_all(&trial_path).map_err(convert_io_error)?;
        write_durably(&trial_path.join("CURRENT"), format!("{name}\n").as_bytes())
            .map_err(convert_io_error)?;
        for byte_count in
            list_record_ends(contents, prefix.byte_count as usize).into_iter().rev().take(MAX_FAILED_RECORDS)
        {
            write_durably(&trial_path.join(&name), &contents[..byte_count]).map_err(convert_io_error)?;
            if self.has_all_tables(&trial_path)? {
                tracing::warn!(
                    name,
                    byte_count,
                    "removing the records of a failed write from the engine's manifest"
                );
                for name in [name.as_str(), "CURRENT"] {
                    fs::rename(trial_path.join(name), self.path.join(name)).map_err(convert_io_error)?;
                    self.directory.sync_all().map_err(convert_io_error)?;
                }
                break;
            }
        }
        fs::remove_dir_all(trial_path).map_err(convert_io_error)
    }
}

fn build_manifest_name(file_number: u64) -> String {
    format!("MANIFEST-{file_number:06}")
}

fn parse_current_file(contents: &[u8]) -> Option<u64> {
    str::from_utf8(contents).ok()?.strip_prefix("MANIFEST-")?.trim_end().parse().ok()
}

/// Returns the number of the current `MANIFEST`, and its synced length. The file may be longer.
fn find_committed_length(database: &DB) -> StorageResult<(u64, u64)> {
    let mut options = LiveFilesStorageInfoOptions::new();
    options.set_wal_size_for_flush(u64::MAX);
    let files = database.get_livefiles_storage_info(&options).map_err(convert_error)?;
    let manifest = files.iter().find(|file| file.file_type() == FileType::DescriptorFile);
    Ok(manifest.map(|file| (file.file_number(), file.size())).expect("an open database has a MANIFEST"))
}

/// Returns `offset`, at which a record of `contents` ends, and the ends of the later records.
fn list_record_ends(contents: &[u8], mut offset: usize) -> Vec<usize> {
    let mut ends = vec![offset];
    loop {
        if offset % BLOCK_BYTES + HEADER_BYTES > BLOCK_BYTES {
            offset = offset.next_multiple_of(BLOCK_BYTES);
        }
        let Some(&[.., low_byte, high_byte, fragment_type]) = contents.get(offset..offset + HEADER_BYTES)
        else {
            return ends;
        };
        offset += HEADER_BYTES + usize::from(u16::from_le_bytes([low_byte, high_byte]));
        if FINAL_FRAGMENT_TYPES.contains(&fragment_type) && offset <= contents.len() {
            ends.push(offset);
        }
    }
}

/// Removes `tables` from the closed database in `path`, whose `MANIFEST` must end with a whole record. RocksDB has no call
/// that removes a given table without reading it.
pub(super) fn append_table_removals(path: &Path, tables: &[LiveFile]) -> io::Result<()> {
    let mut fields = Vec::new();
    for table in tables {
        let number = table.name.trim_start_matches('/').trim_end_matches(".sst").parse();
        fields.extend([DELETED_FILE_TAG, table.level as u64, number.map_err(io::Error::other)?]);
    }
    append_fields(path, &fields)
}

/// Makes the closed database in `path` number its new files from `file_number` on.
pub(super) fn append_next_file_number(path: &Path, file_number: u64) -> io::Result<()> {
    append_fields(path, &[NEXT_FILE_NUMBER_TAG, file_number])
}

fn append_fields(path: &Path, fields: &[u64]) -> io::Result<()> {
    let mut record = Vec::new();
    for mut field in fields.iter().copied() {
        while field >= 0x80 {
            record.push(field as u8 | 0x80);
            field >>= 7;
        }
        record.push(field as u8);
    }
    let file_number =
        parse_current_file(&fs::read(path.join("CURRENT"))?).ok_or(io::ErrorKind::InvalidData)?;
    let manifest_path = path.join(build_manifest_name(file_number));
    let mut contents = fs::read(&manifest_path)?;
    append_record(&mut contents, &record);
    write_durably(&manifest_path, &contents)
}

fn append_record(contents: &mut Vec<u8>, mut record: &[u8]) {
    let mut is_first = true;
    while !record.is_empty() {
        if contents.len() % BLOCK_BYTES + HEADER_BYTES > BLOCK_BYTES {
            contents.resize(contents.len().next_multiple_of(BLOCK_BYTES), 0);
        }
        let free_bytes = BLOCK_BYTES - contents.len() % BLOCK_BYTES - HEADER_BYTES;
        let (fragment, rest) = record.split_at(record.len().min(free_bytes));
        let fragment_type = match (is_first, rest.is_empty()) {
            (true, true) => 1,
            (true, false) => 2,
            (false, false) => 3,
            (false, true) => 4,
        };
        let checksum = crc32c::crc32c_append(crc32c::crc32c(&[fragment_type]), fragment);
        contents.extend(checksum.rotate_right(15).wrapping_add(CHECKSUM_MASK_DELTA).to_le_bytes());
        contents.extend((fragment.len() as u16).to_le_bytes());
        contents.push(fragment_type);
        contents.extend(fragment);
        (is_first, record) = (false, rest);
    }
}

fn write_durably(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(contents)?;
    file.sync_data()
}
