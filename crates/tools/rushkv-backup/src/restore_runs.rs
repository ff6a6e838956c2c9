//! The state of the restores from an archive, which the target cluster stores.
//!
//! A *run* is a restore together with its repetitions. Its record names its slots, the [`Lease`] of its process, and what it
//! restores. A process claims its slots in the record, and fixes the result there, before its first change.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, ensure};
use rushkv_archive::RestoreEnd;
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_client::{Client, Error, Transaction};
use rushkv_types::standby::TransferStatus;
use rushkv_types::{PartitionId, Slot, WallTime, get_slot_range};
use serde::{Deserialize, Serialize};

use super::fingerprint::Fingerprint;
use super::lease::Lease;
use super::restore::{LOCK_KEY, execute_command};

/// A hash that has, for each partition of a source that an unfinished run has completed, the id of that run, that of the
/// target's history, and the fingerprint of the keys.
pub(super) const PROGRESS_KEY: &str = "rushkv:restore-progress";
/// A hash with the record of each unfinished run, under a description of its command.
pub(super) const RUNS_KEY: &str = "{rushkv:restore-progress}:runs";

/// Returns whether restores use `key` for themselves.
pub(super) fn is_reserved_key(key: &[u8]) -> bool {
    rushkv_types::get_hash_key(key) == PROGRESS_KEY.as_bytes() || key == LOCK_KEY.as_bytes()
}

/// What a run restores, however much the archive grows.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FixedResult {
    /// It has every write that was acknowledged up to this time.
    pub time_ms: WallTime,
    /// One for each selected partition.
    pub ends: Vec<RestoreEnd>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RunRecord {
    pub id: u64,
    lease_id: u64,
    /// That of the source.
    partition_count: u32,
    /// Sorted and disjoint. They exclude those that later runs have completed.
    slots: Vec<Range<Slot>>,
    /// It is absent until the run may have changed a key.
    pub result: Option<FixedResult>,
}

/// One run, with the other unfinished ones that share a slot with it.
pub(super) struct Run {
    client: AdminClient,
    description: String,
    /// Identifies the history of the target. After a promotion or a forced recovery, it may lack the keys of a completed partition.
    target_history: String,
    pub record: RunRecord,
    overlapping: BTreeMap<String, RunRecord>,
}

impl RunRecord {
    fn overlaps_slots(&self, slots: &Range<Slot>) -> bool {
        let index = self.slots.partition_point(|own| own.end <= slots.start);
        self.slots.get(index).is_some_and(|own| own.start < slots.end)
    }

    fn remove_slots(&mut self, removed: &Range<Slot>) {
        let split_range =
            |own: &Range<Slot>| [own.start..own.end.min(removed.start), own.start.max(removed.end)..own.end];
        self.slots = self.slots.iter().flat_map(split_range).filter(|part| !part.is_empty()).collect();
    }

    /// Returns whether it has written `value` to [`PROGRESS_KEY`].
    fn owns_progress(&self, value: &str) -> bool {
        value.starts_with(&format!("{} ", self.id))
    }
}

async fn fetch_records(client: &AdminClient) -> anyhow::Result<Vec<(String, RunRecord)>> {
    let parse_field = |(description, text): (String, String)| {
        let record = serde_json::from_str(&text)
            .with_context(|| format!("{RUNS_KEY} has an invalid field {description:?}"))?;
        Ok((description, record))
    };
    fetch_hash(client, RUNS_KEY).await?.into_iter().map(parse_field).collect()
}

/// Returns the ids of all unfinished runs.
pub(super) async fn fetch_run_ids(client: &AdminClient) -> anyhow::Result<BTreeSet<u64>> {
    Ok(fetch_records(client).await?.iter().map(|(_, record)| record.id).collect())
}

async fn fetch_runs_version(client: &Client) -> anyhow::Result<String> {
    Ok(client.execute_command(&["RKV.VERSION", RUNS_KEY]).await?.reply.as_integer().unwrap_or(0).to_string())
}

/// Executes `command`, and returns true, if [`RUNS_KEY`] still has `version`.
async fn update_runs(client: &Client, version: &str, command: &[&str]) -> anyhow::Result<bool> {
    match client.execute_command(&[&["RKV.IFVERSION", RUNS_KEY, version], command].concat()).await {
        Err(Error::Server(message)) if message.starts_with("CONFLICT") => Ok(false),
        result => result.map(|_| true).with_context(|| format!("cannot write {RUNS_KEY}")),
    }
}

