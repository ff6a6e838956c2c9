//! The most recent requests that were slow to execute, including their wait for a load or a primary.

use std::collections::VecDeque;

use rushkv_resp::ReplyWriter;
use rushkv_types::{Duration, WallTime};

use crate::connection::ClientDescription;

/// The number of entries that the log keeps.
pub(crate) const SLOW_LOG_CAPACITY: usize = 128;
const MAX_ARGUMENT_COUNT: usize = 32;
const MAX_ARGUMENT_BYTES: usize = 128;

struct SlowRequest {
    id: u64,
    wall_time: WallTime,
    duration: Duration,
    arguments: Vec<Vec<u8>>,
    client_address: String,
    client_name: String,
}

/// The entries of SLOWLOG, newest first.
#[derive(Default)]
pub(crate) struct SlowLog {
    entries: VecDeque<SlowRequest>,
    next_id: u64,
}

impl SlowLog {
    /// Adds a request, with its arguments abbreviated as Valkey does.
    #[cold]
    pub(crate) fn record_request(
        &mut self,
        wall_time: WallTime,
        duration: Duration,
        arguments: &[&[u8]],
        client: &ClientDescription,
    ) {
        let abbreviate_argument = |argument: &&[u8]| match argument.split_at_checked(MAX_ARGUMENT_BYTES) {
            Some((kept, rest @ [_, ..])) => {
                [kept, format!("... ({} more bytes)", rest.len()).as_bytes()].concat()
            }
            _ => argument.to_vec(),
        };
        let mut kept: Vec<_> = arguments.iter().take(MAX_ARGUMENT_COUNT).map(abbreviate_argument).collect();
        if arguments.len() > MAX_ARGUMENT_COUNT {
            let omitted_count = arguments.len() - MAX_ARGUMENT_COUNT + 1;
            kept[MAX_ARGUMENT_COUNT - 1] = format!("... ({omitted_count} more arguments)").into_bytes();
        }
        self.entries.truncate(SLOW_LOG_CAPACITY - 1);
        self.entries.push_front(SlowRequest {
            id: self.next_id,
            wall_time,
            duration,
            arguments: kept,
            client_address: client.address.clone(),
            client_name: client.name.clone(),
        });
        self.next_id += 1;
    }

    pub(crate) fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn clear_entries(&mut self) {
        self.entries.clear();
    }

    /// Writes the reply of `SLOWLOG GET max_count`.
    pub(crate) fn write_entries(&self, writer: &mut ReplyWriter<'_>, max_count: usize) {
        writer.write_array_header(self.entries.len().min(max_count));
        for entry in self.entries.iter().take(max_count) {
            writer.write_array_header(6);
            writer.write_unsigned(entry.id);
            writer.write_unsigned(entry.wall_time / 1000);
            writer.write_unsigned(entry.duration.as_micros() as u64);
            writer.write_array_header(entry.arguments.len());
            entry.arguments.iter().for_each(|argument| writer.write_bulk(argument));
            writer.write_bulk(&entry.client_address);
            writer.write_bulk(&entry.client_name);
        }
    }
}
