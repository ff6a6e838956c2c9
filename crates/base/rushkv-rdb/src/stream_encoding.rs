//! The encodings of a stream: nodes of entries in listpacks, the counters, and the groups.

use std::collections::{BTreeMap, BTreeSet};

use crate::packed::{ListpackWriter, Packing, check_portable_string};
use crate::payload::PayloadWriter;
use crate::reader::Reader;
use crate::value::{REDIS_STREAM_4, REDIS_STREAM_5, STREAM_1, STREAM_3};
use crate::{
    Bytes, ConsumerTimes, Delivery, Error, GroupPosition, Result, StreamConsumer, StreamCounters,
    StreamGroup, StreamId, StreamValue, Value,
};

const FLAG_DELETED: i64 = 1;
/// The entry has the fields of the first entry of its node, and holds only values.
const FLAG_SAME_FIELDS: i64 = 2;
const NODE_ENTRY_COUNT: usize = 100;
/// The version of Redis 7.2, which introduced [`STREAM_3`].
const STREAM_3_VERSION: u16 = 11;
const INVALID_NODE: Error = Error::Malformed("a node of a stream is invalid");
const INVALID_STREAM: Error = Error::Malformed("the ids or counters of a stream contradict each other");
const INVALID_GROUP: Error = Error::Malformed("a stream repeats a group, a consumer or a pending entry");

fn take_integer(items: &mut std::vec::IntoIter<Bytes<'_>>) -> Result<i64> {
    items.next().and_then(|item| str::from_utf8(&item).ok()?.parse().ok()).ok_or(INVALID_NODE)
}

/// Takes a count, and then `strings_per_count` times as many strings.
fn take_strings<'a>(
    items: &mut std::vec::IntoIter<Bytes<'a>>,
    strings_per_count: usize,
) -> Result<Vec<Bytes<'a>>> {
    let count =
        usize::try_from(take_integer(items)?).ok().filter(|&count| count <= items.len() / strings_per_count);
    Ok(items.take(count.ok_or(INVALID_NODE)? * strings_per_count).collect())
}

fn has_distinct_names<'a>(mut names: impl Iterator<Item = &'a Bytes<'a>>) -> bool {
    let mut known_names = BTreeSet::new();
    names.all(|name| known_names.insert(name))
}

