//! `admin backup`, `admin restore`, `admin superseded`, and the readers of the continuous backup.
//!
//! A backup holds commands rather than engine records, so it depends neither on the storage format nor on the
//! number of partitions. Worker threads process one partition each, with blocking file I/O.

#[macro_use]
extern crate rushkv_cli_support;

mod archive;
mod create;
mod fingerprint;
mod format;
mod lease;
mod point_in_time;
mod rebuilder;
mod replay;
mod restore;
mod restore_runs;
mod superseded;
mod target_checks;
mod workers;

use std::num::NonZeroU8;
use std::path::{Path, PathBuf};

pub use archive::{ArchiveOptions, ArchiveStatus, PartitionRanges, inspect_archive};
pub use create::create_backup;
pub use point_in_time::{RestoreOptions, RestoreSummary, restore_archive};
pub use rebuilder::OpenEngine;
pub use restore::{check_backup, restore_backup};
use rushkv_cli_support::output::write_output;
use rushkv_cli_support::size::format_bytes;
use rushkv_cli_support::size::parse_rate;
pub use superseded::{SupersededAction, run_superseded};

use self::format::Manifest;

/// The arguments of `admin backup` and `admin restore`.
#[derive(clap::Args)]
pub struct BackupOptions {
    /// The directory of the backup.
    directory: PathBuf,
    #[command(flatten)]
    limits: TransferLimits,
}

/// How fast a command transfers data.
#[derive(clap::Args)]
pub struct TransferLimits {
    /// The number of partitions that are transferred at the same time.
    #[arg(long, value_name = "N", default_value = "16")]
    parallelism: NonZeroU8,
    /// Limits the transfer to this many bytes per second, such as 100MiB. The default is no limit.
    #[arg(long, value_name = "SIZE", value_parser = parse_rate)]
    max_rate: Option<u64>,
}

/// Prints the totals of `manifest`. `action` is a verb in the past tense.
fn print_summary(action: &str, directory: &Path, manifest: &Manifest, is_json: bool) -> anyhow::Result<()> {
    let key_count = manifest.partitions.iter().map(|record| record.key_count).fold(0, u64::saturating_add);
    let size_bytes: u64 = manifest.partitions.iter().map(|record| record.size_bytes).sum();
    let Manifest { cluster, started_at_ms, partition_count, .. } = manifest;
    write_output(&if is_json {
        let summary = serde_json::json!({
            "cluster": cluster, "started_at_ms": started_at_ms, "partition_count": partition_count,
            "key_count": key_count, "size_bytes": size_bytes,
        });
        summary.to_string()
    } else {
        let (size, directory) = (format_bytes(size_bytes), directory.display());
        format!("{action} {directory}: {key_count} keys in {partition_count} partitions, {size}")
    })
}
