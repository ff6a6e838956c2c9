//! Generated commands are executed by a small reference store, whose replies must validate.

use std::collections::BTreeMap;

use rushkv_types::{Random, compute_slot};
use serde_json::{Value, json};

use super::zipf::Zipf;
use super::*;
use crate::wire::{Token, read_token, write_bulk, write_header};

const NOW: u64 = 1_800_000_000_000;

fn build_document(delete_weight: u32) -> Value {
    let build_service = |data_type: &str, share: f64| {
        json!({
            "name": data_type, "type": data_type, "share": share, "key_count": 50, "zipf_theta": 0.99,
            "elements_per_key": 5, "value_bytes": [20, 60], "ttl_s": null, "batch_size": 3, "page_size": 8,
            "operations": {"read": 4, "read_page": 4, "write": 1, "write_batch": 1, "delete": delete_weight}
        })
    };
    let services =
        [build_service("string", 0.5), build_service("hash", 0.25), build_service("sorted_set", 0.25)];
    json!({"name": "test", "seed": 1, "rate_ops_per_s": 1000, "duration_s": 1, "services": services, "faults": []})
}

fn build_workload(delete_weight: u32) -> Workload {
    Workload::parse_json(&build_document(delete_weight).to_string()).unwrap()
}

/// Keys with their elements: "" for a string, fields for a hash, and padded scores for a sorted set.
#[derive(Default)]
struct ReferenceStore(BTreeMap<String, BTreeMap<String, String>>);

fn encode_value(value: Option<&String>) -> Vec<u8> {
    let Some(value) = value else { return b"$-1\r\n".to_vec() };
    let mut output = Vec::new();
    write_bulk(&mut output, &[value.as_bytes()]);
    output
}

fn encode_array<'a>(values: impl IntoIterator<Item = Option<&'a String>>) -> Vec<u8> {
    let elements: Vec<_> = values.into_iter().map(encode_value).collect();
    let mut output = Vec::new();
    write_header(&mut output, b'*', elements.len());
    [output, elements.concat()].concat()
}

impl ReferenceStore {
    fn execute_command(&mut self, operation: &Operation, mut input: &[u8]) -> Vec<u8> {
        let Some(Token::Array(length)) = read_token(&mut input) else { panic!("expected an array") };
        let mut read_word = |_| match read_token(&mut input) {
            Some(Token::Bulk(bytes)) => String::from_utf8(bytes.to_vec()).unwrap(),
            token => panic!("expected a bulk string, found {token:?}"),
        };
        let words: Vec<_> = (0..length).map(&mut read_word).collect();
        assert!(input.is_empty());
        assert_eq!(compute_slot(words[1].as_bytes()), operation.slot);
        let elements = self.0.entry(words[1].clone()).or_default();
        let previous_count = elements.len();
        match words[0].as_str() {
            "GET" | "HGET" => return encode_value(elements.get(words.get(2).map_or("", String::as_str))),
            "MGET" => return encode_array(words[1..].iter().map(|key| self.0.get(key)?.get(""))),
            "HGETALL" => {
                return encode_array(elements.iter().flat_map(|(field, value)| [Some(field), Some(value)]));
            }
            "ZREVRANGE" => {
                return encode_array(
                    elements.values().rev().take(words[3].parse::<usize>().unwrap() + 1).map(Some),
                );
            }
            "ZSCORE" => {
                let entry = elements.iter().find(|entry| *entry.1 == words[2]);
                return encode_value(entry.map(|entry| entry.0.trim_start().to_owned()).as_ref());
            }
            "SET" | "MSET" => {
                for [key, value] in words[1..].as_chunks().0 {
                    assert_eq!(compute_slot(key.as_bytes()), operation.slot);
                    self.0.insert(key.clone(), [(String::new(), value.clone())].into());
                }
                return b"+OK\r\n".to_vec();
            }
            "HSET" => elements.extend(words[2..].chunks(2).map(|pair| (pair[0].clone(), pair[1].clone()))),
            "ZADD" => elements
                .extend(words[2..].chunks(2).map(|pair| (format!("{:>20}", pair[0]), pair[1].clone()))),
            "HDEL" => drop(elements.remove(&words[2])),
            "DEL" | "ZREMRANGEBYRANK" => drop(elements.pop_first()),
            name => panic!("unexpected command {name}"),
        }
        format!(":{}\r\n", elements.len().abs_diff(previous_count)).into_bytes()
    }
}

