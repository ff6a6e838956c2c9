//! The format of a payload that is logged as several consecutive entries.
//!
//! Each entry is a tag followed by a part of the payload. The write takes effect with the last one, and any other
//! entry before that abandons it. A checkpoint never ends inside the sequence; see
//! [`rushkv_types::storage::is_continued_payload`].

use std::borrow::Cow;

use rushkv_types::storage::{MIN_CONTINUED_TAG, StorageResult};

use crate::layout::build_corruption;

const LAST_TAG: u8 = MIN_CONTINUED_TAG - 1;
const MIDDLE_TAG: u8 = MIN_CONTINUED_TAG;
const FIRST_TAG: u8 = MIN_CONTINUED_TAG + 1;

/// Returns fragment `index` of `payload`, which is divided into `fragment_count` fragments, at least two.
pub(crate) fn encode_fragment(payload: &[u8], index: usize, fragment_count: usize) -> Vec<u8> {
    let tag = match index {
        0 => FIRST_TAG,
        _ if index + 1 < fragment_count => MIDDLE_TAG,
        _ => LAST_TAG,
    };
    let [start, end] = [index, index + 1].map(|index| payload.len() * index / fragment_count);
    [&[tag], &payload[start..end]].concat()
}

/// Turns consecutive log entries into whole payloads.
#[derive(Clone, Default)]
pub struct FragmentJoiner {
    joined: Option<Vec<u8>>,
}

impl FragmentJoiner {
    /// Takes the next entry, and returns the payload that takes effect with it, unless that is empty.
    #[inline]
    pub fn push_entry<'a>(&mut self, entry: &'a [u8]) -> StorageResult<Option<Cow<'a, [u8]>>> {
        let Some((&tag @ LAST_TAG.., part)) = entry.split_first() else {
            self.joined = None;
            return Ok((!entry.is_empty()).then_some(Cow::Borrowed(entry)));
        };
        if tag == FIRST_TAG {
            self.joined = Some(Vec::new());
        }
        self.joined
            .as_mut()
            .ok_or_else(|| build_corruption("a sequence of fragments"))?
            .extend_from_slice(part);
        Ok(self.joined.take_if(|_| tag == LAST_TAG).map(Cow::Owned))
    }
}

/// Returns the non-empty payloads that take effect with `entries`.
pub(crate) fn join_fragments<'a>(
    mut entries: impl Iterator<Item = &'a [u8]> + Clone,
) -> StorageResult<Vec<Cow<'a, [u8]>>> {
    let (mut joiner, mut payloads) = (FragmentJoiner::default(), Vec::with_capacity(entries.size_hint().0));
    while let Some(entry) = entries.next() {
        payloads.extend(joiner.push_entry(entry)?);
        if let (Some(&FIRST_TAG), Some(joined)) = (entry.first(), &mut joiner.joined) {
            let is_later_part = |entry: &&[u8]| matches!(entry.first(), Some(&(MIDDLE_TAG | LAST_TAG)));
            joined.reserve_exact(entries.clone().take_while(is_later_part).map(<[u8]>::len).sum());
        }
    }
    Ok(payloads)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_fragment_or_any_whole_entry_abandons_an_incomplete_sequence() {
        let abandoned = encode_fragment(b"abandoned", 0, 2);
        let [first, last] = [0, 1].map(|index| encode_fragment(b"complete", index, 2));
        let join_entries =
            |entries: &[&[u8]]| join_fragments(entries.iter().copied()).map(|payloads| payloads.concat());
        assert_eq!(join_entries(&[&abandoned, &first, &last]).unwrap(), b"complete");
        assert_eq!(join_entries(&[&abandoned, b"", &first, &last]).unwrap(), b"complete");
        assert!(join_entries(&[&first, b"", &last]).is_err());
    }
}
