//! Files that Redis and Valkey have saved after the commands in `files/commands.txt`. Each ignored those that it lacks.

use std::collections::BTreeMap;

use rushkv_rdb::{Bytes, Entry, Error, FileReader, Record, Value, decode_payload};

const FILES: [&[u8]; 3] = [
    include_bytes!("files/redis-6.rdb"),
    include_bytes!("files/redis-8.rdb"),
    include_bytes!("files/valkey-9.rdb"),
];

fn read_entries(file: &[u8]) -> Result<BTreeMap<Vec<u8>, Entry<'_>>, Error> {
    let (mut reader, mut entries) = (FileReader::open(file)?, BTreeMap::new());
    while let Some(record) = reader.read_record()? {
        if let Record::Key(_, entry) = record {
            entries.insert(entry.key.to_vec(), entry);
        }
    }
    Ok(entries)
}

fn to_bytes(text: &str) -> Bytes<'_> {
    text.as_bytes().into()
}

#[test]
fn error_in_a_value_names_its_key_whether_or_not_that_is_selected() {
    for is_selected in [true, false] {
        let mut reader = FileReader::open(b"REDIS0011\x63\x03key").unwrap();
        assert_eq!(reader.read_selected_record(|_| is_selected), Err(Error::UnknownType(0x63)));
        assert_eq!(reader.get_failed_key(), Some(&b"key"[..]));
    }
}

#[test]
fn reads_each_encoding_of_a_hash_with_a_template() {
    // The records that Redis 8.12.2 saves after `SET other 1`, `HIMPORT PREPARE fs a b` and `HIMPORT SET k fs 1 2`.
    let (start, end) =
        (b"REDIS0017\xf2\0\x02\x01a\x01b\xfe\0\xfb\x02\0\0\x05other\xc0\x01", b"\xff\0\0\0\0\0\0\0\0");
    let saved_record = b"\x1e\x01k\x0d\x0d\0\0\0\x03\0\0\x01\x01\x01\x02\x01\xff";
    let packed_names = b"\0\x0d\x0d\0\0\0\x02\0\x81a\x02\x81b\x02\xff";
    let read_hash = |record: &[&[u8]]| {
        let file = [start, &record.concat()[..], end].concat();
        let expected = Value::Hash(
            [("a", "1"), ("b", "2")].map(|(name, value)| (to_bytes(name), to_bytes(value))).into(),
        );
        read_entries(&file).map(|entries| assert!(entries.len() == 2 && entries[&b"k"[..]].value == expected))
    };
    assert_eq!(read_hash(&[saved_record]), Ok(()));
    assert_eq!(read_hash(&[b"\x1d\x01k", packed_names, &saved_record[3..]]), Ok(()));
    assert_eq!(read_hash(&[b"\x1f\x01k\x01\x02\x01a\x01b\x011\x012"]), Ok(()));
    assert_eq!(read_hash(&[b"\x20\x01k\0\x011\x012"]), Ok(()));
    // An unknown template, and one with too few names.
    assert!(matches!(read_hash(&[b"\x20\x01k\x01\x011\x012"]), Err(Error::Malformed(_))));
    assert!(matches!(read_hash(&[b"\x1d\x01k\x01\x01\x01a", &saved_record[3..]]), Err(Error::Malformed(_))));
}

#[test]
#[should_panic(expected = "UnknownType(33)")]
fn known_issue_type_after_redis_8_10_makes_a_file_unreadable() {
    let file = b"REDIS0017\0\x05other\xc0\x01\x21\x01k\0\xff\0\0\0\0\0\0\0\0";
    assert!(read_entries(file).unwrap().contains_key(&b"other"[..]));
}

#[test]
fn selected_key_is_unaffected_by_the_skipped_ones() {
    for file in FILES {
        for (name, entry) in read_entries(file).unwrap() {
            let mut reader = FileReader::open(file).unwrap();
            let records = std::iter::from_fn(|| reader.read_selected_record(|key| key == name).unwrap());
            let entries: Vec<_> = records
                .filter_map(|record| if let Record::Key(_, entry) = record { Some(entry) } else { None })
                .collect();
            assert_eq!(entries, [entry]);
        }
    }
}

