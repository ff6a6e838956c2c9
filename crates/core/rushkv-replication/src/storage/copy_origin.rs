//! Whether a replica has only repeated the data of another.

use rushkv_types::extension::{Extension, Extensions};
use rushkv_types::frame::{append_value, take_value};
use rushkv_types::{EntryId, StoreId, Version};
use serde::{Deserialize, Serialize};

/// The extension of a replica that has come from a snapshot, and has not agreed with two other members since. It repeats
/// any error of its source, so it is no vote for that source.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct UnverifiedCopy {
    /// The sender of the snapshot. It is recorded from feature version 2 on.
    pub source: Option<StoreId>,
}

impl UnverifiedCopy {
    /// Returns the payload of the log record that installs the snapshot. It is empty without a source.
    pub fn encode_payload(self) -> Vec<u8> {
        let mut payload = Vec::new();
        self.source.inspect(|source| append_value(&mut payload, source));
        payload
    }

    pub fn decode_payload(mut payload: &[u8]) -> Self {
        Self { source: take_value(&mut payload).ok() }
    }
}

impl Extension for UnverifiedCopy {
    const TAG: &'static str = "unverified-copy";
}

/// Updates the `extensions` of a replica that starts from a snapshot at `applied`, or from nothing.
pub(crate) fn record_origin(extensions: &mut Extensions, applied: EntryId, origin: UnverifiedCopy) {
    match applied.version {
        Version::NONE => extensions.remove::<UnverifiedCopy>(),
        _ => extensions.set(&origin),
    }
}
