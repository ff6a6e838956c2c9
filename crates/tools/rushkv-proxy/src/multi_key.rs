//! Transactions and multi-key commands, as one atomic part per slot.
//!
//! A command whose keys span slots becomes one command per key. The commands of each slot run as one
//! transaction, and the replies are merged again. Nothing is atomic across slots.

use std::collections::BTreeMap;

use rushkv_client::{CallError, Cause, Client, Request};
use rushkv_commands::{Command, CommandError, MAX_REPLY_BYTES, SessionAnnotation, execute_queued_command};
use rushkv_resp::limits::{MAX_REQUEST_BYTES, check_limit};
use rushkv_resp::native::Watches;
use rushkv_resp::{Protocol, ReplyFramer, ReplyWriter, encode_request, parse_integer};
use rushkv_types::{Slot, Version, compute_slot};

use super::{CommandResult, UNEXPECTED_REPLY, convert_call_error};

/// The memory that is charged for the bookkeeping of one command.
const PLAN_BYTES: usize = 16;
/// The same for a watched key.
const WATCH_BYTES: usize = 40;

/// The most parts of an exclusive transaction that run at once.
const MAX_CONCURRENT_PART_COUNT: usize = 256;

/// The commands of one slot.
#[derive(Default)]
struct Group {
    commands: Vec<u8>,
    command_count: usize,
    is_write: bool,
    /// The digest of the last source in `commands`, if it is known and its command always loads it.
    script_digest: Option<Box<[u8]>>,
}

/// The slot of a command, and its index in that slot's group.
type Position = (Slot, usize);

/// How the reply to one of the client's commands is obtained.
enum Plan {
    /// The command has no keys, and this is its reply.
    Constant(Vec<u8>),
    /// `TIME`, which is the last command of the first group.
    Time,
    /// The command was not split.
    Whole(Position),
    /// `MGET`: an array of the parts' only elements.
    Concatenate(Vec<Position>),
    /// `DEL`, `UNLINK`, `EXISTS` and `TOUCH`: the sum of the parts.
    Sum(Vec<Position>),
    /// `MSET`: `OK`.
    Acknowledge(Vec<Position>),
}

/// Watched keys and commands that have not been sent.
#[derive(Default)]
pub struct SplitRequest {
    watches: Vec<u8>,
    /// The committed version of the partition at the first watch.
    watch_version: Option<Version>,
    groups: BTreeMap<Slot, Group>,
    plans: Vec<Plan>,
    has_time: bool,
    /// The slot in which the scripts without keys run.
    pub script_slot: Option<Slot>,
    /// The slot of the group that has the `PUBLISH` commands of a transaction.
    publishing_slot: Option<Slot>,
    /// Whether the only group starts with a [`SessionAnnotation`], which its `command_count` omits.
    is_annotated: bool,
    size: usize,
}

impl SplitRequest {
    pub fn has_keys(&self) -> bool {
        !self.groups.is_empty()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.size + self.plans.len() * size_of::<Plan>() + self.groups.len() * size_of::<(Slot, Group)>()
    }

    /// Requires `key` to be at `version`, and if that is 0, not to be deleted after `partition_version`. All keys of
    /// the request must then be in `slot`.
    pub fn add_watch(
        &mut self,
        slot: Slot,
        key: &[u8],
        version: Version,
        partition_version: Version,
    ) -> CommandResult {
        // The read makes the call name its slot, and check the watches, even if no command follows.
        if self.watches.is_empty() || !self.groups.contains_key(&slot) {
            self.append_command(slot, &[b"RKV.VERSION", key], false, false)?;
        }
        Watches::append_watch(&mut self.watches, key, version);
        self.watch_version.get_or_insert(partition_version);
        self.charge_bytes(key.len() + WATCH_BYTES)
    }

