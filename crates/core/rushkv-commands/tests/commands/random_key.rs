//! `RANDOMKEY` over a model of the key scan.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::{Break, Continue};

use rushkv_commands::RandomKeySearch;
use rushkv_types::{Random, compute_slot};

/// Returns the distinct results of 5,000 searches among `names`. A page ends after 32 keys or with its partition.
pub fn collect_choices(names: &[String]) -> BTreeSet<Option<Vec<u8>>> {
    const PARTITION_POSITIONS: u64 = 1 << 42;
    let mut random = Random::new(0);
    let compute_position =
        |name: &String| u64::from(compute_slot(name.as_bytes())) << 32 | random.draw_below(1 << 32);
    let keys: BTreeMap<_, _> =
        names.iter().map(compute_position).zip(names.iter().map(String::as_bytes)).collect();
    let search_key = |seed| {
        let (mut search, mut cursor) = RandomKeySearch::start(seed);
        loop {
            let end = (cursor + 1).next_multiple_of(PARTITION_POSITIONS);
            let page: Vec<_> = keys.range(cursor..end).take(32).map(|(_, &key)| key).collect();
            let next_cursor =
                keys.range(cursor..end).nth(32).map_or(end % (1 << 46), |(&position, _)| position);
            match search.add_page(&page, next_cursor) {
                Continue(next_cursor) => cursor = next_cursor,
                Break(key) => return key,
            }
        }
    };
    (0..5000).map(search_key).collect()
}

#[test]
fn search_reaches_nearly_every_key_and_finds_none_only_if_there_is_none() {
    assert_eq!(collect_choices(&[]), [None].into());
    assert_eq!(collect_choices(&["key".into()]), [Some(b"key".to_vec())].into());
    for prefix in ["", "{tag}"] {
        let choices = collect_choices(&(0..300).map(|index| format!("{prefix}{index}")).collect::<Vec<_>>());
        assert!(
            choices.len() > 270 && !choices.contains(&None),
            "{} keys with prefix '{prefix}'",
            choices.len()
        );
    }
}
