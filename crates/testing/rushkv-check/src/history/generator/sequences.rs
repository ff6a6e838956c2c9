//! Requests that depend on an earlier reply or on the state of a connection: watched transactions and scans.

use super::RequestGenerator;
use crate::history::record::{Operation, Outcome, Request, Timestamp};
use crate::history::scans::{ScanCommand, parse_page};

/// A server returns a collection of up to 128 elements in one page.
const LARGE_ELEMENT_COUNT: usize = 140;

impl RequestGenerator {
    /// Returns the next request of a watched transaction or of a scan. The client must pass each outcome to
    /// [`Self::observe_outcome`] before its next call, and must send no other requests.
    pub fn generate_sequential_request(&mut self, now: Timestamp, partition_count: u32) -> Request {
        if self.sequence.is_empty() {
            self.draw_hash_tag(now);
            let pattern = format!("{{{}.*", self.settings.namespace);
            let (partition, count) =
                (self.random.draw_below(partition_count.into()), 4 << self.random.draw_below(6));
            let requests = match self.random.draw_below(17) {
                0 => vec![Request::Command(format!("SCAN 0 MATCH {pattern} COUNT {count}"))],
                1..3 => vec![Request::Command(format!(
                    "RKV.PARTITION {partition} SCAN 0 MATCH {pattern} COUNT {count}"
                ))],
                3 => vec![Request::Command(format!("KEYS {pattern}"))],
                4 => self.generate_collection_scan(),
                5 => vec![Request::Command("RANDOMKEY".into())],
                _ => self.generate_watched_transaction(),
            };
            self.sequence = requests.into();
        }
        self.sequence.pop_front().expect("a sequence has a request")
    }

    /// Returns whether the next sequential request is a watched transaction.
    pub fn is_transaction_next(&self) -> bool {
        self.sequence.front().is_some_and(Request::is_transaction)
    }

    /// Continues a scan, also after a failed page, and drops the transaction of a failed `WATCH`.
    pub(super) fn advance_sequence(&mut self, operation: &Operation) {
        if let Some(scan) = ScanCommand::parse_request(&operation.request) {
            let next_request = match &operation.outcome {
                Outcome::Completed { reply, .. } => parse_page(reply)
                    .filter(|&(cursor, _)| cursor != "0")
                    .map(|(cursor, _)| scan.build_request(cursor)),
                Outcome::Failed | Outcome::Uncertain => Some(operation.request.clone()),
            };
            self.sequence.extend(next_request);
        } else if operation.request.get_connection_watch().is_some()
            && !matches!(operation.outcome, Outcome::Completed { .. })
        {
            self.sequence.clear();
        }
    }

    /// Between `WATCH` and `EXEC`, the client may itself create the key and delete it or let it expire.
    fn generate_watched_transaction(&mut self) -> Vec<Request> {
        let (key, id) = (self.draw_any_key(), self.create_id());
        let watch = format!("WATCH {key} {id}");
        let commands = match self.random.draw_below(8) {
            0..3 => vec![self.generate_update(&key), format!("DEL {key}")],
            3 if !self.settings.max_ttl.is_zero() => vec![format!("SET {key} {id} NX PX 1")],
            _ => vec![format!("TYPE {key}")],
        };
        let body =
            if self.random.draw_chance(1, 4) { format!("TYPE {key}") } else { self.generate_update(&key) };
        let transaction = Request::Transaction(vec![watch.clone(), body, self.generate_command()]);
        std::iter::once(watch).chain(commands).map(Request::Command).chain([transaction]).collect()
    }

    fn generate_collection_scan(&mut self) -> Vec<Request> {
        let kinds =
            [("h", "HSET", " e# x", "HSCAN"), ("s", "SADD", " e#", "SSCAN"), ("z", "ZADD", " 9 e#", "ZSCAN")];
        let (name, write, template, scan) = kinds[self.random.draw_below(3) as usize];
        let elements: String =
            (0..LARGE_ELEMENT_COUNT).map(|index| template.replace('#', &index.to_string())).collect();
        let (key, count) = (self.draw_key(name), self.random.draw_between(20, 100));
        [format!("{write} {key}{elements}"), format!("{scan} {key} 0 COUNT {count}")]
            .map(Request::Command)
            .into()
    }
}
