//! Commands that a stock client sends to one server after another, while primaries move.

use std::collections::BTreeSet;

use rushkv_check::history::Reply;
use rushkv_sim::driver::{Endpoint, LinkEffect, MILLISECOND};
use rushkv_sim::plan::{DataLoss, FaultKind};
use rushkv_types::Random;
use rushkv_types::driver::ConnectionId;

use crate::harness::{CRASH, MANAGERS, Script, run_script};

const KEY_COUNT: usize = 20;

fn write_keys(script: &mut Script) {
    let session = script.open_session(script.get_primary());
    for index in 0..KEY_COUNT {
        assert_eq!(script.execute_in_session(session, &format!("SET scanned:{index} 1")), "OK");
    }
}

fn list_texts(reply: &Reply) -> Vec<String> {
    let Reply::Array(items) = reply else { panic!("the reply is {reply}, expected an array") };
    items.iter().map(Reply::to_string).collect()
}

/// Adds the keys of the page at `cursor` to `keys`, and returns the next cursor.
fn scan_page(script: &mut Script, session: ConnectionId, cursor: &str, keys: &mut Vec<String>) -> String {
    script.send_lines(session, &format!("SCAN {cursor} MATCH scanned:* COUNT 4"));
    let reply = script.read_session_reply(session);
    let Reply::Array(parts) = &reply else { panic!("the reply is {reply}, expected a page") };
    let [Reply::Text(next_cursor), page] = &parts[..] else { panic!("{reply} is no page") };
    assert!(
        next_cursor.parse::<u64>().unwrap() < 1 << f64::MANTISSA_DIGITS,
        "{next_cursor} does not fit a double"
    );
    keys.extend(list_texts(page));
    next_cursor.clone()
}

fn scan_to_end(script: &mut Script, session: ConnectionId, cursor: &str, mut keys: Vec<String>) -> usize {
    let mut cursor = scan_page(script, session, cursor, &mut keys);
    while cursor != "0" {
        cursor = scan_page(script, session, &cursor, &mut keys);
    }
    assert_eq!(BTreeSet::from_iter(&keys).len(), keys.len(), "one scan returned a key twice");
    keys.len()
}

/// Replaces the primary through `fault`, and waits until it is a backup.
fn replace_primary(script: &mut Script, fault: FaultKind) -> Endpoint {
    let primary = script.get_primary();
    script.inject_fault(&[primary], fault, 1_000);
    script.run_for(1);
    script.execute_command("SET {s}:a 1");
    assert_ne!(script.get_primary(), primary);
    script.run_for(1_000);
    script.wait_until(|script| script.is_verified_member(primary));
    primary
}

fn execute_on_new_connection(script: &mut Script, server: Endpoint, command: &str) -> String {
    let session = script.open_session(server);
    script.execute_in_session(session, command)
}

/// Returns the servers of the current slot map.
fn list_primaries(script: &Script) -> BTreeSet<Endpoint> {
    let (cluster, world) = (&script.simulation.cluster, &script.simulation.world);
    let stores = cluster.map.partitions.iter().map(|configuration| configuration.primary.store);
    stores.filter_map(|store| cluster.find_store(world, store)).collect()
}

/// Starts a cluster of four servers without keys. The history has no flush, so its final check does not apply.
fn start_empty_cluster(seed: u64) -> Script {
    let mut script = Script::start_cluster(seed, |plan| {
        (plan.topology.server_count, plan.topology.partition_count) = (4, 12)
    });
    let server = script.get_primary();
    assert_eq!(execute_on_new_connection(&mut script, server, "FLUSHALL"), "OK");
    script
}

fn write_keys_at_all_servers(script: &mut Script) {
    let sessions: Vec<_> =
        list_primaries(script).into_iter().map(|server| script.open_session(server)).collect();
    for index in 0..KEY_COUNT {
        let command = format!("SET scanned:{index} 1");
        assert!(sessions.iter().any(|&session| script.execute_in_session(session, &command) == "OK"));
    }
}

