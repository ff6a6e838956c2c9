//! `admin restore`: checks a backup, then replays its commands through the native client.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_client::{Client, Request};
use rushkv_proxy::Keyspace;
use rushkv_resp::Reply;
use rushkv_resp::limits::MAX_REQUEST_BYTES;
use rushkv_types::{FeatureVersion, PartitionId, Slot, Version, WallTime, compute_slot, get_partition};
use tokio::task::JoinSet;

use super::create::{RETRY_TIMEOUT, is_rejected_by_earlier_release};
use super::format::{Manifest, visit_commands};
use super::lease::{Expiry, Lease, MAX_RENEWAL_AGE};
use super::replay::{CommandAdapter, is_error_harmless};
use super::target_checks::check_partitions;
use super::workers::Workers;
use super::{BackupOptions, print_summary};

/// A transaction is sent when it reaches either size, so that it occupies an event loop only briefly.
const BATCH_COMMANDS: usize = 128;
const BATCH_BYTES: usize = 64 << 10;
/// The same for the restore of one slot, which is atomic up to these sizes.
const ATOMIC_BATCH_COMMANDS: usize = 10_000;
const ATOMIC_BATCH_BYTES: usize = 4 << 20;
/// A long key counts toward the size of a write once per element. A batch counts it once per argument.
const BATCH_NAME_BYTES: usize = 8 << 20;
/// The same for the restore of one slot, with room for its members. Each argument also counts as the overhead of an element.
const ATOMIC_BATCH_NAME_BYTES: usize = rushkv_commands::MAX_MUTATION_BYTES - 2 * ATOMIC_BATCH_BYTES;
const ELEMENT_OVERHEAD_BYTES: usize = 24;
/// The space of deleted keys returns only after a checkpoint, so a write that a full disk refuses is repeated.
const FULL_DISK_DELAY: Duration = Duration::from_secs(1);
/// Exists in the target cluster from before the first write of a restore until after its last one.
pub(super) const LOCK_KEY: &str = "rushkv:restore-in-progress";

/// Fails unless the backup is complete and undamaged. It needs no cluster.
pub fn check_backup(options: &BackupOptions, is_json: bool) -> anyhow::Result<()> {
    let manifest = Manifest::read_from(&options.directory)?;
    check_files(options, &manifest)?;
    print_summary("checked", &options.directory, &manifest, is_json)
}

fn check_files(options: &BackupOptions, manifest: &Manifest) -> anyhow::Result<()> {
    let workers = Workers::new("checking", manifest.partition_count, &options.limits).remove_rate_limit();
    let check_file = async |(): &mut (), partition| {
        let record = &manifest.partitions[partition];
        visit_commands(&options.directory, record, async |_, _| Ok(())).await?;
        workers.record_bytes(record.size_bytes as usize).await
    };
    workers.map_partitions(|| (), check_file).map(drop)
}

/// Restores a backup into an empty cluster. Nothing is written unless the whole backup is valid.
pub async fn restore_backup(
    client: &AdminClient,
    options: &BackupOptions,
    accepts_early_expiry: bool,
    is_json: bool,
) -> anyhow::Result<()> {
    let manifest = Manifest::read_from(&options.directory)?;
    let status = client.fetch_status().await?;
    ensure!(!status.partitions.is_empty(), "the cluster has no partitions yet; run `rushkv admin init`");
    ensure!(
        status.feature_version >= FeatureVersion::V1,
        "the cluster has feature version 0, in which restored keys would reuse versions; run `rushkv admin upgrade finalize` first"
    );
    let mut config = client.add_serving_servers(&status).get_config().clone();
    (config.settings.call_timeout, config.settings.max_queue_delay) = (RETRY_TIMEOUT, Duration::MAX);
    let client = &AdminClient::new(config);
    let partitions = status.partitions.iter().map(|partition| partition.id);
    check_partitions(client, &status, partitions, accepts_early_expiry)
        .await
        .context("nothing was restored")?;
    // The first check fails early, and the second covers the time that reading the files takes.
    require_empty_cluster(client, 0).await?;
    check_files(options, &manifest).context("nothing was restored")?;
    let source = SourceHistory {
        time: manifest.ended_at_ms.unwrap_or(manifest.started_at_ms),
        version: manifest.max_key_version,
    };
    advance_versions(client, status.partitions.len() as u32, source, |_| Some(Records::Lost(None)))
        .await
        .context("nothing was restored")?;
    let lease = lock_empty_cluster(client).await?;

    let (workers, config) =
        (Workers::new("restoring", manifest.partition_count, &options.limits), client.get_config());
    let restore_file = async |client: &mut Client, partition| {
        let mut batch = Batch::new(false);
        visit_commands(&options.directory, &manifest.partitions[partition], async |slot, command| {
            batch.add_command(client, &workers, slot, command).await
        })
        .await?;
        batch.send_commands(client, &workers).await
    };
    workers
        .map_partitions(
            || Client::new(config.clone()),
            async |client, partition| lease.guard_writes(restore_file(client, partition)).await,
        )
        .context("the restore is incomplete; empty the cluster before repeating it")?;
    unlock_cluster(client, &lease).await.context("all keys were written")?;
    print_summary("restored", &options.directory, &manifest, is_json)
}

