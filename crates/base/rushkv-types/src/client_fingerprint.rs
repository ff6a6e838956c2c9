//! The names by which the connections of different clients can be told apart.

use serde::{Deserialize, Serialize};

use crate::slot::compute_crc16;

/// The hashes of a connection's names. An unknown name has hash 0 and matches every name, so a collision only adds a match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientFingerprint {
    library_hash: u16,
    user_hash: u16,
    name_hash: u16,
}

impl ClientFingerprint {
    /// Sets the library, without the suffix in parentheses that a framework may add to only one of its connections.
    /// Only the first name counts, because a reconnect does not repeat a later one from the application.
    pub fn set_library_name(&mut self, name: &[u8]) {
        if self.library_hash == 0 {
            self.library_hash = compute_crc16(name.split(|&byte| byte == b'(').next().unwrap_or_default());
        }
    }

    /// Sets the authenticated user.
    pub fn set_user_name(&mut self, name: &[u8]) {
        self.user_hash = compute_crc16(name);
    }

    /// Sets the name from `CLIENT SETNAME`.
    pub fn set_client_name(&mut self, name: &[u8]) {
        self.name_hash = compute_crc16(name);
    }

    /// Returns a fingerprint with only the library, which no reconnect changes.
    pub fn extract_library(self) -> Self {
        Self { library_hash: self.library_hash, ..Self::default() }
    }

    /// Returns whether all names that both fingerprints know are equal.
    pub fn matches_client(self, other: Self) -> bool {
        std::iter::zip(self.get_hashes(), other.get_hashes())
            .all(|(first, second)| first == second || first == 0 || second == 0)
    }

    /// Returns the argument for `RKV.PARTITION N WATCHES`.
    pub fn encode_integer(self) -> i64 {
        self.get_hashes().into_iter().fold(0, |value, hash| value << 16 | i64::from(hash))
    }

    /// Reverses [`Self::encode_integer`].
    pub fn decode_integer(value: i64) -> Self {
        Self { library_hash: (value >> 32) as u16, user_hash: (value >> 16) as u16, name_hash: value as u16 }
    }

    fn get_hashes(self) -> [u16; 3] {
        [self.library_hash, self.user_hash, self.name_hash]
    }
}
