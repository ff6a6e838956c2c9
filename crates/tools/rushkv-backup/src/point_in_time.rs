//! `admin archive restore`: rebuilds each partition in a temporary engine, and replaces its keys in the cluster.
//!
//! The cluster receives ordinary commands, so it may have other partitions, and keeps serving all other keys.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, anyhow, bail, ensure};
use rushkv_archive::{ArchiveProgress, KeySelection, Pin, RestorePlan};
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_cli_support::transfer_status::fetch_transfer_statuses;
use rushkv_client::Client;
use rushkv_proxy::Keyspace;
use rushkv_resp::split_arguments;
use rushkv_types::retention::ArchivePolicy;
use rushkv_types::{
    ClusterId, Epoch, FeatureVersion, PartitionId, Slot, Version, WallTime, compute_slot, get_hash_key,
    get_partition, get_slot_range,
};
use serde::Serialize;

use super::TransferLimits;
use super::archive::{Archive, ArchiveOptions};
use super::create::RETRY_TIMEOUT;
use super::fingerprint::Fingerprint;
use super::format::{create_parser, find_key, parse_command};
use super::lease::{Expiry, Lease};
use super::rebuilder::{History, OpenEngine, Rebuilder, RebuiltKeys};
use super::restore::{Batch, FOREIGN_WRITE_ERROR, Records, SourceHistory, advance_versions, split_slots};
use super::restore_runs::{FixedResult, PROGRESS_KEY, RUNS_KEY, Run, fetch_run_ids, is_reserved_key};
use super::target_checks::{check_partitions, fetch_cluster_time};
use super::workers::Workers;

/// The number of key names in a summary.
const MAX_LISTED_KEY_COUNT: usize = 10;
/// The time beyond two intervals for which a restore waits for the earlier writes to be archived.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// Without a pin, a time must stay within the retention for this long after the start of its restore.
const MIN_UNPINNED_DURATION_MS: u64 = 3_600_000;
const MAX_CLOCK_SKEW_MS: u64 = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const OUTDATED_ARCHIVE_ERROR: &str = "the archive does not receive this cluster's writes, so its end may have a part of an earlier \
    restore; pass a --time from `rushkv admin archive status`";

/// The options of `admin archive restore`, except for its time.
#[derive(clap::Args)]
pub struct RestoreOptions {
    #[command(flatten)]
    archive: ArchiveOptions,
    /// Restores only these partitions of the source cluster.
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    partitions: Vec<PartitionId>,
    /// Restores only the keys with this hash key, such as user:7 for {user:7}:inbox.
    #[arg(long, value_name = "TEXT", conflicts_with_all = ["prefix", "partitions"], value_parser = parse_hash_key)]
    hash_key: Option<String>,
    /// Restores only the keys that start with this prefix.
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Selects between the writes of two clusters with one id. It is needed only if the command says so.
    #[arg(long)]
    history: Option<History>,
    /// Proceeds although wrong clocks have left the time of a partition in the future.
    #[arg(long)]
    accept_early_expiry: bool,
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
    /// The id of the cluster whose keys it replaces.
    pub cluster: String,
    /// Describes the selected keys.
    pub selection: String,
    /// The first few of the replaced and the restored keys.
    pub key_names: Vec<String>,
    /// The id of the source cluster.
    pub source_cluster: String,
    /// The partitions of the source that it covers.
    pub partition_count: usize,
    /// It continues an interrupted run, which has fixed its time.
    pub is_resumed: bool,
    /// The partitions that an interrupted run had completed. Their keys are not counted.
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
    client: AdminClient,
    source: Rebuilder,
    /// The source's partitions that may have a selected key, in order.
    partitions: Vec<PartitionId>,
    target_partition_count: u32,
    /// The latest forced recovery of each partition of the target.
    recovery_epochs: Vec<Epoch>,
    target: ClusterId,
    is_target_the_source: bool,
    /// That of the target's own archive.
    policy: Option<ArchivePolicy>,
    /// A server of the target has release 0.4.0, which ignores pins.
    has_previous_release: bool,
}

