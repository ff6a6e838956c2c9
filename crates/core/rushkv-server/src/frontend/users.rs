//! Users, their password hashes and their permissions.
//!
//! Passwords are verified on the event loop, so the hash is one round of salted SHA-256 rather than a slow
//! key derivation function. That is sufficient for generated passwords, which have at least 128 bits of
//! entropy, and insufficient for passwords chosen by a person.

use std::fmt;
use std::num::NonZero;
use std::str::FromStr;

use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::frame::append_value;
use rushkv_types::server_details::UsersDigest;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use crate::Server;
use crate::frontend::connection::Identity;

/// The length of a password salt.
pub const SALT_BYTES: usize = 16;

const HASH_SCHEME: &str = "sha256";

/// What a user may do. Each role includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum UserRole {
    /// Commands that change no data.
    ReadOnly,
    /// All commands on keys.
    ReadWrite,
    /// Also FLUSHALL, administrative requests, and diagnostics that reveal other connections' keys.
    Admin,
}

/// One entry of the credentials file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    /// The name given to AUTH.
    pub name: String,
    /// The salted hash of the password.
    pub password_hash: PasswordHash,
    /// If not empty, the user can access only keys that start with one of these prefixes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_prefixes: Vec<String>,
    /// The most commands that each server starts per second for the user.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_commands_per_second: Option<NonZero<u64>>,
    /// The most bytes of requests and replies that each server transfers per second for the user.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_bytes_per_second: Option<NonZero<u64>>,
    /// The role. This required field is written last, so that a truncated entry is invalid rather than unrestricted.
    pub role: UserRole,
}

impl User {
    /// Returns whether `other` differs at most in its limits.
    fn has_same_access(&self, other: &Self) -> bool {
        let Self {
            name,
            password_hash,
            key_prefixes,
            role,
            max_commands_per_second: _,
            max_bytes_per_second: _,
        } = self;
        (name, password_hash, key_prefixes, role)
            == (&other.name, &other.password_hash, &other.key_prefixes, &other.role)
    }

    /// Returns whether `key_prefixes` permits access to `key`.
    pub fn can_access_key(&self, key: &[u8]) -> bool {
        rushkv_commands::is_key_permitted(&self.key_prefixes, key)
    }
}

/// A salted password hash. Its text form is `sha256:SALT:DIGEST`, in hexadecimal.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PasswordHash {
    salt: [u8; SALT_BYTES],
    digest: [u8; 32],
}

/// The text form of a [`PasswordHash`] is malformed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("password_hash must have the form sha256:SALT:DIGEST, with 32 and 64 hexadecimal digits")]
pub struct InvalidPasswordHash;

impl PasswordHash {
    /// Hashes `password`. The caller draws `salt` from the operating system's random source.
    pub fn new(password: &[u8], salt: [u8; SALT_BYTES]) -> Self {
        Self { salt, digest: Sha256::new().chain_update(salt).chain_update(password).finalize().into() }
    }

    /// Returns whether `password` has this hash. The comparison takes constant time.
    pub fn verify_password(&self, password: &[u8]) -> bool {
        Self::new(password, self.salt).digest.ct_eq(&self.digest).into()
    }
}

impl fmt::Debug for PasswordHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PasswordHash(..)")
    }
}

impl From<PasswordHash> for String {
    fn from(hash: PasswordHash) -> Self {
        format!("{HASH_SCHEME}:{}:{}", hex::encode(hash.salt), hex::encode(hash.digest))
    }
}

impl FromStr for PasswordHash {
    type Err = InvalidPasswordHash;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let [HASH_SCHEME, salt, digest] = text.split(':').collect::<Vec<_>>()[..] else {
            return Err(InvalidPasswordHash);
        };
        let mut hash = Self { salt: [0; SALT_BYTES], digest: [0; 32] };
        hex::decode_to_slice(salt, &mut hash.salt).map_err(|_| InvalidPasswordHash)?;
        hex::decode_to_slice(digest, &mut hash.digest).map_err(|_| InvalidPasswordHash)?;
        Ok(hash)
    }
}