async fn fetch_hash(client: &AdminClient, key: &str) -> anyhow::Result<Vec<(String, String)>> {
    let reply =
        execute_command(client, &["HGETALL", key]).await.with_context(|| format!("cannot read {key}"))?;
    let decode_text = |reply: &rushkv_resp::Reply<'_>| {
        String::from_utf8_lossy(reply.as_bytes().unwrap_or_default()).into_owned()
    };
    let fields = reply.as_array().unwrap_or_default().chunks_exact(2);
    Ok(fields.map(|field| (decode_text(&field[0]), decode_text(&field[1]))).collect())
}

impl Run {
    /// Describes a run that changes the sorted `slots`, whose partitions have `statuses`. Commands with one `description` continue
    /// each other.
    pub fn new(
        client: &AdminClient,
        (cluster, statuses): (&str, &[TransferStatus]),
        description: String,
        partition_count: u32,
        mut slots: Vec<Range<Slot>>,
    ) -> Self {
        slots.dedup_by(|next, kept| (kept.end == next.start).then(|| kept.end = next.end).is_some());
        let record = RunRecord { id: 0, lease_id: 0, partition_count, slots, result: None };
        let epoch_sum: u64 = statuses.iter().map(|status| status.cursor.recovery_epoch.0).sum();
        // A failback copies the progress back, with the generation of the promotion.
        let generation_sum: u128 = statuses
            .iter()
            .flat_map(|status| &status.record)
            .map(|record| u128::from(record.generation))
            .sum();
        let target_history = format!("{cluster} {epoch_sum} {generation_sum}");
        Self { client: client.clone(), description, target_history, record, overlapping: BTreeMap::new() }
    }

    /// Reads the records, and returns the leases of all that share a slot with this run, including its own earlier one.
    pub async fn fetch_records(&mut self) -> anyhow::Result<Vec<u64>> {
        self.overlapping.clear();
        for (description, record) in fetch_records(&self.client).await? {
            if record.slots.iter().any(|slots| self.record.overlaps_slots(slots)) {
                self.overlapping.insert(description, record);
            }
        }
        let lease_ids = self.overlapping.values().map(|record| record.lease_id).collect();
        (self.record.id, self.record.result) =
            self.overlapping.remove(&self.description).map_or((0, None), |record| (record.id, record.result));
        Ok(lease_ids)
    }

    /// Claims the slots for `lease`. It fails if another process restores any of them.
    pub async fn claim_slots(&mut self, lease: &Lease) -> anyhow::Result<()> {
        let client = Client::new(self.client.get_config().clone());
        let exists = client.execute_command(&["EXISTS", LOCK_KEY]).await?.reply.as_integer() != Some(0);
        ensure!(
            !exists,
            "`rushkv admin restore` has created the key {LOCK_KEY}; delete it once that has ended"
        );
        loop {
            let version = fetch_runs_version(&client).await?;
            for lease_id in self.fetch_records().await? {
                ensure!(
                    Lease::wait_for_expiry(&self.client, lease_id).await?,
                    "another restore of these keys is running"
                );
            }
            self.record.lease_id = lease.id;
            if self.record.id == 0 {
                self.record.id = lease.id;
            }
            let record = serde_json::to_string(&self.record)?;
            if update_runs(&client, &version, &["HSET", RUNS_KEY, &self.description, &record]).await? {
                return Ok(());
            }
        }
    }

    fn format_progress(&self) -> String {
        format!("{} {} ", self.record.id, self.target_history)
    }

    /// Returns whether another run has left some of the slots incomplete.
    pub fn has_interrupted_predecessor(&self) -> bool {
        self.overlapping.values().any(|record| record.result.is_some())
    }

    /// Returns the partitions that earlier processes of this run have completed, with the fingerprints of their keys.
    pub async fn fetch_finished_partitions(&self) -> anyhow::Result<BTreeMap<PartitionId, Fingerprint>> {
        let (fields, prefix) = (fetch_hash(&self.client, PROGRESS_KEY).await?, self.format_progress());
        let parse_field = |(field, value): &(String, String)| {
            Some((field.parse().ok()?, serde_json::from_str(value.strip_prefix(&prefix)?).ok()?))
        };
        Ok(fields.iter().filter_map(parse_field).collect())
    }

