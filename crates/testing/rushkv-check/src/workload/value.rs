//! Self-validating values.
//!
//! A value is a stamp followed by pseudo-random filler. The filler is seeded by the value's owner (service,
//! key and field), its length and its stamp, so a reader recomputes it to detect a wrong owner, a truncation
//! or a changed byte. Every byte is printable and carries six bits. The stamp of a sorted-set member is its
//! score, most significant digit first. Values shorter than 18 bytes give half of their length to the stamp.

use rushkv_types::Random;

use crate::wire::write_header;

/// The length of a full stamp: 54 bits, enough for any score that a double represents exactly.
pub(super) const STAMP_BYTES: usize = 9;

/// Identifies the key or field that a value belongs to.
#[derive(Clone, Copy, Debug)]
pub(super) struct Owner(pub u64);

impl Owner {
    #[inline]
    pub(super) fn new(service_name: &str, key_index: u64, field_index: u32) -> Self {
        let seed = Random::new(key_index).draw_u64() ^ u64::from(field_index);
        Self(xxhash_rust::xxh3::xxh3_64_with_seed(service_name.as_bytes(), seed))
    }

    /// Returns the generator of the filler for `length` and `stamp`.
    #[inline]
    fn create_filler(self, length: usize, stamp: u64) -> Random {
        Random::new(Random::new(self.0 ^ stamp).draw_u64() ^ length as u64)
    }
}

/// Says how a value divides into stamp and filler.
#[derive(Clone, Copy, Debug)]
pub(super) enum Layout {
    Value,
    Member,
}

impl Layout {
    #[inline]
    fn get_stamp_length(self, length: usize) -> usize {
        match self {
            Self::Value => STAMP_BYTES.min(length / 2),
            Self::Member => STAMP_BYTES.min(length),
        }
    }
}

#[inline]
fn draw_filler_word(filler: &mut Random) -> [u8; 8] {
    ((filler.draw_u64() & 0x3f3f_3f3f_3f3f_3f3f) + 0x3030_3030_3030_3030).to_le_bytes()
}

/// Appends a value of `length` bytes as a bulk string. Only the bits of `stamp` that fit are kept.
#[inline]
pub(super) fn write_value(output: &mut Vec<u8>, layout: Layout, owner: Owner, length: usize, stamp: u64) {
    write_header(output, b'$', length);
    let stamp_length = layout.get_stamp_length(length);
    let stamp = stamp & ((1 << (6 * stamp_length)) - 1);
    let end_index = output.len() + length;
    output.reserve(length + 8);
    output.extend((0..stamp_length).rev().map(|digit| b'0' + ((stamp >> (6 * digit)) & 63) as u8));
    let mut filler = owner.create_filler(length, stamp);
    while output.len() < end_index {
        output.extend_from_slice(&draw_filler_word(&mut filler));
    }
    output.truncate(end_index);
    output.extend_from_slice(b"\r\n");
}

/// Returns the stamp of `value`, or `None` if [`write_value`] cannot have produced it for `owner`.
#[inline]
pub(super) fn verify_value(value: &[u8], layout: Layout, owner: Owner) -> Option<u64> {
    let (digits, rest) = value.split_at(layout.get_stamp_length(value.len()));
    let stamp = digits.iter().try_fold(0u64, |stamp, byte| {
        let digit = byte.wrapping_sub(b'0');
        (digit < 64).then_some(stamp << 6 | u64::from(digit))
    })?;
    let mut filler = owner.create_filler(value.len(), stamp);
    let (words, tail) = rest.as_chunks::<8>();
    let is_intact = words.iter().all(|word| *word == draw_filler_word(&mut filler))
        && draw_filler_word(&mut filler).iter().zip(tail).all(|(expected, actual)| expected == actual);
    is_intact.then_some(stamp)
}
