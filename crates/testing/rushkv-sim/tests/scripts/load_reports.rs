//! The rates that primaries report to the planner.

use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_sim::plan::{FaultKind, Plan};

use crate::harness::{Script, run_adjusted_script};

fn fetch_operation_rate(script: &mut Script) -> u64 {
    match script.execute_admin_request(&AdminRequest::Status) {
        AdminReply::Status(status) => status.partitions[0].operation_rate,
        reply => panic!("the reply is {reply:?}; expected a status"),
    }
}

#[test]
fn pauses_of_a_primary_do_not_inflate_its_rate() {
    let queue_requests = |plan: &mut Plan| plan.load.max_pending_count = 8;
    run_adjusted_script(queue_requests, |script| {
        script.set_load_enabled(true);
        script.run_for(2_500);
        let (primary, expected_rate) = (script.get_primary(), fetch_operation_rate(script));
        for _ in 0..70 {
            script.inject_fault(&[primary], FaultKind::Freeze, 60);
            script.run_for(80);
        }
        let rate = fetch_operation_rate(script);
        assert!(rate.abs_diff(expected_rate) < expected_rate / 3, "rate {rate}, expected {expected_rate}");
    });
}

#[test]
fn status_counts_the_reads_at_a_backup_for_their_partition() {
    run_adjusted_script(
        |_| {},
        |script| {
            let [_, backup, _] = script.get_members();
            let session = script.open_session(backup);
            script.execute_in_session(session, "READONLY");
            for _ in 0..300 {
                script.execute_in_session(session, "EXISTS {s}:a");
                script.run_for(10);
            }
            let AdminReply::Status(status) = script.execute_admin_request(&AdminRequest::Status) else {
                panic!()
            };
            assert!((50..=100).contains(&status.partitions[0].backup_read_rate), "{status:?}");
        },
    );
}