/// The end of the history that a restore continues.
#[derive(Clone, Copy)]
pub(super) struct SourceHistory {
    pub time: WallTime,
    /// The highest version of a key, if it is recorded.
    pub version: Option<Version>,
}

/// Whether a partition has the `RKV.ONCE` records of all its writes after a restore.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Records {
    Complete,
    /// Has the only slot that is restored, if there is one.
    Lost(Option<Slot>),
}

/// Moves the versions beyond any that a client can hold from `source`, in each partition for which `find_records` has a result.
/// See [`rushkv_commands::recovery`].
pub(super) async fn advance_versions(
    client: &AdminClient,
    partition_count: u32,
    source: SourceHistory,
    find_records: impl Fn(PartitionId) -> Option<Records>,
) -> anyhow::Result<()> {
    let version = source.version.map_or(source.time.saturating_mul(1000), |version| version.0);
    let (client, mut calls) = (Client::new(client.get_config().clone()), JoinSet::new());
    for (partition, key) in find_partition_keys(partition_count) {
        let Some(records) = find_records(partition) else { continue };
        let client = client.clone();
        calls.spawn(async move {
            let (version, time) = (version.to_string(), source.time.to_string());
            let mut arguments = vec!["RKV.ADVANCE".to_owned(), key, version, time];
            if let Records::Lost(slot) = records {
                arguments.push("LOSTRECORDS".to_owned());
                arguments.extend(slot.map(|slot| slot.to_string()));
            }
            match client.execute_command(&arguments).await.map_err(anyhow::Error::from) {
                Err(error) if is_rejected_by_earlier_release(&error) => {
                    Ok(client.execute_command(&arguments[..2]).await?)
                }
                result => result,
            }
            .map(drop)
        });
    }
    calls.join_all().await.into_iter().collect::<Result<(), _>>().context("cannot advance the versions")
}

/// Returns the name of a key in each partition.
pub(super) fn find_partition_keys(partition_count: u32) -> BTreeMap<PartitionId, String> {
    let mut partition_keys = BTreeMap::new();
    for key in (0u64..).map(|index| index.to_string()) {
        partition_keys.insert(get_partition(compute_slot(key.as_bytes()), partition_count), key);
        if partition_keys.len() == partition_count as usize {
            break;
        }
    }
    partition_keys
}

/// Creates [`LOCK_KEY`], which only one of several concurrent restores can do. Fails if the cluster has another key.
/// The lease shows whether a `FLUSHALL` has deleted it.
async fn lock_empty_cluster(client: &AdminClient) -> anyhow::Result<Lease> {
    let reply = execute_command(client, &["SET", LOCK_KEY, "", "NX"]).await;
    let reply = reply.with_context(|| format!("cannot create the key {LOCK_KEY}; nothing was restored"))?;
    ensure!(
        reply.as_bytes() == Some(b"OK"),
        "the cluster is not empty: another restore has created the key {LOCK_KEY}; nothing was restored"
    );
    let lease = Lease::create(client, Expiry::Never).await.context("nothing was restored")?;
    // An earlier restore whose keys a `FLUSHALL` has just deleted may write for this long.
    tokio::time::sleep(MAX_RENEWAL_AGE + MAX_RENEWAL_AGE / 4).await;
    let result = require_empty_cluster(client, 2).await;
    if result.is_err() {
        unlock_cluster(client, &lease).await.context("nothing was restored")?;
    }
    result.map(|()| lease)
}

/// Deletes [`LOCK_KEY`], unless that may belong to a later restore.
async fn unlock_cluster(client: &AdminClient, lease: &Lease) -> anyhow::Result<()> {
    let reply = execute_command(client, &["DEL", &lease.get_key()]).await?;
    ensure!(
        reply.as_integer() == Some(1),
        "the cluster has been flushed during the restore; empty it, and start again"
    );
    let reply = execute_command(client, &["DEL", LOCK_KEY]).await;
    reply.map(drop).with_context(|| format!("cannot delete the key {LOCK_KEY}"))
}

/// Executes `arguments` exactly once. It uses a new [`Client`], because [`Workers`] blocks this thread between calls.
pub(super) async fn execute_command(
    client: &AdminClient,
    arguments: &[&str],
) -> anyhow::Result<Reply<'static>> {
    Ok(Client::new(client.get_config().clone()).execute_command(arguments).await?.reply)
}