/// A client that uses old slot maps and a new connection for each request. Faults occur between its requests.
struct BroadcastClient {
    script: Script,
    random: Random,
    slot_maps: BTreeSet<BTreeSet<Endpoint>>,
}

impl BroadcastClient {
    /// Returns the reply of `server`. A fault precedes one request in `fault_interval`, on average.
    fn execute_request(&mut self, server: Endpoint, command: &str, fault_interval: u64) -> Reply {
        if self.random.draw_below(fault_interval) == 0 {
            let servers: Vec<_> = self.script.simulation.cluster.get_servers().collect();
            let target = servers[self.random.draw_below(servers.len() as u64) as usize];
            let fault =
                [CRASH, FaultKind::Freeze, FaultKind::Shutdown][self.random.draw_below(3) as usize].clone();
            self.script.inject_fault(&[target], fault, 3_000);
            self.script.run_for(2_500);
            self.slot_maps.insert(list_primaries(&self.script));
            self.script.run_for([8_000, 8_000, 8_000, 70_000][self.random.draw_below(4) as usize]);
        }
        let session = self.script.open_session(server);
        self.script.send_lines(session, command);
        self.script.read_session_reply(session)
    }

    fn check_commands(&mut self, slot_map: &BTreeSet<Endpoint>) {
        let (mut scanned_keys, mut listed_keys, mut key_count) = (BTreeSet::new(), BTreeSet::new(), Some(0));
        for &server in slot_map {
            match self.execute_request(server, "DBSIZE", 6) {
                Reply::Integer(count) => key_count = key_count.map(|sum| sum + count as usize),
                reply if reply.get_error_code() == Some("ERR") => key_count = None,
                reply => panic!("DBSIZE returned {reply}"),
            }
        }
        assert!(key_count.is_none_or(|count| count == KEY_COUNT), "DBSIZE adds up to {key_count:?}");
        for &server in slot_map {
            let mut cursor = "0".to_owned();
            loop {
                let reply = self.execute_request(server, &format!("SCAN {cursor} COUNT 4"), 20);
                let Reply::Array(parts) = &reply else { panic!("the reply is {reply}, expected a page") };
                let [Reply::Text(next_cursor), page] = &parts[..] else { panic!("{reply} is no page") };
                scanned_keys.extend(list_texts(page));
                cursor = next_cursor.clone();
                if cursor == "0" {
                    break;
                }
            }
        }
        for &server in slot_map {
            listed_keys.extend(list_texts(&self.execute_request(server, "KEYS *", 6)));
        }
        assert_eq!([scanned_keys.len(), listed_keys.len()], [KEY_COUNT; 2]);
        for &server in slot_map {
            assert_eq!(self.execute_request(server, "RKV.DBSIZE", 6), Reply::Integer(KEY_COUNT as i64));
        }
        for &server in slot_map {
            assert_eq!(self.execute_request(server, "FLUSHALL", 6), Reply::Text("OK".into()));
        }
        for server in list_primaries(&self.script) {
            let reply = execute_on_new_connection(&mut self.script, server, "KEYS *");
            assert_eq!(reply, "[]", "a flush has left keys");
        }
    }
}

#[test]
fn commands_for_all_servers_are_complete_or_fail_with_slot_maps_of_any_age() {
    for seed in 1..=6 {
        println!("seed {seed}");
        let script = start_empty_cluster(seed);
        let slot_maps = BTreeSet::from([list_primaries(&script)]);
        let mut client = BroadcastClient { script, random: Random::new(seed), slot_maps };
        for _ in 0..3 {
            let index = client.random.draw_below(client.slot_maps.len() as u64) as usize;
            let slot_map = client.slot_maps.iter().nth(index).unwrap().clone();
            write_keys_at_all_servers(&mut client.script);
            client.check_commands(&slot_map);
        }
    }
}

