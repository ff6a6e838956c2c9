//! A compact encoding of the changes between two revisions of the map, relative to the first of them.
//!
//! A restart of all servers changes every configuration several times, but names the same stores again. A patch therefore
//! refers to members by their position, and has the differences of epochs and versions. It is sent from feature version 1 on.

use std::collections::BTreeMap;

use miniz_oxide::{deflate, inflate};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::extension::{Extension, Extensions};
use crate::frame::{append_value, take_value};
use crate::superseded::{RecoveryPoint, RecoveryPoints};
use crate::{ClusterMap, Configuration, EntryId, Epoch, Member, PartitionId, StoreId, StoreRecord, Version};

/// A smaller patch is not worth the setup of the compressor, which would delay a failover.
const MIN_COMPRESSED_BYTES: usize = 1 << 10;
const COMPRESSION_LEVEL: u8 = 2;
const MAX_DECOMPRESSED_BYTES: usize = 64 << 20;

/// The changes from `base_revision` to `revision`. It applies only to the map at `base_revision`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Patch {
    pub base_revision: u64,
    pub revision: u64,
    is_compressed: bool,
    pub bytes: ByteBuf,
}

/// The extension of a delta that has consecutive patches instead of records.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Patches(pub Vec<Patch>);

impl Extension for Patches {
    const TAG: &'static str = "patches";
}

#[derive(Serialize, Deserialize)]
enum StoreEdit {
    /// Only the incarnation and the boot id have changed.
    Restart {
        store: StoreId,
        increment: u64,
        boot_id: [u8; 8],
    },
    Record(StoreRecord),
}

/// A member, relative to the former members and the new targets of its partition.
#[derive(Serialize, Deserialize)]
enum MemberCode {
    /// The former member at this index.
    Former(u8),
    /// The latest incarnation of the target at this index.
    Target(u8),
    Other(Member),
}

/// The epoch of an entry below that of its configuration, and its version above the former committed one. Both wrap.
type EntryCode = (u64, u64);

/// The fields of a configuration. An absent one is unchanged, and an epoch is its distance below the new epoch.
#[derive(Serialize, Deserialize)]
struct ConfigurationEdit {
    /// The distance from the partition of the previous edit.
    partition_step: u32,
    epoch_step: u64,
    primary_age: Option<u64>,
    recovery_epoch: Epoch,
    targets: Option<Vec<StoreId>>,
    members: Vec<MemberCode>,
    log_replicas: Vec<StoreId>,
    preferred_primary: Option<StoreId>,
    committed: Option<EntryCode>,
    recovery_points: Option<Vec<(MemberCode, u64, EntryCode)>>,
    /// The encoding of the other extensions.
    extensions: Option<ByteBuf>,
}

/// What the codes of one edit refer to.
struct Reference<'a> {
    former: Option<&'a Configuration>,
    epoch: Epoch,
    targets: &'a [StoreId],
    find_member: &'a dyn Fn(StoreId) -> Option<Member>,
}

impl Reference<'_> {
    fn iter_former_members(&self) -> impl Iterator<Item = Member> {
        self.former.into_iter().flat_map(Configuration::iter_members)
    }

    fn get_former_commit(&self) -> EntryId {
        self.former.map_or_else(EntryId::default, |former| former.committed)
    }

    fn encode_member(&self, member: Member) -> MemberCode {
        let convert_index = |index: Option<usize>| u8::try_from(index?).ok();
        let former_index = convert_index(self.iter_former_members().position(|former| former == member));
        let target_index = convert_index(self.targets.iter().position(|&store| store == member.store));
        match (former_index, target_index) {
            (Some(index), _) => MemberCode::Former(index),
            (_, Some(index)) if (self.find_member)(member.store) == Some(member) => MemberCode::Target(index),
            _ => MemberCode::Other(member),
        }
    }

    fn decode_member(&self, code: &MemberCode) -> Option<Member> {
        match *code {
            MemberCode::Former(index) => self.iter_former_members().nth(index.into()),
            MemberCode::Target(index) => (self.find_member)(*self.targets.get(usize::from(index))?),
            MemberCode::Other(member) => Some(member),
        }
    }

    fn encode_epoch(&self, epoch: Epoch) -> u64 {
        self.epoch.0.wrapping_sub(epoch.0)
    }

    fn decode_epoch(&self, age: u64) -> Epoch {
        Epoch(self.epoch.0.wrapping_sub(age))
    }

    fn encode_entry(&self, entry: EntryId) -> EntryCode {
        (self.encode_epoch(entry.epoch), entry.version.0.wrapping_sub(self.get_former_commit().version.0))
    }

    fn decode_entry(&self, (age, step): EntryCode) -> EntryId {
        let version = Version(self.get_former_commit().version.0.wrapping_add(step));
        EntryId { epoch: self.decode_epoch(age), version }
    }
}

