//! Rebuilds a database that has lost tables, blocks or its `MANIFEST` from the blocks that are intact.
//!
//! A loss uncovers older values of its keys, which must never be served. So the work is done in a copy that consists of
//! hard links, and the copy replaces the database atomically once the caller has separated those keys. Every file that
//! could not be read completely stays in [`RETAINED_DIRECTORY_NAME`].

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use rushkv_types::Version;
use rushkv_types::storage::{
    Engine, LostTables, PartWriter, REPLICA_PREFIX_BYTES, StorageError, StorageResult, WriteBatch,
};
use rust_rocksdb::{DB, LiveFile, Options};

use super::manifest::{ManifestMarker, append_next_file_number, append_table_removals};
use super::table_check::check_table;
use super::tables::{IntactBlocks, merge_ranges};
use super::{EngineSettings, RocksEngine, build_options, convert_error, convert_io_error, damage};

const COPY_DIRECTORY_NAME: &str = "salvage";
/// Only an operator deletes it.
const RETAINED_DIRECTORY_NAME: &str = "damaged";

type KeyRange = Range<Vec<u8>>;

/// Returns the version of the write that has stored an engine key and its value, if they have one.
pub type DecodeVersion = fn(&[u8], &[u8]) -> Option<Version>;

/// What a database has lost.
struct Losses {
    /// Is read-only, and still lists the damaged tables. Its directory lacks them, because a read error can be
    /// intermittent. It is absent if the `MANIFEST` is lost.
    database: Option<DB>,
    ranges: Vec<KeyRange>,
}

impl LostTables for Losses {
    fn overlaps_range(&self, range: &KeyRange) -> bool {
        self.ranges.iter().any(|lost_range| !intersect_ranges(lost_range, range).is_empty())
    }

    fn may_hold_latest_value(&self, key: &[u8]) -> StorageResult<bool> {
        let is_in_range = self.overlaps_range(&(key.to_vec()..build_successor(key)));
        let Some(database) = self.database.as_ref().filter(|_| is_in_range) else { return Ok(is_in_range) };
        // A lookup visits the tables from the newest on, so it fails unless a newer table has the key.
        match database.get_pinned(key).map_err(convert_error) {
            Err(StorageError::DamagedTable(_)) => Ok(true),
            result => result.map(|_| false),
        }
    }
}

fn build_successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

fn build_full_range() -> KeyRange {
    Vec::new()..vec![u8::MAX]
}

fn intersect_ranges(left: &KeyRange, right: &KeyRange) -> KeyRange {
    left.start.clone().max(right.start.clone())..left.end.clone().min(right.end.clone())
}

fn get_file_name(table: &LiveFile) -> &str {
    table.name.trim_start_matches('/')
}

fn get_table_range(table: &LiveFile) -> KeyRange {
    let end = table.end_key.as_deref().map_or(build_full_range().end, build_successor);
    table.start_key.clone().unwrap_or_default()..end
}

/// Replaces the database in `path` with its intact parts, if it is damaged. `discard_keys` must separate the keys that the
/// lost parts may have held. After an error or a crash, either nothing or everything has changed.
pub fn remove_lost_tables(
    path: &Path,
    settings: EngineSettings,
    decode_version: DecodeVersion,
    discard_keys: impl FnOnce(&dyn Engine, &dyn LostTables) -> StorageResult<()>,
) -> StorageResult<()> {
    let marker = ManifestMarker::open(path).map_err(convert_io_error)?;
    let mut options = build_options(settings);
    // RocksDB then reports a lost table only when a read needs it.
    options.set_paranoid_checks(false);
    let salvage = Salvage { path, copy_path: path.join(COPY_DIRECTORY_NAME), settings, options };
    if salvage.copy_path.try_exists().map_err(convert_io_error)? {
        fs::remove_dir_all(&salvage.copy_path).map_err(convert_io_error)?;
    }
    fs::create_dir(&salvage.copy_path).map_err(convert_io_error)?;
    let replace_database = || {
        let copy = match salvage.list_live_tables(&marker) {
            Ok(tables) => salvage.copy_listed_tables(tables)?,
            Err(error @ StorageError::DamagedTable(_)) => {
                tracing::warn!(%error, "salvaging the store without its MANIFEST");
                Some(salvage.copy_unlisted_tables(marker.get_file_number(), decode_version)?)
            }
            Err(error) => return Err(error),
        };
        let Some((engine, losses)) = copy else { return Ok(()) };
        discard_keys(&engine, &losses)?;
        drop(engine);
        move_database(&salvage.copy_path, path).map_err(convert_io_error)
    };
    replace_database().and(fs::remove_dir_all(&salvage.copy_path).map_err(convert_io_error))
}