#[test]
fn listed_shares_of_a_new_cluster_add_up_and_each_scan_covers_it() {
    let mut script = start_empty_cluster(1);
    write_keys_at_all_servers(&mut script);
    let (mut counts, mut scanned_counts) = (Vec::new(), Vec::new());
    for server in list_primaries(&script) {
        let session = script.open_session(server);
        assert_eq!(script.execute_in_session(session, "DBSIZE"), "ERR");
        script.execute_in_session(session, "CLUSTER NODES");
        counts.push(script.execute_in_session(session, "DBSIZE").parse::<usize>().unwrap());
        scanned_counts.push(scan_to_end(&mut script, session, "0", Vec::new()));
    }
    assert_eq!((counts.iter().sum::<usize>(), scanned_counts), (KEY_COUNT, vec![KEY_COUNT; counts.len()]));
}

#[test]
fn server_that_has_lost_its_partition_covers_it_or_refuses_after_any_time() {
    for fault in [FaultKind::Freeze, CRASH, FaultKind::LoseData(DataLoss::EmptyDisk)] {
        let mut script = Script::start_cluster(1, |_| {});
        write_keys(&mut script);
        // A client that loads the slot map now knows only this server.
        let former_primary = replace_primary(&mut script, fault);
        script.run_for(601_000);
        let session = script.open_session(former_primary);
        assert_eq!(script.execute_in_session(session, "DBSIZE"), "ERR");
        assert_eq!(scan_to_end(&mut script, session, "0", Vec::new()), KEY_COUNT);
        script.send_lines(session, "KEYS scanned:*");
        assert_eq!(list_texts(&script.read_session_reply(session)).len(), KEY_COUNT);
        assert_eq!(script.execute_in_session(session, "FLUSHALL"), "OK");
        let primary = script.get_primary();
        assert_eq!(execute_on_new_connection(&mut script, primary, "RKV.PARTITION 0 DBSIZE"), "0");
    }
}

#[test]
fn scan_continues_on_any_server_after_its_partition_has_moved() {
    run_script(|script| {
        write_keys(script);
        let (session, mut keys) = (script.open_session(script.get_primary()), Vec::new());
        let cursor = scan_page(script, session, "0", &mut keys);
        let former_primary = replace_primary(script, FaultKind::Freeze);
        script.impair_link(&[former_primary], &[script.get_primary()], LinkEffect::Drop, 20);
        for server in script.get_members() {
            let session = script.open_session(server);
            assert_eq!(scan_to_end(script, session, &cursor, keys.clone()), KEY_COUNT);
        }
    });
}

#[test]
fn scan_of_the_cluster_survives_a_restart_of_its_server_without_duplicates() {
    run_script(|script| {
        write_keys(script);
        let server = replace_primary(script, FaultKind::Freeze);
        let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
        while cursor != "0" || keys.is_empty() {
            let session = script.open_session(server);
            cursor = scan_page(script, session, &cursor, &mut keys);
            script.inject_fault(&[server], CRASH, 100);
            script.run_for(3_000);
        }
        assert_eq!([keys.len(), BTreeSet::from_iter(&keys).len()], [KEY_COUNT; 2]);
    });
}

#[test]
fn count_of_a_share_needs_the_current_primaries_on_its_connection() {
    let mut script = Script::start_cluster(1, |_| {});
    let former_primary = replace_primary(&mut script, FaultKind::Freeze);
    let session = script.open_session(former_primary);
    for (command, expected) in [("CLUSTER SLOTS", "ERR"), ("CLUSTER NODES", "0")] {
        script.execute_in_session(session, command);
        assert_eq!(script.execute_in_session(session, "DBSIZE"), expected, "after {command}");
    }
    replace_primary(&mut script, FaultKind::Freeze);
    assert_eq!(script.execute_in_session(session, "DBSIZE"), "ERR");
}

