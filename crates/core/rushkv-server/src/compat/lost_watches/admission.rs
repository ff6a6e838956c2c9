//! The steps that precede a transaction: the record of a `WATCH`, and its check against the records of others.

use std::collections::BTreeMap;

use rushkv_commands::{
    LOST_WATCH_ERROR, SessionAction, SessionAnnotation, Watch, WatchRecord, WatchRecordId, WatchRecordWrite,
    has_changed_key, split_steps,
};
use rushkv_resp::native::Watches;
use rushkv_resp::parse_integer;
use rushkv_store::Call;
use rushkv_types::driver::Host;
use rushkv_types::{Duration, Version};

use super::WatchEnd;
use super::table::{Conflict, Entry, Owner, Session, add_keys, compute_record_bytes};
use crate::Server;
use crate::executor::request::{Destination, Operation, Request, RequestHeader};
use crate::executor::waiting::Wait;

/// How long a transaction waits for the end of an open watch. It is below the documented client timeouts of 1 s.
const OPEN_WATCH_TIMEOUT: Duration = Duration::from_millis(500);
/// The memory of one user's records on one server, from which its further watches are refused.
const MAX_USER_BYTES: usize = 16 << 20;
/// A check of more distinct keys reads none, and counts them as changed.
const MAX_CHECKED_KEY_COUNT: usize = 1024;

/// What the records require of the execution of a request.
#[derive(Clone, Copy, Default)]
pub(crate) struct WatchVerdict {
    /// The uncommitted entry of the request's own record, which must commit before the reply.
    pub record_version: Option<Version>,
    /// See [`rushkv_commands::RequestOptions::has_lost_watch`].
    pub has_lost_watch: bool,
}

/// The error is the reason to wait, or `None` after a refusal.
type Admission<T> = Result<T, Option<Wait>>;

/// Distinct keys of several records, each with its earliest version.
#[derive(Default)]
struct WatchedKeys<'a> {
    versions: BTreeMap<&'a [u8], Version>,
    is_incomplete: bool,
}

impl<'a> WatchedKeys<'a> {
    fn add_record(&mut self, record: &'a WatchRecord) {
        self.is_incomplete |= record.keys.is_none() || self.versions.len() > MAX_CHECKED_KEY_COUNT;
        for (key, version) in record.keys.iter().flatten().filter(|_| !self.is_incomplete) {
            self.versions
                .entry(key)
                .and_modify(|earliest| *earliest = (*version).min(*earliest))
                .or_insert(*version);
        }
    }
}

impl Server {
    /// Makes one attempt of a transaction or a batch in a served partition.
    #[inline]
    pub(crate) fn execute_transactions(
        &mut self,
        host: &mut dyn Host,
        request @ Request { header, .. }: &Request<'_>,
        sees_pending: bool,
        reply: &mut Vec<u8>,
    ) -> Option<Wait> {
        let mut watches = Vec::new();
        if let Operation::Transaction(partition_version) = header.operation {
            let encoded_watches = Watches::from_valid_bytes(request.watches);
            watches.extend(encoded_watches.map(|(key, key_version)| Watch {
                key,
                key_version,
                partition_version,
            }));
        }
        let body = request.get_body(&watches);
        let Some((annotation, step_index)) = self.find_annotation(request) else {
            return self.execute_body(host, request, body, sees_pending, WatchVerdict::default(), reply);
        };
        let (verdict, checked_session) = match self.apply_annotation(host, request, annotation) {
            Ok(result) => result,
            Err(wait) => return wait,
        };
        // The reads that follow a WATCH must be at least as new as its record.
        let sees_pending = sees_pending || matches!(annotation.action, SessionAction::Watch(_));
        let wait = self.execute_body(host, request, body, sees_pending, verdict, reply);
        if let Some(session) = checked_session
            && wait.is_none()
            && (!request.is_write() || self.store.get_reply_version() != Version::NONE)
            && has_step_reply(header.operation, reply, step_index)
        {
            self.lost_watches.table.get_partition(header.partition).record_transaction(
                session,
                verdict.has_lost_watch,
                self.now,
            );
        }
        wait
    }

    /// Returns what `request` means for its session, and the index of that step in a batch. A native client has no session,
    /// because each of its transactions carries its watches.
    #[inline]
    fn find_annotation(&self, request: &Request<'_>) -> Option<(SessionAnnotation, usize)> {
        let RequestHeader { origin, operation, partition, received_at, .. } = request.header;
        let may_have_records = self.lost_watches.may_have_records(partition);
        let action = match (operation, origin.destination) {
            (Operation::Batch(_), _) if !may_have_records => return None,
            (Operation::Batch(_), _) => {
                let find_in_step =
                    |(index, step): (_, &[_])| Some((SessionAnnotation::parse_command(step.get(1)?)?, index));
                return split_steps(request.commands).enumerate().find_map(find_in_step);
            }
            (_, Destination::Tag(_)) => {
                return Some((SessionAnnotation::parse_command(request.commands.first()?)?, 0));
            }
            (_, Destination::Task) => {
                SessionAction::Watch(self.clients.get_connection(origin.connection)?.watch_count)
            }
            _ if !may_have_records => return None,
            _ => SessionAction::Execute(
                received_at - self.clients.get_connection(origin.connection)?.description.connected_at,
            ),
        };
        Some((
            SessionAnnotation { session_id: self.lost_watches.get_session_id(origin.connection), action },
            0,
        ))
    }

