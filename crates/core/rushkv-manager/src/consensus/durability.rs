//! The manager's files: a state file that holds an [`Image`] and a log position, and the log after it.
//!
//! The state file is a format version byte, the postcard body, and a CRC-32C of both. It is replaced by
//! rename. The log records have the format of the state file, which [`DurableLog::open`] rewrites in the current one.
//!
//! Replay cannot distinguish a damaged last batch from a torn write, so a batch counts only once it is *confirmed*: a
//! later one is synced. Dropping the last batch then loses no vote or acknowledged entry.

use std::sync::Arc;

use rushkv_log::{BatchNumber, Log, LogCompletion, LogPosition, replay_log};
use rushkv_types::driver::{Host, JobLane, JobOutput};
use rushkv_types::extension::Extensions;
use rushkv_types::frame::append_value;
use rushkv_types::storage::{Disk, StorageError, StorageResult};
use rushkv_types::{FeatureVersion, Instant, Random};

use super::format1;
use super::raft::{Entry, HardState, Image, Record};
use crate::ManagerSettings;

const STATE_FILE: &str = "manager-state";
const TEMPORARY_FILE: &str = "manager-state.new";
const DAMAGED_SUFFIX: &str = ".damaged";
/// The image is followed by the extensions of its state.
const FORMAT_VERSION: u8 = 4;
/// The format of a state without extensions, as at feature version 0. Version 2 lacks only some commands.
const PLAIN_FORMAT_VERSION: u8 = 3;
/// Starts a record of an image and its extensions. Release 0.3.0 would drop the extensions after [`Record::Image`].
const EXTENDED_IMAGE_KIND: u8 = 127;
/// A batch occupies at least one block of the log, so small records fill it faster than their bytes show.
const MAX_BATCHES_PER_CHECKPOINT: BatchNumber = 4096;

/// Decodes a log record of one format.
type RecordDecoder = fn(&[u8]) -> postcard::Result<Record>;

struct CheckpointResult(StorageResult<(LogPosition, FeatureVersion)>);

enum Checkpoint {
    Idle,
    /// The image is written once the batch that holds the position is synced.
    Waiting(Box<Image>, LogPosition, BatchNumber),
    Writing,
}

/// The writer of the manager's files.
pub struct DurableLog {
    log: Log,
    /// The position stored at start-up, before which the previous run can be trimmed.
    initial_position: Option<LogPosition>,
    checkpoint: Checkpoint,
    checkpoint_bytes: usize,
    bytes_since_checkpoint: usize,
    last_batch: BatchNumber,
    /// The last batch before the latest checkpoint.
    checkpoint_batch: BatchNumber,
    /// The prepared version in the state file.
    stored_version: FeatureVersion,
}

impl DurableLog {
    /// Recovers the image from `disk`, and starts a new run of the log. It returns [`StorageError::DamagedTable`], and
    /// changes nothing, if a file is unreadable or the state file has a bad checksum.
    pub fn open(
        disk: &dyn Disk,
        settings: &ManagerSettings,
        random: &mut Random,
    ) -> StorageResult<(Self, Image)> {
        let (old_position, mut image, decode_record) = match read_state_file(disk)? {
            Some((position, image, decode_record)) => (Some(position), image, decode_record),
            None => (None, Image::default(), decode_record as RecordDecoder),
        };
        let mut is_intact = true;
        let replay = replay_log(disk, old_position, &mut |bytes| {
            is_intact = is_intact
                && decode_record(bytes).is_ok_and(|record| apply_record(&mut image, record).is_some());
        })?;
        if replay.is_damaged || !is_intact {
            tracing::error!("the manager's log is damaged; continuing from the last intact record");
            image.is_damaged = true;
        }
        check_identity(&image, settings)?;
        let stored_version = image.state.map.get_versions().prepared;
        let support = settings.max_feature_version.check_support(stored_version, "the data directory");
        support.map_err(StorageError::Corrupt)?;
        let (log, position) = Log::create(disk, settings.log, random.draw_u64(), old_position)?;
        write_state_file(disk, position, &image)?;
        let durable_log = Self {
            log,
            initial_position: Some(position),
            checkpoint: Checkpoint::Idle,
            checkpoint_bytes: settings.checkpoint_bytes,
            bytes_since_checkpoint: 0,
            last_batch: 0,
            checkpoint_batch: 0,
            stored_version,
        };
        Ok((durable_log, image))
    }

    /// Buffers `record`.
    pub fn append_record(&mut self, record: &Record) {
        let bytes = encode_record(record);
        self.bytes_since_checkpoint += bytes.len();
        self.last_batch = self.log.append_record(&[&bytes]);
    }