/// Preloads a store, and returns operations of two streams with the store's replies.
fn run_workload(workload: &Workload, operation_count: usize) -> Vec<(Operation, Vec<u8>)> {
    let (mut store, mut command, mut exchanges) = (ReferenceStore::default(), Vec::new(), Vec::new());
    for mut preloader in (0..3).map(|index| Preloader::new(workload, index, 3)) {
        while let Some(operation) = preloader.generate_operation(&mut command) {
            exchanges.push((operation, store.execute_command(&operation, &std::mem::take(&mut command))));
        }
    }
    assert_eq!(exchanges.len() as u64, Preloader::count_operations(workload));
    let mut generators = [0, 1].map(|index| Generator::new(workload, index, 1000.0, Some(NOW)));
    for index in 0..operation_count {
        let operation = generators[index % 2].generate_operation(NOW + index as u64, &mut command);
        exchanges.push((operation, store.execute_command(&operation, &std::mem::take(&mut command))));
    }
    exchanges
}

#[test]
fn correct_replies_validate_and_repeat_exactly() {
    for workload in [build_workload(0), build_workload(3)] {
        let exchanges = run_workload(&workload, 5000);
        for (operation, reply) in &exchanges {
            assert_eq!(workload.validate_reply(operation, reply), Ok(()));
        }
        assert_eq!(exchanges, run_workload(&workload, 5000));
    }
}

#[test]
fn damaged_foreign_and_missing_values_are_wrong() {
    let workload = build_workload(0);
    let mut random = Random::new(1);
    for (operation, reply) in run_workload(&workload, 5000).iter().filter(|exchange| !exchange.0.is_write()) {
        let assert_wrong = |operation: &Operation, reply: &[u8]| {
            let result = workload.validate_reply(operation, reply);
            assert!(matches!(result, Err(ReplyError::Wrong(_))), "{operation:?}: {}", reply.escape_ascii());
        };
        let mut damaged_reply = reply.clone();
        damaged_reply[1 + random.draw_below(reply.len() as u64 - 1) as usize] ^= 1 << random.draw_below(8);
        assert_wrong(operation, &damaged_reply);
        assert_wrong(operation, b"$-1\r\n");
        assert_wrong(operation, b"*0\r\n");
        if (operation.service_index, operation.kind) != (2, OperationKind::Read) {
            assert_wrong(&Operation { key_index: (operation.key_index + 3) % 48, ..*operation }, reply);
        }
    }
}

#[test]
fn reordered_and_incomplete_pages_are_wrong() {
    let workload = build_workload(0);
    let is_page =
        |operation: &Operation| (operation.service_index, operation.kind) == (2, OperationKind::ReadPage);
    let (operation, reply) =
        run_workload(&workload, 100).into_iter().find(|exchange| is_page(&exchange.0)).unwrap();
    let text = String::from_utf8(reply).unwrap();
    let members: Vec<String> = text.split("\r\n").skip(2).step_by(2).map(str::to_owned).collect();
    let is_valid = |members: Vec<&String>| {
        workload.validate_reply(&operation, &encode_array(members.into_iter().map(Some))).is_ok()
    };
    assert!(is_valid(members.iter().collect()));
    assert!(!is_valid(members.iter().rev().collect()));
    assert!(!is_valid(members[..members.len() - 1].iter().collect()));
    assert_eq!(
        workload.validate_reply(&operation, b"-TRYAGAIN\r\n"),
        Err(ReplyError::Failed("TRYAGAIN".into()))
    );
}