/// The partitions that a restore has yet to complete, and what all of them get.
struct Work {
    partitions: Vec<PartitionId>,
    plans: Vec<RestorePlan>,
    /// Those that an interrupted run has completed, and that nobody has changed since.
    finished: BTreeMap<PartitionId, Fingerprint>,
    result: FixedResult,
    is_resumed: bool,
}

/// The keys of one partition that a restore has replaced and restored.
#[derive(Default)]
struct KeyTotals {
    replaced_count: u64,
    restored_count: u64,
    first_names: BTreeSet<Vec<u8>>,
    /// It is absent if one transaction has replaced all selected keys, so that any other write precedes or follows the restore.
    fingerprint: Option<Fingerprint>,
}

impl KeyTotals {
    fn record_name(&mut self, key: &[u8]) {
        if self.first_names.len() < MAX_LISTED_KEY_COUNT {
            self.first_names.insert(key.to_vec());
        }
    }
}

/// Accepts `user:7` and `{user:7}`. The name of a key would select its siblings too.
fn parse_hash_key(text: &str) -> Result<String, String> {
    let hash_key = String::from_utf8_lossy(get_hash_key(text.as_bytes()));
    if text == hash_key || text == format!("{{{hash_key}}}") {
        return Ok(hash_key.into_owned());
    }
    Err(format!(
        "this is the name of a key; pass --prefix for it, or --hash-key {hash_key} for all keys with {{{hash_key}}}"
    ))
}

impl RestoreOptions {
    fn build_selection(&self) -> KeySelection {
        match (&self.hash_key, &self.prefix) {
            (Some(hash_key), _) => KeySelection::HashKey(hash_key.clone().into_bytes()),
            (None, Some(prefix)) => KeySelection::Prefix(prefix.clone().into_bytes()),
            (None, None) => KeySelection::All,
        }
    }

    fn describe_selection(&self) -> String {
        let keys = match (&self.hash_key, &self.prefix) {
            (Some(hash_key), _) => format!("all keys with the hash key {hash_key:?}"),
            (None, Some(prefix)) => format!("all keys that start with {prefix:?}"),
            (None, None) => "all keys".to_owned(),
        };
        let partitions: Vec<_> =
            BTreeSet::from_iter(&self.partitions).iter().map(ToString::to_string).collect();
        if partitions.is_empty() {
            keys
        } else {
            format!("{keys} in the partitions {}", partitions.join(","))
        }
    }

    /// Returns those of the source's `partition_count` partitions that may have a selected key, in order.
    fn list_partitions(&self, partition_count: u32) -> anyhow::Result<Vec<PartitionId>> {
        if let Some(partition) = self.partitions.iter().find(|partition| partition.0 >= partition_count) {
            bail!("there is no partition {partition}; the source has {partition_count}");
        }
        let slot = self.build_selection().find_slot();
        let is_selected = |partition: &PartitionId| {
            (self.partitions.is_empty() || self.partitions.contains(partition))
                && slot.is_none_or(|slot| get_partition(slot, partition_count) == *partition)
        };
        Ok(PartitionId::iter_all(partition_count).filter(is_selected).collect())
    }
}