    /// Returns the prepared feature version in the state file.
    pub fn get_stored_version(&self) -> FeatureVersion {
        self.stored_version
    }

    /// Returns the batch that holds the latest record.
    pub fn get_last_batch(&self) -> BatchNumber {
        self.last_batch
    }

    /// Returns whether `batch` is durable, and replay would detect its damage. Batch 0 stands for the state file.
    pub fn is_confirmed(&self, batch: BatchNumber) -> bool {
        batch == 0 || batch < self.log.get_synced_batch()
    }

    /// Returns the size of the records that are not yet durable.
    pub fn get_unsynced_bytes(&self) -> usize {
        self.log.get_unsynced_bytes()
    }

    /// Submits buffered records, advances the checkpoint, and returns the time of the next required call.
    /// `build_image` must return the state after the latest record, whose prepared feature version is `version`.
    pub fn flush_records(
        &mut self,
        host: &mut dyn Host,
        version: FeatureVersion,
        build_image: impl FnOnce() -> Image,
    ) -> Instant {
        if let Some(position) = self.initial_position.take() {
            self.log.trim_segments(host, position);
        }
        let is_due = self.bytes_since_checkpoint >= self.checkpoint_bytes
            || self.last_batch - self.checkpoint_batch >= MAX_BATCHES_PER_CHECKPOINT
            || version != self.stored_version && self.last_batch > self.checkpoint_batch;
        self.checkpoint = match std::mem::replace(&mut self.checkpoint, Checkpoint::Idle) {
            Checkpoint::Idle if is_due => {
                (self.bytes_since_checkpoint, self.checkpoint_batch) = (0, self.last_batch);
                let (position, batch) = self.log.mark_position();
                Checkpoint::Waiting(Box::new(build_image()), position, batch)
            }
            Checkpoint::Waiting(image, position, batch) if batch <= self.log.get_synced_batch() => {
                host.submit_job(
                    JobLane::EngineWrite,
                    Box::new(move |storage| {
                        let result = write_state_file(storage.disk, position, &image);
                        Box::new(CheckpointResult(
                            result.map(|()| (position, image.state.map.get_versions().prepared)),
                        ))
                    }),
                );
                Checkpoint::Writing
            }
            unchanged => unchanged,
        };
        self.log.request_confirmation();
        self.log.flush_batch(host);
        self.log.get_deadline()
    }

    /// Processes the output of a job, or returns it if it belongs to another component.
    pub fn handle_job(&mut self, host: &mut dyn Host, output: JobOutput) -> StorageResult<Option<JobOutput>> {
        let output = match output.downcast::<LogCompletion>() {
            Ok(completion) => return self.log.handle_completion(host, completion).map(|()| None),
            Err(output) => output,
        };
        let result = match output.downcast::<CheckpointResult>() {
            Ok(result) => result.0,
            Err(output) => return Ok(Some(output)),
        };
        self.checkpoint = Checkpoint::Idle;
        match result {
            Ok((position, version)) => {
                self.stored_version = version;
                host.count_event("manager_checkpoint_written");
                self.log.trim_segments(host, position);
            }
            Err(StorageError::NoSpace) => tracing::warn!("the disk is full; the checkpoint is postponed"),
            Err(error) => return Err(error),
        }
        Ok(None)
    }
}

/// Renames the state file and each unreadable file, which the log would otherwise reuse. The state file is first, so
/// that no crash leaves it with a part of its log.
pub fn quarantine_files(disk: &dyn Disk) -> StorageResult<()> {
    let mut files = disk.list_files()?;
    files.sort_by_key(|(name, _)| name != STATE_FILE);
    for (name, _) in files.iter().filter(|(name, _)| !name.ends_with(DAMAGED_SUFFIX)) {
        if name == STATE_FILE || matches!(disk.read_file(name), Err(StorageError::DamagedTable(_))) {
            disk.rename_file(name, &format!("{name}{DAMAGED_SUFFIX}"))?;
            disk.sync_directory()?;
        }
    }
    Ok(())
}

/// Refuses the data directory of a manager at another address, which may be part of another cluster.
fn check_identity(image: &Image, settings: &ManagerSettings) -> StorageResult<()> {
    match (image.state.group, image.state.managers.get(&image.id)) {
        (Some(group), Some(record)) if record.address != settings.address => {
            Err(StorageError::Corrupt(format!(
                "the data directory belongs to manager {} of cluster {}, not to {}; a manager at a new address \
             starts with an empty directory",
                record.address, group.cluster, settings.address
            )))
        }
        _ => Ok(()),
    }
}

