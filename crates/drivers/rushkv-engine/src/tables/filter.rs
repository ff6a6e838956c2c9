//! RocksDB's cache-local Bloom filter.

use rushkv_types::prefetch_value;
use rushkv_types::storage::OBJECT_PREFIX_BYTES;

const LINE_BYTES: usize = 64;
/// A filter has one entry per object, not per element. With 16 bits each, one query in 1,300 is a false positive.
const BYTES_PER_OBJECT: usize = 2;
const PROBE_COUNT: u8 = 9;
const _: () =
    assert!(OBJECT_PREFIX_BYTES > 16 && OBJECT_PREFIX_BYTES <= 32, "`PrefixHash` covers only these lengths");

/// The hash under which filters store the prefix of an object. RocksDB has frozen it as a preview of XXH3, which no
/// crate implements.
#[derive(Clone, Copy)]
pub(super) struct PrefixHash(u64);

impl PrefixHash {
    pub fn new(key: &[u8]) -> Self {
        let mix_bytes = |offset: usize, secret: u128| {
            let bytes = key[offset..].first_chunk().expect("the key starts with an object prefix");
            let input = u128::from_le_bytes(*bytes) ^ secret.swap_bytes();
            let product = u128::from(input as u64) * (input >> 64);
            product as u64 ^ (product >> 64) as u64
        };
        let sum = (OBJECT_PREFIX_BYTES as u64)
            .wrapping_mul(0x9e37_79b1_85eb_ca87)
            .wrapping_add(mix_bytes(0, 0xb8fe_6c39_23a4_4bbe_7c01_812c_f721_ad1c))
            .wrapping_add(mix_bytes(OBJECT_PREFIX_BYTES - 16, 0xded4_6de9_8390_97db_7240_a4a4_b7b3_671f));
        let hash = (sum ^ sum >> 37).wrapping_mul(0x1656_67b1_9e37_79f9);
        Self(hash ^ hash >> 32)
    }

    fn get_line_index(self, line_count: usize) -> usize {
        ((u64::from(self.0 as u32) * line_count as u64) >> 32) as usize
    }

    /// Iterates over the bits of the prefix within its line.
    fn iter_bit_indexes(self, probe_count: u8) -> impl Iterator<Item = usize> {
        let probes =
            std::iter::successors(Some((self.0 >> 32) as u32), |probe| Some(probe.wrapping_mul(0x9e37_79b9)));
        probes.take(probe_count.into()).map(|probe| probe as usize >> 23)
    }
}

/// Returns the block of a filter that contains `hashes`.
pub(super) fn encode_filter(hashes: &[PrefixHash]) -> Vec<u8> {
    let line_count = (hashes.len() * BYTES_PER_OBJECT).div_ceil(LINE_BYTES).max(1);
    let mut block = vec![0; line_count * LINE_BYTES + 5];
    let (lines, trailer) = block.as_chunks_mut::<LINE_BYTES>();
    trailer.copy_from_slice(&[0xff, 0, PROBE_COUNT, 0, 0]);
    for hash in hashes {
        let line = &mut lines[hash.get_line_index(line_count)];
        hash.iter_bit_indexes(PROBE_COUNT).for_each(|bit_index| line[bit_index / 8] |= 1 << (bit_index % 8));
    }
    block
}

/// The bits among which one prefix sets its own.
#[derive(Clone)]
#[repr(align(64))]
struct Line([u8; LINE_BYTES]);

/// One filter, or one partition of it. Without lines, it matches every prefix.
#[derive(Clone, Default)]
pub(super) struct Filter {
    lines: Vec<Line>,
    probe_count: u8,
}

impl Filter {
    /// A `block` of any other kind of filter matches every prefix.
    pub fn decode_block(block: &[u8]) -> Self {
        match block.as_chunks() {
            (lines @ [_, ..], &[0xff, 0, probe_count @ 1..=30, 0, 0]) => {
                Self { lines: lines.iter().copied().map(Line).collect(), probe_count }
            }
            _ => Self::default(),
        }
    }

    fn get_line(&self, hash: PrefixHash) -> Option<&Line> {
        self.lines.get(hash.get_line_index(self.lines.len()))
    }

    pub fn prefetch_line(&self, hash: PrefixHash) {
        self.get_line(hash).into_iter().for_each(prefetch_value);
    }

    pub fn may_contain(&self, hash: PrefixHash) -> bool {
        let Some(Line(bits)) = self.get_line(hash) else { return true };
        let mut bit_indexes = hash.iter_bit_indexes(self.probe_count);
        bit_indexes.all(|bit_index| bits[bit_index / 8] >> (bit_index % 8) & 1 == 1)
    }

    pub fn get_byte_count(&self) -> usize {
        self.lines.len() * LINE_BYTES
    }
}