impl TryFrom<String> for PasswordHash {
    type Error = InvalidPasswordHash;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

/// Returns the index in `users` of the user with `name` and `password`. An unknown name costs the same
/// hash computation as a known one, so the response time does not reveal which names exist.
pub(crate) fn authenticate_user(users: &[User], name: &[u8], password: &[u8]) -> Option<usize> {
    let user_index = users.iter().position(|user| user.name.as_bytes() == name);
    let is_verified = users.get(user_index.unwrap_or(0))?.password_hash.verify_password(password);
    user_index.filter(|_| is_verified)
}

/// Returns a hash of the names, passwords and permissions of `users` in any order, unless there are none.
pub(crate) fn compute_users_digest(users: &[User]) -> Option<UsersDigest> {
    let hash_user = |User { name, password_hash, key_prefixes, role, .. }: &User| {
        let mut bytes = Vec::new();
        append_value(&mut bytes, &(name, password_hash, key_prefixes, role));
        u64::from_le_bytes(*Sha256::digest(bytes).first_chunk().expect("a digest has 32 bytes"))
    };
    users.iter().map(hash_user).reduce(u64::wrapping_add).map(UsersDigest)
}

impl Server {
    /// Returns whether the connection `id` receives data by the permissions that it had earlier, so that it must keep its user.
    pub(crate) fn has_fixed_user(&self, id: ConnectionId) -> bool {
        self.feeds.has_consumer(id)
            || self.clients.get_connection(id).is_some_and(|connection| connection.is_pubsub_link)
    }

    /// Sets the Unix time in seconds at which the reloaded certificate expires.
    pub fn set_certificate_expiry(&mut self, expiry_s: Option<u64>) {
        self.replicator.set_certificate_expiry(expiry_s);
    }

    /// Replaces the users, of which there must be some before and after. The connections of a user that was removed or
    /// changed are closed, because their queued and waiting requests were checked against the former permissions.
    pub fn replace_users(&mut self, host: &mut dyn Host, users: Vec<User>) {
        assert!(
            !users.is_empty() && !self.settings.users.is_empty(),
            "a reload cannot turn authentication on or off"
        );
        let find_index = |former: &User| users.iter().position(|user| user.has_same_access(former));
        let new_indexes: Vec<_> = self.settings.users.iter().map(find_index).collect();
        let changes =
            self.clients.iter_connections().filter_map(|(id, connection)| match connection.identity {
                Identity::User(index) => Some((id, new_indexes[index])),
                Identity::Unauthenticated | Identity::Unrestricted => None,
            });
        for (id, new_index) in changes.collect::<Vec<_>>() {
            match (new_index, self.clients.modify_connection(id)) {
                (Some(index), Some(connection)) => connection.identity = Identity::User(index),
                _ => self.clients.close_connection(host, id),
            }
        }
        self.clients.scheduler.replace_users(&users);
        self.replicator.set_users_digest(compute_users_digest(&users));
        self.settings.users = users;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_user(name: &str, password: &str, key_prefixes: &[&str]) -> User {
        User {
            name: name.into(),
            password_hash: PasswordHash::new(password.as_bytes(), [name.len() as u8; SALT_BYTES]),
            role: UserRole::ReadWrite,
            max_commands_per_second: None,
            max_bytes_per_second: None,
            key_prefixes: key_prefixes.iter().map(|&prefix| prefix.into()).collect(),
        }
    }

    #[test]
    fn authentication_requires_the_named_users_password() {
        let users = [create_user("inbox", "first", &[]), create_user("sessions", "second", &[])];
        assert_eq!(authenticate_user(&users, b"sessions", b"second"), Some(1));
        assert_eq!(authenticate_user(&users, b"sessions", b"first"), None);
        assert_eq!(authenticate_user(&users, b"unknown", b"first"), None);
        assert_eq!(authenticate_user(&[], b"inbox", b"first"), None);
    }

    #[test]
    fn hash_text_round_trips_and_rejects_malformed_input() {
        let hash = PasswordHash::new(b"secret", [7; SALT_BYTES]);
        let text = String::from(hash.clone());
        assert_eq!(text.parse(), Ok(hash));
        for malformed in ["", "secret", "sha256:00:00", &text.replace("sha256", "md5"), &format!("{text}:0")]
        {
            assert_eq!(malformed.parse::<PasswordHash>(), Err(InvalidPasswordHash), "{malformed}");
        }
    }

    #[test]
    fn key_prefixes_restrict_access() {
        let user = create_user("inbox", "first", &["inbox:", "{user:"]);
        assert!(user.can_access_key(b"{user:7}:inbox"));
        assert!(!user.can_access_key(b"session:7"));
        assert!(create_user("any", "first", &[]).can_access_key(b"session:7"));
    }
}