impl<'a> Reader<'a> {
    pub(crate) fn read_stream(&mut self, type_number: u8) -> Result<Value<'a>> {
        let mut entries = Vec::new();
        self.read_counted(|reader| reader.read_stream_node(&mut entries))?;
        let (length, last_id) = (self.read_number()?, self.read_split_id()?);
        let first_id = entries.first().map_or(StreamId::ZERO, |entry| entry.0);
        let mut counters =
            StreamCounters { length, first_id, last_id, added_count: length, ..Default::default() };
        if type_number != STREAM_1 {
            let _recorded_first_id = self.read_split_id()?;
            (counters.max_deleted_id, counters.added_count) = (self.read_split_id()?, self.read_number()?);
        }
        let is_consistent = length == entries.len() as u64
            && (length..=i64::MAX as u64).contains(&counters.added_count)
            && counters.max_deleted_id <= last_id
            && entries.is_sorted_by(|left, right| left.0 < right.0)
            && entries.last().is_none_or(|entry| first_id > StreamId::ZERO && entry.0 <= last_id);
        if !is_consistent {
            return Err(INVALID_STREAM);
        }
        let mut has_released_entry = false;
        let groups =
            self.read_counted(|reader| reader.read_group(type_number, &counters, &mut has_released_entry))?;
        if !has_distinct_names(groups.iter().map(|group| &group.name)) {
            return Err(INVALID_GROUP);
        }
        if type_number >= REDIS_STREAM_4 {
            // Two settings, each producer's idempotency records, and two counters. No command of RushKV reads them.
            let skip_record = |reader: &mut Self| reader.read_string().and(reader.input.skip_lengths(2));
            self.input.skip_lengths(2)?;
            self.read_counted(|reader| reader.read_string().and(reader.read_counted(skip_record)).map(drop))?;
            self.input.skip_lengths(2)?;
        }
        Ok(match has_released_entry {
            true => Value::Unsupported("stream with entries that XNACK has released"),
            false => Value::Stream(StreamValue { counters, entries, groups }),
        })
    }

    fn read_stream_node(&mut self, entries: &mut Vec<(StreamId, Vec<Bytes<'a>>)>) -> Result<()> {
        let node_id = StreamId::from_bytes((*self.read_string()?).try_into().map_err(|_| INVALID_NODE)?);
        let items = &mut self.read_packed(Packing::Listpack)?.into_iter();
        let _live_and_deleted_counts = (take_integer(items)?, take_integer(items)?);
        let (node_fields, _terminator) = (take_strings(items, 1)?, take_integer(items)?);
        while items.len() > 0 {
            let flags = take_integer(items)?;
            let id = StreamId {
                milliseconds: node_id.milliseconds.wrapping_add_signed(take_integer(items)?),
                sequence: node_id.sequence.wrapping_add_signed(take_integer(items)?),
            };
            let mut strings = Vec::new();
            if flags & FLAG_SAME_FIELDS == 0 {
                strings = take_strings(items, 2)?;
            } else {
                for field in &node_fields {
                    self.charge_string(field.len())?;
                    strings.extend([field.clone(), items.next().ok_or(INVALID_NODE)?]);
                }
            }
            let _item_count = take_integer(items)?;
            if strings.is_empty() {
                return Err(INVALID_NODE);
            } else if flags & FLAG_DELETED == 0 {
                entries.push((id, strings));
            }
        }
        Ok(())
    }

    fn read_group(
        &mut self,
        type_number: u8,
        counters: &StreamCounters,
        has_released_entry: &mut bool,
    ) -> Result<StreamGroup<'a>> {
        let (name, last_id) = (self.read_string()?, self.read_split_id()?);
        let read_count = match type_number {
            STREAM_1 => counters.estimate_read_count(last_id),
            _ => Some(self.read_number()?).filter(|&count| count <= i64::MAX as u64),
        };
        let mut deliveries = BTreeMap::new();
        self.read_counted(|reader| {
            let (id, delivered_at) = (reader.read_raw_id()?, reader.read_time()?.unwrap_or(0));
            let delivery =
                Delivery { delivered_at, delivery_count: reader.read_number()?.min(i64::MAX as u64) };
            deliveries.insert(id, delivery).map_or(Ok(()), |_| Err(INVALID_GROUP))
        })?;
        let consumers = self.read_counted(|reader| {
            let (name, seen_at) = (reader.read_string()?, reader.read_time()?.unwrap_or(0));
            let active_at = if type_number >= STREAM_3 { reader.read_time()? } else { Some(seen_at) };
            let pending_entries = reader.read_counted(|reader| {
                deliveries.remove_entry(&reader.read_raw_id()?).ok_or(INVALID_GROUP)
            })?;
            Ok(StreamConsumer { name, times: ConsumerTimes { seen_at, active_at }, pending_entries })
        })?;
        if type_number >= REDIS_STREAM_5 {
            for id in self.read_counted(Self::read_raw_id)? {
                *has_released_entry |= deliveries.remove(&id).is_some();
            }
        }
        match deliveries.is_empty() && has_distinct_names(consumers.iter().map(|consumer| &consumer.name)) {
            true => Ok(StreamGroup { name, position: GroupPosition { last_id, read_count }, consumers }),
            false => Err(INVALID_GROUP),
        }
    }

    fn read_number(&mut self) -> Result<u64> {
        self.input.read_length().map(|number| number as u64)
    }

    fn read_split_id(&mut self) -> Result<StreamId> {
        Ok(StreamId { milliseconds: self.read_number()?, sequence: self.read_number()? })
    }

    fn read_raw_id(&mut self) -> Result<StreamId> {
        self.charge_string(size_of::<StreamId>())?;
        self.input.read_array().map(StreamId::from_bytes)
    }

    fn read_time(&mut self) -> Result<Option<u64>> {
        Ok(u64::try_from(self.input.read_signed(8)?).ok())
    }
}

