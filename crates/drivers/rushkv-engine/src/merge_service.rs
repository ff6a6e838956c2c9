//! Runs compactions with our own table reader and builder, through RocksDB's interface for remote compactions.
//!
//! RocksDB still chooses the exact inputs, compares the numbers of entries, and installs the outputs. It runs a compaction
//! itself that is declined: one with a range deletion, an unknown format, a damaged block or a failed write. So it also decides
//! what each failure means. The measurements are in `journal/table-builder.md`.

use std::cell::RefCell;
use std::collections::HashSet;
use std::ffi::CStr;
use std::fmt::Write;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rust_rocksdb::DB;
use rust_rocksdb::compaction_service::{
    CompactionService, CompactionServiceJobInfo, CompactionServiceJobStatus, ScheduleResponse,
};

use super::pacing::{CompactionPacing, Pacer};
use super::shards::Boundaries;
use super::table_file::WRITEBACK_BYTES;
use super::table_writer::{ShardWriter, StagingFiles, TableOutput};
use super::tables::{InputTable, Retention, TableOrigin, TableSummary, merge_tables};

/// Precedes a request and a result, whose remainder has the syntax of RocksDB's options.
const FORMAT_PREFIX: &str = "\x01\0\0\0";

/// What a compaction needs besides RocksDB's request.
pub(super) struct MergeContext {
    pub database: &'static DB,
    pub pacer: Pacer,
    pub boundaries: Boundaries,
    pub table_bytes: u64,
    pub uses_direct_io: bool,
    pub is_cancelled: Arc<AtomicBool>,
}

thread_local! {
    /// RocksDB calls the service on the thread that has started the compaction.
    static CONTEXT: RefCell<Option<MergeContext>> = const { RefCell::new(None) };
    /// The outputs of that compaction, and their description until RocksDB takes it.
    static RESULT: RefCell<Option<(StagingFiles, String)>> = const { RefCell::new(None) };
}

/// Calls `compact`, which starts one compaction.
pub(super) fn run_with_context<T>(context: MergeContext, compact: impl FnOnce() -> T) -> T {
    CONTEXT.set(Some(context));
    let result = compact();
    CONTEXT.take();
    // This removes the outputs that RocksDB has not renamed.
    RESULT.take();
    result
}

/// See the module documentation.
pub(super) struct MergeService;

impl CompactionService for MergeService {
    fn name(&self) -> &CStr {
        c"rushkv.merge"
    }

    fn schedule(&self, info: &CompactionServiceJobInfo<'_>, request: &[u8]) -> ScheduleResponse {
        let result = CONTEXT.take().and_then(|context| context.run_merge(info, request));
        let status = match result {
            Some(_) => CompactionServiceJobStatus::Success,
            None => {
                tracing::debug!("RocksDB runs a compaction itself");
                CompactionServiceJobStatus::UseLocal
            }
        };
        RESULT.set(result);
        ScheduleResponse::from_status(status)
    }

    fn wait(&self, _: &CStr, output: &mut Vec<u8>) -> CompactionServiceJobStatus {
        RESULT.with_borrow_mut(|result| {
            *output = std::mem::take(&mut result.as_mut().expect("the compaction has succeeded").1).into();
        });
        CompactionServiceJobStatus::Success
    }
}

/// Iterates over the elements of the field `name`. An empty list may be absent.
fn iter_elements<'a>(request: &'a str, name: &'a str) -> impl Iterator<Item = &'a str> {
    let values = request.split(';').filter_map(move |field| field.strip_prefix(name)?.strip_prefix('='));
    values.flat_map(|value| value.split([':', '{', '}'])).filter(|element| !element.is_empty())
}

impl MergeContext {
    /// Returns the inputs of `request` by run, from the newest to the oldest.
    fn list_runs(&self, request: &str) -> Option<Vec<Vec<InputTable>>> {
        let decode_name = |name| String::from_utf8(hex::decode(name).ok()?).ok();
        let names: HashSet<_> =
            iter_elements(request, "input_files").map(decode_name).collect::<Option<_>>()?;
        let mut files = self.database.live_files().ok()?;
        files.retain(|file| names.contains(file.name.trim_start_matches('/')));
        let runs = files.chunk_by(|left, right| left.level == right.level && left.level > 0).map(|run| {
            let tables = run.iter().map(|file| InputTable {
                path: self.database.path().join(file.name.trim_start_matches('/')),
                max_sequence: file.largest_seqno,
            });
            tables.collect()
        });
        (!files.is_empty() && files.len() == names.len()).then(|| runs.collect())
    }

