//! `admin archive restore`: rebuilds each partition in a temporary engine, and replaces its keys in the cluster.
//!
//! The cluster receives ordinary commands, so it may have other partitions, and keeps serving all other keys.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use rushkv_archive::{KeySelection, RestorePlan};
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_client::Client;
use rushkv_proxy::Keyspace;
use rushkv_resp::{encode_request, split_arguments};
use rushkv_store::ExportCursor;
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{
    FeatureVersion, PartitionId, ReplicaId, Slot, WallTime, compute_slot, get_hash_key, get_partition,
    get_slot_range,
};
use serde::Serialize;

use super::TransferLimits;
use super::archive::{Archive, ArchiveOptions};
use super::create::RETRY_TIMEOUT;
use super::format::{create_parser, parse_command};
use super::restore::{Batch, LOCK_KEY, advance_versions, execute_command};
use super::workers::Workers;

/// A hash that has, for each partition that an unfinished restore has completed, a description of that restore.
const PROGRESS_KEY: &str = "rushkv:restore-progress";
const REPLICA: ReplicaId = ReplicaId(1);
const CHUNK_BYTES: usize = 256 << 10;

/// Creates an engine in an empty directory. Only the executable links one.
pub type OpenEngine = fn(&Path) -> StorageResult<Box<dyn Engine>>;

/// The options of `admin archive restore`, except for its time.
#[derive(clap::Args)]
pub struct RestoreOptions {
    #[command(flatten)]
    archive: ArchiveOptions,
    /// Restores only these partitions of the source cluster.
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    partitions: Vec<PartitionId>,
    /// Restores only the keys with this hash key, such as user:7 for {user:7}:inbox.
    #[arg(long, value_name = "TEXT", conflicts_with_all = ["prefix", "partitions"])]
    hash_key: Option<String>,
    /// Restores only the keys that start with this prefix.
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Replaces the keys. Without it, the command only shows what it would replace.
    #[arg(long)]
    apply: bool,
    /// Holds the rebuilt data of the partitions in progress. The default is the system's temporary directory.
    #[arg(long, value_name = "DIR")]
    scratch_dir: Option<PathBuf>,
    #[command(flatten)]
    limits: TransferLimits,
}

/// What a restore has done, or would do.
#[derive(Default, Serialize)]
pub struct RestoreSummary {
    /// The cluster was changed.
    pub is_applied: bool,
    /// The id of the source cluster.
    pub source_cluster: String,
    /// The partitions of the source that it covers.
    pub partition_count: usize,
    /// Those that an interrupted run had completed. Their keys are not counted.
    pub resumed_count: usize,
    /// The result has every write that was acknowledged up to this time.
    pub time_ms: WallTime,
    /// The keys of the cluster that it deletes or overwrites.
    pub replaced_key_count: u64,
    /// The keys that it writes, including those that have expired since.
    pub restored_key_count: u64,
}

struct Restore<'a> {
    options: &'a RestoreOptions,
    archive: Archive,
    selection: KeySelection,
    open_engine: OpenEngine,
    target_partition_count: u32,
    /// Equal for the runs that continue each other.
    description: String,
}

impl RestoreOptions {
    fn build_selection(&self) -> KeySelection {
        match (&self.hash_key, &self.prefix) {
            (Some(hash_key), _) => KeySelection::HashKey(get_hash_key(hash_key.as_bytes()).to_vec()),
            (None, Some(prefix)) => KeySelection::Prefix(prefix.clone().into_bytes()),
            (None, None) => KeySelection::All,
        }
    }
}