    /// Adds an executable command. Unless `may_span_slots`, all keys of the request must be in one slot.
    pub fn add_command(
        &mut self,
        command: Command<'_>,
        may_span_slots: bool,
        protocol: Protocol,
    ) -> CommandResult {
        let may_span_slots = may_span_slots && self.watches.is_empty();
        let plan = match command.compute_slot() {
            Ok(Some(slot)) => Plan::Whole(self.append_command(
                slot,
                command.arguments,
                command.is_write(),
                may_span_slots,
            )?),
            Ok(None)
                if let Some(slot) = self.script_slot.filter(|_| command.get_script_command().is_some()) =>
            {
                Plan::Whole(self.append_command(
                    slot,
                    command.arguments,
                    command.is_write(),
                    may_span_slots,
                )?)
            }
            Ok(None) if command.spec.name == "time" => {
                self.charge_bytes(PLAN_BYTES)?;
                self.has_time = true;
                Plan::Time
            }
            Ok(None) => {
                let reply = execute_queued_command(command, protocol)?;
                self.charge_bytes(reply.len() + PLAN_BYTES)?;
                Plan::Constant(reply)
            }
            Err(error) if !may_span_slots => return Err(error),
            Err(error) => {
                let (create_plan, stride): (fn(Vec<Position>) -> Plan, usize) = match command.spec.name {
                    "mget" => (Plan::Concatenate, 1),
                    "del" | "unlink" | "exists" | "touch" => (Plan::Sum, 1),
                    "mset" if command.arguments.len() % 2 == 1 => (Plan::Acknowledge, 2),
                    "mset" => return Err(CommandError::from_arity("mset")),
                    _ => return Err(error),
                };
                let (name, arguments) = command.arguments.split_at(1);
                let add_key = |arguments: &[&[u8]]| {
                    self.append_command(
                        compute_slot(arguments[0]),
                        &[name, arguments].concat(),
                        command.is_write(),
                        true,
                    )
                };
                create_plan(arguments.chunks(stride).map(add_key).collect::<Result<_, _>>()?)
            }
        };
        if let Plan::Whole((slot, _)) = plan
            && command
                .get_script_command()
                .is_some_and(|script| matches!(script.spec.name, "eval" | "eval_ro"))
        {
            self.set_script_digest(slot, None);
        }
        if let (Plan::Whole((slot, _)), "rkv.publish") = (&plan, command.spec.name) {
            self.publishing_slot = Some(*slot);
        }
        self.plans.push(plan);
        Ok(())
    }

    /// Returns whether a server has the script `digest` after the commands of `slot`. Any later source could evict it.
    pub fn has_script(&self, slot: Slot, digest: &[u8]) -> bool {
        self.groups.get(&slot).is_some_and(|group| group.script_digest.as_deref() == Some(digest))
    }

    /// Records the script that the last command of `slot` loads.
    pub fn set_script_digest(&mut self, slot: Slot, digest: Option<&[u8]>) {
        self.groups.entry(slot).and_modify(|group| group.script_digest = digest.map(Box::from));
    }

    fn append_command(
        &mut self,
        slot: Slot,
        arguments: &[&[u8]],
        is_write: bool,
        may_span_slots: bool,
    ) -> CommandResult<Position> {
        if !may_span_slots && self.groups.keys().any(|&other_slot| other_slot != slot) {
            return Err(CommandError::CROSS_SLOT);
        }
        self.charge_bytes(arguments.iter().map(|argument| argument.len() + PLAN_BYTES).sum())?;
        let group = self.groups.entry(slot).or_default();
        encode_request(&mut group.commands, arguments);
        (group.command_count, group.is_write) = (group.command_count + 1, group.is_write || is_write);
        Ok((slot, group.command_count - 1))
    }

    fn charge_bytes(&mut self, size: usize) -> CommandResult {
        check_limit("transaction", self.size + size, MAX_REQUEST_BYTES)?;
        self.size += size;
        Ok(())
    }

    /// Names the session of a transaction. One that spans slots cannot have had a watch. No command may be added afterwards.
    pub fn add_annotation(&mut self, annotation: SessionAnnotation) {
        let group_count = self.groups.len();
        if let Some(group) = self.groups.values_mut().next().filter(|_| group_count == 1) {
            let mut command = Vec::new();
            annotation.encode_command(&mut command);
            group.commands.splice(..0, command);
            self.is_annotated = true;
        }
    }

    /// Appends `TIME` to the first group, if a command needs it. No command may be added afterwards.
    fn append_time(&mut self) {
        if self.has_time {
            let group = self.groups.entry(self.groups.keys().next().copied().unwrap_or(0)).or_default();
            encode_request(&mut group.commands, &["TIME"]);
            group.command_count += 1;
        }
    }