struct Salvage<'a> {
    path: &'a Path,
    copy_path: PathBuf,
    settings: EngineSettings,
    options: Options,
}

impl Salvage<'_> {
    fn open_read_only(&self, path: &Path) -> StorageResult<DB> {
        DB::open_for_read_only(&self.options, path, false).map_err(convert_error)
    }

    /// Returns the tables that the `MANIFEST` lists, from the oldest to the newest.
    fn list_live_tables(&self, marker: &ManifestMarker) -> StorageResult<Vec<LiveFile>> {
        damage::check_current_file(self.path)?;
        marker.recover_manifest()?;
        let mut tables = self.open_read_only(self.path)?.live_files().map_err(convert_error)?;
        tables.sort_by_key(|table| (-table.level, table.largest_seqno));
        Ok(tables)
    }

    /// Returns the key ranges of the corrupt blocks of `table`, or `None` if it has no damage.
    fn find_damage(&self, table: &LiveFile) -> StorageResult<Option<Vec<KeyRange>>> {
        let (path, table_range) = (self.path.join(get_file_name(table)), get_table_range(table));
        let blocks = match check_table(&path, table.size as u64) {
            Err(StorageError::DamagedTable(_)) => None,
            result => result.map(|()| IntactBlocks::open(&path))?,
        };
        let Some(blocks) = blocks else { return Ok(Some(vec![table_range])) };
        let ranges = blocks.visit_entries(&table_range, |_, _| Ok(()))?;
        let is_damaged = !ranges.is_empty() || !blocks.is_filter_intact();
        Ok(is_damaged.then(|| ranges.iter().map(|range| intersect_ranges(range, &table_range)).collect()))
    }

    /// Copies the database without its damaged tables, and writes their key ranges again from all intact blocks. Returns
    /// `None` if no table is damaged.
    fn copy_listed_tables(&self, tables: Vec<LiveFile>) -> StorageResult<Option<(RocksEngine, Losses)>> {
        let (mut damaged_tables, mut lost_ranges, mut rewritten_ranges) =
            (Vec::new(), Vec::new(), Vec::new());
        for table in &tables {
            let Some(ranges) = self.find_damage(table)? else { continue };
            tracing::warn!(table = table.name, lost_range_count = ranges.len(), "salvaging a damaged table");
            rewritten_ranges
                .extend(Some(get_table_range(table)).filter(|range| ranges.first() != Some(range)));
            lost_ranges.extend(ranges);
            damaged_tables.push(table.clone());
        }
        if damaged_tables.is_empty() {
            return Ok(None);
        }
        let is_damaged = |name: &str| damaged_tables.iter().any(|table| get_file_name(table) == name);
        self.retain_files(is_damaged).map_err(convert_io_error)?;
        copy_database(self.path, &self.copy_path, is_damaged).map_err(convert_io_error)?;
        // This starts a new `MANIFEST`, which has no torn record at its end.
        drop(DB::open(&self.options, &self.copy_path).map_err(convert_error)?);
        let database = Some(self.open_read_only(&self.copy_path)?);
        append_table_removals(&self.copy_path, &damaged_tables).map_err(convert_io_error)?;
        let engine = RocksEngine::open_with_threads(&self.copy_path, self.settings, 0)?;
        for range in merge_ranges(rewritten_ranges) {
            let mut deletion = WriteBatch::default();
            deletion.delete_range(range.clone());
            engine.write_batch(&deletion)?;
            for table in &tables {
                let (path, range) =
                    (self.path.join(get_file_name(table)), intersect_ranges(&range, &get_table_range(table)));
                if range.is_empty() {
                    continue;
                }
                // A second read may fail where the first did not.
                match IntactBlocks::open(&path) {
                    Some(blocks) => lost_ranges.extend(write_blocks(&engine, &blocks, &range)?),
                    None => lost_ranges.push(range),
                }
            }
        }
        Ok(Some((engine, Losses { database, ranges: lost_ranges })))
    }

    /// Writes the intact blocks of all table files to an empty database. Only the `MANIFEST` has the order of the tables,
    /// so the highest version in a table's part of a replica takes its place, and every key counts as possibly outdated.
    fn copy_unlisted_tables(
        &self,
        marker_number: u64,
        decode_version: DecodeVersion,
    ) -> StorageResult<(RocksEngine, Losses)> {
        self.retain_files(|_| true).map_err(convert_io_error)?;
        let names = list_file_names(self.path).map_err(convert_io_error)?;
        let parse_number =
            |name: &String| name.trim_start_matches("MANIFEST-").trim_end_matches(".sst").parse().ok();
        let last_number = names.iter().filter_map(parse_number).fold(marker_number, u64::max);
        drop(DB::open(&self.options, &self.copy_path).map_err(convert_error)?);
        append_next_file_number(&self.copy_path, last_number + 1).map_err(convert_io_error)?;
        let engine = RocksEngine::open(&self.copy_path, self.settings)?;
        let mut parts = Vec::new();
        for name in names.iter().filter(|name| name.ends_with(".sst")) {
            let Some(blocks) = IntactBlocks::open(&self.path.join(name)) else { continue };
            let ranges = list_replica_parts(&blocks, decode_version)?;
            parts.extend(ranges.map(|(version, range)| (version, parse_number(name), name, range)));
        }
        parts.sort_by_key(|&(version, number, ..)| (version, number));
        for (_, _, name, range) in parts {
            if let Some(blocks) = IntactBlocks::open(&self.path.join(name)) {
                write_blocks(&engine, &blocks, &range)?;
            }
        }
        Ok((engine, Losses { database: None, ranges: vec![build_full_range()] }))
    }

    /// Durably links the tables and `MANIFEST` files whose names `is_selected` accepts into the retained directory.
    fn retain_files(&self, is_selected: impl Fn(&str) -> bool) -> io::Result<()> {
        let directory = self.path.join(RETAINED_DIRECTORY_NAME);
        fs::create_dir_all(&directory)?;
        for name in list_file_names(self.path)? {
            if is_database_file(&name) && is_selected(&name) && !directory.join(&name).try_exists()? {
                fs::hard_link(self.path.join(&name), directory.join(&name))?;
            }
        }
        File::open(directory)?.sync_all()
    }
}

