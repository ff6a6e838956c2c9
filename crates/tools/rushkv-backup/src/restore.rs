//! `admin restore`: checks a backup, then replays its commands through the native client.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_client::{Client, PendingCall, Request};
use rushkv_commands::resolve_command;
use rushkv_proxy::Keyspace;
use rushkv_resp::Reply;
use rushkv_resp::limits::MAX_REQUEST_BYTES;
use rushkv_types::{
    FeatureVersion, PartitionId, Slot, Version, WallTime, compute_slot, get_partition, get_slot_range,
};
use tokio::task::JoinSet;

use super::create::{RETRY_TIMEOUT, is_rejected_by_earlier_release};
use super::fingerprint::{Fingerprint, KeyState};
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
/// A request with this error has only deleted a part of the expired fields, and each repetition deletes more.
const INCOMPLETE_PURGE_ERROR: &[u8] = b"ERR more fields have expired than one request can delete";
/// Exists in the target cluster from before the first write of a restore until after its last one.
pub(super) const LOCK_KEY: &str = "rushkv:restore-in-progress";
pub(super) const FOREIGN_WRITE_ERROR: &str =
    "an application has changed a key during the restore; keep it away from the restored keys";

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
        time: manifest.find_end_time(&options.directory)?,
        version: manifest.max_key_version,
    };
    advance_versions(client, status.partitions.len() as u32, source, |_| Some(Records::Lost(None)))
        .await
        .context("nothing was restored")?;
    let lease = lock_empty_cluster(client).await?;
    write_files(client, options, &manifest, &lease)
        .context("the restore is incomplete; empty the cluster before repeating it")?;
    unlock_cluster(client, &lease).await.context("all keys were written")?;
    print_summary("restored", &options.directory, &manifest, is_json)
}

