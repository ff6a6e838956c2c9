//! Large collections: the elements that commands read, their rounds of loads, scans and samples.

use std::collections::BTreeSet;

use rushkv_resp::parse_reply;

use crate::partition::{Partition, split_words};

/// Returns a partition with the hash `h`, the set `t` and the sorted set `z`, whose member `mN` has score N.
fn create_collections(member_count: usize) -> Partition {
    let mut partition = Partition::default();
    for index in 0..member_count {
        for line in
            [format!("HSET h m{index} v"), format!("SADD t m{index}"), format!("ZADD z {index} m{index}")]
        {
            assert_eq!(partition.run_line(&line), ":1");
        }
    }
    partition
}

#[test]
fn work_near_the_ends_does_not_depend_on_size() {
    let measure_costs = |member_count| {
        let mut partition = create_collections(member_count);
        let trim = format!("ZREMRANGEBYRANK z 0 -{}", member_count + 1);
        let lines = [
            "ZADD z 1000000 new",
            &trim,
            "ZREVRANGE z 0 19",
            "ZRANGE z -20 -1",
            "ZREVRANGE z -20 -1",
            "ZREVRANGEBYSCORE z +inf -inf LIMIT 0 20",
            "ZRANK z new",
            "ZREVRANK z m5",
            "ZCOUNT z -inf +inf",
            "ZPOPMIN z",
            "HSET h new v",
            "HRANDFIELD h",
            "SPOP t",
            "MEMORY USAGE z",
            "DEL z",
        ];
        lines.map(|line| {
            assert!(!partition.run_line(line).starts_with('-'));
            (partition.read_count.get(), partition.mutations.iter().count())
        })
    };
    assert_eq!(measure_costs(200), measure_costs(20_000));
}

#[test]
fn ranks_are_exact_far_from_the_ends() {
    let mut partition = create_collections(3000);
    for rank in [0, 63, 64, 65, 256, 1500, 2935, 2936, 2937, 2999] {
        partition.check_script(&[
            (&format!("ZRANK z m{rank}"), &format!(":{rank}")),
            (&format!("ZREVRANK z m{rank}"), &format!(":{}", 2999 - rank)),
        ]);
        assert!(partition.run_line(&format!("ZRANGE z {rank} {rank}")).ends_with(&format!(" m{rank}")));
    }
}

#[test]
fn misses_are_collected_in_few_rounds() {
    let mut partition = create_collections(300);
    partition.is_cold = true;
    let join_words = |prefix: &str| (0..200).map(|index| format!(" {prefix}m{index}")).collect::<String>();
    for (line, expected_round_count) in [
        (format!("MGET{}", join_words("")), 1),
        (format!("HMGET h{}", join_words("")), 2),
        (format!("ZADD z CH{}", join_words("5 ")), 2),
        (format!("RKV.ONCE h id HDEL h{}", join_words("")), 2),
        ("ZINTER 2 z t".to_owned(), 4),
        ("ZUNIONSTORE u 2 z t".to_owned(), 2),
    ] {
        partition.run_line(&line);
        assert!(partition.round_count <= expected_round_count, "{} rounds for {line}", partition.round_count);
    }
    let lines: Vec<_> = (0..100).map(|index| format!("SREM t m{index}")).collect();
    partition.run_lines(&lines.iter().map(String::as_str).collect::<Vec<_>>(), &[]);
    assert_eq!(partition.round_count, 2);
}

#[test]
fn scan_returns_each_stable_member_once() {
    let mut partition = create_collections(2000);
    let (mut cursor, mut members) = ("0".to_owned(), Vec::new());
    for step in 0.. {
        let bytes = partition.run_command(&split_words(&format!("SSCAN t {cursor} COUNT 7 MATCH m*")), None);
        let (reply, _) = parse_reply(&bytes).unwrap().unwrap();
        let [next_cursor, page] = reply.as_array().unwrap() else { panic!("unexpected {reply:?}") };
        members.extend(page.as_array().unwrap().iter().map(|member| member.as_bytes().unwrap().to_vec()));
        cursor = String::from_utf8(next_cursor.as_bytes().unwrap().to_vec()).unwrap();
        if cursor == "0" {
            break;
        }
        partition.run_lines(&[&format!("SADD t x{step}"), &format!("SREM t x{}", step / 2)], &[]);
    }
    assert_eq!((members.len(), members.iter().collect::<BTreeSet<_>>().len()), (2000, 2000));
}

#[test]
fn samples_reach_every_member_and_follow_the_seed() {
    let mut partition = create_collections(300);
    let mut samples = BTreeSet::new();
    for seed in 0..6000 {
        partition.seed = seed;
        let sample = partition.run_line("SRANDMEMBER t");
        assert_eq!(partition.run_line("SRANDMEMBER t"), sample);
        samples.insert(sample);
    }
    assert_eq!(samples.len(), 300);
    assert!(partition.run_line("SPOP t 299").starts_with("*299 "));
    partition.check_script(&[("SCARD t", ":1")]);
}

#[test]
fn pops_of_a_transaction_do_not_revisit_earlier_deletions() {
    let mut partition = create_collections(2000);
    let lines = ["ZPOPMIN z", "ZPOPMAX z"].repeat(500);
    assert!(partition.run_lines(&lines, &[]).ends_with("m499 $3 499 *2 $5 m1500 $4 1500"));
    assert!(partition.read_count.get() < 5000, "{} elements were read", partition.read_count.get());
}

#[test]
fn pops_of_a_transaction_find_members_that_it_adds_among_its_deletions() {
    let mut lines = ["ZPOPMIN z", "ZPOPMAX z"].repeat(10);
    lines.extend(["ZADD z 3 low 96 high", "ZPOPMIN z", "ZPOPMAX z", "ZRANGE z 0 0", "ZCOUNT z 200 300"]);
    lines.extend([
        "ZREVRANGEBYSCORE z 300 200",
        "ZADD z 250 top",
        "ZREVRANGEBYSCORE z 300 200",
        "ZCOUNT z 200 300",
    ]);
    let mut partition = create_collections(100);
    let replies: Vec<_> = lines.iter().map(|line| partition.run_line(line)).collect();
    assert_eq!(
        create_collections(100).run_lines(&lines, &[]),
        format!("*{} {}", lines.len(), replies.join(" "))
    );
}

#[test]
fn reads_of_a_key_that_the_transaction_has_created_count_as_work() {
    let additions: Vec<_> = (0..200).map(|index| format!("ZADD new {index} m{index}")).collect();
    for (read, expected_round_count) in [("ZCARD new", 0), ("ZCOUNT new 1 +inf", 1)] {
        let mut partition = Partition::default();
        partition.work_limit = Some(16_384);
        partition.run_lines(&additions.iter().flat_map(|addition| [addition, read]).collect::<Vec<_>>(), &[]);
        assert_eq!(partition.round_count, expected_round_count, "{read}");
    }
}