impl PayloadWriter {
    /// Starts and completes a stream.
    pub fn from_stream(StreamValue { counters, entries, groups }: &StreamValue<'_>) -> Result<Self> {
        entries
            .iter()
            .flat_map(|(_, strings)| strings)
            .try_for_each(|string| check_portable_string(string))?;
        let mut writer = Self::start_collection(STREAM_3, entries.len().div_ceil(NODE_ENTRY_COUNT) as u64);
        writer.version = STREAM_3_VERSION;
        for node in entries.chunks(NODE_ENTRY_COUNT) {
            writer.write_string(&node[0].0.to_bytes());
            writer.write_string(&encode_node(node));
        }
        writer.write_length(counters.length);
        for id in [counters.last_id, counters.first_id, counters.max_deleted_id] {
            writer.write_split_id(id);
        }
        writer.write_length(counters.added_count);
        writer.write_length(groups.len() as u64);
        groups.iter().for_each(|group| writer.write_group(group));
        Ok(writer)
    }

    fn write_group(&mut self, StreamGroup { name, position, consumers }: &StreamGroup<'_>) {
        self.write_string(name);
        self.write_split_id(position.last_id);
        self.write_length(position.read_count.unwrap_or(u64::MAX));
        let pending_entries = || consumers.iter().flat_map(|consumer| &consumer.pending_entries);
        self.write_length(pending_entries().count() as u64);
        for (id, delivery) in pending_entries() {
            self.bytes.extend(id.to_bytes().into_iter().chain(delivery.delivered_at.to_le_bytes()));
            self.write_length(delivery.delivery_count);
        }
        self.write_length(consumers.len() as u64);
        for StreamConsumer { name, times, pending_entries } in consumers {
            self.write_string(name);
            self.bytes.extend(
                [times.seen_at, times.active_at.unwrap_or(u64::MAX)].map(u64::to_le_bytes).as_flattened(),
            );
            self.write_length(pending_entries.len() as u64);
            self.bytes.extend(pending_entries.iter().flat_map(|(id, _)| id.to_bytes()));
        }
    }

    fn write_split_id(&mut self, id: StreamId) {
        self.write_length(id.milliseconds);
        self.write_length(id.sequence);
    }
}

fn encode_node(entries: &[(StreamId, Vec<Bytes<'_>>)]) -> Vec<u8> {
    let (node_id, mut listpack) = (entries[0].0, ListpackWriter::default());
    let node_fields = entries[0].1.iter().step_by(2);
    [entries.len(), 0, node_fields.len()].into_iter().for_each(|count| listpack.push_integer(count as i64));
    node_fields.clone().for_each(|field| listpack.push_string(field));
    listpack.push_integer(0);
    for (id, strings) in entries {
        let (has_same_fields, start_count) =
            (strings.iter().step_by(2).eq(node_fields.clone()), listpack.item_count);
        listpack.push_integer(if has_same_fields { FLAG_SAME_FIELDS } else { 0 });
        listpack.push_integer(id.milliseconds.wrapping_sub(node_id.milliseconds) as i64);
        listpack.push_integer(id.sequence.wrapping_sub(node_id.sequence) as i64);
        if has_same_fields {
            strings.iter().skip(1).step_by(2).for_each(|value| listpack.push_string(value));
        } else {
            listpack.push_integer(strings.len() as i64 / 2);
            strings.iter().for_each(|string| listpack.push_string(string));
        }
        listpack.push_integer((listpack.item_count - start_count) as i64);
    }
    listpack.finish_listpack()
}