/// Restores the keys that `options` selects to `time`, or to the end of the archive. Nothing is written unless all
/// objects for that are intact.
pub async fn restore_archive(
    client: &AdminClient,
    options: &RestoreOptions,
    time: Option<WallTime>,
    open_engine: OpenEngine,
) -> anyhow::Result<RestoreSummary> {
    let (archive, selection, status) =
        (Archive::open(&options.archive)?, options.build_selection(), client.fetch_status().await?);
    ensure!(!status.partitions.is_empty(), "the cluster has no partitions yet; run `rushkv admin init`");
    ensure!(status.feature_version >= FeatureVersion::V1, "run `rushkv admin upgrade finalize` first");
    let mut config = client.add_serving_servers(&status).get_config().clone();
    (config.settings.call_timeout, config.settings.max_queue_delay) = (RETRY_TIMEOUT, Duration::MAX);
    let client = &AdminClient::new(config);
    let description = format!("{} {time:?} {selection:?}", archive.cluster);
    let restore = Restore {
        options,
        archive,
        selection,
        open_engine,
        target_partition_count: status.partitions.len() as u32,
        description,
    };

    let partitions = restore.list_partitions()?;
    let finished = restore.fetch_finished_partitions(client).await?;
    let remaining: Vec<_> =
        partitions.iter().copied().filter(|partition| !finished.contains(partition)).collect();
    let plans = restore.plan_partitions(&remaining, time).context("nothing was restored")?;
    if options.apply && restore.archive.cluster.to_string() != status.cluster {
        advance_versions(client, restore.target_partition_count).await.context("nothing was restored")?;
    }
    let workers = Workers::for_partitions(
        if options.apply { "restoring" } else { "previewing" },
        remaining.clone(),
        &options.limits,
    );
    let counts = workers.map_partitions(
        || Client::new(client.get_config().clone()),
        async |client, partition| {
            let plan = &plans[remaining.binary_search(&partition).expect("the partition remains")];
            restore.restore_partition(client, &workers, partition, plan).await
        },
    );
    let counts = counts.context(if options.apply {
        "the restore is incomplete; repeat the command to continue"
    } else {
        "nothing was restored"
    })?;
    if options.apply && restore.selection.find_slot().is_none() {
        let fields: Vec<_> = partitions.iter().map(ToString::to_string).collect();
        let arguments: Vec<_> =
            ["HDEL", PROGRESS_KEY].into_iter().chain(fields.iter().map(String::as_str)).collect();
        execute_command(client, &arguments)
            .await
            .with_context(|| format!("all keys were restored, but {PROGRESS_KEY} remains"))?;
    }
    let end_time = plans.iter().map(|plan| plan.chain.end_time).min();
    Ok(RestoreSummary {
        is_applied: options.apply,
        source_cluster: restore.archive.cluster.to_string(),
        partition_count: partitions.len(),
        resumed_count: partitions.len() - remaining.len(),
        time_ms: time.or(end_time).unwrap_or_default(),
        replaced_key_count: counts.iter().map(|counts| counts.0).sum(),
        restored_key_count: counts.iter().map(|counts| counts.1).sum(),
    })
}

/// Returns whether restores use `key` for themselves.
fn is_reserved_key(key: &[u8]) -> bool {
    key == PROGRESS_KEY.as_bytes() || key == LOCK_KEY.as_bytes()
}

