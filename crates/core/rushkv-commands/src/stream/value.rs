//! Reads and writes a whole stream, for `DUMP` and `RESTORE`.

use rushkv_rdb::{Bytes, StreamConsumer, StreamGroup, StreamValue};
use rushkv_resp::limits::check_limit;
use rushkv_types::WallTime;

use super::layout::{PendingEntry, iter_entry_strings};
use super::{ALL_IDS, Stream};
use crate::context::Context;
use crate::error::{CORRUPT_DATA, Failure, Result};
use crate::handlers::dump::MAX_DECODED_BYTES;

impl<'a> Stream<'a> {
    pub(crate) fn read_value(&self) -> Result<StreamValue<'a>> {
        let entries = self.read_entries(ALL_IDS, false, u64::MAX)?;
        // `RESTORE` counts each string in the same way, so it could not decode a larger stream.
        let measure_entry = |value| {
            iter_entry_strings(value).map(|string| string.len() + size_of::<Bytes<'_>>()).sum::<usize>()
        };
        let byte_count = entries.iter().map(|&(_, value)| measure_entry(value)).sum();
        check_limit("decoded stream", byte_count, MAX_DECODED_BYTES).map_err(Failure::Oversized)?;
        let entries =
            entries.into_iter().map(|(id, value)| (id, iter_entry_strings(value).map(Bytes::from).collect()));
        let mut groups = Vec::new();
        for group in self.read_groups()? {
            let mut consumers: Vec<_> = (group.read_consumers(self)?.into_iter())
                .map(|(name, state)| StreamConsumer {
                    name: name.into(),
                    times: state.times,
                    pending_entries: Vec::new(),
                })
                .collect();
            for (id, entry) in group.read_pending_entries(self, ALL_IDS, false, u64::MAX)? {
                let index = consumers.binary_search_by(|consumer| (*consumer.name).cmp(entry.consumer));
                consumers[index.map_err(|_| CORRUPT_DATA)?].pending_entries.push((id, entry.delivery));
            }
            groups.push(StreamGroup { name: group.name.into(), position: group.state.position, consumers });
        }
        Ok(StreamValue { counters: self.state.counters, entries: entries.collect(), groups })
    }
}

/// Stores `value` in `key`, which has no elements.
pub(crate) fn put_stream(
    context: &mut Context<'_>,
    key: &[u8],
    expires_at: Option<WallTime>,
    value: &StreamValue<'_>,
) -> Result {
    let mut stream = Stream::create(context, key, expires_at)?;
    for (id, strings) in &value.entries {
        stream.append_entry(context, *id, strings)?;
    }
    stream.state.counters = value.counters;
    for StreamGroup { name, position, consumers } in &value.groups {
        let mut group = stream.create_group(name, *position)?;
        for StreamConsumer { name: consumer, times, pending_entries } in consumers {
            *group.require_consumer(&stream, consumer, 0)? = *times;
            for &(id, delivery) in pending_entries {
                group.set_pending_entry(&stream, id, Some(PendingEntry { consumer, delivery }))?;
            }
        }
        group.save_changes(context, &mut stream)?;
    }
    stream.save_header(context);
    Ok(())
}
