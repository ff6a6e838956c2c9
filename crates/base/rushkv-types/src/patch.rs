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
        let (primary, backup_codes) = self.members.split_first()?;
        // Collecting would reserve four members in each configuration of each map.
        let mut backups = Vec::with_capacity(backup_codes.len());
        for code in backup_codes {
            backups.push(reference.decode_member(code)?);
        }
        Some(Configuration {
            epoch,
            primary_epoch: match self.primary_age {
                Some(age) => reference.decode_epoch(age),
                None => former?.primary_epoch,
            },
            recovery_epoch: self.recovery_epoch,
            primary: reference.decode_member(primary)?,
            backups,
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Random, StoreInfo, StoreState};

    const STORE_COUNT: u64 = 90;

    fn create_map(partition_count: u64, random: &mut Random) -> ClusterMap {
        let members: Vec<_> =
            (0..STORE_COUNT).map(|_| Member { store: StoreId(random.draw_u64()), incarnation: 1 }).collect();
        let create_record = |&member: &Member| {
            (
                member.store,
                StoreRecord { member, boot_id: 1, info: StoreInfo::default(), state: StoreState::Active },
            )
        };
        let create_configuration = |index: u64| {
            let members = [0, 1, 2].map(|offset| members[((index + offset) % STORE_COUNT) as usize]);
            Configuration {
                epoch: Epoch(7),
                primary_epoch: Epoch(5),
                recovery_epoch: Epoch::NONE,
                primary: members[0],
                backups: members[1..].to_vec(),
                log_replicas: Vec::new(),
                targets: members.map(|member| member.store).to_vec(),
                preferred_primary: None,
                committed: EntryId { epoch: Epoch(5), version: Version(random.draw_below(1 << 40)) },
                extensions: Extensions::default(),
            }
        };
        let stores = members.iter().map(create_record).collect();
        let partitions = (0..partition_count).map(create_configuration).collect();
        ClusterMap { revision: 1, stores, partitions, ..ClusterMap::default() }
    }

    /// Returns the patch from `base` to `map`, after checking that it decodes to the records of `map`.
    fn check_round_trip(base: &ClusterMap, map: &ClusterMap) -> Patch {
        let stores =
            Vec::from_iter(map.stores.keys().copied().filter(|id| base.stores.get(id) != map.stores.get(id)));
        let is_changed =
            |&partition: &PartitionId| base.find_configuration(partition) != Some(&map.partitions[partition]);
        let patch = Patch::encode_changes(
            base,
            map,
            &stores,
            &Vec::from_iter(map.iter_partition_ids().filter(is_changed)),
        );
        let (mut records, mut decoded) = (ChangedRecords::default(), base.clone());
        patch.decode_changes(base, &mut records).unwrap();
        decoded.stores.extend(records.stores);
        let mut partitions = BTreeMap::from_iter(base.iter_partition_ids().zip(decoded.partitions));
        partitions.extend(records.partitions);
        assert_eq!(
            (&decoded.stores, &Vec::from_iter(partitions.into_values())),
            (&map.stores, &map.partitions)
        );
        patch
    }

    fn change_random_field(map: &mut ClusterMap, random: &mut Random) {
        let record = map.stores.values_mut().nth(random.draw_below(STORE_COUNT) as usize).unwrap();
        let partition_index = random.draw_below(map.partitions.len() as u64) as usize;
        let (configuration, member) = (&mut map.partitions[partition_index], record.member);
        let (number, epoch) = (random.draw_u64() >> random.draw_below(64), Epoch(random.draw_below(20)));
        let entry = EntryId { epoch, version: Version(number) };
        match random.draw_below(13) {
            0 => (record.member.incarnation, record.boot_id) = (number, random.draw_u64()),
            1 => record.state = StoreState::Draining,
            2 => record.info.zone = number.to_string(),
            3 => configuration.epoch = epoch,
            4 => (configuration.primary, configuration.primary_epoch) = (member, epoch),
            5 => std::mem::swap(&mut configuration.primary, &mut configuration.backups[0]),
            6 => configuration.backups.push(member),
            7 => (configuration.targets[0], configuration.backups[0]) = (member.store, member),
            8 => (configuration.log_replicas, configuration.recovery_epoch) = (vec![member.store], epoch),
            9 => configuration.preferred_primary = Some(member.store),
            10 => configuration.committed = entry,
            11 => configuration.extensions.set(&RecoveryPoints(vec![RecoveryPoint {
                member,
                epoch,
                last_entry: entry,
            }])),
            _ => configuration.extensions = Extensions::default().with(&crate::DeletionRevision(number)),
        }
    }

    #[test]
    fn random_changes_survive_the_encoding_and_a_truncated_patch_is_refused() {
        for seed in 0..100 {
            let mut random = Random::new(seed);
            let mut map = create_map(1 + seed, &mut random);
            check_round_trip(&ClusterMap::default(), &map);
            for _ in 0..10 {
                let base = map.clone();
                (0..=random.draw_below(200)).for_each(|_| change_random_field(&mut map, &mut random));
                let mut patch = check_round_trip(&base, &map);
                let length = random.draw_below(patch.bytes.len() as u64) as usize;
                patch.bytes.truncate(length);
                assert!(patch.decode_changes(&base, &mut ChangedRecords::default()).is_none());
            }
        }
    }

    #[test]
    fn restart_of_all_stores_takes_few_bytes_per_partition() {
        let mut random = Random::new(1);
        let base = create_map(2_048, &mut random);
        let mut map = base.clone();
        map.stores
            .values_mut()
            .for_each(|record| (record.member.incarnation, record.boot_id) = (2, random.draw_u64()));
        for configuration in &mut map.partitions {
            (configuration.epoch, configuration.primary_epoch) = (Epoch(8), Epoch(8));
            configuration.committed.version.0 += random.draw_below(100);
            configuration.primary.incarnation = 2;
            configuration.backups.iter_mut().for_each(|backup| backup.incarnation = 2);
        }
        let byte_count = check_round_trip(&base, &map).bytes.len();
        assert!(byte_count < 4 * map.partitions.len(), "the patch has {byte_count} bytes");
    }
}
