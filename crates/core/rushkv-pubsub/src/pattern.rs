//! Pattern matching whose work is bounded, because it runs on the event loop.

use rushkv_commands::match_glob;

/// Returns whether `*` is the only special byte in `pattern`.
fn has_only_stars(pattern: &[u8]) -> bool {
    memchr::memchr3(b'?', b'[', b'\\', pattern).is_none()
}

/// Returns the result of [`match_glob`], in linear time unless [`estimate_backtracking_steps`] is positive.
pub(crate) fn match_pattern(pattern: &[u8], text: &[u8]) -> bool {
    if !has_only_stars(pattern) {
        return match_glob(pattern, text);
    }
    let mut parts = pattern.split(|&byte| byte == b'*');
    let (prefix, Some(suffix)) = (parts.next().unwrap_or_default(), parts.next_back()) else {
        return pattern == text;
    };
    let middle = text.strip_prefix(prefix).and_then(|rest| rest.strip_suffix(suffix));
    let skip_part =
        |rest: &[u8], part: &[u8]| Some(rest.len() - memchr::memmem::find(rest, part)? - part.len());
    middle.is_some_and(|middle| {
        let mut parts = parts.filter(|part| !part.is_empty());
        parts
            .try_fold(middle.len(), |rest_bytes, part| skip_part(&middle[middle.len() - rest_bytes..], part))
            .is_some()
    })
}

/// Returns an upper bound of the comparisons that [`match_pattern`] repeats for a text of `text_bytes`.
pub(crate) fn estimate_backtracking_steps(pattern: &[u8], text_bytes: usize) -> usize {
    let first_star = memchr::memchr(b'*', pattern).filter(|_| !has_only_stars(pattern));
    first_star.map_or(0, |index| (pattern.len() - index - 1) * text_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topic::TopicTable;
    use crate::{Query, Registry, Topic, TopicKind};

    #[test]
    fn patterns_of_stars_match_like_a_glob() {
        let list_names = |alphabet: &'static [u8]| {
            let build_name = move |length, number: usize| -> Vec<u8> {
                (0..length)
                    .map(|index| alphabet[number / alphabet.len().pow(index) % alphabet.len()])
                    .collect()
            };
            (0..=6).flat_map(move |length| {
                (0..alphabet.len().pow(length)).map(move |number| build_name(length, number))
            })
        };
        for pattern in list_names(b"ab*") {
            for text in list_names(b"ab") {
                assert_eq!(
                    match_pattern(&pattern, &text),
                    match_glob(&pattern, &text),
                    "{pattern:?}, {text:?}"
                );
            }
        }
    }

    #[test]
    fn patterns_that_backtrack_are_limited_in_a_registry_and_a_listing() {
        let create_topic = |kind, name: String| Topic { kind, name: name.as_bytes().into() };
        let slow_pattern = format!("*{}b", "?".repeat(1000));
        let counts =
            (0..100).map(|index| (create_topic(TopicKind::Pattern, format!("{slow_pattern}{index}")), 1));
        let refused_indexes = Registry::default().update_link(1, Default::default(), counts, 64 << 20);
        assert_eq!(refused_indexes, Vec::from_iter(32..100));
        let mut table = TopicTable::<()>::default();
        for index in 0..100 {
            table.update_value(&create_topic(TopicKind::Channel, format!("{index:02000}")), |()| true);
        }
        let query = Query::ListChannels(TopicKind::Channel, Some(slow_pattern.as_bytes().into()));
        assert!(query.search_table(&table, |_, ()| 1).unwrap_err().contains("pattern"));
    }
}
