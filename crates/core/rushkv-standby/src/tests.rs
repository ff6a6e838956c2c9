//! Agents against a model of the servers of one partition, which has records and cursors but no keys.

use rushkv_resp::{Protocol, ReplyWriter, split_arguments};
use rushkv_types::retention::{LogCursor, LogGap};
use rushkv_types::standby::{
    Activation, ChangeTimes, Location, PayloadRange, ReplicaPosition, Role, TransferData, TransferDetails,
    TransferPayload, TransferReply, TransferRequest, TransferStatus, UploadId, decode_extended,
    decode_message, encode_extended,
};
use rushkv_types::{ClusterId, Duration, Instant, PartitionId};

use crate::{Agent, AgentSettings, Goal, PairState, PairStatus, Replacement, Side};

const EAST: usize = 0;
const WEST: usize = 1;
const NORTH: usize = 2;
/// A larger call outlasts its timeout.
const MAX_CALL_BYTES: usize = 300_000;
const ATTACH: Goal = Goal::Attach { side: Side::Second, replacement: Replacement::Outdated };
const PROMOTE: Goal = Goal::Promote(Side::Second);
const SWITCH: Goal = Goal::Switch(Side::Second);

struct Cluster {
    status: TransferStatus,
    /// The reply to each read of its log.
    gap: Option<LogGap>,
    /// Whether a write with a payload fails.
    refuses_payloads: bool,
    /// The payload of each read of its log.
    payload: Vec<u8>,
    /// The parts that it has received.
    upload: Vec<u8>,
    /// The number of further replies with a record, after which its managers have recorded that.
    outdated_reply_count: u32,
}

impl Cluster {
    fn execute_request(
        &mut self,
        (request, range): (TransferRequest<'_>, PayloadRange),
    ) -> Result<Vec<u8>, String> {
        let (status, mut data, mut reply) = (&mut self.status, TransferData::None, Vec::new());
        status.details.whole_payload = None;
        match request {
            TransferRequest::ReadLog { .. } if !self.payload.is_empty() => {
                let part =
                    self.payload[range.offset as usize..].chunks(range.length as usize).next().unwrap();
                status.details.whole_payload = Some(UploadId(1, self.payload.len() as u64));
                data = TransferData::Log(
                    part.to_vec().into(),
                    ReplicaPosition { cursor: status.cursor, time: 0 },
                );
            }
            TransferRequest::Upload { offset, bytes, .. } => {
                self.upload.truncate(offset as usize);
                self.upload.extend(bytes);
            }
            TransferRequest::ReadPage { .. } => data = TransferData::Page(Default::default(), None),
            TransferRequest::ReadLog { .. } => {
                let position = ReplicaPosition { cursor: status.cursor, time: status.wall_time };
                data = self.gap.map_or(TransferData::Log(Default::default(), position), TransferData::Gap);
            }
            TransferRequest::Write { payload: TransferPayload::Inline(_), .. } if self.refuses_payloads => {
                return Err("ERR the payload is refused".to_owned());
            }
            TransferRequest::Write { expected, record, .. } if expected == status.record => {
                let times = ChangeTimes { earliest: status.wall_time, ..ChangeTimes::default() };
                status.details.history.record_change((expected.as_ref(), &record), status.cursor, times);
                status.record = Some(record);
                status.cursor.entry.version += 1;
            }
            _ => {}
        }
        if status.record.is_some() && self.outdated_reply_count > 0 {
            self.outdated_reply_count -= 1;
            status.details.is_map_outdated = self.outdated_reply_count > 0;
        }
        let message = encode_extended(&TransferReply { status: status.clone(), data }, &status.details);
        ReplyWriter::new(&mut reply, Protocol::Resp2).write_bulk(message);
        Ok(reply)
    }
}

struct Model([Cluster; 3]);

impl Model {
    /// Returns clusters of which [`WEST`] follows [`EAST`].
    fn new() -> Self {
        let mut model = Self([1, 2, 3].map(|id| Cluster {
            status: TransferStatus {
                location: Location { cluster: ClusterId(id), addresses: Vec::new() },
                record: None,
                cursor: LogCursor::default(),
                key_count: 0,
                wall_time: 1_000_000,
                has_retention: true,
                details: TransferDetails::default(),
            },
            gap: None,
            refuses_payloads: false,
            payload: Vec::new(),
            upload: Vec::new(),
            outdated_reply_count: 0,
        }));
        model.run_goal([EAST, WEST], ATTACH).unwrap();
        assert_eq!(model.replicate_pair([EAST, WEST]).get_state(), PairState::Following);
        model
    }