#[test]
fn count_of_a_share_needs_a_manager() {
    let mut script = Script::start_cluster(1, |_| {});
    write_keys(&mut script);
    let session = script.open_session(script.get_primary());
    assert_eq!(script.execute_in_session(session, "FLUSHALL"), "OK");
    script.execute_in_session(session, "CLUSTER NODES");
    script.inject_fault(&MANAGERS, FaultKind::Freeze, 10_000);
    script.run_for(1);
    assert_eq!(script.execute_in_session(session, "DBSIZE"), "TRYAGAIN");
    assert_eq!(script.execute_in_session(session, "RKV.DBSIZE"), "0");
}

#[test]
fn flush_before_the_finalization_has_no_effect_unless_all_primaries_answer() {
    let mut script = Script::start_cluster(1, |plan| {
        (plan.has_upgrade, plan.topology.server_count, plan.topology.partition_count) = (true, 4, 12)
    });
    let servers = Vec::from_iter(list_primaries(&script));
    let session = script.open_session(servers[0]);
    assert_eq!(script.execute_in_session(session, "FLUSHALL"), "OK");
    write_keys_at_all_servers(&mut script);
    script.cut_link(&servers[..1], &servers[1..2], 2_000);
    assert_eq!(script.execute_in_session(session, "FLUSHALL"), "TIMEDOUT");
    script.run_for(5_000);
    assert_eq!(script.execute_in_session(session, "RKV.DBSIZE"), KEY_COUNT.to_string());
}

/// Starts a cluster whose flush has three batches, and returns it with one server.
fn start_cluster_with_three_batches() -> (Script, Endpoint) {
    let script = Script::start_cluster(1, |plan| {
        (plan.topology.partition_count, plan.tuning.max_requests_per_turn) = (12, 2)
    });
    let server = script.get_primary();
    (script, server)
}

#[test]
fn flush_that_progresses_may_exceed_the_reply_timeout() {
    let (mut script, server) = start_cluster_with_three_batches();
    let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
    let session = script.open_session(server);
    script.impair_link(&servers, &servers, LinkEffect::DelayMs(150), 10_000);
    let start_time = script.simulation.world.now;
    assert_eq!(script.execute_in_session(session, "FLUSHALL"), "OK");
    assert!(script.simulation.world.now - start_time > 1_500 * MILLISECOND);
}

#[test]
fn flush_starts_no_batch_after_a_freeze() {
    let (mut script, server) = start_cluster_with_three_batches();
    let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
    let session = script.open_session(server);
    script.impair_link(&servers, &servers, LinkEffect::DelayMs(20), 100);
    script.send_lines(session, "FLUSHALL");
    script.run_for(60);
    script.inject_fault(&[server], FaultKind::Freeze, 3_000);
    script.run_for(2_000);
    // The key is in the third batch.
    let mut others = servers.into_iter().filter(|&other| other != server);
    assert!(others.any(|other| execute_on_new_connection(&mut script, other, "SET foo 1") == "OK"));
    assert_eq!(script.read_session_text(session), "UNCERTAIN");
    script.run_for(3_000);
    assert_eq!(execute_on_new_connection(&mut script, server, "KEYS foo").matches("foo").count(), 1);
}

#[test]
fn delayed_attempt_of_a_forwarded_flush_deletes_no_later_write() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 4);
    let (primary, members) = (script.get_primary(), script.get_members());
    let server = script.simulation.cluster.get_servers().find(|server| !members.contains(server)).unwrap();
    write_keys(&mut script);
    let session = script.open_session(server);
    // The attempts are 200 ms apart, so the later ones arrive after the reply to the first.
    script.impair_link(&[server], &[primary], LinkEffect::DelayMs(600), 2_000);
    assert_eq!(script.execute_in_session(session, "FLUSHALL"), "OK");
    write_keys(&mut script);
    script.run_for(3_000);
    assert_eq!(script.execute_in_session(session, "RKV.DBSIZE"), KEY_COUNT.to_string());
}

#[test]
fn flush_that_arrives_during_a_freeze_deletes_no_later_write() {
    run_script(|script| {
        let [_, backup, _] = script.get_members();
        let session = script.open_session(backup);
        script.inject_fault(&[backup], FaultKind::Freeze, 2_000);
        script.run_for(1);
        script.send_lines(session, "FLUSHALL");
        write_keys(script);
        assert_eq!(script.read_session_text(session), "TIMEDOUT");
        script.run_for(1_000);
        let session = script.open_session(script.get_primary());
        assert_eq!(scan_to_end(script, session, "0", Vec::new()), KEY_COUNT);
    });
}

