//! What the comparison with Valkey does not reach: long streams, automatic ids, costs and the change feed.

use rushkv_commands::changes::decode_operations;

use crate::partition::Partition;

fn create_stream(length: u64) -> Partition {
    let mut partition = Partition::default();
    (1..=length).for_each(|id| drop(partition.run_line(&format!("XADD s {id} f v"))));
    partition
}

#[test]
fn automatic_id_never_goes_back_with_the_clock() {
    let mut partition = Partition::default();
    for (now, expected) in [(5, "5-0"), (5, "5-1"), (3, "5-2"), (7, "7-0")] {
        partition.now = now;
        assert_eq!(partition.run_line("XADD s MAXLEN 0 * f v"), format!("$3 {expected}"));
    }
}

#[test]
fn commands_read_only_the_entries_that_they_return_or_delete() {
    let mut partition = create_stream(20_000);
    for (line, max_read_count) in [
        ("XADD s 20001 f v", 0),
        ("XRANGE s 10000 + COUNT 20", 20),
        ("XREVRANGE s + - COUNT 20", 20),
        ("XGROUP CREATE s g 5000", 0),
        ("XREADGROUP GROUP g c COUNT 20 STREAMS s >", 21),
        ("XACK s g 5001", 3),
        ("XADD s MAXLEN ~ 10 20002 f v", 501),
        ("XTRIM s MAXLEN 10", 60),
    ] {
        assert!(!partition.run_line(line).starts_with('-'), "{line}");
        assert!(partition.read_count.get() <= max_read_count, "{line} read {}", partition.read_count.get());
    }
    // The last trim has rewritten the remaining elements.
    partition.check_script(&[
        ("XLEN s", ":10"),
        ("XRANGE s - + COUNT 1", "*1 *2 $7 19993-0 *2 $1 f $1 v"),
        ("XPENDING s g", "*4 :19 $6 5002-0 $6 5020-0 *1 *2 $1 c $2 19"),
    ]);
}

#[test]
fn approximate_trim_ends_at_a_hundredth_entry() {
    create_stream(1_000).check_script(&[
        ("XTRIM s MAXLEN ~ 950", ":0"),
        ("XTRIM s MAXLEN 950", ":50"),
        ("XTRIM s MINID ~ 250", ":150"),
        ("XTRIM s MAXLEN ~ 0 LIMIT 150", ":100"),
        ("XTRIM s MAXLEN ~ 0", ":700"),
    ]);
}

#[test]
fn change_feed_has_entries_groups_and_deadlines() {
    let mut partition = create_stream(1);
    partition.run_line("XGROUP CREATE s g 0");
    let lines = ["XADD s MAXLEN 1 2 f v", "XREADGROUP GROUP g c STREAMS s >", "HSETEX h PXAT 9 FIELDS 1 f v"];
    partition.run_lines(&lines, &[]);
    let expected = serde_json::json!([
        {
            "op": "update", "key": "h", "expires_at_ms": null, "type": "hash", "length": 1, "is_replaced": false,
            "written": [["f", "v"]], "removed": [], "deadlines": [["f", 9]],
        },
        {
            "op": "update", "key": "s", "expires_at_ms": null, "type": "stream", "length": 1, "is_replaced": false,
            "written": [["2-0", ["f", "v"]]], "removed": ["1-0"], "last_id": "2-0",
            "groups": [
                {"group": "g", "change": "position", "last_id": "2-0"},
                {"group": "g", "change": "consumer", "consumer": "c"},
                {"group": "g", "change": "pending", "id": "2-0", "consumer": "c", "delivery_count": 1},
            ],
        },
    ]);
    let operations = decode_operations(false, partition.mutations.as_bytes()).unwrap();
    assert_eq!(serde_json::to_value(operations).unwrap(), expected);
}