    /// Stores `result`, and cancels the progress that other runs have made in the slots. It must precede the first change.
    pub async fn fix_result(&mut self, lease: &Lease, result: FixedResult) -> anyhow::Result<()> {
        let progress = fetch_hash(&self.client, PROGRESS_KEY).await?;
        self.record.result = Some(result);
        let record = serde_json::to_string(&self.record)?;
        let mut transaction = Transaction::new().add_command(&["HSET", RUNS_KEY, &self.description, &record]);
        for other in self.overlapping.values() {
            for (field, _) in progress.iter().filter(|(_, value)| other.owns_progress(value)) {
                if self.record.overlaps_slots(&get_slot_range(field.parse()?, other.partition_count)) {
                    transaction = transaction.add_command(&["HDEL", PROGRESS_KEY, field]);
                }
            }
        }
        self.execute_transaction(lease, transaction).await
    }

    /// Records that this run has completed `partition`. If `fingerprint` is too large for that, a repetition restores it again.
    pub async fn record_progress(
        &self,
        client: &Client,
        partition: PartitionId,
        fingerprint: &Fingerprint,
    ) -> anyhow::Result<()> {
        let value = self.format_progress() + &fingerprint.format_json().unwrap_or_default();
        let arguments = ["HSET", PROGRESS_KEY, &partition.to_string(), &value];
        Ok(client.execute_command(&arguments).await.map(drop)?)
    }

    /// Ends `lease` after a failure that has preceded any change by this process.
    pub async fn release_slots(&self, lease: &Lease) -> anyhow::Result<()> {
        if self.record.lease_id == lease.id && self.record.result.is_none() {
            let transaction = Transaction::new().add_command(&["HDEL", RUNS_KEY, &self.description]);
            self.execute_transaction(lease, transaction).await?;
        }
        self.end_lease(lease).await
    }

    /// Deletes the key of `lease`. A write that the lease guards cannot do that, because a renewal may notice it before its reply arrives.
    async fn end_lease(&self, lease: &Lease) -> anyhow::Result<()> {
        execute_command(&self.client, &["DEL", &lease.get_key()]).await.map(drop)
    }

    /// Deletes the state of this run. With `has_all_keys`, it also removes its slots from the runs whose keys it has replaced.
    /// It calls `delete_pin` with the id of each record before it deletes that.
    pub async fn finish(
        &mut self,
        lease: &Lease,
        has_all_keys: bool,
        delete_pin: impl Fn(u64),
    ) -> anyhow::Result<()> {
        let client = Client::new(self.client.get_config().clone());
        // Runs of other slots may change the same records.
        loop {
            let version = fetch_runs_version(&client).await?;
            self.fetch_records().await?;
            let Some((description, record)) =
                self.overlapping.iter_mut().find(|(_, record)| has_all_keys || record.result.is_none())
            else {
                break;
            };
            self.record.slots.iter().for_each(|slots| record.remove_slots(slots));
            let text = serde_json::to_string(record)?;
            let command: &[&str] = if record.slots.is_empty() || record.result.is_none() {
                delete_pin(record.id);
                &["HDEL", RUNS_KEY, description]
            } else {
                &["HSET", RUNS_KEY, description, &text]
            };
            lease.guard_writes(update_runs(&client, &version, command)).await?;
        }
        let mut transaction = Transaction::new().add_command(&["HDEL", RUNS_KEY, &self.description]);
        // This includes the progress of a run whose record has been deleted.
        for (field, value) in fetch_hash(&self.client, PROGRESS_KEY).await? {
            if self.record.owns_progress(&value) || has_all_keys && self.has_all_slots() {
                transaction = transaction.add_command(&["HDEL", PROGRESS_KEY, &field]);
            }
        }
        delete_pin(self.record.id);
        self.execute_transaction(lease, transaction).await?;
        // It expires anyway.
        self.end_lease(lease).await.or(Ok(()))
    }

    /// Returns whether it has every slot of the cluster.
    pub fn has_all_slots(&self) -> bool {
        self.record.slots.first() == Some(&get_slot_range(PartitionId::FIRST, 1))
    }

    async fn execute_transaction(&self, lease: &Lease, transaction: Transaction) -> anyhow::Result<()> {
        let client = Client::new(self.client.get_config().clone());
        let write = async {
            let reply = client.execute_transaction(&transaction).await?.reply;
            let error = reply.as_array().unwrap_or_default().iter().find_map(rushkv_resp::Reply::as_error);
            error.map_or(Ok(()), |message| Err(anyhow::anyhow!("{}", String::from_utf8_lossy(message))))
        };
        lease.guard_writes(write).await.with_context(|| format!("cannot write {RUNS_KEY}"))
    }
}