#[test]
fn reads_the_encodings_of_each_server() {
    let (list, compressed) = (
        format!("a 0 12 -1 300 -70000 2000000000 {} {} z", i64::MIN, "x".repeat(300)),
        "\0".repeat(99) + "x",
    );
    let expected_values = [
        ("text", Value::String(to_bytes("value"))),
        ("number", Value::String(to_bytes("-70000"))),
        ("compressed", Value::String(to_bytes(&compressed))),
        ("list", Value::List(list.split(' ').map(to_bytes).collect())),
        ("integers", Value::Set(vec![to_bytes("-70000"), to_bytes("5")])),
        ("set", Value::Set(vec![to_bytes("a")])),
        ("hash", Value::Hash(vec![(to_bytes("a"), to_bytes("1"))])),
        ("scores", Value::SortedSet(vec![(to_bytes("a"), f64::NEG_INFINITY), (to_bytes("b"), 1.5)])),
    ];
    for (index, file) in FILES.into_iter().enumerate() {
        let entries = read_entries(file).unwrap();
        assert_eq!(entries.len(), expected_values.len() + 3);
        for key in ["small-expiring", "large-expiring"].into_iter().filter(|_| index > 0) {
            let Value::ExpiringHash(fields) = &entries[key.as_bytes()].value else {
                panic!("{key} has no deadline")
            };
            assert_eq!(
                fields.iter().filter_map(|field| field.2).collect::<Vec<_>>(),
                [4_102_444_800_123],
                "{key}"
            );
        }
        match &entries[&b"stream"[..]].value {
            Value::Stream(stream) => {
                let ids = ["1-1", "2-1"].map(str::to_owned);
                let strings = vec![to_bytes("a"), to_bytes("1")];
                let entries = stream.entries.iter().map(|(id, strings)| (id.to_string(), strings.clone()));
                assert!(entries.eq(ids.clone().map(|id| (id, strings.clone()))));
                let (group, consumer) = (&stream.groups[0], &stream.groups[0].consumers[0]);
                assert_eq!(
                    (&*group.name, group.position.read_count, &*consumer.name),
                    (&b"group"[..], Some(2), &b"reader"[..])
                );
                assert!(consumer.pending_entries.iter().map(|entry| entry.0.to_string()).eq(ids));
            }
            value => assert_eq!(
                (index, value),
                (1, &Value::Unsupported("stream with entries that XNACK has released"))
            ),
        }
        for (key, value) in &expected_values {
            let expires_at = (*key == "text").then_some(4_102_444_800_123);
            assert_eq!(
                entries[key.as_bytes()],
                Entry { key: to_bytes(key), value: value.clone(), expires_at }
            );
        }
    }
}

#[test]
fn refuses_every_truncation_and_every_changed_byte() {
    for file in FILES {
        for offset in 0..file.len() {
            assert!(read_entries(&file[..offset]).is_err(), "the first {offset} bytes were accepted");
            for mask in [0x01, 0x40, 0x80, 0xff] {
                let mut changed_file = file.to_vec();
                changed_file[offset] ^= mask;
                assert!(read_entries(&changed_file).is_err(), "mask {mask:#x} at byte {offset} was accepted");
            }
        }
    }
}

/// Decodes the hexadecimal reply of Redis 8.8 to `DUMP`.
fn assert_payload(text: &str, expected: &Value<'_>) {
    let payload: Vec<_> = text.split_whitespace().map(|byte| u8::from_str_radix(byte, 16).unwrap()).collect();
    assert_eq!(decode_payload(&payload, usize::MAX).as_ref(), Ok(expected));
}

#[test]
fn reads_a_hash_whose_last_deadline_was_removed() {
    assert_payload(
        "19 70 23 8d f6 a2 01 00 00 15 15 00 00 00 06 00 81 62 02 02 01 00 01 81 61 02 01 01 00 01 ff 0e 00
         29 84 76 6f 82 3a 47 8c",
        &Value::Hash(vec![(to_bytes("b"), to_bytes("2")), (to_bytes("a"), to_bytes("1"))]),
    );
}

#[test]
fn skips_arrays_with_every_kind_of_element() {
    for text in [
        "1c 01 00 00 03 03 61 62 63 0e 00 04 3c d1 16 5c 2a 48 7e",
        "1c 07 01 00 00 03 01 79 05 00 17 68 65 6c 6c 6f 20 77 6f 72 6c 64 20 6c 6f 6e 67 20 73 74 72 69 6e 67 07 02
         00 00 00 00 00 00 f8 3f 08 01 f9 ff ff ff ff ff ff ff 09 03 00 80 00 01 86 a0 01 0c 00 00 00 00 00 00 00 81
         00 00 01 00 00 00 00 00 03 01 78 0e 00 3d 4e 85 7f aa 65 d2 b6",
    ] {
        assert_payload(text, &Value::Unsupported("array"));
    }
}

#[test]
fn skips_the_nodes_of_a_list_without_decoding_them() {
    // The list `list` has one node, which is no valid listpack. The checksum is 0.
    let file = b"REDIS0011\x12\x04list\x01\x02\x03abc\xff\0\0\0\0\0\0\0\0";
    assert!(read_entries(file).is_err());
    assert_eq!(FileReader::open(file).unwrap().read_selected_record(|_| false), Ok(None));
}

#[test]
fn reads_the_zipmap_encoding() {
    let (long_value, mut zipmap) =
        ("x".repeat(300), b"\x02\x04name\x03\x02abc\0\0\x01b\xfe\x2c\x01\0\0\0".to_vec());
    zipmap.extend(long_value.bytes().chain([0xff]));
    let length = (0x4000 | zipmap.len() as u16).to_be_bytes();
    let file = [&b"REDIS0002\xfe\x00\x09\x01k"[..], &length, &zipmap, b"\xff"].concat();
    let expected =
        Value::Hash(vec![(to_bytes("name"), to_bytes("abc")), (to_bytes("b"), to_bytes(&long_value))]);
    assert_eq!(read_entries(&file).unwrap()[&b"k"[..]].value, expected);
}