#[test]
fn zipf_frequencies_match_the_distribution() {
    const SAMPLE_COUNT: f64 = 200_000.0;
    for theta in [0.0, 0.5, 0.99, 1.0, 1.5, 4.0, 100.0] {
        let (zipf, mut random, mut counts) = (Zipf::new(20, theta), Random::new(1), [0.0; 20]);
        (0..SAMPLE_COUNT as u32).for_each(|_| counts[zipf.draw_index(&mut random) as usize] += 1.0);
        let weights: Vec<_> = (1..=20).map(|rank| libm::pow(f64::from(rank), -theta)).collect();
        for (count, weight) in counts.into_iter().zip(&weights) {
            let expected = SAMPLE_COUNT * weight / weights.iter().sum::<f64>();
            assert!(
                (count - expected).abs() <= 5.0 * expected.sqrt() + 1.0,
                "theta {theta}: {count} vs {expected}"
            );
        }
    }
}

#[test]
fn arrivals_are_poisson() {
    let mut generator = Generator::new(&build_workload(0), 0, 1000.0, None);
    let gaps: Vec<_> = (0..100_000).map(|_| generator.draw_interarrival().as_secs_f64()).collect();
    assert!((gaps.iter().sum::<f64>() - 100.0).abs() < 2.0);
    // An exponential variable exceeds its mean with probability 1/e.
    assert!(gaps.iter().filter(|&&gap| gap > 0.001).count().abs_diff(36_788) < 800);
}

#[test]
fn errors_name_the_key() {
    for (pointer, value, key) in [
        ("/rate_ops_per_s", json!(0), "rate_ops_per_s"),
        ("/faults", json!([{}]), "faults"),
        ("/services", json!([]), "services[].share"),
        ("/services/1/name", json!("string"), "services[1].name"),
        ("/services/0/type", json!("list"), "services[0].type"),
        ("/services/0/key_count", json!(-1), "services[0].key_count"),
        ("/services/0/zipf_theta", json!(-0.5), "services[0].zipf_theta"),
        ("/services/0/batch_size", json!(0), "services[0].batch_size"),
        ("/services/1/ttl_s", json!(5), "services[1].ttl_s"),
        ("/services/2/value_bytes", json!([4, 40]), "services[2].value_bytes"),
        ("/services/2/operations", json!({}), "services[2].operations"),
        ("/services/2/operations", json!({"raed": 1}), "services[2].operations.raed"),
    ] {
        let mut document = build_document(0);
        *document.pointer_mut(pointer).unwrap() = value;
        assert_eq!(Workload::parse_json(&document.to_string()).unwrap_err().key, key);
    }
    assert!(Workload::parse_json(include_str!("../../../../../workloads/peak.json")).is_ok());
}

#[test]
fn stream_service_only_appends_and_requires_an_id_as_the_reply() {
    let mut document = build_document(0);
    document["services"] = json!([document["services"][1]]);
    (document["services"][0]["type"], document["services"][0]["share"]) = (json!("stream"), json!(1));
    assert_eq!(Workload::parse_json(&document.to_string()).unwrap_err().key, "services[0].operations");
    document["services"][0]["operations"] = json!({"write": 1});
    let (workload, mut command) = (Workload::parse_json(&document.to_string()).unwrap(), Vec::new());
    let operation = Generator::new(&workload, 0, 1.0, None).generate_operation(NOW, &mut command);
    assert!(command.starts_with(b"*5\r\n$4\r\nXADD\r\n"));
    let replies = ["$4\r\n12-0\r\n", "$2\r\n12\r\n", "$-1\r\n", ":1\r\n"];
    let verdicts = replies.map(|reply| workload.validate_reply(&operation, reply.as_bytes()).is_ok());
    assert_eq!(verdicts, [true, false, false, false]);
}
