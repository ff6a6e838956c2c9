//! A step of the wall clock of the only machine.

use rushkv_resp::native::DOUBTFUL_EXPIRY_REASON;

use crate::common::adjustable_clock::restart_with_adjustable_clock;
use crate::common::{ClusterSettings, TIMEOUT, TestCluster, wait_until};
use crate::support::Proxy;

#[test]
fn step_of_all_clocks_fails_only_doubtful_requests_and_expires_nothing() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let mut cluster = TestCluster::start_without_failover(settings);
    let step_file = restart_with_adjustable_clock(&mut cluster);
    let proxy = Proxy::start(&cluster, &["--reply-timeout", "10000"]);
    let mut client = proxy.connect();
    let once = "RKV.ONCE counter id INCR counter";
    client.assert_replies(&[("SET near 1 EX 600", "OK"), ("SET far 1 EX 86400", "OK"), (once, "1")]);

    step_file.set_len(3_600).unwrap();
    let reply = client.execute_command("INCR near");
    assert!(reply.starts_with("-TIMEDOUT") && reply.contains(DOUBTFUL_EXPIRY_REASON), "{reply}");
    client.assert_replies(&[("INCR far", "2"), ("EXPIRE far 90000", "1"), (once, "1")]);

    step_file.set_len(0).unwrap();
    let value = wait_until(TIMEOUT, || {
        let reply = client.execute_command("GET near");
        anyhow::ensure!(!reply.starts_with('-'), "{reply}");
        Ok(reply)
    });
    assert_eq!(value.unwrap(), "1");
    client.assert_replies(&[(once, "1")]);
}