    fn run_merge(
        self,
        info: &CompactionServiceJobInfo<'_>,
        request: &[u8],
    ) -> Option<(StagingFiles, String)> {
        let request = str::from_utf8(request).ok()?.strip_prefix(FORMAT_PREFIX)?;
        // A subcompaction covers only a part of its inputs, and level 0 needs their epoch numbers.
        let is_whole = |name| iter_elements(request, name).eq(["false"]);
        if !is_whole("has_begin") || !is_whole("has_end") || info.output_level() == 0 {
            return None;
        }
        let snapshots = iter_elements(request, "snapshots").map(|number| number.parse().ok());
        let retention = Retention {
            snapshots: snapshots.collect::<Option<_>>()?,
            is_bottommost: info.is_bottommost_level(),
        };
        let (runs, mut files) = (self.list_runs(request)?, StagingFiles::new(self.database.path()));
        let output = TableOutput {
            origin: TableOrigin::Compaction,
            direct_write_bytes: self.uses_direct_io.then_some(WRITEBACK_BYTES),
            max_rate: None,
            pacing: None,
            boundaries: self.boundaries,
            table_bytes: self.table_bytes,
        };
        let (mut writer, mut pacing) =
            (ShardWriter::new(&mut files, output), CompactionPacing::new(self.pacer));
        let record_input = |byte_count| {
            pacing.record_input(byte_count);
            (!self.is_cancelled.load(Ordering::Relaxed)).then_some(())
        };
        let write_entry =
            |key: &[u8], sequence, value: Option<&[u8]>| writer.append_entry(key, sequence, value).ok();
        let input_count = merge_tables(&runs, &retention, self.uses_direct_io, record_input, write_entry)?;
        let tables = writer.finish_tables().ok()?;
        let result = encode_result(&files, &tables, input_count, info.output_level());
        Some((files, result))
    }
}

fn encode_result(
    files: &StagingFiles,
    tables: &[TableSummary],
    input_count: u64,
    output_level: i32,
) -> String {
    let mut result = format!("{FORMAT_PREFIX}output_files={{");
    for (index, (path, table)) in files.get_paths().iter().zip(tables).enumerate() {
        let TableSummary { byte_count, data_bytes, entry_count, min_sequence, max_sequence, .. } = table;
        let name = path.file_name().expect("a staging file has a name").as_bytes();
        let [name, first_key, last_key] = [name, &table.first_key, &table.last_key].map(hex::encode);
        let ([low_id, high_id], separator) = (table.unique_id, if index == 0 { "" } else { ":" });
        write!(
            result,
            "{separator}{{file_name={name};file_size={byte_count};smallest_seqno={min_sequence};\
             largest_seqno={max_sequence};smallest_internal_key={first_key};largest_internal_key={last_key};\
             oldest_ancester_time=0;file_creation_time=0;epoch_number=1;file_checksum=;\
             file_checksum_func_name={};paranoid_hash=0;marked_for_compaction=false;unique_id={low_id}:{high_id};\
             is_proximal_level_output=false;file_temperature=kUnknown;\
             table_properties={{num_entries={entry_count};tail_start_offset={data_bytes}}}}}",
            hex::encode("Unknown")
        )
        .expect("a string accepts any text");
    }
    let output_count: u64 = tables.iter().map(|table| table.entry_count).sum();
    let directory = hex::encode(files.get_directory().as_os_str().as_bytes());
    result
        + &format!(
            "}};output_level={output_level};output_path={directory};\
             stats={{has_accurate_num_input_records=true;num_input_records={input_count};is_remote_compaction=true}};\
             internal_stats={{output_level_stats={{num_output_records={output_count}}}}}"
        )
}
