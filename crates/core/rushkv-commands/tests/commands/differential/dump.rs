//! `DUMP` and `RESTORE`: each side restores the payloads of both, and damaged payloads are refused.

use std::time::SystemTime;

use crc::{CRC_64_REDIS, Crc};
use rushkv_types::Random;

use super::{Comparison, Valkey, decode_reply};
use crate::generator::generate_command;
use crate::partition::{Partition, format_reply, split_words};

const UNPORTABLE_STREAM_ERROR: &str =
    "-ERR the stream cannot be dumped: a field or value has exactly 16378 bytes";
const READS: [&str; 9] = [
    "HPEXPIRETIME copy FIELDS 6 a b c d e f",
    "XINFO STREAM copy FULL COUNT 0",
    "TYPE copy",
    "PEXPIRETIME copy",
    "GET copy",
    "HGETALL copy",
    "SMEMBERS copy",
    "LRANGE copy 0 -1",
    "ZRANGE copy 0 -1 WITHSCORES",
];

/// Appends the version 11 and a valid checksum to `body`.
fn seal_payload(body: &[u8]) -> Vec<u8> {
    let contents = [body, &[11, 0]].concat();
    [&contents[..], &Crc::<u64>::new(&CRC_64_REDIS).checksum(&contents).to_le_bytes()].concat()
}

impl Comparison<'_> {
    fn start(valkey: &mut Valkey) -> Comparison<'_> {
        let mut partition = Partition::default();
        partition.now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        Comparison { valkey, partition }
    }

    fn assert_same_reply(&mut self, arguments: &[&[u8]]) {
        self.compare_command(arguments).unwrap_or_else(|difference| panic!("{difference:.2000}"));
    }

    /// Restores both sides' payloads of `key` on both sides, and returns Valkey's.
    fn exchange_payloads(&mut self, key: &[u8], ttl: &str, options: &str) -> Option<Vec<u8>> {
        let replies =
            [self.partition.run_command(&[b"DUMP", key], None), self.valkey.run_command(&[b"DUMP", key])];
        let is_refused = replies[0].starts_with(UNPORTABLE_STREAM_ERROR.as_bytes());
        let entries = self.valkey.run_command(&[b"XRANGE", key, b"-", b"+"]);
        assert_eq!(is_refused, entries.windows(8).any(|window| window == b"$16378\r\n"));
        let mut payloads = replies.map(|reply| decode_reply(&reply).as_bytes().map(<[u8]>::to_vec));
        payloads[0].take_if(|_| is_refused);
        assert_eq!(payloads[0].is_some() || is_refused, payloads[1].is_some());
        for payload in payloads.iter().flatten() {
            let mut arguments = vec![&b"RESTORE"[..], b"copy", ttl.as_bytes(), payload];
            arguments.extend(options.split_whitespace().map(str::as_bytes));
            self.assert_same_reply(&arguments);
            READS.iter().for_each(|line| self.assert_same_reply(&split_words(line)));
        }
        payloads[1].clone()
    }

    /// Creates collections in each of Valkey's encodings, and returns Valkey's payloads.
    fn exchange_all_encodings(&mut self) -> Vec<Vec<u8>> {
        let integers: Vec<_> =
            (0..63).flat_map(|bit| [1 << bit, -1i64 << bit]).map(|n| n.to_string()).collect();
        let mixed = [&integers[..20], &["", "007", "-0", "text"].map(str::to_owned)].concat();
        let long =
            [63, 64, 4095, 4096, 16_377, 16_378, 16_379, 70_000].map(|size| "ab".repeat(size)[..size].into());
        let many: Vec<_> = (0..3000).map(|index| format!("member-{index}")).collect();
        let mut payloads = Vec::new();
        let portable = [&long[..5], &long[6..7]].concat();
        for members in
            [&integers[..20], &integers[..60], &integers, &mixed, &long[..7], &portable, &long[7..], &many]
        {
            for name in ["SET", "RPUSH", "SADD", "HSET", "ZADD", "XADD"] {
                self.assert_same_reply(&[b"DEL", b"key"]);
                for (index, member) in members.iter().enumerate() {
                    let operand = ["-inf", "1.5e-7", "3", "inf"][index % 4];
                    let id = format!("{}-*", 1 + index * index);
                    let operands = matches!(name, "HSET" | "ZADD" | "XADD").then_some(operand);
                    let operands = (name == "XADD").then_some(id.as_str()).into_iter().chain(operands);
                    let words = [name, "key"].into_iter().chain(operands).chain([member.as_str()]);
                    let mut arguments: Vec<_> = words.map(str::as_bytes).collect();
                    if name == "HSET" && member.len() < 100 {
                        arguments.swap(2, 3);
                    }
                    if member.len() < 65_536 || !matches!(name, "SADD" | "ZADD") {
                        self.assert_same_reply(&arguments);
                    }
                }
                payloads.extend(self.exchange_payloads(b"key", "0", "REPLACE"));
            }
        }
        payloads
    }
}