fn encode_record(record: &Record) -> Vec<u8> {
    let mut bytes = Vec::new();
    match record {
        Record::Image(image) if image.state.map.get_versions().has_extensible_storage() => {
            append_value(&mut bytes, &(EXTENDED_IMAGE_KIND, image, image.state.collect_extensions()))
        }
        _ => append_value(&mut bytes, record),
    }
    bytes
}

fn decode_record(bytes: &[u8]) -> postcard::Result<Record> {
    match bytes {
        [EXTENDED_IMAGE_KIND, body @ ..] => {
            postcard::from_bytes(body).and_then(restore_extensions).map(Record::Image)
        }
        _ => postcard::from_bytes(bytes),
    }
}

fn restore_extensions((mut image, extensions): (Image, Extensions)) -> postcard::Result<Image> {
    let result = Arc::make_mut(&mut image.state).restore_extensions(&extensions);
    result.map(|()| image).map_err(|_| postcard::Error::DeserializeBadEncoding)
}

/// Applies one record to `image`, or returns `None` if it is malformed or does not continue the log.
fn apply_record(image: &mut Image, record: Record) -> Option<()> {
    match record {
        Record::Image(replacement) => {
            check_entries(
                &replacement,
                replacement.applied.index,
                &replacement.entries,
                replacement.hard_state,
            )?;
            let managers = &replacement.state.managers;
            let has_voter = managers.is_empty() || managers.values().any(|record| record.is_voter);
            if replacement.id == 0 || managers.contains_key(&0) || !has_voter {
                return None;
            }
            *image = replacement;
        }
        Record::Append { hard_state, entries } => {
            let kept_count = match entries.first() {
                Some(first) => first.point.index.checked_sub(image.applied.index + 1)? as usize,
                None => image.entries.len(),
            };
            image.entries.get(..kept_count)?;
            check_entries(image, image.applied.index + kept_count as u64, &entries, hard_state)?;
            image.entries.truncate(kept_count);
            image.entries.extend(entries);
            image.hard_state = hard_state;
        }
    }
    Some(())
}

/// Checks that `entries` continue the log of `image` after `previous_index`, and that `hard_state` fits the result.
fn check_entries(image: &Image, previous_index: u64, entries: &[Entry], hard_state: HardState) -> Option<()> {
    let last_index =
        previous_index.checked_add(entries.len() as u64).filter(|&index| index < u64::MAX / 2)?;
    let is_consecutive = entries.iter().map(|entry| entry.point.index).eq(previous_index + 1..=last_index);
    (is_consecutive && (image.applied.index..=last_index).contains(&hard_state.commit_index)).then_some(())
}

/// Returns the contents of the state file, if there is one.
fn read_state_file(disk: &dyn Disk) -> StorageResult<Option<(LogPosition, Image, RecordDecoder)>> {
    if !disk.list_files()?.iter().any(|(name, _)| name == STATE_FILE) {
        return Ok(None);
    }
    let bytes = disk.read_file(STATE_FILE)?;
    let contents =
        bytes.split_last_chunk().filter(|(body, checksum)| crc32c::crc32c(body).to_le_bytes() == **checksum);
    let convert_error = |error| StorageError::Corrupt(format!("{STATE_FILE}: {error}"));
    match contents {
        Some(([2..=FORMAT_VERSION, body @ ..], _)) => {
            let (position, contents) = postcard::from_bytes(body).map_err(convert_error)?;
            Ok(Some((position, restore_extensions(contents).map_err(convert_error)?, decode_record)))
        }
        Some(([1, body @ ..], _)) => {
            let (position, image) = format1::decode_state_file(body).map_err(convert_error)?;
            Ok(Some((position, image, format1::decode_record)))
        }
        Some(([version, ..], _)) => Err(StorageError::Corrupt(format!(
            "{STATE_FILE} has format version {version}; this build supports versions 1 to {FORMAT_VERSION}"
        ))),
        _ => Err(StorageError::DamagedTable(format!("{STATE_FILE} has a bad checksum"))),
    }
}

fn write_state_file(disk: &dyn Disk, position: LogPosition, image: &Image) -> StorageResult<()> {
    let extensions = image.state.collect_extensions();
    let mut bytes = vec![if extensions.is_empty() { PLAIN_FORMAT_VERSION } else { FORMAT_VERSION }];
    append_value(&mut bytes, &(position, image, extensions));
    bytes.extend_from_slice(&crc32c::crc32c(&bytes).to_le_bytes());
    if disk.list_files()?.iter().any(|(name, _)| name == TEMPORARY_FILE) {
        disk.remove_file(TEMPORARY_FILE)?;
    }
    disk.write_at(TEMPORARY_FILE, 0, &bytes)?;
    disk.sync_file(TEMPORARY_FILE)?;
    disk.rename_file(TEMPORARY_FILE, STATE_FILE)?;
    disk.sync_directory()
}