    /// Also returns the session of a transaction that may be continuing the watch of another one.
    fn apply_annotation(
        &mut self,
        host: &mut dyn Host,
        request @ Request { header, .. }: &Request<'_>,
        SessionAnnotation { session_id, action }: SessionAnnotation,
    ) -> Admission<(WatchVerdict, Option<Session>)> {
        let (partition, slot, identity) =
            (header.partition, header.slot, self.get_identity(header.origin.connection));
        if matches!(action, SessionAction::Execute(_)) && !self.lost_watches.may_have_records(partition) {
            return Ok(Default::default());
        }
        if !self.load_watch_records(host, partition, header.ticket)? {
            return Err(Some(self.lost_watches.yield_turn()));
        }
        let user = self.get_user_name(identity).to_owned();
        let build_id = |user, watch_number| WatchRecordId { slot, user, session_id, watch_number };
        match action {
            SessionAction::Execute(age) => {
                return self.check_transaction(
                    host,
                    request,
                    Session::new(header, vec![slot], user, session_id, age),
                );
            }
            SessionAction::Watch(number) => {
                let version = self.record_watch(host, request, build_id(user, number))?;
                let is_uncommitted = |&version: &Version| {
                    self.replicator
                        .inspect_replica(partition)
                        .is_some_and(|status| status.commit_version < version)
                };
                let record_version = Some(version).filter(is_uncommitted);
                return Ok((WatchVerdict { record_version, has_lost_watch: false }, None));
            }
            SessionAction::End(number) => {
                self.end_watch(partition, &build_id(user, number), WatchEnd::Finished)
            }
            SessionAction::Lose(number) => {
                let id = build_id(user, number);
                // The record may have aged after a change of primary, while its session was open.
                self.record_watch(host, request, id.clone())?;
                self.end_watch(partition, &id, WatchEnd::Lost);
            }
        }
        Ok(Default::default())
    }

    /// Adds the keys of `request` to the record `id`. Returns the version of the entry that has stored it.
    fn record_watch(
        &mut self,
        host: &mut dyn Host,
        request @ Request { header, .. }: &Request<'_>,
        id: WatchRecordId,
    ) -> Admission<Version> {
        let RequestHeader { origin, partition, ticket, .. } = *header;
        let (is_proxied, owner) =
            (origin.destination != Destination::Task, Owner::Connection(origin.connection));
        let is_loss = (request.commands.iter().filter_map(SessionAnnotation::parse_command).next())
            .is_some_and(|annotation| matches!(annotation.action, SessionAction::Lose(_)));
        let next_version = self.get_next_version(partition);
        let entry = self.lost_watches.table.get_partition(partition).entries.get(&id);
        let (is_known, stored_version) = (entry.is_some(), entry.and_then(|entry| entry.stored_version));
        let opened_at = entry.map_or((!is_loss).then_some(self.now), |entry| entry.opened_at);
        let new_record = || WatchRecord { is_proxied, keys: (!is_loss).then(Vec::new) };
        let mut record = entry.map_or_else(new_record, |entry| entry.record.clone());
        let keys = request.commands.iter().flat_map(|command| command.get_keys());
        let has_new_keys = add_keys(
            &mut record,
            keys,
            next_version.unwrap_or(Version::NONE) + self.store.get_version_offset(partition),
        );
        if let Some(version) = stored_version.filter(|_| !has_new_keys) {
            self.lost_watches.table.set_owner(partition, &id, owner, self.now);
            return Ok(version);
        }
        if self.lost_watches.table.get_user_bytes(&id.user) + compute_record_bytes(&record) > MAX_USER_BYTES {
            let message = format!(
                "ERR the open and lost watches of user '{}' exceed the limit of {MAX_USER_BYTES} bytes on this server; end each WATCH with EXEC or UNWATCH",
                id.user
            );
            self.send_error(host, origin, message);
            return Err(None);
        }
        let version = next_version.ok_or(Wait::WriteCapacity(partition))?;
        let write = WatchRecordWrite { id: &id, record: &record, is_new: stored_version.is_none() };
        self.log_watch_records(partition, ticket, version, Some(write))?;
        let token = self.replicator.begin_transaction(partition).filter(|_| !is_proxied);
        if !is_proxied && !is_known {
            let key = (origin.connection, id.watch_number);
            self.lost_watches.direct_records.entry(key).or_default().push((partition, id.clone()));
        }
        let entry =
            Entry { record, owner, stored_version: Some(version), opened_at, updated_at: self.now, token };
        self.lost_watches.table.insert_entry(partition, id, entry);
        Ok(version)
    }

