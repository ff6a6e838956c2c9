//! The encryption of the scan cursors of users with key prefixes.

use std::fmt;

use sha2::{Digest, Sha256};

const FEISTEL_ROUND_COUNT: u8 = 8;

/// The key of those cursors. It depends on no user, so a cursor survives a change of credentials.
#[derive(Clone)]
pub struct CursorKey([u8; 32]);

impl CursorKey {
    /// Derives the key from `secret`, which every server must know and no user may.
    pub fn new(secret: &[u8]) -> Self {
        Self(Sha256::new().chain_update("rushkv scan cursor").chain_update(secret).finalize().into())
    }

    /// Permutes the low 32 bits of a scan's `position`.
    /// The slot stays, and so does the start of a slot, because the proxy builds those cursors.
    pub(crate) fn encrypt_position(&self, position: u64) -> u64 {
        self.run_feistel_rounds(position, 0..FEISTEL_ROUND_COUNT) ^ self.compute_position_offset(position)
    }

    /// Reverses [`Self::encrypt_position`].
    pub(crate) fn decrypt_position(&self, cursor: u64) -> u64 {
        self.run_feistel_rounds(cursor ^ self.compute_position_offset(cursor), (0..FEISTEL_ROUND_COUNT).rev())
    }

    fn compute_position_offset(&self, position: u64) -> u64 {
        self.run_feistel_rounds(position >> 32 << 32, 0..FEISTEL_ROUND_COUNT) % (1 << 32)
    }

    /// Each round changes one 16-bit half by a hash of all other bits, and is its own inverse.
    fn run_feistel_rounds(&self, position: u64, rounds: impl Iterator<Item = u8>) -> u64 {
        rounds.fold(position, |position, round| {
            let shift = 16 * u32::from(round % 2);
            let other_bits = position & !(0xffff << shift);
            let digest = Sha256::new()
                .chain_update(self.0)
                .chain_update([round])
                .chain_update(other_bits.to_le_bytes())
                .finalize();
            position ^ u64::from(u16::from_le_bytes([digest[0], digest[1]])) << shift
        })
    }
}

impl fmt::Debug for CursorKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CursorKey(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encrypted_position_keeps_only_its_slot() {
        let [first, second] = [1, 2].map(|secret| CursorKey::new(&[secret]));
        for position in [1, 7 << 32 | 0x1234_5678, (1 << 46) - 1] {
            let cursor = first.encrypt_position(position);
            assert!(cursor != position && cursor != second.encrypt_position(position));
            assert_eq!((cursor >> 32, first.decrypt_position(cursor)), (position >> 32, position));
        }
        assert_eq!([0, 7 << 32].map(|position| first.encrypt_position(position)), [0, 7 << 32]);
    }

    #[test]
    #[should_panic(expected = "the scan skips keys")]
    fn known_issue_plain_cursor_of_release_0_2_continues_at_a_later_position() {
        for position in (1..100).map(|hash| 7 << 32 | hash << 24) {
            assert!(CursorKey::new(&[1]).decrypt_position(position) <= position, "the scan skips keys");
        }
    }
}
