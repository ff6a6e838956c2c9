//! The files of a backup: one file of RESP commands per partition, and a manifest that is written last.

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use ring::digest;
use rushkv_commands::{EXPORT_COMMAND_NAMES, resolve_command};
use rushkv_resp::limits::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use rushkv_resp::{ParsedRequest, RequestParser, split_arguments};
use rushkv_types::{PartitionId, Slot, Version, WallTime};
use serde::{Deserialize, Serialize};

pub const FORMAT_VERSION: u64 = 1;
const MANIFEST_FILE: &str = "manifest.json";
const READ_BYTES: u64 = 1 << 20;
/// The export of a log may have 256 values of the largest size in one command.
const MAX_COMMAND_BYTES: usize = 257 * (MAX_VALUE_BYTES + MAX_KEY_BYTES);

/// The description of a complete backup.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub format_version: u64,
    /// The id of the source cluster.
    pub cluster: String,
    /// The backup holds every write that was acknowledged before this time.
    pub started_at_ms: WallTime,
    /// It holds no write from after this time. Release 0.4.0 does not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended_at_ms: Option<WallTime>,
    /// No key had a higher version when the backup ended. Release 0.4.0 does not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_key_version: Option<Version>,
    pub partition_count: u32,
    /// One record per partition, in order.
    pub partitions: Vec<PartitionRecord>,
}

/// The description of one partition's file.
#[derive(Serialize, Deserialize)]
pub struct PartitionRecord {
    pub id: PartitionId,
    /// The file holds exactly the writes up to this version.
    pub version: Version,
    /// It includes keys that had expired but were not deleted yet.
    pub key_count: u64,
    pub size_bytes: u64,
    pub sha256: String,
}

impl Manifest {
    /// Writes the manifest durably and atomically. The files that it names must be synced.
    pub fn write_to(&self, directory: &Path) -> anyhow::Result<()> {
        File::open(directory)?.sync_all()?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(&serde_json::to_vec_pretty(self)?)?;
        file.persist(directory.join(MANIFEST_FILE))?.sync_all()?;
        for ancestor in directory.canonicalize()?.ancestors().take(2) {
            File::open(ancestor)?.sync_all()?;
        }
        Ok(())
    }

    /// Returns a time after which the backup in `directory` holds no write.
    pub fn find_end_time(&self, directory: &Path) -> anyhow::Result<WallTime> {
        if let Some(time) = self.ended_at_ms {
            return Ok(time);
        }
        // The manifest is written last. A copy keeps its time, has a later one, or has lost it.
        let convert_time = |time: Duration| time.as_millis() as WallTime;
        let modified_at = directory.join(MANIFEST_FILE).metadata()?.modified()?.duration_since(UNIX_EPOCH);
        let (modified_at, now) = (modified_at.map_or(0, convert_time), convert_time(UNIX_EPOCH.elapsed()?));
        Ok(if (self.started_at_ms..now).contains(&modified_at) {
            modified_at
        } else {
            now.max(self.started_at_ms)
        })
    }

    /// Reads the manifest, and checks that it lists every partition.
    pub fn read_from(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(MANIFEST_FILE);
        let describe_error = || format!("{} is damaged", path.display());
        let bytes = std::fs::read(&path)
            .with_context(|| format!("the backup is absent or incomplete: cannot read {}", path.display()))?;
        let document: serde_json::Value = serde_json::from_slice(&bytes).with_context(describe_error)?;
        let format_version = &document["format_version"];
        ensure!(
            format_version == FORMAT_VERSION,
            "the backup has format_version {format_version}, but this program reads only {FORMAT_VERSION}"
        );
        let manifest: Self = serde_json::from_value(document).with_context(describe_error)?;
        let ids = manifest.partitions.iter().map(|record| record.id);
        ensure!(
            manifest.partition_count > 0 && ids.eq(PartitionId::iter_all(manifest.partition_count)),
            "{}: it does not list each of {} partitions once",
            describe_error(),
            manifest.partition_count
        );
        Ok(manifest)
    }
}

pub fn build_partition_path(directory: &Path, partition: PartitionId) -> PathBuf {
    directory.join(format!("partition-{partition:05}.resp"))
}

/// Calls `visit` with the slot and the bytes of each command in a partition's file. The checksum is compared
/// at the end, so a caller that acts on the commands first makes a pass that does nothing.
pub async fn visit_commands(
    directory: &Path,
    record: &PartitionRecord,
    mut visit: impl AsyncFnMut(Slot, &[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let path = build_partition_path(directory, record.id);
    let describe_damage = || format!("{} is damaged", path.display());
    let describe_read = || format!("cannot read {}", path.display());
    let mut file = File::open(&path).with_context(describe_read)?;
    let (size_bytes, expected_bytes) = (file.metadata()?.len(), record.size_bytes);
    ensure!(
        size_bytes == expected_bytes,
        "{}: {size_bytes} bytes, expected {expected_bytes}",
        describe_damage()
    );
    let (mut input, mut parser) = (Vec::new(), create_parser());
    let mut hasher = digest::Context::new(&digest::SHA256);
    loop {
        let read_bytes = (&mut file).take(READ_BYTES).read_to_end(&mut input).with_context(describe_read)?;
        if read_bytes == 0 {
            break;
        }
        hasher.update(&input[input.len() - read_bytes..]);
        let mut offset = 0;
        while let Some((slot, length)) =
            parse_command(&mut parser, &input[offset..]).with_context(describe_damage)?
        {
            visit(slot, &input[offset..][..length]).await?;
            offset += length;
        }
        input.drain(..offset);
    }
    let (sha256, expected) = (hex::encode(hasher.finish()), &record.sha256);
    ensure!(sha256 == *expected, "{}: SHA-256 {sha256}, expected {expected}", describe_damage());
    ensure!(input.is_empty(), "{}: it ends inside a command", describe_damage());
    Ok(())
}

/// Returns a parser for [`parse_command`]. It accepts more than a server, because a restore divides large commands.
pub fn create_parser() -> RequestParser {
    RequestParser::new(MAX_COMMAND_BYTES)
}

/// Returns the slot and the length of the command at the start of `input`, or `None` if it is incomplete.
pub fn parse_command(parser: &mut RequestParser, input: &[u8]) -> anyhow::Result<Option<(Slot, usize)>> {
    match parser.parse_request(input)? {
        ParsedRequest::Incomplete => Ok(None),
        ParsedRequest::Request { length, frame } if input[0] == b'*' => {
            let arguments = split_arguments(&frame);
            let command = resolve_command(&arguments).ok();
            let command = command.filter(|command| EXPORT_COMMAND_NAMES.contains(&command.spec.name));
            let slot = command.and_then(|command| command.compute_slot().ok()?);
            Ok(Some((slot.context("it holds a command that no backup contains")?, length)))
        }
        _ => bail!("it holds bytes that are not a command"),
    }
}

/// Returns the key of a command that [`parse_command`] accepts. It need not be the first argument.
pub fn find_key<'a>(arguments: &'a [&'a [u8]]) -> &'a [u8] {
    resolve_command(arguments).expect("parse_command has resolved the command").get_keys()[0]
}
