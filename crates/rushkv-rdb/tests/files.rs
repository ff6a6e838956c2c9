//! Files that Redis and Valkey have saved after the commands in `files/commands.txt`. Each ignored those that it lacks.

use std::collections::BTreeMap;

use rushkv_rdb::{Bytes, Entry, Error, FileReader, Record, Value};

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
        ("stream", Value::Unsupported("stream")),
        ("small-expiring", Value::Unsupported("hash with expiring fields")),
        ("large-expiring", Value::Unsupported("hash with expiring fields")),
    ];
    for (index, file) in FILES.into_iter().enumerate() {
        let entries = read_entries(file).unwrap();
        assert_eq!(entries.len(), expected_values.len());
        for (key, value) in expected_values.iter().filter(|(key, _)| index > 0 || !key.ends_with("expiring"))
        {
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