#[test]
fn restores_the_payloads_of_valkey_and_the_reverse() {
    const TTLS: [&str; 7] = ["0", "0", "0", "9000000000000", "100000000", "-1", "x"];
    const OPTIONS: [&str; 12] = [
        "",
        "REPLACE",
        "replace",
        "REPLACE ABSTTL",
        "ABSTTL",
        "REPLACE IDLETIME 5",
        "FREQ 255 REPLACE",
        "FREQ 256",
        "IDLETIME -1",
        "IDLETIME 1 FREQ 1",
        "FREQ",
        "bogus",
    ];
    let Some(mut valkey) = Valkey::start_server() else { return eprintln!("skipped: no valkey-server") };
    let (mut comparison, mut random) = (Comparison::start(&mut valkey), Random::new(1));
    let mut restored_count = 0;
    for _ in 0..3000 {
        let arguments = generate_command(&mut random);
        comparison.assert_same_reply(&arguments);
        let ttl = TTLS[random.draw_below(TTLS.len() as u64) as usize];
        let options = OPTIONS[random.draw_below(OPTIONS.len() as u64) as usize];
        comparison.partition.is_cold = random.draw_chance(1, 4);
        let payload = comparison.exchange_payloads(arguments.get(1).unwrap_or(&&b""[..]), ttl, options);
        restored_count += usize::from(payload.is_some());
    }
    assert!(restored_count > 1000, "only {restored_count} keys existed");
    let mut type_numbers: Vec<_> =
        comparison.exchange_all_encodings().iter().map(|payload| payload[0]).collect();
    type_numbers.sort_unstable();
    type_numbers.dedup();
    assert_eq!(type_numbers, [0, 2, 4, 5, 11, 16, 17, 18, 20, 21]);
    for payload in [&b""[..], b"short", b"\0\x01a\x0b\0checksum", &seal_payload(b"\x02\x02\x01a\x01a")] {
        comparison.assert_same_reply(&[b"RESTORE", b"other", b"0", payload]);
    }
}

#[test]
fn damaged_payloads_fail_without_effect_or_give_a_consistent_key() {
    let Some(mut valkey) = Valkey::start_server() else { return eprintln!("skipped: no valkey-server") };
    let mut payloads = Comparison::start(&mut valkey).exchange_all_encodings();
    payloads.retain(|payload| payload.len() < 2000);
    let (mut random, mut accepted_count) = (Random::new(1), 0);
    for index in 0..30_000 {
        let payload = &payloads[index % payloads.len()];
        let mut body = payload[..payload.len() - 10].to_vec();
        let limit = if random.draw_chance(1, 2) { body.len().min(16) } else { body.len() };
        let offset = random.draw_below(limit as u64) as usize;
        match random.draw_below(4) {
            0 => body.truncate(offset),
            1 => _ = body.splice(offset..=offset, [0x81, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff]),
            _ => body[offset] = random.draw_u64() as u8,
        }
        let mut partition = Partition::default();
        if partition.run_command(&[b"RESTORE", b"copy", b"0", &seal_payload(&body)], None) == b"+OK\r\n" {
            accepted_count += 1;
            let reply = partition.run_line("DUMP copy");
            assert!(
                reply.starts_with('$') || reply.starts_with(UNPORTABLE_STREAM_ERROR),
                "{}",
                body.escape_ascii()
            );
        } else {
            assert!(partition.mutations.is_empty(), "{}", body.escape_ascii());
        }
    }
    assert!((1000..20_000).contains(&accepted_count), "{accepted_count} payloads were accepted");
}

#[test]
fn restore_limits_expansion_and_names_unsupported_types() {
    let restore_body = |body: &[u8]| {
        format_reply(
            &Partition::default().run_command(&[b"RESTORE", b"key", b"0", &seal_payload(body)], None),
        )
    };
    // One literal byte, and `run_count` back references of 264 bytes.
    let compress_string = |run_count: usize| {
        let lengths = [2 + 3 * run_count, 1 + 264 * run_count].map(|length| (length as u32).to_be_bytes());
        [&[0, 0xc3, 0x80][..], &lengths[0], &[0x80], &lengths[1], b"\0a", &[0xe0, 0xff, 0].repeat(run_count)]
            .concat()
    };
    assert_eq!(restore_body(&compress_string(1000)), "+OK");
    assert_eq!(
        restore_body(&compress_string(40_000)),
        "-ERR value size of 10560001 bytes exceeds the limit of 8388608 bytes"
    );
    assert_eq!(
        restore_body(&compress_string(2_000_000)),
        "-ERR the decoded value exceeds the limit of 134217728 bytes"
    );
    assert_eq!(restore_body(&[7, 0, 0]), "-ERR the type 'module value' is not supported");
    assert_eq!(restore_body(&[1, 0]), "-ERR Bad data format");
    assert_eq!(restore_body(&[&[5, 1, 0][..], &f64::NAN.to_le_bytes()].concat()), "-ERR Bad data format");
}
