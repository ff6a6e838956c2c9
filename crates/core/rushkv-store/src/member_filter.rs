//! The engine keys that a filter of the engine should know one by one.
//!
//! A write looks up each member that it adds. A large collection has a part in most sorted runs, so a filter of objects leaves one
//! read of the device per run. See `journal/member-filters.md`.

use rushkv_commands::{Header, ObjectType};

use crate::layout;

/// See [`crate::StoreSettings::whole_load_elements`].
pub(crate) const DEFAULT_WHOLE_LOAD_ELEMENTS: usize = 256;
/// The first byte of the element that has a field or a member.
const MEMBER_TAG: u8 = 0;

/// Returns whether the elements of `header` are fields or members, which are ordered by a hash.
pub(crate) fn has_members(header: Header<'_>) -> bool {
    matches!(header.object_type, ObjectType::Hash | ObjectType::Set | ObjectType::SortedSet)
}

/// Returns whether `engine_key` has the form of the key of a member. Stored filters depend on this result for every key.
#[inline]
pub fn is_member_key(engine_key: &[u8]) -> bool {
    matches!(layout::split_name(engine_key), Some((_, [layout::ELEMENT_TAG, MEMBER_TAG, ..])))
}

/// Returns whether the members that follow an entry are loaded one by one, or `None` unless the entry is a header.
#[inline]
pub fn has_separate_members(engine_key: &[u8], value: &[u8]) -> Option<bool> {
    let header = is_header_key(engine_key).then(|| Header::decode_from(value))?.ok()?;
    Some(has_members(header) && header.get_element_count() > DEFAULT_WHOLE_LOAD_ELEMENTS as u64)
}

/// Returns whether `engine_key` has the form of the key of a header.
#[inline]
pub fn is_header_key(engine_key: &[u8]) -> bool {
    matches!(layout::split_name(engine_key), Some((_, [])))
}
