//! Detects whether any other writer has created, changed or deleted a restored key.
//!
//! Every write changes the version of its key, and no version is reused. So the keys are unchanged if a scan finds the names and
//! versions that the transactions of the restore have left. Only expiry may change them too.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::ops::Range;
use std::time::UNIX_EPOCH;

use anyhow::{Context, anyhow};
use rushkv_client::{Client, Request};
use rushkv_proxy::Keyspace;
use rushkv_resp::{Reply, encode_request};
use rushkv_types::{Slot, WallTime, compute_slot};
use serde::{Deserialize, Serialize};

use super::restore::{repeat_refused_request, split_slots};
use super::restore_runs::is_reserved_key;
use super::target_checks::{MAX_TIME_LEAD_MS, fetch_latest_time};

/// The distance of a deadline from the origin is rounded down to this many bits after its highest one.
const DEADLINE_PRECISION_BITS: u32 = 4;
/// A fingerprint with more expiring hashes is not stored.
const MAX_STORED_HASH_COUNT: usize = 256;
/// A transaction reads the versions of at most this many keys.
const READ_KEY_COUNT: usize = 64;
const MAX_CONCURRENT_READ_COUNT: usize = 32;

/// The state in which a transaction has left a key.
#[derive(Default)]
pub(super) struct KeyState {
    pub name: Vec<u8>,
    /// It is 0 if the key is absent.
    pub version: u64,
    pub deadline: Option<WallTime>,
    /// The earliest deadline of a field. The deletion of that field changes the version.
    pub field_deadline: Option<WallTime>,
}

/// The names and versions of a set of keys.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    origin_ms: WallTime,
    /// The sum of the hashes of the keys, by a time before which expiry changes none of them.
    sums: BTreeMap<WallTime, u64>,
    /// Each [`KeyState::field_deadline`], by the hash of the key's name.
    field_deadlines: BTreeMap<u64, WallTime>,
}

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

impl Fingerprint {
    /// Returns the fingerprint of no keys.
    pub fn new() -> Self {
        let origin_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as WallTime;
        Self { origin_ms, sums: BTreeMap::new(), field_deadlines: BTreeMap::new() }
    }

    pub fn add_key(&mut self, key: &KeyState) {
        if key.version == 0 || is_reserved_key(&key.name) {
            return;
        }
        self.field_deadlines.extend(key.field_deadline.map(|deadline| (compute_hash(&key.name), deadline)));
        let deadline = key.deadline.into_iter().chain(key.field_deadline).min();
        let sum = self.sums.entry(deadline.map_or(WallTime::MAX, |time| self.round_down(time))).or_default();
        *sum = sum.wrapping_add(compute_hash((&key.name, key.version)));
    }

    fn round_down(&self, deadline: WallTime) -> WallTime {
        let distance_ms = deadline.saturating_sub(self.origin_ms);
        let Some(highest_bit) = distance_ms.checked_ilog2() else { return 0 };
        let shift = highest_bit.saturating_sub(DEADLINE_PRECISION_BITS);
        self.origin_ms + (distance_ms >> shift << shift)
    }

    /// Returns the JSON form, unless that is large.
    pub fn format_json(&self) -> Option<String> {
        (self.field_deadlines.len() <= MAX_STORED_HASH_COUNT).then(|| serde_json::to_string(self).ok())?
    }

    /// Returns whether it still describes the keys in `slots` that `is_selected` accepts, apart from those that may have expired.
    pub async fn matches_cluster(
        &self,
        client: &Client,
        slots: Range<Slot>,
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> anyhow::Result<bool> {
        let convert_error = |error| anyhow!("cannot check the keys of the slots {slots:?}: {error}");
        let keyspace = Keyspace::open(client).await.map_err(convert_error)?;
        let partition_count = client.get_partition_count().context("the partition count is unknown")?;
        let mut actual = Self { origin_ms: self.origin_ms, ..Self::new() };
        for (_, part) in split_slots(slots.clone(), partition_count) {
            let mut scan = keyspace.create_slot_scan(part);
            while let Some(mut names) = scan.read_keys().await.map_err(convert_error)? {
                names.retain(|name| is_selected(name));
                for key in fetch_states(client, &names).await.context("cannot check the restored keys")? {
                    let field_deadline = self.field_deadlines.get(&compute_hash(&key.name)).copied();
                    actual.add_key(&KeyState { field_deadline, ..key });
                }
            }
        }
        let times = self.sums.keys().chain(actual.sums.keys());
        let Some(&time) = times.filter(|time| self.sums.get(time) != actual.sums.get(time)).max() else {
            return Ok(true);
        };
        let partitions = split_slots(slots, partition_count).map(|(partition, _)| partition);
        let (now, _) = fetch_latest_time(client, partition_count, partitions).await?;
        Ok(time <= now + MAX_TIME_LEAD_MS)
    }
}

/// Returns the commands that read the version and the deadline of each of `names`.
fn encode_state_read(names: &[Vec<u8>]) -> Vec<u8> {
    let mut commands = Vec::new();
    for name in names {
        encode_request(&mut commands, &[&b"RKV.VERSION"[..], name]);
        encode_request(&mut commands, &[&b"PEXPIRETIME"[..], name]);
    }
    commands
}

/// Returns the state of each of `names`, without the deadlines of fields.
async fn fetch_states(client: &Client, names: &[Vec<u8>]) -> anyhow::Result<Vec<KeyState>> {
    let slot_groups = names.chunk_by(|left, right| compute_slot(left) == compute_slot(right));
    let groups: Vec<_> = slot_groups.flat_map(|names| names.chunks(READ_KEY_COUNT)).collect();
    let mut states = Vec::with_capacity(names.len());
    for groups in groups.chunks(MAX_CONCURRENT_READ_COUNT) {
        let reads: Vec<_> = groups.iter().map(|names| encode_state_read(names)).collect();
        let mut calls = Vec::with_capacity(groups.len());
        for (names, commands) in groups.iter().zip(&reads) {
            let slot = compute_slot(&names[0]);
            let request = Request { slot, is_transaction: true, commands, ..Request::default() };
            calls.push((names, request, client.submit_request(request)));
        }
        for (names, request, call) in calls {
            let (_, reply) = repeat_refused_request(client, request, call).await?;
            let replies = reply.as_array().unwrap_or(std::slice::from_ref(&reply));
            if let Some(message) = replies.iter().find_map(Reply::as_error) {
                return Err(anyhow!("{}", String::from_utf8_lossy(message)));
            }
            let integers: Vec<_> = replies.iter().filter_map(Reply::as_integer).collect();
            anyhow::ensure!(integers.len() == 2 * names.len(), "the reply is malformed");
            states.extend(names.iter().zip(integers.as_chunks().0).map(|(name, &[version, deadline])| {
                KeyState {
                    name: name.clone(),
                    version: version as u64,
                    deadline: deadline.try_into().ok(),
                    field_deadline: None,
                }
            }));
        }
    }
    Ok(states)
}