/// Fails if the cluster has more keys than the `lock_key_count` that this restore has created.
async fn require_empty_cluster(client: &AdminClient, lock_key_count: i64) -> anyhow::Result<()> {
    let client = Client::new(client.get_config().clone());
    let key_count = async { Keyspace::open(&client).await?.count_keys().await };
    let key_count = key_count.await.context("cannot count the keys of the cluster")? - lock_key_count;
    ensure!(key_count <= 0, "the cluster is not empty: it has {key_count} keys; nothing was restored");
    Ok(())
}

/// Consecutive commands on one slot.
#[derive(Default)]
pub(super) struct Batch {
    is_atomic: bool,
    slot: Slot,
    command_count: usize,
    name_bytes: usize,
    commands: Vec<u8>,
    /// The part of `commands` from [`Self::add_precautionary_deletion`].
    uncounted_bytes: usize,
    adapter: CommandAdapter,
}

impl Batch {
    pub fn new(is_atomic: bool) -> Self {
        Self { is_atomic, ..Self::default() }
    }

    /// Appends `command`, after sending the earlier ones if it does not fit.
    pub async fn add_command(
        &mut self,
        client: &Client,
        workers: &Workers,
        slot: Slot,
        command: &[u8],
    ) -> anyhow::Result<()> {
        for command in self.adapter.adapt_command(command) {
            self.add_adapted_command(client, workers, slot, &command).await?;
        }
        Ok(())
    }

    /// Appends the deletion of `key`.
    pub async fn add_deletion(
        &mut self,
        client: &Client,
        workers: &Workers,
        key: &[u8],
    ) -> anyhow::Result<()> {
        let mut command = Vec::new();
        rushkv_resp::encode_request(&mut command, &[b"DEL", key]);
        self.add_command(client, workers, compute_slot(key), &command).await
    }

    /// Appends the deletion of `key`, which is probably absent, and which the next command writes. It counts toward no limit of the batch.
    pub fn add_precautionary_deletion(&mut self, key: &[u8]) {
        let old_bytes = self.commands.len();
        rushkv_resp::encode_request(&mut self.commands, &[b"DEL", key]);
        self.uncounted_bytes += self.commands.len() - old_bytes;
        self.slot = compute_slot(key);
    }

    async fn add_adapted_command(
        &mut self,
        client: &Client,
        workers: &Workers,
        slot: Slot,
        command: &[u8],
    ) -> anyhow::Result<()> {
        let (max_count, max_bytes, max_name_bytes) = if self.is_atomic {
            (ATOMIC_BATCH_COMMANDS, ATOMIC_BATCH_BYTES, ATOMIC_BATCH_NAME_BYTES)
        } else {
            (BATCH_COMMANDS, BATCH_BYTES, BATCH_NAME_BYTES)
        };
        let arguments = rushkv_resp::split_arguments(command);
        let name_bytes = (arguments[1].len() + ELEMENT_OVERHEAD_BYTES) * arguments.len();
        if slot != self.slot
            || self.name_bytes + name_bytes + 2 * command.len() > max_name_bytes
            || self.command_count >= max_count
            || self.commands.len() - self.uncounted_bytes >= max_bytes
            || self.commands.len() + command.len() > MAX_REQUEST_BYTES / 2
        {
            self.send_commands(client, workers).await?;
        }
        self.slot = slot;
        self.command_count += 1;
        self.name_bytes += name_bytes;
        self.commands.extend_from_slice(command);
        Ok(())
    }

    /// Executes the commands exactly once, and empties the batch.
    pub async fn send_commands(&mut self, client: &Client, workers: &Workers) -> anyhow::Result<()> {
        let Self { slot, commands, adapter, .. } = std::mem::replace(self, Self::new(self.is_atomic));
        self.adapter = adapter;
        if commands.is_empty() {
            return Ok(());
        }
        let request =
            Request { slot, is_write: true, is_transaction: true, commands: &commands, ..Request::default() };
        let started_at = Instant::now();
        let reply = loop {
            let reply =
                client.submit_request(request).await?.decode_reply().context("the reply is malformed")?;
            if !reply.as_error().is_some_and(|message| message.starts_with(b"OOM "))
                || started_at.elapsed() > RETRY_TIMEOUT
            {
                break reply;
            }
            tokio::time::sleep(FULL_DISK_DELAY).await;
        };
        let replies = reply.as_array().unwrap_or(std::slice::from_ref(&reply));
        if let Some(message) =
            replies.iter().filter_map(Reply::as_error).find(|message| !is_error_harmless(message))
        {
            bail!("a write to slot {slot} failed: {}", String::from_utf8_lossy(message));
        }
        workers.record_bytes(commands.len()).await
    }
}
