//! The most recent requests that were slow from their arrival to their reply.

use std::collections::VecDeque;

use rushkv_resp::ReplyWriter;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Instant, WallTime};

use crate::Server;
use crate::executor::request::{Request, RequestHeader};

/// The number of entries that the log keeps.
pub(crate) const SLOW_LOG_CAPACITY: usize = 128;
/// After a burst that fills the log, it takes one entry per interval. Under overload every request is slow, and copying
/// them all would cost 6% of the throughput.
const ENTRY_INTERVAL: Duration = Duration::from_millis(1);
const MAX_ARGUMENT_COUNT: usize = 32;
const MAX_ARGUMENT_BYTES: usize = 128;
/// The part of its first argument that a request keeps while it waits for a commit.
const SUMMARY_BYTES: usize = 48;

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
    /// The time until which the entries so far have used up the rate.
    charged_until: Instant,
}

impl SlowLog {
    #[inline]
    fn accepts_entry(&self, now: Instant) -> bool {
        self.charged_until < now + ENTRY_INTERVAL * SLOW_LOG_CAPACITY as u32
    }

    fn charge_entry(&mut self, now: Instant) {
        self.charged_until = self.charged_until.max(now) + ENTRY_INTERVAL;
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

/// What the slow log needs of a request that waits for a commit. A copy of every write would cost too much, so only
/// a request that is already slow keeps all its arguments.
pub(crate) struct RequestSummary {
    arrived_at: Instant,
    arguments: SummaryArguments,
}

enum SummaryArguments {
    All(Vec<Vec<u8>>),
    First { name: &'static str, prefix: [u8; SUMMARY_BYTES], byte_count: u32, omitted_count: u32 },
}

fn get_arrival_time(header: &RequestHeader) -> Instant {
    header.origin.timing.map_or(header.received_at, |timing| timing.arrived_at)
}

/// Returns `prefix` of an argument of `byte_count` bytes, and a note about the rest.
fn abbreviate_argument(prefix: &[u8], byte_count: usize) -> Vec<u8> {
    match byte_count.checked_sub(prefix.len()) {
        Some(rest @ 1..) => [prefix, format!("... ({rest} more bytes)").as_bytes()].concat(),
        _ => prefix[..byte_count].to_vec(),
    }
}

fn describe_omission(argument_count: usize) -> Vec<u8> {
    format!("... ({argument_count} more arguments)").into_bytes()
}

/// Returns the first command of `request`, abbreviated as Valkey does, or nothing if it may block on purpose.
#[cold]
fn abbreviate_request(request: &Request<'_>) -> Vec<Vec<u8>> {
    let command = request.commands.first().filter(|command| command.get_blocking_condition().is_none());
    let arguments = command.map_or(&[][..], |command| command.arguments);
    let abbreviate = |argument: &&[u8]| {
        abbreviate_argument(&argument[..argument.len().min(MAX_ARGUMENT_BYTES)], argument.len())
    };
    let mut kept: Vec<_> = arguments.iter().take(MAX_ARGUMENT_COUNT).map(abbreviate).collect();
    if arguments.len() > MAX_ARGUMENT_COUNT {
        kept[MAX_ARGUMENT_COUNT - 1] = describe_omission(arguments.len() - MAX_ARGUMENT_COUNT + 1);
    }
    kept
}

impl Server {
    #[inline]
    fn should_log_request(&self, arrived_at: Instant) -> bool {
        self.now - arrived_at >= self.settings.slow_log_threshold && self.slow_log.accepts_entry(self.now)
    }

    /// Returns whether the request of `header` would be logged if it were answered now.
    #[inline]
    pub(crate) fn is_slow_request(&self, header: &RequestHeader) -> bool {
        self.should_log_request(get_arrival_time(header))
    }

    /// Logs a request that has just been answered, if it was slow.
    #[inline]
    pub(crate) fn log_answered_request(&mut self, request: &Request<'_>) {
        let arrived_at = get_arrival_time(&request.header);
        if self.should_log_request(arrived_at) {
            self.log_slow_request(request.header.origin.connection, arrived_at, abbreviate_request(request));
        }
    }

    /// Returns the summary of a request that starts to wait for a commit.
    #[inline]
    pub(crate) fn summarize_request(&self, request: &Request<'_>) -> RequestSummary {
        let arrived_at = get_arrival_time(&request.header);
        let arguments = match request.commands.first().map(|command| (command.spec.name, command.arguments)) {
            Some((name, [_, first, rest @ ..])) if !self.should_log_request(arrived_at) => {
                let (mut prefix, kept_count) = ([0; SUMMARY_BYTES], first.len().min(SUMMARY_BYTES));
                prefix[..kept_count].copy_from_slice(&first[..kept_count]);
                let (byte_count, omitted_count) = (first.len() as u32, rest.len() as u32);
                SummaryArguments::First { name, prefix, byte_count, omitted_count }
            }
            _ => SummaryArguments::All(abbreviate_request(request)),
        };
        RequestSummary { arrived_at, arguments }
    }

    /// Logs a request whose wait for a commit has ended, if it was slow.
    #[inline]
    pub(crate) fn log_committed_request(&mut self, connection: ConnectionId, summary: &RequestSummary) {
        if !self.should_log_request(summary.arrived_at) {
            return;
        }
        let arguments = match &summary.arguments {
            SummaryArguments::All(arguments) => arguments.clone(),
            &SummaryArguments::First { name, ref prefix, byte_count, omitted_count } => {
                let first = abbreviate_argument(prefix, byte_count as usize);
                let omission = (omitted_count > 0).then(|| describe_omission(omitted_count as usize));
                [name.to_ascii_uppercase().into_bytes(), first].into_iter().chain(omission).collect()
            }
        };
        self.log_slow_request(connection, summary.arrived_at, arguments);
    }

    #[cold]
    fn log_slow_request(&mut self, connection: ConnectionId, arrived_at: Instant, arguments: Vec<Vec<u8>>) {
        let Some(client) = self.clients.get_connection(connection).filter(|_| !arguments.is_empty()) else {
            return;
        };
        let log = &mut self.slow_log;
        log.entries.truncate(SLOW_LOG_CAPACITY - 1);
        log.entries.push_front(SlowRequest {
            id: log.next_id,
            wall_time: self.replicator.get_wall_time(self.now),
            duration: self.now - arrived_at,
            arguments,
            client_address: client.description.address.clone(),
            client_name: client.session.name.clone(),
        });
        log.next_id += 1;
        log.charge_entry(self.now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_fills_the_log_and_then_its_rate_is_limited() {
        let mut log = SlowLog::default();
        let entry_counts = [1_000, 1_005, 9_000].map(|time_ms| {
            let (now, mut entry_count) = (Instant::ZERO + Duration::from_millis(time_ms), 0);
            while log.accepts_entry(now) {
                log.charge_entry(now);
                entry_count += 1;
            }
            entry_count
        });
        assert_eq!(entry_counts, [SLOW_LOG_CAPACITY, 5, SLOW_LOG_CAPACITY]);
    }
}
