//! Refuses the RESP commands that have waited too long under overload. That must cost far less than executing them.

use rushkv_admission::OVERLOADED_REPLY;
use rushkv_commands::{CommandSpec, find_command, resolve_command};
use rushkv_resp::{ParsedRequest, RequestParser, peek_request, split_arguments};
use rushkv_types::driver::{ConnectionId, Host};

use crate::Server;
use crate::frontend::connection::Identity;
use crate::frontend::input::Caller;

/// This many shed commands count as one request toward the budget of a turn.
const COMMANDS_PER_CHARGE: u64 = 64;

/// Returns the command at the start of `input` and its size, if it is complete and may be refused under overload. The commands behind a
/// `WATCH` or `MULTI` rely on its effect, so only those that are executed on keys may.
#[inline]
pub fn find_sheddable_command(input: &[u8]) -> Option<(&'static CommandSpec, usize)> {
    if input.first() == Some(&b'*')
        && let Some(([name, _], length)) = peek_request(input)
        && let Some(spec) = find_command(name).filter(|spec| spec.is_executable() && spec.starts_with_key())
    {
        return Some((spec, length));
    }
    resolve_sheddable_command(input)
}

#[cold]
fn resolve_sheddable_command(input: &[u8]) -> Option<(&'static CommandSpec, usize)> {
    let Ok(ParsedRequest::Request { length, frame }) = RequestParser::default().parse_request(input) else {
        return None;
    };
    let arguments = split_arguments(&frame);
    let command = resolve_command(&arguments).ok()?;
    (command.spec.is_executable() && !command.get_keys().is_empty()).then_some((command.spec, length))
}

impl Server {
    /// Refuses the next commands of the connection `id`, which start in the first `max_bytes` of `input`, and returns their size. It
    /// stops at anything that needs an ordinary attempt.
    pub(crate) fn shed_commands(
        &mut self,
        host: &mut dyn Host,
        id: ConnectionId,
        input: &[u8],
        max_bytes: usize,
    ) -> usize {
        let (limits, has_budget, start) = (self.clients.limits, self.has_turn_budget(), self.now);
        let may_shed = self.clients.modify_connection(id).is_some_and(|connection| {
            has_budget && connection.can_execute(limits) && connection.parser.is_at_request_start()
        });
        let Some((connection, scheduler)) = self.clients.get_scheduled_connection(id).filter(|_| may_shed)
        else {
            return 0;
        };
        let (identity, mut offset, mut count) = (connection.identity, 0, 0);
        let account = scheduler.accounts.get_account(identity);
        while offset < max_bytes
            && count < COMMANDS_PER_CHARGE
            && let Some((spec, length)) = find_sheddable_command(&input[offset..])
        {
            account.record_shed_command(spec);
            connection.output.push_reply(OVERLOADED_REPLY);
            (offset, count) = (offset + length, count + 1);
        }
        if count > 0 {
            connection.session.record_refusal();
            host.count_event("server_commands_shed");
            self.record_shed_requests(identity, count);
            self.now = host.read_clock();
            self.charge_turn(start);
        }
        offset
    }

    /// Handles the report of a native client that it has shed `call_count` calls.
    pub(crate) fn record_client_refusals(&mut self, caller: Caller, call_count: u32) {
        if let Some((connection, _)) = self.clients.get_scheduled_connection(caller.id) {
            connection.schedule.input.record_refusal(self.now);
        }
        self.record_shed_requests(caller.identity, call_count.into());
    }

    /// Counts requests of `identity` that this server or its native client has shed.
    fn record_shed_requests(&mut self, identity: Identity, count: u64) {
        let account = self.clients.scheduler.accounts.get_account(identity);
        account.shed_count += count;
        self.counters.shed_requests += count;
        self.replicator.record_shed_requests(&account.name, count);
    }
}