/// Restores the keys that `options` selects to `time`, or to the end of the archive. Nothing is changed unless all
/// objects for that are intact, the cluster serves the keys, and no other restore writes them.
pub async fn restore_archive(
    client: &AdminClient,
    options: &RestoreOptions,
    time: Option<WallTime>,
    open_engine: OpenEngine,
) -> anyhow::Result<RestoreSummary> {
    let (archive, status) = (Archive::open(&options.archive)?, client.fetch_status().await?);
    ensure!(!status.partitions.is_empty(), "the cluster has no partitions yet; run `rushkv admin init`");
    ensure!(status.feature_version >= FeatureVersion::V1, "run `rushkv admin upgrade finalize` first");
    let mut config = client.add_serving_servers(&status).get_config().clone();
    (config.settings.call_timeout, config.settings.max_queue_delay) = (RETRY_TIMEOUT, Duration::MAX);
    let (source_cluster, partition_count) = (archive.cluster.to_string(), archive.progress.partition_count);
    let (selection, history) = (options.build_selection(), options.history);
    let scratch_directory = options.scratch_dir.clone().unwrap_or_else(std::env::temp_dir);
    let restore = Restore {
        options,
        client: AdminClient::new(config),
        source: Rebuilder { archive, selection, time, history, scratch_directory, open_engine },
        partitions: options.list_partitions(partition_count)?,
        target_partition_count: status.partitions.len() as u32,
        recovery_epochs: status.partitions.iter().map(|partition| partition.recovery_epoch).collect(),
        target: status
            .cluster
            .parse()
            .map_err(|_| anyhow!("the cluster id {} is invalid", status.cluster))?,
        is_target_the_source: source_cluster == status.cluster,
        policy: status.retention.archive,
        has_previous_release: status.feature_version < FeatureVersion::V2
            && status
                .servers
                .iter()
                .any(|server| server.max_feature_version.is_some_and(|version| version < FeatureVersion::V2)),
    };
    restore.source.install_cleanup()?;
    let target_partitions = restore.list_target_partitions().into_iter();
    check_partitions(&restore.client, &status, target_partitions, options.accept_early_expiry)
        .await
        .context("nothing was restored")?;

    let selection = options.describe_selection();
    let slots = restore.partitions.iter().map(|&partition| restore.get_slots(partition)).collect();
    let description = format!("{source_cluster} {time:?} {history:?} {selection}");
    let statuses =
        fetch_transfer_statuses(&restore.client, &status, restore.list_target_partitions().into_iter())
            .await
            .context("nothing was restored")?;
    let mut run =
        Run::new(&restore.client, (&status.cluster, &statuses), description, partition_count, slots);
    let (work, totals) = if options.apply {
        restore.apply_run(&mut run).await?
    } else {
        run.fetch_records().await?;
        let work = restore.plan_work(&run).await.context("nothing was restored")?;
        let totals = restore.restore_partitions(&work, None).context("nothing was restored")?;
        (work, totals)
    };
    let key_names: BTreeSet<_> = totals.iter().flat_map(|each| &each.first_names).collect();
    Ok(RestoreSummary {
        is_applied: options.apply,
        cluster: status.cluster,
        selection,
        key_names: key_names
            .iter()
            .take(MAX_LISTED_KEY_COUNT)
            .map(|key| key.escape_ascii().to_string())
            .collect(),
        source_cluster,
        partition_count: restore.partitions.len(),
        is_resumed: work.is_resumed,
        resumed_count: restore.partitions.len() - work.partitions.len(),
        time_ms: work.result.time_ms,
        replaced_key_count: totals.iter().map(|each| each.replaced_count).sum(),
        restored_key_count: totals.iter().map(|each| each.restored_count).sum(),
    })
}