    /// Runs an agent for at most 2,000 steps of 10 ms, or until `is_stopped`. A later agent starts a minute later.
    fn run_agent(&mut self, indexes: [usize; 2], goal: Goal, is_stopped: impl Fn(&Self) -> bool) -> Agent {
        self.0.iter_mut().for_each(|cluster| cluster.status.wall_time += 60_000);
        let mut now = Instant::ZERO + Duration::from_secs(1);
        let mut agent = Agent::new(goal, AgentSettings::default(), (PartitionId::iter_all(1), 1), now);
        for _ in 0..2_000 {
            now += Duration::from_millis(10);
            if let Some(call) = agent.poll_call(now) {
                let bytes = split_arguments(&call.command)[3];
                let request = decode_extended(bytes)
                    .unwrap_or_else(|| (decode_message(bytes).unwrap(), PayloadRange::default()));
                let mut reply = self.0[indexes[call.side as usize]].execute_request(request);
                if reply.as_ref().map_or(0, Vec::len).max(call.command.len()) > MAX_CALL_BYTES {
                    (now, reply) = (now + Duration::from_secs(5), Err("the call has timed out".to_owned()));
                }
                agent.handle_reply(now, call.partition, reply.as_deref().map_err(String::clone));
            }
            if agent.get_result().is_some() || is_stopped(self) {
                break;
            }
        }
        agent
    }

    fn run_goal(&mut self, indexes: [usize; 2], goal: Goal) -> Result<PairStatus, String> {
        let agent = self.run_agent(indexes, goal, |_| false);
        agent.get_result().ok_or("the agent has not finished")??;
        Ok(agent.iter_partitions().next().unwrap().1.clone())
    }

    fn replicate_pair(&mut self, indexes: [usize; 2]) -> PairStatus {
        self.run_agent(indexes, Goal::Replicate, |_| false);
        self.run_goal(indexes, Goal::Inspect).unwrap()
    }

    fn get_role(&self, index: usize) -> &Role {
        &self.0[index].status.record.as_ref().unwrap().role
    }

    fn is_active(&self, index: usize) -> bool {
        matches!(self.get_role(index), Role::Active(_))
    }