#[test]
fn count_and_flush_fail_while_a_partition_is_unreachable() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 4);
    let members = script.get_members();
    let server = script.simulation.cluster.get_servers().find(|server| !members.contains(server)).unwrap();
    script.cut_link(&[server], &members, 60_000);
    assert_eq!(execute_on_new_connection(&mut script, server, "RKV.DBSIZE"), "TRYAGAIN");
    assert_eq!(execute_on_new_connection(&mut script, server, "FLUSHALL"), "UNCERTAIN");
}

#[test]
fn client_that_drops_an_unscanned_server_misses_no_key_at_the_first_failover() {
    let mut script = start_empty_cluster(1);
    write_keys_at_all_servers(&mut script);
    let mut servers = list_primaries(&script);
    let last_server = servers.pop_last().unwrap();
    for &server in &servers {
        let session = script.open_session(server);
        assert_eq!(scan_to_end(&mut script, session, "0", Vec::new()), KEY_COUNT);
        script.send_lines(session, "KEYS scanned:*");
        assert_eq!(list_texts(&script.read_session_reply(session)).len(), KEY_COUNT);
    }
    script.inject_fault(&[last_server], CRASH, 5_000);
    script.run_for(3_000);
    // The client reloads the slot map, and finds no server that it has not scanned.
    assert_eq!(list_primaries(&script), servers);
}

#[test]
fn count_fails_while_no_listed_server_has_heard_of_the_first_failover() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 4);
    write_keys(&mut script);
    let members @ [primary, first, second] = script.get_members();
    let informed_server =
        script.simulation.cluster.get_servers().find(|server| !members.contains(server)).unwrap();
    let sources = [&MANAGERS[..], &[informed_server]].concat();
    script.inject_fault(&[primary], CRASH, 20_000);
    script.impair_link(&sources, &[first, second], LinkEffect::DelayMs(500), 20_000);
    script.set_load_enabled(true);
    script.wait_until(|script| script.list_members().first().is_some_and(|&member| member != primary));
    // A client that loads the slot map from `informed_server` lists only the new primary.
    let new_primary = script.get_primary();
    let session = script.open_session(new_primary);
    script.execute_in_session(session, "CLUSTER NODES");
    assert_eq!(script.execute_in_session(session, "DBSIZE"), "ERR");
}

#[test]
fn scans_request_the_pages_of_many_partitions_at_once() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.partition_count = 64);
    let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
    script.impair_link(&servers, &servers, LinkEffect::DelayMs(5), 3_000);
    script.run_load(1_000);
    let session = script.open_session(servers[0]);
    let start_time = script.simulation.world.now;
    assert_eq!(script.execute_in_session(session, "KEYS absent:*"), "[]");
    let round_trip_count = (script.simulation.world.now - start_time) / (10 * MILLISECOND);
    assert!(round_trip_count <= 3, "KEYS took {round_trip_count} round trips");
    // SCAN has 1, 4, 20 and then all pages in progress. Each takes one round trip to its primary, and one for its confirmation.
    let round_trip_counts = [(); 3].map(|()| {
        let start_time = script.simulation.world.now;
        assert_eq!(script.execute_in_session(session, "SCAN 0 MATCH absent:* COUNT 1000"), r#"["0",[]]"#);
        (script.simulation.world.now - start_time) / (10 * MILLISECOND)
    });
    // The median, because an outlier of the network's latency would count as a round trip.
    let round_trip_count = round_trip_counts[0].clamp(
        round_trip_counts[1].min(round_trip_counts[2]),
        round_trip_counts[1].max(round_trip_counts[2]),
    );
    assert!(round_trip_count <= 9, "SCAN took {round_trip_count} round trips");
}