impl ConfigurationEdit {
    fn encode_configuration(partition_step: u32, next: &Configuration, reference: &Reference<'_>) -> Self {
        let former = reference.former;
        let mut extensions = next.extensions.clone();
        let points = extensions.get::<RecoveryPoints>().expect("the extension is validated with the map");
        extensions.remove::<RecoveryPoints>();
        let encode_point = |RecoveryPoint { member, epoch, last_entry }| {
            (
                reference.encode_member(member),
                reference.encode_epoch(epoch),
                reference.encode_entry(last_entry),
            )
        };
        Self {
            partition_step,
            epoch_step: next.epoch.0.wrapping_sub(former.map_or(0, |former| former.epoch.0)),
            primary_age: (former.is_none_or(|former| former.primary_epoch != next.primary_epoch))
                .then(|| reference.encode_epoch(next.primary_epoch)),
            recovery_epoch: next.recovery_epoch,
            targets: former.is_none_or(|former| former.targets != next.targets).then(|| next.targets.clone()),
            members: next.iter_members().map(|member| reference.encode_member(member)).collect(),
            log_replicas: next.log_replicas.clone(),
            preferred_primary: next.preferred_primary,
            committed: (next.committed != reference.get_former_commit())
                .then(|| reference.encode_entry(next.committed)),
            recovery_points: points.map(|points| points.0.into_iter().map(encode_point).collect()),
            extensions: (!extensions.is_empty()).then(|| {
                let mut bytes = Vec::new();
                append_value(&mut bytes, &extensions);
                bytes.into()
            }),
        }
    }

    fn decode_configuration(
        self,
        former: Option<&Configuration>,
        find_member: &dyn Fn(StoreId) -> Option<Member>,
    ) -> Option<Configuration> {
        let epoch = Epoch(former.map_or(0, |former| former.epoch.0).wrapping_add(self.epoch_step));
        let targets = self.targets.or_else(|| Some(former?.targets.clone()))?;
        let reference = Reference { former, epoch, targets: &targets, find_member };
        let mut extensions = match &self.extensions {
            Some(bytes) => take_value::<Extensions>(&mut &bytes[..]).ok()?,
            None => Extensions::default(),
        };
        extensions.remove::<RecoveryPoints>();
        if let Some(points) = self.recovery_points {
            let decode_point = |(member, age, entry)| {
                let (epoch, last_entry) = (reference.decode_epoch(age), reference.decode_entry(entry));
                Some(RecoveryPoint { member: reference.decode_member(&member)?, epoch, last_entry })
            };
            extensions.set(&RecoveryPoints(points.into_iter().map(decode_point).collect::<Option<_>>()?));
        }
        let mut members = self.members.iter().map(|code| reference.decode_member(code));
        Some(Configuration {
            epoch,
            primary_epoch: match self.primary_age {
                Some(age) => reference.decode_epoch(age),
                None => former?.primary_epoch,
            },
            recovery_epoch: self.recovery_epoch,
            primary: members.next()??,
            backups: members.collect::<Option<_>>()?,
            log_replicas: self.log_replicas,
            preferred_primary: self.preferred_primary,
            committed: self
                .committed
                .map_or(reference.get_former_commit(), |code| reference.decode_entry(code)),
            targets,
            extensions,
        })
    }
}

