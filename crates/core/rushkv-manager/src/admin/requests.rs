//! How the leader answers administrative requests.

use std::collections::BTreeMap;

use rushkv_types::control::ManagerReply;
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::{Address, Instant, REPLICA_COUNT, StoreRecord, StoreState};

use super::forced_recovery::{MISSING_PLAN_MESSAGE, confirm_recovery, preview_recovery};
use super::managers::{confirm_manager_removal, describe_rebuild_refusal, plan_manager_removal};
use super::retention::{decide_archive, decide_log_retention};
use super::status::{build_plan, build_status};
use super::superseded::check_removal;
use super::upgrade::{check_finalization, describe_finalization};
use super::{AdminReply, AdminRequest, encode_reply_frame, parse_request};
use crate::consensus::Consensus;
use crate::leader::{JobResult, Leader, encode_server_frame};
use crate::state::{AdminAction, ClusterState, Command, ManagerChange};
use crate::view::ClusterView;

/// Further requests are dropped, and retransmitted by their servers.
const MAX_PENDING_REQUEST_COUNT: usize = 16;

struct PendingRequest {
    reply_address: Address,
    body: String,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    /// A job runs on the state at this Raft index.
    Deciding(u64),
    /// The decision ignored another request's command. It is repeated once this index is applied.
    Outdated(u64),
    /// The request's command has this index.
    Proposed(u64),
}

/// The requests that wait for a job or for a Raft entry.
#[derive(Default)]
pub struct PendingRequests {
    by_id: BTreeMap<u64, PendingRequest>,
    /// The Raft index of the latest command of any request.
    last_command_index: u64,
}

impl PendingRequests {
    /// Ends a request with `frame`.
    pub fn send_reply(&mut self, host: &mut dyn Host, request_id: u64, frame: &[u8]) {
        if let Some(request) = self.by_id.remove(&request_id) {
            host.send_frame(&request.reply_address, FrameLane::Control, frame);
        }
    }
}

/// How a request proceeds.
enum Decision {
    Reply(AdminReply),
    Apply(AdminAction),
    ChangeManagers(ManagerChange),
    /// The leader has not listened for long enough. The server will retransmit the request.
    Postpone,
}

impl Leader {
    /// Starts to answer a request, unless it is a retransmission of a pending one.
    pub fn handle_admin_request(
        &mut self,
        host: &mut dyn Host,
        consensus: &Consensus,
        request_id: u64,
        reply_address: Address,
        body: String,
        now: Instant,
    ) {
        if self.requests.by_id.contains_key(&request_id)
            || self.requests.by_id.len() >= MAX_PENDING_REQUEST_COUNT
        {
            return;
        }
        let (request, stage) = (parse_request(&body), Stage::Deciding(consensus.get_applied_index()));
        self.requests.by_id.insert(request_id, PendingRequest { reply_address, body, stage });
        if consensus.get_state().find_admin_reply(request_id).is_some() {
            return self.send_stored_reply(host, consensus.get_state(), request_id);
        }
        let (address, managers) = (self.address.clone(), consensus.describe_managers(now));
        self.submit_job(host, consensus, now, move |view| {
            let decision = request.and_then(|request| match request {
                AdminRequest::Status => {
                    let status = build_status(view, address.clone(), managers);
                    Ok(Decision::Reply(AdminReply::Status(Box::new(status))))
                }
                AdminRequest::RecoverManagers(_) => Err(describe_rebuild_refusal(&managers)),
                AdminRequest::Remove { server }
                    if managers.iter().any(|manager| manager.address == server) =>
                {
                    plan_manager_removal(&view.state, &managers, &server).map(Decision::ChangeManagers)
                }
                AdminRequest::Remove { server }
                    if view.state.is_removed_manager(&server)
                        && find_server(&view.state, &server).is_err() =>
                {
                    confirm_manager_removal(&view.state, &managers, &server).map(Decision::Reply)
                }
                request => decide_request(view, request),
            });
            let command =
                match decision.unwrap_or_else(|message| Decision::Reply(AdminReply::Error { message })) {
                    Decision::Reply(reply) => {
                        let frame = encode_reply_frame(&view.state, &address, request_id, &reply);
                        return JobResult::Reply { request_id, frame };
                    }
                    Decision::Apply(action) => Some(Command::Admin { request_id, action }),
                    Decision::ChangeManagers(change) => Some(Command::ChangeManagers(change)),
                    Decision::Postpone => None,
                };
            JobResult::Command { request_id, command }
        });
    }