/// Writes the keys of all files, and then checks that the cluster has exactly those.
fn write_files(
    client: &AdminClient,
    options: &BackupOptions,
    manifest: &Manifest,
    lease: &Lease,
) -> anyhow::Result<()> {
    let workers = Workers::new("restoring", manifest.partition_count, &options.limits);
    let create_client = || Client::new(client.get_config().clone());
    let restore_file = async |client: &mut Client, partition| {
        let mut batch = Batch::new(false);
        visit_commands(&options.directory, &manifest.partitions[partition], async |slot, command| {
            batch.add_command(client, &workers, slot, command).await
        })
        .await?;
        Ok(batch.finish_writes(client, &workers).await?.0)
    };
    let fingerprints = workers.map_partitions(create_client, async |client, partition| {
        lease.guard_writes(restore_file(client, partition)).await
    })?;
    let verify_keys = async |client: &mut Client, partition| {
        let slots = get_slot_range(partition, manifest.partition_count);
        ensure!(fingerprints[partition].matches_cluster(client, slots, |_| true).await?, FOREIGN_WRITE_ERROR);
        Ok(())
    };
    let workers = Workers::new("verifying", manifest.partition_count, &options.limits);
    workers.map_partitions(create_client, verify_keys).map(drop)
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

/// Iterates over the partitions that have some of `slots`, each with its part of them.
pub(super) fn split_slots(
    slots: Range<Slot>,
    partition_count: u32,
) -> impl Iterator<Item = (PartitionId, Range<Slot>)> {
    let [first, last] = [slots.start, slots.end - 1].map(|slot| get_partition(slot, partition_count).0);
    (first..=last).map(PartitionId).map(move |partition| {
        let partition_slots = get_slot_range(partition, partition_count);
        (partition, slots.start.max(partition_slots.start)..slots.end.min(partition_slots.end))
    })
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

/// Returns the version and the reply of `call`, which executes the transaction `request`. Repeats that for up to [`RETRY_TIMEOUT`]
/// while a full disk or an incomplete purge refuses it.
pub(super) async fn repeat_refused_request(
    client: &Client,
    request: Request<'_>,
    mut call: PendingCall,
) -> anyhow::Result<(u64, Reply<'static>)> {
    let started_at = Instant::now();
    loop {
        let response = call.await?;
        let reply = response.decode_reply().context("the reply is malformed")?;
        match reply.as_error().filter(|_| started_at.elapsed() <= RETRY_TIMEOUT) {
            Some(message) if message.starts_with(b"OOM ") => tokio::time::sleep(FULL_DISK_DELAY).await,
            Some(message) if message.starts_with(INCOMPLETE_PURGE_ERROR) => {}
            _ => return Ok((response.version, reply)),
        }
        call = client.submit_request(request);
    }
}

/// Fails if the cluster has more keys than the `lock_key_count` that this restore has created.
async fn require_empty_cluster(client: &AdminClient, lock_key_count: i64) -> anyhow::Result<()> {
    let client = Client::new(client.get_config().clone());
    let key_count = async { Keyspace::open(&client).await?.count_keys().await };
    let key_count = key_count.await.context("cannot count the keys of the cluster")? - lock_key_count;
    ensure!(key_count <= 0, "the cluster is not empty: it has {key_count} keys; nothing was restored");
    Ok(())
}

/// A key whose commands are being sent.
#[derive(Default)]
struct OpenKey {
    state: KeyState,
    /// Its last command is `SET`, so it has the version of its transaction.
    is_string: bool,
}

impl OpenKey {
    fn record_command(&mut self, name: &str, arguments: &[&[u8]]) {
        let parse_time = |index: usize| str::from_utf8(arguments.get(index)?).ok()?.parse().ok();
        self.is_string = name == "set";
        match name {
            "set" => self.state.deadline = parse_time(4),
            "pexpireat" => self.state.deadline = parse_time(2),
            "hpexpireat" => {
                self.state.field_deadline = self.state.field_deadline.into_iter().chain(parse_time(2)).min()
            }
            _ => {}
        }
    }
}

/// The unsent commands of a [`Batch`], which have one slot.
#[derive(Default)]
struct PendingTransaction {
    slot: Slot,
    commands: Vec<u8>,
    /// What counts toward its limits. That excludes the commands of [`Self::add_key_command`].
    command_count: usize,
    command_bytes: usize,
    name_bytes: usize,
    reply_count: usize,
    /// The keys that it completes, each with the index of the reply that has its version.
    keys: Vec<(KeyState, Option<usize>)>,
    /// The expected first reply, if it continues a key that cannot have expired.
    continued_version: Option<u64>,
}

impl PendingTransaction {
    /// Appends the command `name key`, and returns the index of its reply.
    fn add_key_command(&mut self, name: &[u8], key: &[u8]) -> usize {
        rushkv_resp::encode_request(&mut self.commands, &[name, key]);
        self.reply_count += 1;
        self.reply_count - 1
    }

    /// Executes the commands exactly once, and returns their version and their replies.
    async fn execute_commands(&self, client: &Client) -> anyhow::Result<(u64, Reply<'static>)> {
        let (slot, commands) = (self.slot, &self.commands);
        let request = Request { slot, is_write: true, is_transaction: true, commands, ..Request::default() };
        let (version, reply) =
            repeat_refused_request(client, request, client.submit_request(request)).await?;
        let replies = reply.as_array().unwrap_or(std::slice::from_ref(&reply));
        if let Some(message) =
            replies.iter().filter_map(Reply::as_error).find(|message| !is_error_harmless(message))
        {
            bail!("a write to slot {slot} failed: {}", String::from_utf8_lossy(message));
        }
        Ok((version, reply))
    }
}

/// Writes keys in transactions of one slot each, and records the state in which it leaves them.
pub(super) struct Batch {
    is_atomic: bool,
    transaction: PendingTransaction,
    transaction_count: usize,
    open_key: Option<OpenKey>,
    adapter: CommandAdapter,
    fingerprint: Fingerprint,
}

impl Batch {
    pub fn new(is_atomic: bool) -> Self {
        Self {
            is_atomic,
            transaction: PendingTransaction::default(),
            transaction_count: 0,
            open_key: None,
            adapter: CommandAdapter::default(),
            fingerprint: Fingerprint::new(),
        }
    }

    /// Appends `command`, after sending the earlier ones if it does not fit. The commands of a key must be consecutive.
    pub async fn add_command(
        &mut self,
        client: &Client,
        workers: &Workers,
        slot: Slot,
        command: &[u8],
    ) -> anyhow::Result<()> {
        let arguments = rushkv_resp::split_arguments(command);
        let resolved = resolve_command(&arguments).ok().context("the command is invalid")?;
        let (name, key) = (resolved.spec.name, resolved.get_keys()[0]);
        if self.open_key.as_ref().is_some_and(|open_key| open_key.state.name != key) {
            self.close_key();
        }
        for command in self.adapter.adapt_command(command) {
            self.reserve_command(client, workers, slot, &command).await?;
            // An application may have created the key. The deletion also cancels the receipts of a queue that is empty.
            if self.open_key.is_none() && name != "set" {
                self.transaction.add_key_command(b"DEL", key);
            }
            let create_key = || OpenKey {
                state: KeyState { name: key.to_vec(), ..KeyState::default() },
                is_string: false,
            };
            self.open_key.get_or_insert_with(create_key).record_command(name, &arguments);
            self.append_command(&command);
        }
        Ok(())
    }

    /// Appends the deletion of `key`. It must precede [`Self::add_command`].
    pub async fn add_deletion(
        &mut self,
        client: &Client,
        workers: &Workers,
        key: &[u8],
    ) -> anyhow::Result<()> {
        let mut command = Vec::new();
        rushkv_resp::encode_request(&mut command, &[b"DEL", key]);
        self.reserve_command(client, workers, compute_slot(key), &command).await?;
        self.append_command(&command);
        Ok(())
    }

    /// Sends the remaining commands. Returns the fingerprint of the written keys, and the number of transactions.
    pub async fn finish_writes(
        mut self,
        client: &Client,
        workers: &Workers,
    ) -> anyhow::Result<(Fingerprint, usize)> {
        self.close_key();
        self.send_commands(client, workers).await?;
        Ok((self.fingerprint, self.transaction_count))
    }

    fn close_key(&mut self) {
        if let Some(OpenKey { state, is_string }) = self.open_key.take() {
            let index = (!is_string).then(|| self.transaction.add_key_command(b"RKV.VERSION", &state.name));
            self.transaction.keys.push((state, index));
        }
    }

    fn append_command(&mut self, command: &[u8]) {
        self.transaction.commands.extend_from_slice(command);
        self.transaction.reply_count += 1;
    }

    /// Counts `command` toward the limits of the transaction, after sending that if `command` does not fit.
    async fn reserve_command(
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
        let (arguments, pending) = (rushkv_resp::split_arguments(command), &self.transaction);
        let name_bytes = (arguments[1].len() + ELEMENT_OVERHEAD_BYTES) * arguments.len();
        if slot != pending.slot
            || pending.name_bytes + name_bytes + 2 * command.len() > max_name_bytes
            || pending.command_count >= max_count
            || pending.command_bytes >= max_bytes
            || pending.commands.len() + command.len() > MAX_REQUEST_BYTES / 2
        {
            self.send_commands(client, workers).await?;
        }
        self.transaction.slot = slot;
        self.transaction.command_count += 1;
        self.transaction.command_bytes += command.len();
        self.transaction.name_bytes += name_bytes;
        Ok(())
    }

    /// Executes the pending transaction. If a key is open, the next one starts by checking that nobody has changed it in between.
    async fn send_commands(&mut self, client: &Client, workers: &Workers) -> anyhow::Result<()> {
        let mut transaction = std::mem::take(&mut self.transaction);
        if transaction.commands.is_empty() {
            return Ok(());
        }
        let open_key = self.open_key.as_ref().map(|key| &key.state);
        let open_key = open_key.map(|key| (key, transaction.add_key_command(b"RKV.VERSION", &key.name)));
        let (write_version, reply) = transaction.execute_commands(client).await?;
        let get_version = |index: usize| {
            let version = reply.as_array().and_then(|replies| replies.get(index)?.as_integer());
            version.map(i64::cast_unsigned).context("the reply lacks the version of a key")
        };
        if let Some(expected_version) = transaction.continued_version {
            ensure!(get_version(0)? == expected_version, FOREIGN_WRITE_ERROR);
        }
        for (key, index) in transaction.keys {
            let version = index.map_or(Ok(write_version), get_version)?;
            self.fingerprint.add_key(&KeyState { version, ..key });
        }
        if let Some((key, index)) = open_key.filter(|(key, _)| key.deadline.or(key.field_deadline).is_none())
        {
            self.transaction.continued_version = Some(get_version(index)?);
            self.transaction.add_key_command(b"RKV.VERSION", &key.name);
        }
        self.transaction_count += 1;
        workers.record_bytes(transaction.command_bytes).await
    }
}