/// Returns the keys of each replica in `blocks`, with their highest version.
fn list_replica_parts(
    blocks: &IntactBlocks,
    decode_version: DecodeVersion,
) -> StorageResult<impl Iterator<Item = (Option<Version>, KeyRange)> + use<>> {
    let mut parts = BTreeMap::<Vec<u8>, (Option<Version>, KeyRange)>::new();
    blocks.visit_entries(&build_full_range(), |key, value| {
        let prefix = key[..key.len().min(REPLICA_PREFIX_BYTES)].to_vec();
        // All catalog records form one part.
        let prefix = if key.starts_with(&[0]) { Vec::new() } else { prefix };
        let (version, range) = parts.entry(prefix).or_insert_with(|| (None, key.to_vec()..Vec::new()));
        *version = value.and_then(|value| decode_version(key, value)).max(*version);
        range.end = build_successor(key);
        Ok(())
    })?;
    Ok(parts.into_values())
}

/// Applies the operations of `blocks` within `range` to `engine`, and returns the key ranges of the corrupt blocks.
fn write_blocks(
    engine: &dyn Engine,
    blocks: &IntactBlocks,
    range: &KeyRange,
) -> StorageResult<Vec<KeyRange>> {
    let mut corrupt_ranges = Vec::new();
    let deletions = blocks.iter_deleted_ranges().map(|deletion| intersect_ranges(deletion, range));
    let deletions = merge_ranges(deletions.filter(|deletion| !deletion.is_empty()).collect());
    engine.write_parts(&mut |append_part| {
        PartWriter::write_parts(append_part, 0, |writer| {
            deletions.iter().for_each(|deletion| writer.delete_range(deletion.clone()));
            corrupt_ranges =
                blocks.visit_entries(range, |key, value| writer.push_operation(&[key], value))?;
            Ok(())
        })
    })?;
    Ok(corrupt_ranges.iter().map(|corrupt_range| intersect_ranges(corrupt_range, range)).collect())
}

fn is_database_file(name: &str) -> bool {
    name.ends_with(".sst") || name.starts_with("MANIFEST-")
}

fn list_file_names(directory: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

fn copy_database(source: &Path, destination: &Path, is_damaged: impl Fn(&str) -> bool) -> io::Result<()> {
    for name in list_file_names(source)? {
        if name.ends_with(".sst") && !is_damaged(&name) {
            fs::hard_link(source.join(&name), destination.join(&name))?;
        } else if name == "CURRENT" || name.starts_with("MANIFEST-") {
            fs::copy(source.join(&name), destination.join(&name))?;
        }
    }
    Ok(())
}

/// The new files of `source` have numbers that no live file of `destination` has, so only `CURRENT` changes its state.
fn move_database(source: &Path, destination: &Path) -> io::Result<()> {
    for name in list_file_names(source)?.into_iter().filter(|name| is_database_file(name)) {
        fs::rename(source.join(&name), destination.join(&name))?;
    }
    let directory = File::open(destination)?;
    directory.sync_all()?;
    fs::rename(source.join("CURRENT"), destination.join("CURRENT"))?;
    directory.sync_all()
}