    /// Proposes the command of a request. Without one, or if Raft refuses, a retransmission starts again.
    pub fn propose_for_request(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        request_id: u64,
        command: Option<Command>,
    ) {
        let request = self.requests.by_id.get_mut(&request_id).expect("the request is pending");
        // Two drains may each be permitted alone, but not together.
        let last_index = self.requests.last_command_index;
        if matches!(request.stage, Stage::Deciding(index) if index < last_index) {
            request.stage = Stage::Outdated(last_index);
            return;
        }
        // The job may have seen a manager that has been replaced since.
        let command = command.filter(|command| match command {
            Command::ChangeManagers(ManagerChange::Remove(id)) => {
                consensus.get_state().managers.contains_key(id)
            }
            _ => true,
        });
        match command.and_then(|command| consensus.propose_command(host, &command)) {
            Some(index) => {
                (request.stage, self.requests.last_command_index) = (Stage::Proposed(index), index)
            }
            None => drop(self.requests.by_id.remove(&request_id)),
        }
    }

    /// Answers the requests whose commands have been applied, and repeats the outdated decisions.
    pub fn advance_requests(&mut self, host: &mut dyn Host, consensus: &Consensus, now: Instant) {
        let is_due = |request: &PendingRequest| match request.stage {
            Stage::Deciding(_) => false,
            Stage::Outdated(index) | Stage::Proposed(index) => index <= consensus.get_applied_index(),
        };
        while let Some((&request_id, request)) =
            self.requests.by_id.iter().find(|(_, request)| is_due(request))
        {
            if matches!(request.stage, Stage::Proposed(_)) {
                self.send_stored_reply(host, consensus.get_state(), request_id);
            } else if let Some(PendingRequest { reply_address, body, .. }) =
                self.requests.by_id.remove(&request_id)
            {
                self.handle_admin_request(host, consensus, request_id, reply_address, body, now);
            }
        }
    }

    fn send_stored_reply(&mut self, host: &mut dyn Host, state: &ClusterState, request_id: u64) {
        // The removal of a manager stores no reply. A retransmission checks that enough managers have it.
        let Some(body) = state.find_admin_reply(request_id) else {
            return drop(self.requests.by_id.remove(&request_id));
        };
        let reply = ManagerReply::Admin { request_id, body: body.to_owned() };
        let frame = encode_server_frame(state, &self.address, reply);
        self.requests.send_reply(host, request_id, &frame);
    }
}

fn decide_request(view: &ClusterView, request: AdminRequest) -> Result<Decision, String> {
    let set_state =
        |record: &StoreRecord, state| Decision::Apply(AdminAction::SetStoreState(record.member.store, state));
    Ok(match request {
        AdminRequest::Init { partition_count, server_count } => {
            decide_init(view, partition_count, server_count)?
        }
        AdminRequest::SetBalancePaused { is_paused } => {
            Decision::Apply(AdminAction::SetBalancePaused(is_paused))
        }
        AdminRequest::SetLogRetention { retention } => {
            Decision::Apply(decide_log_retention(&view.state.map, retention)?)
        }
        AdminRequest::SetArchive { policy } => Decision::Apply(decide_archive(&view.state.map, policy)?),
        AdminRequest::PlanBalance => Decision::Reply(build_plan(view)),
        AdminRequest::RecoverManagers(_) => {
            unreachable!("the caller answers rebuild requests")
        }
        AdminRequest::Activate { server } => {
            let record = find_server(&view.state, &server)?;
            check_activation(&view.state, record)?;
            set_state(record, StoreState::Active)
        }
        AdminRequest::FinalizeUpgrade => match describe_finalization(view) {
            Some(reply) => Decision::Reply(reply),
            None if !view.is_complete => Decision::Postpone,
            None => Decision::Apply(AdminAction::PrepareVersion(check_finalization(view)?)),
        },
        _ if !view.is_complete => Decision::Postpone,
        AdminRequest::Drain { server } => {
            let record = find_server(&view.state, &server)?;
            check_drain(view, record)?;
            set_state(record, StoreState::Draining)
        }
        AdminRequest::Remove { ref server } | AdminRequest::Abandon { ref server } => {
            let record = find_server(&view.state, server)?;
            let store = record.member.store;
            let replica_count =
                view.state.map.partitions.iter().filter(|partition| partition.contains_store(store)).count();
            if view.stores[&store].availability.is_working() && replica_count > 0 {
                return Err(format!(
                    "server {server} is up and has {replica_count} replicas; drain or stop it first"
                ));
            }
            check_removal(view, store, matches!(request, AdminRequest::Abandon { .. }))?;
            set_state(record, StoreState::Removed)
        }
        AdminRequest::Recover { accept_data_loss: true, .. } => return Err(MISSING_PLAN_MESSAGE.to_owned()),
        AdminRequest::Recover { partitions, .. } => Decision::Reply(preview_recovery(view, partitions)?),
        AdminRequest::ConfirmRecovery { partitions, plan } => {
            Decision::Apply(AdminAction::ForceRecoveries(confirm_recovery(view, partitions, &plan)?))
        }
        AdminRequest::Status => unreachable!("the caller answers status requests"),
    })
}