impl Restore<'_> {
    /// Returns the source's partitions that may have a selected key, in order.
    fn list_partitions(&self) -> anyhow::Result<Vec<PartitionId>> {
        let (partition_count, named) = (self.archive.progress.partition_count, &self.options.partitions);
        for partition in named {
            ensure!(
                partition.0 < partition_count,
                "there is no partition {partition}; the source has {partition_count}"
            );
        }
        let is_selected = |partition: &PartitionId| {
            (named.is_empty() || named.contains(partition))
                && self
                    .selection
                    .find_slot()
                    .is_none_or(|slot| get_partition(slot, partition_count) == *partition)
        };
        Ok(PartitionId::iter_all(partition_count).filter(is_selected).collect())
    }

    async fn fetch_finished_partitions(&self, client: &AdminClient) -> anyhow::Result<BTreeSet<PartitionId>> {
        let reply = execute_command(client, &["HGETALL", PROGRESS_KEY])
            .await
            .with_context(|| format!("cannot read {PROGRESS_KEY}"))?;
        let fields = reply.as_array().unwrap_or_default().chunks_exact(2);
        let own_fields = fields.filter(|field| field[1].as_bytes() == Some(self.description.as_bytes()));
        Ok(own_fields.filter_map(|field| str::from_utf8(field[0].as_bytes()?).ok()?.parse().ok()).collect())
    }

    /// Returns the plan of each of `partitions`. Before a change, it also reads and checks all their objects.
    fn plan_partitions(
        &self,
        partitions: &[PartitionId],
        time: Option<WallTime>,
    ) -> anyhow::Result<Vec<RestorePlan>> {
        let workers = Workers::for_partitions("checking", partitions.to_vec(), &self.options.limits)
            .remove_rate_limit();
        let plan_partition = async |(): &mut (), partition| {
            let plan = self.archive.list_partition(partition)?.plan_restore(&self.archive.progress, time)?;
            let plan = plan.context(
                "the archive cannot restore this time; `rushkv admin archive status` shows which it can",
            )?;
            if self.options.apply {
                workers.record_bytes(plan.verify_objects(&self.archive.store, &self.selection)?).await?;
            }
            Ok(plan)
        };
        workers.map_partitions(|| (), plan_partition)
    }

    /// Returns the numbers of replaced and of restored keys.
    async fn restore_partition(
        &self,
        client: &Client,
        workers: &Workers,
        partition: PartitionId,
        plan: &RestorePlan,
    ) -> anyhow::Result<(u64, u64)> {
        let parent = self.options.scratch_dir.clone().unwrap_or_else(std::env::temp_dir);
        let directory = tempfile::TempDir::with_prefix_in("rushkv-restore-", &parent);
        let directory =
            directory.with_context(|| format!("cannot create a directory in {}", parent.display()))?;
        let engine = (self.open_engine)(directory.path())?;
        plan.rebuild_keys(&self.archive.store, &self.selection, (&*engine, REPLICA))?;

        let slot = self.selection.find_slot();
        let slots = slot
            .map_or(get_slot_range(partition, self.archive.progress.partition_count), |slot| slot..slot + 1);
        let mut batch = Batch::new(slot.is_some());
        let replaced_count = self.delete_keys(client, workers, slots, &mut batch).await?;
        let (mut cursor, mut reserved_keys) =
            (ExportCursor::new(REPLICA, engine.open_snapshot()), BTreeSet::new());
        while !cursor.is_finished() {
            let (chunk, mut parser) = (cursor.read_chunk(&*engine, CHUNK_BYTES)?, create_parser());
            let mut commands = &chunk[..];
            while self.options.apply
                && let Some((slot, length)) = parse_command(&mut parser, commands)?
            {
                let command = commands.split_off(..length).expect("the parser has consumed this much");
                match split_arguments(command)[1] {
                    key if is_reserved_key(key) => _ = reserved_keys.insert(key.to_vec()),
                    _ => batch.add_command(client, workers, slot, command).await?,
                }
            }
        }
        batch.send_commands(client, workers).await?;
        if self.options.apply && slot.is_none() {
            client
                .execute_command(&["HSET", PROGRESS_KEY, &partition.to_string(), &self.description])
                .await?;
        }
        Ok((replaced_count, cursor.get_key_count() - reserved_keys.len() as u64))
    }

    /// Counts the selected keys of the cluster in `slots`, and deletes them unless this is a preview.
    async fn delete_keys(
        &self,
        client: &Client,
        workers: &Workers,
        slots: Range<Slot>,
        batch: &mut Batch,
    ) -> anyhow::Result<u64> {
        let convert_error = |error| anyhow!("cannot replace the keys of the slots {slots:?}: {error}");
        let keyspace = Keyspace::open(client).await.map_err(convert_error)?;
        let (mut key_count, mut start) = (0, slots.start);
        while start < slots.end {
            let partition = get_partition(start, self.target_partition_count);
            let partition_slots = get_slot_range(partition, self.target_partition_count);
            let part = start..partition_slots.end.min(slots.end);
            start = part.end;
            if self.selection == KeySelection::All
                && part == partition_slots
                && !part.contains(&compute_slot(PROGRESS_KEY.as_bytes()))
            {
                key_count += keyspace.count_partition(partition).await.map_err(convert_error)?;
                if self.options.apply {
                    keyspace.flush_partition(partition).await.map_err(convert_error)?;
                }
                continue;
            }
            let mut scan = keyspace.create_slot_scan(part);
            while let Some(keys) = scan.read_keys().await.map_err(convert_error)? {
                for key in keys.iter().filter(|key| self.selection.contains_key(key) && !is_reserved_key(key))
                {
                    key_count += 1;
                    if self.options.apply {
                        let mut command = Vec::new();
                        encode_request(&mut command, &[&b"DEL"[..], key]);
                        batch.add_command(client, workers, compute_slot(key), &command).await?;
                    }
                }
            }
        }
        Ok(key_count)
    }
}
