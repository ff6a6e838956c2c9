//! The check of a transaction without keys and watches. An empty transaction after `WATCH` validates earlier reads, and after the loss of
//! the watch it names no slot. One that only publishes names the slot of a channel instead.
//!
//! The first one of a session is checked in all partitions. A later one can only continue a watch whose library has followed a new
//! primary, so it is checked in the partitions of this server, and not at all in the proxy.

use rushkv_commands::{Command, SessionAction, SessionAnnotation};
use rushkv_resp::encode_request;
use rushkv_session::{CommandResult, parse_integer_argument};
use rushkv_types::driver::Host;
use rushkv_types::{Duration, PartitionId, Version};

use super::table::Session;
use crate::executor::execution::Submission;
use crate::executor::request::{Operation, Origin, Request, visit_commands};
use crate::executor::waiting::Wait;
use crate::{Server, UserRole};

impl Server {
    /// Sends `origin` 1 if the session with `session_id`, whose connection has `age`, may have lost a watch of `user` in `partition`
    /// that has failed, and otherwise 0.
    pub(crate) fn submit_watch_check(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        partition: PartitionId,
        (user, session_id, age): (&str, u64, Duration),
    ) {
        let mut frames = Vec::new();
        SessionAnnotation { session_id, action: SessionAction::Execute(age) }.encode_command(&mut frames);
        encode_request(&mut frames, &["ECHO", user]);
        let submit = |commands: &[Command<'_>]| {
            let submission = Submission::new(origin, Operation::CheckWatches, &frames, commands);
            self.submit_operation(host, partition, submission)
        };
        visit_commands(&frames, submit).expect("the commands were just encoded");
    }

    /// The same for a session of the proxy, which has the user of the native connection of `origin`.
    pub(crate) fn submit_proxy_watch_check(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        partition: PartitionId,
        session_id: &[u8],
        age_us: &[u8],
    ) -> CommandResult {
        let identity = self.get_identity(origin.connection);
        self.check_role(identity, UserRole::ReadOnly, "rkv.partition")?;
        let session_id = parse_integer_argument(session_id)? as u64;
        let age = Duration::from_micros(parse_integer_argument(age_us)? as u64);
        let user = self.get_user_name(identity).to_owned();
        self.submit_watch_check(host, origin, partition, (&user, session_id, age));
        Ok(())
    }

    /// Makes one attempt of a request of [`Self::submit_watch_check`] in a served partition.
    pub(crate) fn check_partition_watches(
        &mut self,
        host: &mut dyn Host,
        request @ Request { header, commands, .. }: &Request<'_>,
    ) -> Option<Wait> {
        let Some(SessionAnnotation { session_id, action: SessionAction::Execute(age) }) =
            SessionAnnotation::parse_command(&commands[0])
        else {
            unreachable!("submit_watch_check has encoded the annotation")
        };
        let partition = header.partition;
        match self.load_watch_records(host, partition, header.ticket) {
            Ok(true) => {}
            Ok(false) => return Some(self.lost_watches.yield_turn()),
            Err(wait) => return Some(wait),
        }
        let mut result = Default::default();
        if let Some(watches) = self.lost_watches.table.partitions.get(&partition) {
            let user = String::from_utf8_lossy(commands[1].arguments[1]).into_owned();
            let session = Session::new(header, watches.list_slots(&user), user, session_id, age);
            result = match self.check_transaction(host, request, session) {
                Ok(result) => result,
                Err(wait) => return wait,
            };
        }
        if !self.confirm_read(host, header) {
            return Some(Wait::Confirmation(partition));
        }
        let (verdict, session) = result;
        if let Some(session) = session {
            let watches = self.lost_watches.table.get_partition(partition);
            watches.record_transaction(session, verdict.has_lost_watch, self.now);
        }
        self.send_reply(
            host,
            header.origin,
            Version::NONE,
            if verdict.has_lost_watch { b":1\r\n" } else { b":0\r\n" },
        );
        None
    }
}
