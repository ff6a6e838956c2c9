//! Cancels the return of popped items if their key has been deleted or flushed since the pop.
//!
//! The data does not show that: a pop of the last item deletes the key too, and `DEL` then logs nothing. So the primary
//! remembers the keys of recent blocking pops, and the commands that have deleted them. A returned item would otherwise
//! recreate the key.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use rushkv_commands::{Command, resolve_command};
use rushkv_resp::native::Envelope;
use rushkv_resp::{encode_request, split_arguments};
use rushkv_types::driver::Host;
use rushkv_types::{Duration, Instant, PartitionId};

use crate::Server;
use crate::executor::execution::Submission;
use crate::executor::request::{Operation, Origin, Request};
use crate::frontend::local::CommandResult;

/// A key is remembered for at least this long after its pop, which exceeds the lifetime of the pop's envelope.
const RETENTION: Duration = Duration::from_secs(60);
/// From this many keys on, the older half of them is forgotten early.
const MAX_KEY_COUNT: usize = 1 << 17;

/// The keys of recent blocking pops.
#[derive(Default)]
pub(crate) struct DeletedQueues {
    /// The current and the previous period: by partition and key hash, whether the key was deleted after its latest pop.
    periods: [BTreeMap<(PartitionId, u64), bool>; 2],
    period_started_at: Instant,
}

fn hash_key(key: &[u8]) -> u64 {
    FixedState::default().hash_one(key)
}

/// Returns the keys whose values `command` discards.
fn list_deleted_keys<'a>(command: Command<'a>) -> Vec<&'a [u8]> {
    match command.spec.name {
        "del" | "unlink" | "rename" => command.get_keys().into_vec(),
        _ => command.get_inner_command().map_or_else(Vec::new, list_deleted_keys),
    }
}

impl DeletedQueues {
    /// Forgets the keys of the previous period if the current one is over at `now`.
    pub(crate) fn expire_keys(&mut self, now: Instant) {
        if now - self.period_started_at >= RETENTION || self.periods[0].len() >= MAX_KEY_COUNT / 2 {
            self.periods = [BTreeMap::new(), std::mem::take(&mut self.periods[0])];
            self.period_started_at = now;
        }
    }

    /// Records that the write `request` has got `reply`. `is_logged` is false for a repetition, and for a write without effect.
    #[inline]
    pub(crate) fn record_write(&mut self, request: &Request<'_>, reply: &[u8], is_logged: bool) {
        let partition = request.header.partition;
        if let [command] = request.commands
            && let Some(source) = command.get_pop_source()
        {
            if let Some(item_return) = source.build_return(reply).filter(|_| is_logged) {
                let key = split_arguments(&item_return.command)[1];
                self.periods[0].insert((partition, hash_key(key)), false);
            }
        } else if self.periods.iter().any(|keys| !keys.is_empty()) {
            self.record_deletions(request, reply, is_logged);
        }
    }

    fn record_deletions(&mut self, request: &Request<'_>, reply: &[u8], is_logged: bool) {
        let is_refused = reply.starts_with(b"-") || matches!(reply, b"*-1\r\n" | b"_\r\n" | b"*0\r\n");
        if is_refused || (request.header.envelope.is_some() && !is_logged) {
            return;
        }
        let hashes = request.commands.iter().flat_map(|&command| list_deleted_keys(command)).map(hash_key);
        let ranges = hashes.map(|hash| (hash, hash));
        let partition = request.header.partition;
        for (first, last) in
            ranges.chain((request.header.operation == Operation::Clear).then_some((0, u64::MAX)))
        {
            for keys in &mut self.periods {
                keys.range_mut((partition, first)..=(partition, last))
                    .for_each(|(_, is_deleted)| *is_deleted = true);
            }
        }
    }

    /// Returns whether `request` puts items back into a key that has been deleted since its latest pop.
    #[inline]
    pub(crate) fn cancels_return(&self, request: &Request<'_>) -> bool {
        let is_deleted = |command: &Command<'_>| {
            let key = (request.header.partition, hash_key(command.arguments[1]));
            self.periods.iter().find_map(|keys| keys.get(&key)) == Some(&true)
        };
        request.header.origin.is_item_return
            && !request.header.has_long_work()
            && request.commands.iter().any(is_deleted)
    }
}

impl Server {
    /// Submits `RKV.PARTITION N RETURN command...`, with which a native client puts items back.
    pub(crate) fn submit_item_return(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        envelope: Option<Envelope>,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let (commands, mut frame) = ([resolve_command(arguments)?], Vec::new());
        if !matches!(commands[0].spec.name, "lpush" | "rpush" | "zadd") {
            return Err(format!("ERR RETURN cannot run '{}'", commands[0].spec.name).into());
        }
        let slot =
            self.validate_commands(self.get_identity(origin.connection), Default::default(), &commands)?;
        encode_request(&mut frame, arguments);
        let origin = Origin { is_item_return: true, ..origin };
        let submission = Submission::new(origin, Operation::Command, &frame, &commands);
        self.submit_commands(host, slot, Submission { envelope, ..submission })
    }
}
