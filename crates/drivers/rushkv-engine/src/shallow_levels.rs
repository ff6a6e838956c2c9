//! Opens the database, and moves the tables of release 0.1.1 out of its seven levels.
//!
//! New runs need empty levels above the old ones. RocksDB moves a table without rewriting it only if the database has
//! no compaction filter and no service, so that takes a separate open.

use std::collections::BTreeMap;
use std::path::Path;

use rust_rocksdb::{CompactionOptions, DB, Error, Options};

use super::merge_service::MergeService;
use super::pacing::Pacer;
use super::shards::{LEVEL_COUNT, MAX_SHALLOW_LEVEL};

/// Opens the database at `path` with `options`, with `pacer` as its compaction filter, and with our compaction service.
pub(super) fn open_database(path: &Path, options: &Options, pacer: &Pacer) -> Result<DB, Error> {
    let mut paced_options = options.clone();
    paced_options.set_compaction_filter_factory(pacer.clone());
    paced_options.set_compaction_service(MergeService);
    let database = DB::open(&paced_options, path)?;
    let moves = list_moves(&database)?;
    if moves.is_empty() {
        return Ok(database);
    }
    drop(database);
    let (mut plain_options, mut move_options) = (options.clone(), CompactionOptions::default());
    // RocksDB would rewrite a table that overlaps more than this of the level below its new one.
    plain_options.set_max_compaction_bytes(u64::MAX);
    move_options.set_allow_trivial_move(true);
    let database = DB::open(&plain_options, path)?;
    for (names, output_level) in moves {
        database.compact_files(&move_options, &names, output_level as i32)?;
    }
    drop(database);
    DB::open(&paced_options, path)
}

/// Returns the tables of each shallow level but 0, from the deepest on, with the empty level that they move to.
fn list_moves(database: &DB) -> Result<Vec<(Vec<String>, usize)>, Error> {
    let mut levels = BTreeMap::<usize, Vec<String>>::new();
    for table in database.live_files()?.into_iter().filter(|table| table.level > 0) {
        levels.entry(table.level as usize).or_default().push(table.name);
    }
    let deep_levels = levels.split_off(&(MAX_SHALLOW_LEVEL + 1));
    let empty_levels = MAX_SHALLOW_LEVEL + 1..deep_levels.into_keys().next().unwrap_or(LEVEL_COUNT);
    Ok(levels.into_values().rev().zip(empty_levels.rev()).collect())
}