/// The records that some patches have changed in a map.
#[derive(Default)]
pub(crate) struct ChangedRecords {
    pub stores: BTreeMap<StoreId, StoreRecord>,
    pub partitions: BTreeMap<PartitionId, Configuration>,
}

impl Patch {
    /// Encodes the change from `base` to `map`, in which only `stores` and the ascending `partitions` differ.
    pub fn encode_changes(
        base: &ClusterMap,
        map: &ClusterMap,
        stores: &[StoreId],
        partitions: &[PartitionId],
    ) -> Self {
        let encode_store = |store: &StoreId| match (base.stores.get(store), &map.stores[store]) {
            (Some(former), next) if (&former.info, former.state) == (&next.info, next.state) => {
                StoreEdit::Restart {
                    store: *store,
                    increment: next.member.incarnation.wrapping_sub(former.member.incarnation),
                    boot_id: next.boot_id.to_le_bytes(),
                }
            }
            (_, next) => StoreEdit::Record(next.clone()),
        };
        let find_member = &|store| map.stores.get(&store).map(|record| record.member);
        let mut previous = 0;
        let encode_partition = |&partition: &PartitionId| {
            let (former, next) = (base.find_configuration(partition), &map.partitions[partition]);
            let reference = Reference { former, epoch: next.epoch, targets: &next.targets, find_member };
            let step = partition.0 - std::mem::replace(&mut previous, partition.0);
            ConfigurationEdit::encode_configuration(step, next, &reference)
        };
        let store_edits: Vec<_> = stores.iter().map(encode_store).collect();
        let configuration_edits: Vec<_> = partitions.iter().map(encode_partition).collect();
        let mut bytes = Vec::new();
        append_value(&mut bytes, &(store_edits, configuration_edits));
        let is_compressed = bytes.len() >= MIN_COMPRESSED_BYTES;
        if is_compressed {
            bytes = deflate::compress_to_vec(&bytes, COMPRESSION_LEVEL);
        }
        Self { base_revision: base.revision, revision: map.revision, is_compressed, bytes: bytes.into() }
    }

    /// Adds the changes to `records`, which together with `map` are at the base revision. Fails if the patch is malformed.
    pub fn decode_changes(&self, map: &ClusterMap, records: &mut ChangedRecords) -> Option<()> {
        let bytes = match self.is_compressed {
            true => &inflate::decompress_to_vec_with_limit(&self.bytes, MAX_DECOMPRESSED_BYTES).ok()?,
            false => &*self.bytes,
        };
        let (store_edits, configuration_edits): (Vec<StoreEdit>, Vec<ConfigurationEdit>) =
            take_value(&mut &bytes[..]).ok()?;
        let ChangedRecords { stores, partitions } = records;
        for edit in store_edits {
            let record = match edit {
                StoreEdit::Restart { store, increment, boot_id } => {
                    let former = stores.get(&store).or_else(|| map.stores.get(&store))?;
                    let member =
                        Member { store, incarnation: former.member.incarnation.wrapping_add(increment) };
                    StoreRecord { member, boot_id: u64::from_le_bytes(boot_id), ..former.clone() }
                }
                StoreEdit::Record(record) => record,
            };
            stores.insert(record.member.store, record);
        }
        let find_member =
            |store| stores.get(&store).or_else(|| map.stores.get(&store)).map(|record| record.member);
        let mut partition = PartitionId::FIRST;
        for edit in configuration_edits {
            partition.0 = partition.0.checked_add(edit.partition_step)?;
            let former = partitions.get(&partition).or_else(|| map.find_configuration(partition));
            let configuration = edit.decode_configuration(former, &find_member)?;
            partitions.insert(partition, configuration);
        }
        Some(())
    }
}