    /// Returns a transaction with its `MULTI` and `EXEC` for each slot, and the plan for merging their results.
    pub fn into_parts(mut self, is_transaction: bool, protocol: Protocol) -> (Vec<Part>, MergePlan) {
        self.append_time();
        let create_part = |(&slot, group): (&Slot, &Group)| {
            let commands = [b"*1\r\n$5\r\nMULTI\r\n", &group.commands[..], b"*1\r\n$4\r\nEXEC\r\n"].concat();
            Part { slot, is_write: group.is_write, commands }
        };
        (self.groups.iter().map(create_part).collect(), self.into_merge_plan(is_transaction, protocol))
    }

    /// Runs a transaction that cannot be part of a batch, and returns its reply. The part that publishes runs last, and only
    /// if all others have committed.
    pub async fn execute_exclusive(mut self, client: &Client, protocol: Protocol) -> Vec<u8> {
        self.append_time();
        let Some(last_slot) = self.publishing_slot.or(self.groups.keys().next().copied()) else {
            return self.into_merge_plan(true, protocol).merge_results(PartResults::default());
        };
        let (mut results, other_slots) =
            (PartResults::default(), self.groups.keys().filter(|&&slot| slot != last_slot));
        for slots in other_slots.collect::<Vec<_>>().chunks(MAX_CONCURRENT_PART_COUNT) {
            let calls: Vec<_> = slots
                .iter()
                .map(|&&slot| client.submit_request(self.build_request(slot, client, protocol)))
                .collect();
            for call in calls {
                results.push_result(call.await.map(|response| response.bytes));
            }
        }
        let has_failed =
            results.results.iter().any(|result| !result.as_ref().is_ok_and(|reply| reply.starts_with(b"*")));
        let result = match has_failed {
            true => Err(CallError::NotApplied(Cause::TimedOut(
                "another slot of the transaction has failed".to_owned(),
            ))),
            false => client.submit_request(self.build_request(last_slot, client, protocol)).await,
        };
        match result {
            Ok(response) if matches!(&response.bytes[..], b"*-1\r\n" | b"_\r\n") => return response.bytes,
            result => results.push_result(result.map(|response| response.bytes)),
        }
        results.results[self.groups.range(..last_slot).count()..].rotate_right(1);
        self.into_merge_plan(true, protocol).merge_results(results)
    }

    /// Returns the call that runs the group of `slot` as a transaction.
    fn build_request(&self, slot: Slot, client: &Client, protocol: Protocol) -> Request<'_> {
        let group = &self.groups[&slot];
        Request {
            pop_source: None,
            reply_timeout: client.get_default_reply_timeout(),
            slot,
            is_write: group.is_write,
            is_transaction: true,
            is_resp3: protocol == Protocol::Resp3,
            watches: Watches::parse_watches(&self.watches).expect("append_watch encoded the watches"),
            watch_version: self.watch_version.map(|version| version.0),
            batch: None,
            flow: None,
            commands: &group.commands,
        }
    }

    fn into_merge_plan(mut self, is_transaction: bool, protocol: Protocol) -> MergePlan {
        for group in self.groups.values_mut() {
            self.size = self.size.saturating_sub(std::mem::take(&mut group.commands).len());
        }
        MergePlan { request: self, is_transaction, protocol }
    }
}

/// The commands of a request in one slot.
pub struct Part {
    pub slot: Slot,
    pub is_write: bool,
    pub commands: Vec<u8>,
}

/// The results of the parts of one request, in order.
#[derive(Default)]
pub struct PartResults {
    results: Vec<Result<Vec<u8>, CallError>>,
    reply_bytes: usize,
}

impl PartResults {
    /// Adds `result`. Once the replies exceed their limit, only the type byte of each further one is kept.
    pub fn push_result(&mut self, mut result: Result<Vec<u8>, CallError>) {
        if let Ok(reply) = &mut result {
            self.reply_bytes += reply.len();
            if self.reply_bytes > MAX_REPLY_BYTES && reply.starts_with(b"*") {
                *reply = b"*".to_vec();
            }
        }
        self.results.push(result);
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.reply_bytes.min(MAX_REPLY_BYTES)
    }
}

/// Builds the reply to a request from the results of its parts.
pub struct MergePlan {
    /// The request without its commands.
    request: SplitRequest,
    is_transaction: bool,
    protocol: Protocol,
}

