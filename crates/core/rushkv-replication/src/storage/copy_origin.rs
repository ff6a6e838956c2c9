//! Whether a replica has only repeated the data of another.

use rushkv_types::extension::{Extension, Extensions};
use rushkv_types::{EntryId, Version};
use serde::{Deserialize, Serialize};

/// The extension of a replica that has come from a snapshot, and has not agreed with two other members since. It repeats
/// any error of its source, so it is no vote for that source.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnverifiedCopy;

impl Extension for UnverifiedCopy {
    const TAG: &'static str = "unverified-copy";
}

/// Updates the `extensions` of a replica that starts from a snapshot at `applied`, or from nothing.
pub(crate) fn record_origin(extensions: &mut Extensions, applied: EntryId) {
    match applied.version {
        Version::NONE => extensions.remove::<UnverifiedCopy>(),
        _ => extensions.set(&UnverifiedCopy),
    }
}
