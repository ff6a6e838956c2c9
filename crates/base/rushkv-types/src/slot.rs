//! The mapping from keys to slots and from slots to partitions.

use std::ops::Range;

use crate::PartitionId;

/// A Redis Cluster hash slot.
pub type Slot = u16;

/// The number of hash slots.
pub const SLOT_COUNT: u32 = 16_384;

const CRC16: crc::Crc<u16> = crc::Crc::<u16>::new(&crc::CRC_16_XMODEM);

/// Entry `[n][byte]` is the checksum of `byte` followed by `n` zero bytes.
static CRC16_TABLES: [[u16; 256]; 4] = {
    let (mut tables, mut index) = ([[0; 256]; 4], 0);
    while index < 4 * 256 {
        let input = [index as u8, 0, 0, 0];
        tables[index / 256][index % 256] = CRC16.checksum(input.split_at(index / 256 + 1).0);
        index += 1;
    }
    tables
};

/// Takes four bytes per step, whose table lookups do not depend on each other.
#[inline]
pub(crate) fn compute_crc16(bytes: &[u8]) -> u16 {
    let look_up = |zero_count: usize, byte: u8| CRC16_TABLES[zero_count][usize::from(byte)];
    let (words, rest) = bytes.as_chunks();
    let checksum = words.iter().fold(0_u16, |checksum, &[first, second, third, fourth]| {
        let [high, low] = checksum.to_be_bytes();
        look_up(1, third) ^ look_up(0, fourth) ^ look_up(3, first ^ high) ^ look_up(2, second ^ low)
    });
    rest.iter().fold(checksum, |checksum, &byte| checksum << 8 ^ look_up(0, byte ^ (checksum >> 8) as u8))
}

/// Returns the hash tag of `key`, or the whole key if it has no non-empty tag.
#[inline]
pub fn get_hash_key(key: &[u8]) -> &[u8] {
    let Some(open_index) = key.iter().position(|&byte| byte == b'{') else { return key };
    let rest = &key[open_index + 1..];
    match rest.iter().position(|&byte| byte == b'}') {
        Some(length) if length > 0 => &rest[..length],
        _ => key,
    }
}

/// Returns the slot of `key`.
#[inline]
pub fn compute_slot(key: &[u8]) -> Slot {
    compute_crc16(get_hash_key(key)) % SLOT_COUNT as u16
}

/// Appends a colon and the lowest number that moves `key` to `slot`, unless `key` has a hash tag.
pub fn append_slot_suffix(key: &mut Vec<u8>, slot: Slot) {
    if get_hash_key(key).len() < key.len() {
        return;
    }
    key.push(b':');
    let mut prefix_digest = CRC16.digest();
    prefix_digest.update(key);
    let has_slot = |suffix: &String| {
        let mut digest = prefix_digest.clone();
        digest.update(suffix.as_bytes());
        digest.finalize() % SLOT_COUNT as u16 == slot
    };
    let suffix = (0..u32::MAX).map(|number| number.to_string()).find(has_slot);
    key.extend(suffix.expect("the numbers cover all slots").bytes());
}

/// Returns the partition that owns `slot`.
#[inline]
pub fn get_partition(slot: Slot, partition_count: u32) -> PartitionId {
    PartitionId(u32::from(slot) * partition_count / SLOT_COUNT)
}

/// Returns the slots that `partition` owns.
pub fn get_slot_range(partition: PartitionId, partition_count: u32) -> Range<Slot> {
    let get_first_slot = |index: u32| (index * SLOT_COUNT).div_ceil(partition_count) as Slot;
    get_first_slot(partition.0)..get_first_slot(partition.0 + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sliced_checksum_matches_the_reference() {
        let bytes: Vec<u8> = (0..300_u32).map(|index| (index * 131 + index / 7) as u8).collect();
        for length in 0..bytes.len() {
            assert_eq!(compute_crc16(&bytes[length..]), CRC16.checksum(&bytes[length..]));
        }
    }

    #[test]
    fn slots_match_redis_cluster() {
        assert_eq!(compute_slot(b"123456789"), 0x31c3);
        assert_eq!(compute_slot(b"{user:7}:inbox"), compute_slot(b"user:7"));
        assert_eq!(get_hash_key(b"a{}{b}"), b"a{}{b}");
        assert_eq!(get_hash_key(b"a{{b}}"), b"{b");
    }

    #[test]
    fn slot_ranges_agree_with_partitions() {
        for partition_count in [1, 3, 100, 2048, SLOT_COUNT] {
            for slot in 0..SLOT_COUNT as Slot {
                let partition = get_partition(slot, partition_count);
                assert!(get_slot_range(partition, partition_count).contains(&slot));
            }
        }
    }
}