    /// Decides whether the transaction of `session` must be refused.
    pub(super) fn check_transaction(
        &mut self,
        host: &mut dyn Host,
        request @ Request { header, .. }: &Request<'_>,
        session: Session,
    ) -> Admission<(WatchVerdict, Option<Session>)> {
        let RequestHeader { origin, partition, ticket, received_at, .. } = *header;
        let call = Call { ticket, ..self.create_call(partition) };
        let watches = &*self.lost_watches.table.get_partition(partition);
        let is_connected =
            |id| self.clients.get_connection(id).is_some_and(|connection| !connection.has_input_ended);
        let is_overdue = self.now - received_at >= OPEN_WATCH_TIMEOUT;
        let [mut lost_keys, mut open_keys, mut own_keys] = [(); 3].map(|()| WatchedKeys::default());
        let mut has_conflicts = false;
        for (conflict, record) in
            session.slots.iter().flat_map(|&slot| watches.iter_conflicts(&session, slot, is_connected))
        {
            has_conflicts = true;
            match (conflict, is_overdue) {
                (Conflict::Refuse, _) | (Conflict::AwaitThenRefuse, true) => lost_keys.add_record(record),
                (_, false) => open_keys.add_record(record),
                (Conflict::AwaitThenAdmit, true) => {}
            }
        }
        if !has_conflicts {
            return Ok(Default::default());
        }
        // The result of a job stands. If the store discards it after all, the refusal is the safe outcome.
        if ticket.is_some_and(|ticket| self.store.has_current_execution(partition, ticket)) {
            return Ok((WatchVerdict { record_version: None, has_lost_watch: true }, Some(session)));
        }
        if let Some(record) =
            watches.find_own_record(&session, header.slot).filter(|_| !request.watches.is_empty())
        {
            own_keys.add_record(record);
        }
        let (may_load, latest_time) =
            (!self.store.has_loaded_too_much(call), call.wall_time.max(call.latest_wall_time));
        let (has_lost_watch, _) = (self.store)
            .execute_internal(call, |view, _| {
                let has_changed = |keys: &WatchedKeys<'_>| {
                    let versions = keys.versions.iter().map(|(&key, &version)| (key, version));
                    let result = if keys.is_incomplete {
                        Ok(true)
                    } else {
                        has_changed_key(view, versions, latest_time)
                    };
                    if may_load { result } else { result.or(Ok(true)) }
                };
                if has_changed(&lost_keys)? {
                    return Ok(Some(true));
                }
                // A transaction whose own watch has failed does not wait, so no two wait for each other.
                Ok(if has_changed(&open_keys)? {
                    has_changed(&own_keys)?.then_some(true)
                } else {
                    Some(false)
                })
            })
            .map_err(Wait::Load)?;
        let has_lost_watch = has_lost_watch.ok_or(Wait::Watches)?;
        if has_lost_watch {
            host.count_event("server_lost_watch_refused");
        }
        // An earlier attempt of a request with an envelope may have been applied, so only its execution can refuse it.
        if !has_lost_watch || !origin.is_ordered() {
            return Ok((WatchVerdict { record_version: None, has_lost_watch }, Some(session)));
        }
        self.lost_watches.table.get_partition(partition).record_transaction(session, true, self.now);
        if !self.refuse_watched_request(host, origin, partition, "may have lost a watch") {
            self.send_error(host, origin, LOST_WATCH_ERROR);
        }
        Err(None)
    }
}

/// Returns whether `request` is a WATCH or a transaction of a session, so that only the primary, which has the records, can answer it.
pub(crate) fn is_session_request(Request { header, commands, .. }: &Request<'_>) -> bool {
    match header.operation {
        Operation::Transaction(_) if header.origin.is_ordered() => true,
        Operation::Command => false,
        _ => commands.iter().any(|command| SessionAnnotation::parse_command(command).is_some()),
    }
}

/// Returns whether `reply` answers the step at `step_index`. A batch may end before it.
fn has_step_reply(operation: Operation, reply: &[u8], step_index: usize) -> bool {
    let Operation::Batch(_) = operation else { return !reply.is_empty() };
    let count_text = reply.strip_prefix(b"*").and_then(|rest| rest.split(|&byte| byte == b'\r').next());
    count_text.and_then(parse_integer).is_some_and(|count| count > step_index as i64)
}