impl MergePlan {
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.request.get_memory_bytes()
    }

    /// Returns each command's reply, inside one array for a transaction, or else one error.
    pub fn merge_results(&self, results: PartResults) -> Vec<u8> {
        let mut reply = Vec::with_capacity(results.get_memory_bytes());
        let mut writer = ReplyWriter::new(&mut reply, self.protocol);
        if let Err(error) =
            self.check_results(results).and_then(|replies| self.write_replies(&replies, &mut writer))
        {
            writer.write_error(error);
        }
        reply
    }

    /// Returns the reply of each part, unless one of them has failed.
    fn check_results(&self, results: PartResults) -> CommandResult<Vec<Vec<u8>>> {
        let mut first_error =
            check_limit("reply", results.reply_bytes, MAX_REPLY_BYTES).err().map(CommandError::from);
        let (mut replies, mut may_have_written) = (Vec::new(), false);
        for (group, result) in self.request.groups.values().zip(results.results) {
            match result {
                Ok(reply) if reply.starts_with(b"-") => {
                    let message = String::from_utf8_lossy(reply[1..].trim_ascii_end());
                    first_error.get_or_insert(message.into_owned().into());
                }
                Ok(reply) => {
                    may_have_written |= group.is_write;
                    replies.push(reply);
                }
                Err(error) => {
                    may_have_written |= matches!(error, CallError::Uncertain(_));
                    first_error.get_or_insert(convert_call_error(error));
                }
            }
        }
        match first_error {
            None => Ok(replies),
            Some(error) if may_have_written && self.request.groups.len() > 1 => {
                Err(build_partial_write_error(error))
            }
            Some(error) => Err(error),
        }
    }

    fn write_replies(&self, part_replies: &[Vec<u8>], writer: &mut ReplyWriter<'_>) -> CommandResult {
        let mut replies = BTreeMap::new();
        for ((&slot, group), reply) in self.request.groups.iter().zip(part_replies) {
            let elements = split_array(reply, self.request.is_annotated.into())
                .filter(|elements| elements.len() == group.command_count);
            replies.insert(slot, elements.ok_or(UNEXPECTED_REPLY)?);
        }
        if self.is_transaction {
            writer.write_array_header(self.request.plans.len());
        }
        let time_reply =
            replies.values().next().and_then(|replies| replies.last().copied()).unwrap_or_default();
        for plan in &self.request.plans {
            write_merged_reply(plan, time_reply, |&(slot, index)| replies[&slot][index], writer);
        }
        Ok(())
    }
}

/// Returns the error of a request of which one part has failed with `error`, while others may have taken effect.
pub fn build_partial_write_error(error: CommandError) -> CommandError {
    format!("UNCERTAIN the keys of some slots may have been written: {error}").into()
}

fn write_merged_reply<'a>(
    plan: &Plan,
    time_reply: &[u8],
    get_reply: impl Fn(&Position) -> &'a [u8],
    writer: &mut ReplyWriter<'_>,
) {
    let parts = match plan {
        Plan::Constant(reply) => return writer.write_raw(reply),
        Plan::Time => return writer.write_raw(time_reply),
        Plan::Whole(part) => return writer.write_raw(get_reply(part)),
        Plan::Concatenate(parts) | Plan::Sum(parts) | Plan::Acknowledge(parts) => parts,
    };
    let replies = || parts.iter().map(&get_reply);
    if let Some(error) = replies().find(|reply| reply.starts_with(b"-")) {
        return writer.write_raw(error);
    }
    match plan {
        Plan::Concatenate(_) => {
            writer.write_array_header(parts.len());
            replies().for_each(|reply| writer.write_raw(reply.strip_prefix(b"*1\r\n").unwrap_or(reply)));
        }
        Plan::Sum(_) => {
            let counts =
                replies().filter_map(|reply| parse_integer(reply.strip_prefix(b":")?.trim_ascii_end()));
            writer.write_integer(counts.fold(0, i64::saturating_add));
        }
        _ => writer.write_ok(),
    }
}

/// Returns the encoded elements of the encoded array `reply`, from the one at `first_index` on.
fn split_array(reply: &[u8], first_index: usize) -> Option<Vec<&[u8]>> {
    let header_bytes = reply.strip_prefix(b"*")?.iter().position(|&byte| byte == b'\n')? + 2;
    let (mut rest, mut elements) = (&reply[header_bytes..], Vec::new());
    while !rest.is_empty() {
        elements.push(rest.split_off(..ReplyFramer::default().find_reply_length(rest).ok()??)?);
    }
    elements.drain(..first_index.min(elements.len()));
    Some(elements)
}