    /// Logs a client's write, and returns the cursor before it.
    fn append_write(&mut self, index: usize) -> LogCursor {
        let cursor = self.0[index].status.cursor;
        self.0[index].status.cursor.entry.version += 1;
        cursor
    }
}

/// Requires that the first side is superseded, and that its lost writes start just before that at `cursor`.
#[track_caller]
fn assert_superseded(pair: &PairStatus, cursor: LogCursor) {
    assert_eq!((pair.get_state(), pair.find_source()), (PairState::Superseded, Some(Side::Second)));
    let version = pair.find_lost_position(Side::First).unwrap().cursor.entry.version;
    // The entry of an activation has no user key.
    assert!((version..=version + 1).contains(&cursor.entry.version), "{pair:?}");
}

#[test]
fn supersession_stops_only_an_outranked_side() {
    let (mut model, goal) = (Model::new(), Goal::Supersede(Side::First));
    assert_eq!(model.run_goal([EAST, WEST], goal).unwrap().get_state(), PairState::Following);
    let cursor = model.append_write(EAST);
    model.run_goal([EAST, WEST], PROMOTE).unwrap();
    assert_eq!(model.run_goal([WEST, EAST], goal).unwrap().get_state(), PairState::Conflicting);
    assert_eq!(model.run_goal([NORTH, WEST], goal).unwrap().get_state(), PairState::Unpaired);
    let pair = model.run_goal([EAST, WEST], goal).unwrap();
    assert_eq!((pair.get_state(), pair.find_source()), (PairState::Superseded, Some(Side::Second)));
    assert!(pair.find_lost_position(Side::First).unwrap().cursor.entry.version <= cursor.entry.version);
}

#[test]
fn side_that_was_promoted_last_stays_active() {
    let mut model = Model::new();
    model.run_goal([EAST, WEST], PROMOTE).unwrap();
    let cursor = model.append_write(WEST);
    model.run_goal([WEST, EAST], PROMOTE).unwrap();
    assert_superseded(&model.replicate_pair([WEST, EAST]), cursor);
}

#[test]
fn lost_writes_start_after_the_last_attachment_although_the_active_side_has_an_earlier_promotion() {
    let mut model = Model::new();
    model.run_goal([EAST, WEST], PROMOTE).unwrap();
    model.replicate_pair([EAST, WEST]);
    model.run_goal([WEST, EAST], ATTACH).unwrap();
    assert_eq!(model.replicate_pair([WEST, EAST]).get_state(), PairState::Following);
    model.run_goal([WEST, EAST], PROMOTE).unwrap();
    let cursor = model.append_write(EAST);
    model.run_goal([EAST, WEST], PROMOTE).unwrap();
    assert_superseded(&model.replicate_pair([EAST, WEST]), cursor);
}

#[test]
fn former_side_is_superseded_after_the_attachment_of_another_standby() {
    let mut model = Model::new();
    let cursor = model.append_write(EAST);
    model.run_goal([EAST, WEST], PROMOTE).unwrap();
    model.run_goal([WEST, NORTH], ATTACH).unwrap();
    assert_superseded(&model.replicate_pair([EAST, WEST]), cursor);
    assert_eq!(model.replicate_pair([WEST, NORTH]).get_state(), PairState::Following);
    model.run_goal([WEST, EAST], ATTACH).unwrap();
    assert_eq!(model.replicate_pair([WEST, EAST]).get_state(), PairState::Following);

    // The promotion of a replaced standby does not stop its former source.
    model.run_goal([WEST, NORTH], PROMOTE).unwrap();
    model.replicate_pair([WEST, NORTH]);
    assert!(model.is_active(WEST) && model.is_active(NORTH));
}

#[test]
fn promotion_of_a_sealed_side_keeps_the_start_of_the_lost_writes() {
    let mut model = Model::new();
    model.run_agent([EAST, WEST], SWITCH, |model| model.is_active(WEST));
    let cursor = model.append_write(WEST);
    model.run_goal([WEST, EAST], PROMOTE).unwrap();
    assert_superseded(&model.replicate_pair([WEST, EAST]), cursor);
}

#[test]
fn sealed_side_follows_although_the_new_one_has_been_promoted() {
    let mut model = Model::new();
    model.run_agent([EAST, WEST], SWITCH, |model| model.is_active(WEST));
    model.run_goal([EAST, WEST], PROMOTE).unwrap();
    assert_eq!(model.replicate_pair([EAST, WEST]).get_state(), PairState::Following);
}

#[test]
fn gap_is_found_without_a_replicating_agent_and_a_diverged_copy_needs_a_confirmation() {
    for (gap, needs_confirmation) in [(LogGap::Trimmed, false), (LogGap::Diverged, true)] {
        let mut model = Model::new();
        model.0[EAST].gap = Some(gap);
        assert_eq!(model.run_goal([EAST, WEST], Goal::Inspect).unwrap().get_state(), PairState::Stranded);
        assert_eq!(model.run_goal([EAST, WEST], ATTACH).is_err(), needs_confirmation);
        model
            .run_goal([EAST, WEST], Goal::Attach { side: Side::Second, replacement: Replacement::All })
            .unwrap();
        assert_eq!(model.get_role(WEST), &Role::Empty);
    }
}

#[test]
fn former_side_has_the_only_copy_after_the_promotion_of_an_incomplete_one() {
    let mut model = Model::new();
    model.run_goal([EAST, WEST], PROMOTE).unwrap();
    model.replicate_pair([EAST, WEST]);
    model.run_goal([WEST, EAST], ATTACH).unwrap();
    for _ in 0..2 {
        model.run_goal([WEST, EAST], Goal::PromoteIncomplete(Side::Second)).unwrap();
        let pair = model.replicate_pair([WEST, EAST]);
        assert_eq!((pair.get_state(), pair.find_lost_position(Side::First)), (PairState::Superseded, None));
        assert!(model.run_goal([EAST, WEST], ATTACH).unwrap_err().contains("may be the only one"));
    }
}

#[test]
fn copy_of_another_cluster_needs_a_confirmation() {
    let mut model = Model::new();
    assert!(model.run_goal([NORTH, WEST], ATTACH).unwrap_err().contains("may be the only one"));
    model
        .run_goal([NORTH, WEST], Goal::Attach { side: Side::Second, replacement: Replacement::All })
        .unwrap();
    assert_eq!(model.replicate_pair([NORTH, WEST]).get_state(), PairState::Following);
}

#[test]
fn copy_needs_a_confirmation_after_any_forced_recovery_of_its_source() {
    for has_record in [false, true] {
        let mut model = Model::new();
        model.0[EAST].gap = Some(LogGap::Trimmed);
        model.replicate_pair([EAST, WEST]);
        let status = &mut model.0[EAST].status;
        status.cursor.recovery_epoch = rushkv_types::Epoch::FIRST;
        status.record.take_if(|_| !has_record);
        assert!(model.run_goal([EAST, WEST], ATTACH).unwrap_err().contains("may be the only one"));
        model
            .run_goal([EAST, WEST], Goal::Attach { side: Side::Second, replacement: Replacement::All })
            .unwrap();
        assert_eq!(model.get_role(WEST), &Role::Empty);
    }
}

#[test]
fn former_side_of_an_interrupted_switchover_follows_from_the_time_of_the_activation() {
    let mut model = Model::new();
    model.run_agent([EAST, WEST], SWITCH, |model| model.is_active(WEST));
    let activation_time = model.0[WEST].status.wall_time;
    model.run_agent([EAST, WEST], Goal::Replicate, |model| *model.get_role(EAST) != Role::Sealed);
    assert_eq!(model.get_role(EAST).get_position().map(|position| position.time), Some(activation_time));
}

#[test]
fn switchover_to_a_full_disk_is_refused_before_the_seal() {
    let mut model = Model::new();
    model.0[WEST].status.details.has_full_disk = true;
    assert!(model.run_goal([EAST, WEST], SWITCH).unwrap_err().contains("full disk"));
    assert!(model.is_active(EAST));
}

#[test]
fn switchover_that_cannot_end_is_cancelled() {
    let faults: [fn(&mut Model); 4] = [
        |model| model.0[EAST].status.details.is_map_outdated = true,
        |model| model.0[WEST].status.details.has_full_disk = true,
        |model| model.0[WEST].refuses_payloads = true,
        |model| model.0[EAST].gap = Some(LogGap::Trimmed),
    ];
    for (inject_fault, goal) in
        faults.into_iter().flat_map(|fault| [(fault, SWITCH), (fault, Goal::Replicate)])
    {
        let mut model = Model::new();
        model.run_agent([EAST, WEST], SWITCH, |model| !model.is_active(EAST));
        inject_fault(&mut model);
        model.run_agent([EAST, WEST], goal, |model| model.is_active(EAST));
        assert!(model.is_active(EAST) && model.get_role(WEST).get_position().is_some(), "{goal:?}");
    }
}

#[test]
fn switchover_starts_only_once_the_managers_know_that_the_source_is_active() {
    let mut model = Model::new();
    model.0[EAST].status.details.is_map_outdated = true;
    model.run_agent([EAST, WEST], SWITCH, |model| !model.is_active(EAST));
    assert!(model.is_active(EAST));
    model.0[EAST].status.details.is_map_outdated = false;
    model.run_goal([EAST, WEST], SWITCH).unwrap();
    assert!(model.is_active(WEST));
}

#[test]
fn attachment_ends_only_once_the_managers_know_that_the_standby_is_inactive() {
    let mut model = Model::new();
    model.0[NORTH].outdated_reply_count = 100;
    model.run_goal([EAST, NORTH], ATTACH).unwrap();
    assert!(!model.0[NORTH].status.details.is_map_outdated && model.0[NORTH].outdated_reply_count == 0);
}

#[test]
fn supersession_ends_only_once_the_managers_know_of_it() {
    let mut model = Model::new();
    model.run_goal([EAST, WEST], PROMOTE).unwrap();
    model.0[EAST].outdated_reply_count = 100;
    model.run_goal([EAST, WEST], Goal::Supersede(Side::First)).unwrap();
    assert_eq!(model.0[EAST].outdated_reply_count, 0, "a forced recovery could activate the former side");
}

#[test]
fn incomplete_copy_is_promoted_only_on_request_and_without_its_keys() {
    let mut model = Model::new();
    model.run_goal([EAST, NORTH], ATTACH).unwrap();
    model.run_agent([EAST, NORTH], Goal::Replicate, |model| {
        matches!(model.get_role(NORTH), Role::CatchingUp(_))
    });
    assert!(model.run_goal([EAST, NORTH], PROMOTE).is_err());
    let goal = Goal::PromoteIncomplete(Side::Second);
    model.run_agent([EAST, NORTH], goal, |model| !matches!(model.get_role(NORTH), Role::CatchingUp(_)));
    assert_eq!(model.get_role(NORTH), &Role::Empty);
    model.run_goal([EAST, NORTH], goal).unwrap();
    assert_eq!(model.get_role(NORTH), &Role::Active(Activation::Promotion(None)));
}

#[test]
fn large_write_crosses_a_slow_link_in_parts() {
    let mut model = Model::new();
    model.append_write(EAST);
    model.0[EAST].payload = (0..3_000_000).map(|index| (index % 251) as u8).collect();
    let is_copied =
        |model: &Model| model.get_role(WEST).get_position().unwrap().cursor == model.0[EAST].status.cursor;
    model.run_agent([EAST, WEST], Goal::Replicate, is_copied);
    assert!(is_copied(&model) && model.0[WEST].upload == model.0[EAST].payload);
}
