//! Transactions and multi-key commands, as one atomic call per slot.
//!
//! A command whose keys span slots becomes one command per key. The commands of each slot run as one
//! transaction, and the replies are merged again. Nothing is atomic across slots.

use std::collections::BTreeMap;

use rushkv_client::{CallError, Client, Request};
use rushkv_commands::{Command, CommandError, execute_keyless_command};
use rushkv_resp::limits::{MAX_REQUEST_BYTES, check_limit};
use rushkv_resp::native::Watches;
use rushkv_resp::{Protocol, ReplyFramer, ReplyWriter, encode_request, parse_integer};
use rushkv_types::{Slot, Version, compute_slot};

use super::session::read_wall_time;
use super::{CommandResult, UNEXPECTED_REPLY, convert_call_error};

/// The memory that is charged for the bookkeeping of one command.
const PLAN_BYTES: usize = 16;

/// The commands of one slot.
#[derive(Default)]
struct Group {
    commands: Vec<u8>,
    command_count: usize,
    is_write: bool,
}

/// The slot of a command, and its index in that slot's group.
type Part = (Slot, usize);

/// How the reply to one of the client's commands is obtained.
enum Plan {
    /// The command has no keys, and this is its reply.
    Constant(Vec<u8>),
    /// The command was not split.
    Whole(Part),
    /// `MGET`: an array of the parts' only elements.
    Concatenate(Vec<Part>),
    /// `DEL`, `UNLINK`, `EXISTS` and `TOUCH`: the sum of the parts.
    Sum(Vec<Part>),
    /// `MSET`: `OK`.
    Acknowledge(Vec<Part>),
}

/// Watched keys and commands that have not been sent.
#[derive(Default)]
pub struct Batch {
    watches: Vec<u8>,
    groups: BTreeMap<Slot, Group>,
    plans: Vec<Plan>,
    size: usize,
}

impl Batch {
    /// Requires `key` to be at `version`. All keys of the batch must then be in `slot`.
    pub fn add_watch(&mut self, slot: Slot, key: &[u8], version: Version) -> CommandResult {
        // The read makes the call name its slot, and check the watches, even if no command follows.
        self.add_part(slot, &[b"RKV.VERSION", key], false, false)?;
        Watches::append_watch(&mut self.watches, key, version);
        self.charge_bytes(key.len())
    }

    /// Adds an executable command. Unless `may_span_slots`, all keys of the batch must be in one slot.
    pub fn add_command(
        &mut self,
        command: Command<'_>,
        may_span_slots: bool,
        protocol: Protocol,
    ) -> CommandResult {
        let may_span_slots = may_span_slots && self.watches.is_empty();
        let plan = match command.compute_slot() {
            Ok(Some(slot)) => {
                Plan::Whole(self.add_part(slot, command.arguments, command.is_write(), may_span_slots)?)
            }
            Ok(None) => {
                let mut reply = Vec::new();
                execute_keyless_command(
                    command,
                    read_wall_time(),
                    &mut ReplyWriter::new(&mut reply, protocol),
                );
                self.charge_bytes(reply.len() + PLAN_BYTES)?;
                Plan::Constant(reply)
            }
            Err(error) if !may_span_slots => return Err(error),
            Err(error) => {
                let (create_plan, stride): (fn(Vec<Part>) -> Plan, usize) = match command.spec.name {
                    "mget" => (Plan::Concatenate, 1),
                    "del" | "unlink" | "exists" | "touch" => (Plan::Sum, 1),
                    "mset" if command.arguments.len() % 2 == 1 => (Plan::Acknowledge, 2),
                    "mset" => return Err(CommandError::from_arity("mset")),
                    _ => return Err(error),
                };
                let (name, arguments) = command.arguments.split_at(1);
                let add_key = |arguments: &[&[u8]]| {
                    self.add_part(
                        compute_slot(arguments[0]),
                        &[name, arguments].concat(),
                        command.is_write(),
                        true,
                    )
                };
                create_plan(arguments.chunks(stride).map(add_key).collect::<Result<_, _>>()?)
            }
        };
        self.plans.push(plan);
        Ok(())
    }

    fn add_part(
        &mut self,
        slot: Slot,
        arguments: &[&[u8]],
        is_write: bool,
        may_span_slots: bool,
    ) -> CommandResult<Part> {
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

    /// Runs the batch and writes each command's reply, inside one array if `is_transaction`.
    pub async fn execute_batch(
        self,
        client: &Client,
        is_transaction: bool,
        writer: &mut ReplyWriter<'_>,
    ) -> CommandResult {
        let Some(responses) = self.execute_groups(client, writer.is_resp3()).await? else {
            writer.write_null_array();
            return Ok(());
        };
        let mut replies = BTreeMap::new();
        for ((&slot, group), response) in self.groups.iter().zip(&responses) {
            let elements = split_array(response).filter(|elements| elements.len() == group.command_count);
            replies.insert(slot, elements.ok_or(UNEXPECTED_REPLY)?);
        }
        if is_transaction {
            writer.write_array_header(self.plans.len());
        }
        for plan in &self.plans {
            write_merged_reply(plan, |&(slot, index)| replies[&slot][index], writer);
        }
        Ok(())
    }

    /// Returns the reply of each group, or `None` if a watched key has changed.
    async fn execute_groups(&self, client: &Client, is_resp3: bool) -> CommandResult<Option<Vec<Vec<u8>>>> {
        let watches = Watches::parse_watches(&self.watches).expect("append_watch encoded the watches");
        let submit_group = |(&slot, group): (&Slot, &Group)| {
            let (is_write, commands) = (group.is_write, &group.commands);
            let request = Request { slot, is_write, is_transaction: true, is_resp3, watches, commands };
            (is_write, client.submit_request(request))
        };
        let (mut responses, mut first_error, mut may_have_written) = (Vec::new(), None, false);
        for (is_write, call) in self.groups.iter().map(submit_group).collect::<Vec<_>>() {
            match call.await {
                Ok(response) if matches!(&response.bytes[..], b"*-1\r\n" | b"_\r\n") => return Ok(None),
                Ok(response) if response.bytes.starts_with(b"-") => {
                    let message = String::from_utf8_lossy(response.bytes[1..].trim_ascii_end());
                    first_error.get_or_insert(message.into_owned().into());
                }
                Ok(response) => {
                    may_have_written |= is_write;
                    responses.push(response.bytes);
                }
                Err(error) => {
                    may_have_written |= matches!(error, CallError::Uncertain(_));
                    first_error.get_or_insert(convert_call_error(error));
                }
            }
        }
        match first_error {
            None => Ok(Some(responses)),
            Some(error) if may_have_written && self.groups.len() > 1 => {
                Err(format!("UNCERTAIN the keys of some slots may have been written: {error}").into())
            }
            Some(error) => Err(error),
        }
    }
}

fn write_merged_reply<'a>(plan: &Plan, get_reply: impl Fn(&Part) -> &'a [u8], writer: &mut ReplyWriter<'_>) {
    let parts = match plan {
        Plan::Constant(reply) => return writer.write_raw(reply),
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

/// Returns the encoded elements of the encoded array `reply`.
fn split_array(reply: &[u8]) -> Option<Vec<&[u8]>> {
    let header_bytes = reply.strip_prefix(b"*")?.iter().position(|&byte| byte == b'\n')? + 2;
    let (mut rest, mut elements) = (&reply[header_bytes..], Vec::new());
    while !rest.is_empty() {
        elements.push(rest.split_off(..ReplyFramer::default().find_reply_length(rest).ok()??)?);
    }
    Some(elements)
}
