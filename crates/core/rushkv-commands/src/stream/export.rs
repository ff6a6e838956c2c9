//! The commands that recreate a stream: `XADD`, then `RKV.XRESTORE` for its groups, and last `XSETID`.
//!
//! No standard command sets the times of a consumer, or makes an entry pending that has been trimmed.

use rushkv_rdb::{ConsumerTimes, Delivery, GroupPosition, StreamCounters, StreamId, StreamValue};
use rushkv_resp::encode_request;

use super::layout::{
    ConsumerState, GroupState, PendingEntry, StreamElement, StreamState, decode_state, iter_entry_strings,
};
use crate::mutation::DecodeError;

/// Passes the commands for one key to a function.
struct CommandWriter<'k, F> {
    key: &'k [u8],
    visit: F,
}

fn format_number(number: Option<u64>) -> String {
    number.map_or("-1".into(), |number| number.to_string())
}

impl<F: FnMut(&[&[u8]])> CommandWriter<'_, F> {
    fn write_entry<'s>(&mut self, id: StreamId, strings: impl Iterator<Item = &'s [u8]>) {
        let id = id.to_string();
        let mut arguments = vec![b"XADD", self.key, id.as_bytes()];
        strings.for_each(|string| arguments.push(string));
        (self.visit)(&arguments);
    }

    fn write_restoration(&mut self, names: &[&[u8]], operands: &[String]) {
        let mut arguments = [&[b"RKV.XRESTORE", self.key], names].concat();
        arguments.extend(operands.iter().map(String::as_bytes));
        (self.visit)(&arguments);
    }

    fn write_group(&mut self, group: &[u8], position: GroupPosition) {
        self.write_restoration(
            &[group, b"GROUP"],
            &[position.last_id.to_string(), format_number(position.read_count)],
        );
    }

    fn write_consumer(&mut self, group: &[u8], consumer: &[u8], times: ConsumerTimes) {
        self.write_restoration(
            &[group, b"CONSUMER", consumer],
            &[Some(times.seen_at), times.active_at].map(format_number),
        );
    }

    fn write_pending_entry(&mut self, group: &[u8], consumer: &[u8], id: StreamId, delivery: Delivery) {
        let operands =
            [id.to_string(), delivery.delivered_at.to_string(), delivery.delivery_count.to_string()];
        self.write_restoration(&[group, b"PENDING", consumer], &operands);
    }

    fn write_counters(&mut self, counters: StreamCounters, has_groups: bool) {
        if counters.length == 0 && !has_groups {
            (self.visit)(&[b"XGROUP", b"CREATE", self.key, b"", b"0", b"MKSTREAM"]);
            (self.visit)(&[b"XGROUP", b"DESTROY", self.key, b""]);
        }
        let texts = [
            counters.last_id.to_string(),
            counters.added_count.to_string(),
            counters.max_deleted_id.to_string(),
        ];
        let [last_id, added_count, max_deleted_id] = texts.each_ref().map(String::as_bytes);
        (self.visit)(&[
            b"XSETID",
            self.key,
            last_id,
            b"ENTRIESADDED",
            added_count,
            b"MAXDELETEDID",
            max_deleted_id,
        ]);
    }
}

/// Calls `visit` with each command that creates `stream` in the absent `key`.
pub fn visit_stream_commands(key: &[u8], stream: &StreamValue<'_>, visit: impl FnMut(&[&[u8]])) {
    let mut writer = CommandWriter { key, visit };
    for (id, strings) in &stream.entries {
        writer.write_entry(*id, strings.iter().map(|string| &**string));
    }
    for group in &stream.groups {
        writer.write_group(&group.name, group.position);
        for consumer in &group.consumers {
            writer.write_consumer(&group.name, &consumer.name, consumer.times);
            for &(id, delivery) in &consumer.pending_entries {
                writer.write_pending_entry(&group.name, &consumer.name, id, delivery);
            }
        }
    }
    writer.write_counters(stream.counters, !stream.groups.is_empty());
}

/// Appends the commands that add `elements` to `key`.
pub(crate) fn export_elements(
    output: &mut Vec<u8>,
    key: &[u8],
    elements: &[(Vec<u8>, Vec<u8>)],
) -> Result<(), DecodeError> {
    let mut writer = CommandWriter { key, visit: |arguments: &[&[u8]]| encode_request(output, arguments) };
    let mut write_element = |name: &[u8], value: &[u8]| {
        match StreamElement::decode_name(name)? {
            StreamElement::Derived => {}
            StreamElement::Entry(id) => writer.write_entry(id, iter_entry_strings(value)),
            StreamElement::Group(group) => {
                writer.write_group(group, decode_state::<GroupState>(value).ok()?.position)
            }
            StreamElement::Consumer { group, consumer } => {
                writer.write_consumer(group, consumer, decode_state::<ConsumerState>(value).ok()?.times)
            }
            StreamElement::Pending { group, id } => {
                let PendingEntry { consumer, delivery } = decode_state(value).ok()?;
                writer.write_pending_entry(group, consumer, id, delivery)
            }
        }
        Some(())
    };
    elements.iter().try_for_each(|(name, value)| write_element(name, value)).ok_or(DecodeError)
}

/// Appends the commands that set the counters in `header_value`. They follow the elements.
pub(crate) fn export_counters(output: &mut Vec<u8>, key: &[u8], header_value: &[u8]) {
    if let Ok(StreamState { counters, group_count }) = decode_state(header_value) {
        CommandWriter { key, visit: |arguments: &[&[u8]]| encode_request(output, arguments) }
            .write_counters(counters, group_count > 0);
    }
}

/// Appends the commands that delete `elements` from `key`, with a group after its consumers and pending entries.
pub(crate) fn export_deletions(
    output: &mut Vec<u8>,
    key: &[u8],
    elements: &[&[u8]],
) -> Result<(), DecodeError> {
    for element in elements.iter().rev() {
        match StreamElement::decode_name(element).ok_or(DecodeError)? {
            StreamElement::Derived => {}
            StreamElement::Entry(id) => encode_request(output, &[b"XDEL", key, id.to_string().as_bytes()]),
            StreamElement::Group(group) => encode_request(output, &[b"XGROUP", &b"DESTROY"[..], key, group]),
            StreamElement::Consumer { group, consumer } => {
                encode_request(output, &[b"XGROUP", &b"DELCONSUMER"[..], key, group, consumer])
            }
            StreamElement::Pending { group, id } => {
                encode_request(output, &[b"XACK", key, group, id.to_string().as_bytes()])
            }
        }
    }
    Ok(())
}
