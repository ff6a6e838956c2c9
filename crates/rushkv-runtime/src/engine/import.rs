//! Writes the tables of large snapshot copies. Several threads may do so at once.
//!
//! Unlike checkpoints, they bypass the page cache. That saves two copies of each byte, and the data of a new backup
//! does not displace that of the primaries. The measurements are in `journal/copy-pipeline.md`.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rushkv_types::storage::{PartSource, StorageResult};
use rust_rocksdb::{EnvOptions, Options, SstFileWriter};

use super::table_writer::{WRITEBACK_BYTES, append_operations};
use super::{RocksEngine, convert_error};

/// RocksDB ignores files whose names it does not recognize.
const FILE_NAME_PREFIX: &str = "import.";
/// The size of one write to the device without a rate limit. It doubles the throughput of [`WRITEBACK_BYTES`].
const UNLIMITED_WRITE_BYTES: u64 = 1 << 20;

impl RocksEngine {
    pub(super) fn import_table(&self, parts: PartSource<'_>, max_rate: Option<u64>) -> StorageResult<()> {
        let index = self.import_count.fetch_add(1, Ordering::Relaxed);
        let path = self.database.path().join(format!("{FILE_NAME_PREFIX}{index}"));
        self.create_and_ingest_file(&path, || write_table(&self.options, &path, parts, max_rate))
    }
}

/// Writes a durable table at `path`. Returns false if it has no operation, and so is not valid.
fn write_table(
    options: &Options,
    path: &Path,
    parts: PartSource<'_>,
    max_rate: Option<u64>,
) -> StorageResult<bool> {
    let write_bytes = if max_rate.is_some() { WRITEBACK_BYTES } else { UNLIMITED_WRITE_BYTES };
    let [direct_options, buffered_options] = [true, false].map(|is_direct| {
        let mut file_options = EnvOptions::default();
        file_options.set_use_direct_writes(is_direct);
        file_options.set_writable_file_max_buffer_size(write_bytes as usize);
        file_options.set_bytes_per_sync(write_bytes);
        file_options
    });
    let open_writer = |file_options| {
        let mut writer = SstFileWriter::create_with_env_options(options, file_options);
        writer.open(path).map(|()| writer).map_err(convert_error)
    };
    // Some file systems refuse direct I/O.
    let mut writer = open_writer(&direct_options).or_else(|_| open_writer(&buffered_options))?;
    let (mut next_part_time, mut has_operation) = (Instant::now(), false);
    parts(&mut |part| {
        if let Some(rate) = max_rate {
            thread::sleep(next_part_time.saturating_duration_since(Instant::now()));
            next_part_time += Duration::from_secs_f64(part.get_byte_count() as f64 / rate.max(1) as f64);
        }
        append_operations(&mut writer, part, |_| {
            has_operation = true;
            Ok(())
        })
    })?;
    if has_operation {
        writer.finish().map_err(convert_error)?;
    }
    Ok(has_operation)
}

/// Removes the files of imports that a crash interrupted. One may be a hard link to a live table, so it must not
/// be written again.
pub(super) fn remove_import_files(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(FILE_NAME_PREFIX) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
