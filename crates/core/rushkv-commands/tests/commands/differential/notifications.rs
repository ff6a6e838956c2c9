//! Compares the keyspace notifications of random commands.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::time::SystemTime;

use rushkv_commands::publications::Publication;
use rushkv_commands::resolve_command;
use rushkv_resp::{Reply, parse_reply};
use rushkv_types::Random;

use super::{Comparison, Valkey};
use crate::generator::generate_command;
use crate::partition::{Partition, split_words};

const COMMAND_COUNT: usize = 30_000;

/// Returns the channel and the payload of each message that `subscriber` has been sent.
fn read_messages(subscriber: &mut UnixStream) -> Vec<String> {
    subscriber.write_all(b"PING\r\n").unwrap();
    let (mut input, mut chunk, mut messages) = (Vec::new(), [0; 4096], Vec::new());
    loop {
        while let Some((reply, length)) = parse_reply(&input).unwrap() {
            match reply.as_array().unwrap() {
                [_, _, Reply::Bulk(channel), Reply::Bulk(payload)] => {
                    messages.push(format_message(channel, payload))
                }
                [_, _] => return messages,
                _ => {}
            }
            input.drain(..length);
        }
        let length = subscriber.read(&mut chunk).unwrap();
        assert!(length > 0, "Valkey closed the connection");
        input.extend_from_slice(&chunk[..length]);
    }
}

fn format_message(channel: &[u8], payload: &[u8]) -> String {
    format!("{} {}", channel.escape_ascii(), payload.escape_ascii())
}

fn take_messages(partition: &mut Partition) -> Vec<String> {
    let format_publication = |publication| match publication {
        Publication::Event(event) => {
            let [(_, channel, payload), _] = event.list_messages();
            Some(format_message(&channel, payload))
        }
        Publication::Message(_) | Publication::Deadline(..) => None,
    };
    partition.mutations.take_publications().into_iter().filter_map(format_publication).collect()
}

#[test]
fn random_commands_yield_the_notifications_of_valkey() {
    let Some(mut valkey) = Valkey::start_server() else {
        return eprintln!("skipped: valkey-server is not in PATH");
    };
    valkey.run_command(&split_words("CONFIG SET notify-keyspace-events KAn"));
    let mut subscriber = UnixStream::connect_addr(&valkey.stream.peer_addr().unwrap()).unwrap();
    subscriber.write_all(b"PSUBSCRIBE __keyspace*\r\n").unwrap();
    read_messages(&mut subscriber);
    let mut comparison = Comparison { valkey: &mut valkey, partition: Partition::default() };
    comparison.partition.receives_events = true;
    let (mut random, mut differences, mut message_count) = (Random::new(1), BTreeMap::new(), 0);
    for _ in 0..COMMAND_COUNT {
        let arguments = generate_command(&mut random);
        // Its result is random, so the comparison sends Valkey other commands.
        if arguments[0] == b"SPOP" || resolve_command(&arguments).is_err() {
            continue;
        }
        comparison.partition.now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        comparison.compare_command(&arguments).unwrap();
        let (actual, expected) = (take_messages(&mut comparison.partition), read_messages(&mut subscriber));
        message_count += expected.len();
        if actual != expected {
            let text = arguments.join(&b' ').escape_ascii().to_string();
            differences
                .entry((arguments[0], actual.len(), expected.len()))
                .or_insert(format!("{text}: {actual:?}, expected {expected:?}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences.into_values().collect::<Vec<_>>().join("\n"));
    assert!(message_count > COMMAND_COUNT / 10);
}