impl Restore<'_> {
    /// Returns the slots of the selected keys in `partition` of the source.
    fn get_slots(&self, partition: PartitionId) -> Range<Slot> {
        let partition_slots = get_slot_range(partition, self.source.archive.progress.partition_count);
        self.source.selection.find_slot().map_or(partition_slots, |slot| slot..slot + 1)
    }

    fn get_pin(&self, restore_id: u64) -> Pin {
        Pin { cluster: self.source.archive.cluster, target: self.target, restore_id }
    }

    /// Returns the ids of the interrupted restores into this target whose record an operator or a `FLUSHALL` has deleted.
    async fn list_unrecorded_runs(&self) -> anyhow::Result<BTreeSet<u64>> {
        let Archive { store, cluster, .. } = &self.source.archive;
        // A pin is created after its record, and deleted before it.
        let pinned_ids = Pin::list_restore_ids(store, *cluster, self.target)?;
        let unrecorded_ids = &pinned_ids - &fetch_run_ids(&self.client).await?;
        Ok(&unrecorded_ids & &Pin::list_restore_ids(store, *cluster, self.target)?)
    }

    /// Returns the partitions of the target that have a selected slot.
    fn list_target_partitions(&self) -> BTreeSet<PartitionId> {
        let slots = self.partitions.iter().flat_map(|&partition| self.get_slots(partition));
        slots.map(|slot| get_partition(slot, self.target_partition_count)).collect()
    }

    /// Returns the target's partitions that get writes whose `RKV.ONCE` records they may lack.
    fn list_partitions_without_records(&self, work: &Work) -> BTreeSet<PartitionId> {
        if !self.is_target_the_source {
            return self.list_target_partitions();
        }
        let is_recovered = |&(partition, plan): &(&PartitionId, &RestorePlan)| {
            plan.chain.snapshot.cursor.recovery_epoch != self.recovery_epochs[partition.to_index()]
        };
        work.partitions
            .iter()
            .zip(&work.plans)
            .filter(is_recovered)
            .map(|(&partition, _)| partition)
            .collect()
    }

    /// Performs the restore.
    async fn apply_run(&self, run: &mut Run) -> anyhow::Result<(Work, Vec<KeyTotals>)> {
        let store = &self.source.archive.store;
        let lease = Lease::create(&self.client, Expiry::AfterTtl).await.context("nothing was restored")?;
        let work = match self.prepare_run(run, &lease).await {
            Ok(work) => work,
            Err(error) => {
                // The lease and the pin expire anyway.
                if run.record.id == lease.id && run.record.result.is_none() {
                    self.get_pin(run.record.id).delete_objects(store).ok();
                }
                run.release_slots(&lease).await.ok();
                return Err(error.context("nothing was restored"));
            }
        };
        // After a failure, the lease stays until it expires, because writes may be in flight.
        let totals = self.restore_partitions(&work, Some((run, &lease)));
        let totals = totals.and_then(|totals| self.verify_result(&work, &totals).map(|()| totals));
        let totals = totals.context("the restore is incomplete; repeat the command to continue")?;
        let describe_error = || format!("all keys were restored, but {RUNS_KEY} remains; repeat the command");
        let has_all_keys = self.source.selection == KeySelection::All;
        let delete_pin = |id| _ = self.get_pin(id).delete_objects(store);
        if has_all_keys && run.has_all_slots() {
            self.list_unrecorded_runs().await.with_context(describe_error)?.into_iter().for_each(delete_pin);
        }
        run.finish(&lease, has_all_keys, delete_pin).await.with_context(describe_error)?;
        Ok((work, totals))
    }

    /// Fails unless all selected keys are as the restore has written them.
    fn verify_result(&self, work: &Work, totals: &[KeyTotals]) -> anyhow::Result<()> {
        let written = work.partitions.iter().zip(totals);
        let written =
            written.filter_map(|(partition, totals)| Some((partition, totals.fingerprint.as_ref()?)));
        match self.list_changed_partitions(&written.chain(&work.finished).collect())?.first() {
            Some(partition) => bail!("partition {partition}: {FOREIGN_WRITE_ERROR}"),
            None => Ok(()),
        }
    }

    /// Returns the partitions whose selected keys differ from their `fingerprints`.
    fn list_changed_partitions(
        &self,
        fingerprints: &BTreeMap<&PartitionId, &Fingerprint>,
    ) -> anyhow::Result<Vec<PartitionId>> {
        let partitions = fingerprints.keys().map(|&&partition| partition).collect();
        let results = Workers::for_partitions("verifying", partitions, &self.options.limits).map_partitions(
            || Client::new(self.client.get_config().clone()),
            async |client, partition| {
                let (fingerprint, slots) = (fingerprints[&partition], self.get_slots(partition));
                let is_match =
                    fingerprint.matches_cluster(client, slots, |key| self.is_selected(key)).await?;
                Ok((!is_match).then_some(partition))
            },
        )?;
        Ok(results.into_iter().flatten().collect())
    }

    /// Excludes other restores and the pruning, checks the objects, and fixes the result.
    async fn prepare_run(&self, run: &mut Run, lease: &Lease) -> anyhow::Result<Work> {
        self.source.create_scratch_directory()?;
        run.claim_slots(lease).await?;
        let now = UNIX_EPOCH.elapsed()?.as_millis() as WallTime;
        // A copy of an archive, or the credentials of a recovery, may be read-only.
        if let Err(error) = self.get_pin(run.record.id).create_object(&self.source.archive.store, now) {
            eprintln!(
                "warning: a running source will delete this time when it leaves the retention: cannot write a pin: {error}"
            );
        }
        let work = self.plan_work(run).await?;
        let prunes_despite_pin = self.is_target_the_source && self.has_previous_release && !work.is_resumed;
        if let Some(policy) = self.policy.filter(|_| prunes_despite_pin) {
            let remaining_ms = work.result.time_ms.saturating_add(policy.retention_ms).saturating_sub(now);
            let message = format!(
                "servers of release 0.4.0 delete this time in {} s, even during its restore; `rushkv admin archive enable \
                 --retention` postpones that",
                remaining_ms / 1_000
            );
            ensure!(remaining_ms >= MIN_UNPINNED_DURATION_MS, message);
            eprintln!("warning: {message}");
        }
        // A snapshot of release 0.4.0 lacks the version offset, so the time stands for the keys that were deleted before it.
        let time = work.result.time_ms;
        let key_versions = work.plans.iter().map(|plan| plan.max_key_version);
        let version = Some(key_versions.fold(Version(time.saturating_mul(1000)), Version::max));
        let lost_partitions = self.list_partitions_without_records(&work);
        let find_records = |partition| match lost_partitions.contains(&partition) {
            true => Some(Records::Lost(self.source.selection.find_slot())),
            false => (!self.is_target_the_source).then_some(Records::Complete),
        };
        advance_versions(
            &self.client,
            self.target_partition_count,
            SourceHistory { time, version },
            find_records,
        )
        .await?;
        run.fix_result(lease, work.result.clone()).await?;
        Ok(work)
    }

    /// Plans the partitions that `run` has not completed, and reads and checks all their objects.
    async fn plan_work(&self, run: &Run) -> anyhow::Result<Work> {
        let (Rebuilder { archive, time, .. }, fixed) = (&self.source, run.record.result.as_ref());
        let progress = if self.is_target_the_source && time.is_none() && fixed.is_none() {
            self.wait_for_consistent_end(run).await?
        } else {
            archive.progress.clone()
        };
        let mut finished =
            if fixed.is_some() { run.fetch_finished_partitions().await? } else { BTreeMap::new() };
        for partition in self.list_changed_partitions(&finished.iter().collect())? {
            finished.remove(&partition);
        }
        let partitions: Vec<_> =
            self.partitions.iter().copied().filter(|each| !finished.contains_key(each)).collect();
        let workers =
            Workers::for_partitions("checking", partitions.clone(), &self.options.limits).remove_rate_limit();
        let plan_partition = async |(): &mut (), partition| {
            let index = self.partitions.binary_search(&partition).expect("the partition is selected");
            let end = fixed.and_then(|fixed| fixed.ends.get(index).copied());
            let (plan, byte_count) = self.source.plan_partition(&progress, partition, end)?;
            workers.record_bytes(byte_count).await?;
            Ok(plan)
        };
        let plans = workers.map_partitions(|| (), plan_partition)?;
        let result = fixed.cloned().unwrap_or_else(|| FixedResult {
            time_ms: time.or(plans.iter().map(|plan| plan.chain.end_time).min()).unwrap_or_default(),
            ends: plans.iter().map(RestorePlan::get_end).collect(),
        });
        Ok(Work { partitions, plans, finished, result, is_resumed: fixed.is_some() })
    }

    /// Returns the progress once the end of the target's own archive has no part of an earlier restore. A preview does not wait.
    async fn wait_for_consistent_end(&self, run: &Run) -> anyhow::Result<ArchiveProgress> {
        ensure!(
            !run.has_interrupted_predecessor(),
            "the end of the archive has the deletions of an interrupted restore, which {RUNS_KEY} lists; repeat that command, \
             or pass --time"
        );
        ensure!(
            self.list_unrecorded_runs().await?.is_empty(),
            "the end of the archive may have the deletions of an interrupted restore, whose record is gone; pass --time"
        );
        let Archive { store, cluster, progress } = &self.source.archive;
        let policy = self.policy.context(OUTDATED_ARCHIVE_ERROR)?;
        if !self.options.apply {
            return Ok(progress.clone());
        }
        let (min_time, started_at) =
            (fetch_cluster_time(&self.client).await? + MAX_CLOCK_SKEW_MS, Instant::now());
        eprintln!("waiting until the archive has the latest writes");
        while started_at.elapsed() < 2 * Duration::from_millis(policy.interval_ms) + UPLOAD_TIMEOUT {
            let (progress, _) = ArchiveProgress::read_cluster(store, *cluster)?;
            let marks = progress.iter_marks().filter(|&(_, time, _)| time >= min_time);
            let archived: BTreeSet<_> = marks.map(|(partition, ..)| partition).collect();
            if self.partitions.iter().all(|partition| archived.contains(partition)) {
                return Ok(progress);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        bail!(OUTDATED_ARCHIVE_ERROR)
    }

    /// Replaces the keys, or only counts them without a `claim`.
    fn restore_partitions(
        &self,
        work: &Work,
        claim: Option<(&Run, &Lease)>,
    ) -> anyhow::Result<Vec<KeyTotals>> {
        let label = if claim.is_some() { "restoring" } else { "previewing" };
        let workers = Workers::for_partitions(label, work.partitions.clone(), &self.options.limits);
        workers.map_partitions(
            || Client::new(self.client.get_config().clone()),
            async |client, partition| {
                let plan =
                    &work.plans[work.partitions.binary_search(&partition).expect("the partition remains")];
                let totals = self.restore_partition(client, &workers, partition, plan);
                let Some((run, lease)) = claim else { return totals.await };
                let writes = async {
                    let totals = totals.await?;
                    if self.source.selection.find_slot().is_none()
                        && let Some(fingerprint) = &totals.fingerprint
                    {
                        run.record_progress(client, partition, fingerprint).await?;
                    }
                    Ok(totals)
                };
                lease.guard_writes(writes).await
            },
        )
    }

    async fn restore_partition(
        &self,
        client: &Client,
        workers: &Workers,
        partition: PartitionId,
        plan: &RestorePlan,
    ) -> anyhow::Result<KeyTotals> {
        let mut keys = plan.has_selected_key.then(|| self.source.rebuild_keys(plan)).transpose()?;
        let (slots, is_atomic) = (self.get_slots(partition), self.source.selection.find_slot().is_some());
        let (mut batch, mut totals) = (Batch::new(is_atomic), KeyTotals::default());
        self.delete_keys(client, workers, slots.clone(), (&mut batch, &mut totals)).await?;
        let (mut reserved_keys, mut written_keys) = (BTreeSet::new(), BTreeSet::new());
        while let Some(chunk) = keys.as_mut().map_or(Ok(None), RebuiltKeys::read_commands)? {
            let (mut commands, mut parser) = (&chunk[..], create_parser());
            while let Some((slot, length)) = parse_command(&mut parser, commands)? {
                let command = commands.split_off(..length).expect("the parser has consumed this much");
                let arguments = split_arguments(command);
                let key = find_key(&arguments);
                if is_reserved_key(key) {
                    reserved_keys.insert(key.to_vec());
                    continue;
                }
                totals.record_name(key);
                if self.options.apply {
                    written_keys.extend(is_atomic.then(|| key.to_vec()));
                    batch.add_command(client, workers, slot, command).await?;
                }
            }
        }
        let (fingerprint, transaction_count) = batch.finish_writes(client, workers).await?;
        if self.options.apply && is_atomic {
            self.check_no_other_key(client, slots, &written_keys).await?;
        }
        Ok(KeyTotals {
            restored_count: keys.map_or(0, |keys| keys.get_key_count()) - reserved_keys.len() as u64,
            fingerprint: (!is_atomic || transaction_count > 1).then_some(fingerprint),
            ..totals
        })
    }

    /// Fails if `slots` have a selected key besides `written_keys`. If it was created between the scan and the transaction, the
    /// restore has undone only a part of its write.
    async fn check_no_other_key(
        &self,
        client: &Client,
        slots: Range<Slot>,
        written_keys: &BTreeSet<Vec<u8>>,
    ) -> anyhow::Result<()> {
        let convert_error = |error| anyhow!("cannot check the restored keys: {error}");
        let keyspace = Keyspace::open(client).await.map_err(convert_error)?;
        let mut scan = keyspace.create_slot_scan(slots);
        while let Some(keys) = scan.read_keys().await.map_err(convert_error)? {
            if let Some(key) = keys.iter().find(|key| self.is_selected(key) && !written_keys.contains(*key)) {
                bail!(
                    "an application has created {} during the restore; keep it away from these keys",
                    key.escape_ascii()
                );
            }
        }
        Ok(())
    }

    fn is_selected(&self, key: &[u8]) -> bool {
        self.source.selection.contains_key(key) && !is_reserved_key(key)
    }

    /// Counts the selected keys of the cluster in `slots`, and deletes them unless this is a preview.
    async fn delete_keys(
        &self,
        client: &Client,
        workers: &Workers,
        slots: Range<Slot>,
        (batch, totals): (&mut Batch, &mut KeyTotals),
    ) -> anyhow::Result<()> {
        let convert_error = |error| anyhow!("cannot replace the keys of the slots {slots:?}: {error}");
        let keyspace = Keyspace::open(client).await.map_err(convert_error)?;
        for (partition, part) in split_slots(slots.clone(), self.target_partition_count) {
            if self.source.selection == KeySelection::All
                && part == get_slot_range(partition, self.target_partition_count)
                && !part.contains(&compute_slot(PROGRESS_KEY.as_bytes()))
            {
                totals.replaced_count += keyspace.count_partition(partition).await.map_err(convert_error)?;
                if self.options.apply {
                    keyspace.flush_partition(partition).await.map_err(convert_error)?;
                }
                continue;
            }
            let mut scan = keyspace.create_slot_scan(part);
            while let Some(keys) = scan.read_keys().await.map_err(convert_error)? {
                for key in keys.iter().filter(|key| self.is_selected(key)) {
                    totals.replaced_count += 1;
                    totals.record_name(key);
                    if self.options.apply {
                        batch.add_deletion(client, workers, key).await?;
                    }
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_of_a_key_is_no_hash_key() {
        for text in ["user:7", "{user:7}"] {
            assert_eq!(parse_hash_key(text).as_deref(), Ok("user:7"));
        }
        for text in ["{user:7}:inbox", "inbox:{user:7}"] {
            assert!(parse_hash_key(text).unwrap_err().contains("--prefix"));
        }
    }
}