fn decide_init(view: &ClusterView, partition_count: u32, server_count: u32) -> Result<Decision, String> {
    let state = &view.state;
    let size = state.initial_size;
    if state.map.partitions.is_empty() {
        if (size.partition_count, size.server_count) != (partition_count, server_count) {
            return Ok(Decision::Apply(AdminAction::SetInitialSize { partition_count, server_count }));
        }
        let up_count = view.stores.values().filter(|store| store.is_up).count();
        let message = format!("waiting for servers: {up_count} of {server_count} have registered");
        return Ok(Decision::Reply(AdminReply::Pending { message }));
    }
    let existing_count = state.map.partitions.len();
    if existing_count != partition_count as usize {
        return Err(format!(
            "the cluster already exists, with {existing_count} partitions; nothing was changed"
        ));
    }
    Ok(Decision::Reply(AdminReply::Done {
        message: format!("the cluster is initialized with {existing_count} partitions"),
    }))
}

/// Fails for one of several stores that a rebuild has left out. They may share entries that the cluster has abandoned.
fn check_activation(state: &ClusterState, record: &StoreRecord) -> Result<(), String> {
    let generation = state.group.map_or(0, |group| group.generation);
    let is_left_out =
        |record: &StoreRecord| record.state == StoreState::Removed && record.member.incarnation == generation;
    if is_left_out(record) && state.map.stores.values().filter(|other| is_left_out(other)).count() > 1 {
        let address = &record.info.client_address;
        return Err(format!(
            "the managers were rebuilt without server {address}; start it with an empty data directory"
        ));
    }
    Ok(())
}

fn check_drain(view: &ClusterView, record: &StoreRecord) -> Result<(), String> {
    let address = &record.info.client_address;
    let others = view.state.map.stores.values().filter(|other| other.member != record.member);
    let remaining_count = others
        .filter(|other| {
            other.state == StoreState::Active && view.stores[&other.member.store].availability.is_working()
        })
        .count();
    if remaining_count < REPLICA_COUNT {
        return Err(format!(
            "draining {address} would leave {remaining_count} working servers; {REPLICA_COUNT} are needed"
        ));
    }
    Ok(())
}

/// Returns the store with the given id or address. Of several at one address, the latest one is meant.
fn find_server<'a>(state: &'a ClusterState, name: &str) -> Result<&'a StoreRecord, String> {
    let matches = state.map.stores.values().filter(|record| {
        record.info.client_address == name
            || record.info.peer_address == name
            || record.member.store.to_string() == name
    });
    let (current, gone): (Vec<_>, Vec<_>) = matches.partition(|record| state.map.is_current(record.member));
    match current[..] {
        [record] => Ok(record),
        [] => gone
            .into_iter()
            // A rebuild gives all records one revision.
            .max_by_key(|record| {
                (state.get_store_revision(record.member.store), record.state == StoreState::Removed)
            })
            .ok_or_else(|| format!("no server or manager has the address or id {name}")),
        _ => Err(format!("{} stores have the address {name}; name one by its store id", current.len())),
    }
}
