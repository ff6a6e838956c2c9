//! A forced recovery follows the managers' list of the partitions that are standbys.

use rushkv_manager::admin::AdminReply;
use rushkv_resp::encode_request;
use rushkv_resp::native::{Call, Tag, write_call};
use rushkv_sim::driver::Endpoint;
use rushkv_types::standby::{
    Activation, ControlRecord, Location, Role, TakeoverTime, TransferPayload, TransferRequest,
    encode_extended,
};

use crate::harness::{MANAGERS, POWER_LOSS, Script};

const LONG_OUTAGE_MS: u64 = 600_000;

/// Returns whether the primary applies a write. It must otherwise refuse it as a standby.
fn is_active(script: &mut Script) -> bool {
    let session = script.open_session(script.get_primary());
    script.switch_to_native_protocol(session);
    script.send_call(session, 1, "SET key 1");
    script.wait_until(|script| script.find_call_reply(session, 1).is_some());
    let reply = String::from_utf8_lossy(script.find_call_reply(session, 1).unwrap());
    assert!(reply == "+OK\r\n" || reply.contains("standby"), "the reply is {reply}");
    reply == "+OK\r\n"
}

/// Changes the partition to each of `roles`, the last one while the managers are unreachable if `is_isolated`. Then all members
/// fail, one returns if `keeps_data`, and a forced recovery follows. Returns whether the partition accepts a write afterwards.
fn is_active_after_recovery(roles: &[Role], is_isolated: bool, keeps_data: bool) -> bool {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 7);
    script.simulation.enable_retention(1 << 20).unwrap();
    script.simulation.ignore_replicas();
    let (members, mut expected) = (script.get_members(), None);
    let session = script.open_session(members[0]);
    script.switch_to_native_protocol(session);
    for (sequence, role) in (0..).zip(roles) {
        script.run_for(1_000);
        if is_isolated && Some(role) == roles.last() {
            let servers: Vec<Endpoint> = script.simulation.cluster.get_servers().collect();
            script.cut_link(&MANAGERS, &servers, 1_500);
        }
        let record =
            ControlRecord { sequence, generation: sequence + 1, peer: Location::UNKNOWN, role: role.clone() };
        let request = TransferRequest::Write {
            expected: expected.replace(record.clone()),
            record,
            payload: TransferPayload::None,
        };
        let (request, mut command) = (encode_extended(&request, &TakeoverTime(None)), Vec::new());
        encode_request(&mut command, &[&b"RKV.PARTITION"[..], b"0", b"TRANSFER", &request]);
        let mut frame = Vec::new();
        write_call(&mut frame, &Call { tag: sequence as Tag, commands: &command, ..Call::default() });
        script.simulation.world.write_to_server(session, &frame);
    }
    script.run_for(1_000);
    assert_eq!(is_active(&mut script), matches!(roles.last(), Some(Role::Active(_))));
    script.inject_fault(&members[1..], POWER_LOSS, LONG_OUTAGE_MS);
    script.inject_fault(&members[..1], POWER_LOSS, if keeps_data { 1_000 } else { LONG_OUTAGE_MS });
    script.run_for(5_000);
    script.simulation.is_data_loss_permitted = true;
    let reply = script.simulation.force_recovery(Vec::new()).unwrap();
    assert!(matches!(reply, Ok(AdminReply::Recovery { is_applied: true, .. })), "{reply:?}");
    script.run_for(3_000);
    is_active(&mut script)
}

#[test]
fn forced_recovery_keeps_the_reported_activity() {
    assert!(!is_active_after_recovery(&[Role::Empty], false, false));
    assert!(is_active_after_recovery(&[Role::Empty, Role::Active(Activation::Promotion(None))], false, true));
}

#[test]
#[should_panic(expected = "the standby serves clients")]
fn known_issue_forced_recovery_activates_a_partition_that_has_stopped_without_managers() {
    assert!(!is_active_after_recovery(&[Role::Empty], true, false), "the standby serves clients");
}

#[test]
#[should_panic(expected = "the promoted partition is inactive")]
fn known_issue_forced_recovery_stops_a_partition_that_was_promoted_without_managers() {
    let roles = [Role::Empty, Role::Active(Activation::Promotion(None))];
    assert!(is_active_after_recovery(&roles, true, true), "the promoted partition is inactive");
}
