//! The receipts that keep popped items in their partition, when their deliverer fails.

use rushkv_resp::encode_request;
use rushkv_resp::native::{Call, Envelope, write_call};
use rushkv_sim::driver::LinkEffect;
use rushkv_sim::plan::FaultKind;

use super::{
    abandon_pop_at_isolated_primary, assert_popped, block_session, read_dead_letters, read_queue,
    use_feature_version_1,
};
use crate::harness::{CRASH, MANAGERS, Script};

/// Exceeds the timeout of a receipt and the interval of its scan.
const DECISION_MS: u64 = 10_000;

fn read_items(script: &mut Script) -> [String; 2] {
    [read_queue(script), read_dead_letters(script)]
}

#[test]
fn item_becomes_a_dead_letter_while_its_server_is_down_and_returns_with_it() {
    let script = &mut Script::start_cluster(1, |_| {});
    let former_primary = abandon_pop_at_isolated_primary(script, 12_000);
    script.run_for(11_000);
    script.inject_fault(&[former_primary], CRASH, 20_000);
    assert_eq!(read_items(script), [r#"["b"]"#, r#"["a"]"#]);
    script.run_for(25_000);
    assert_eq!(read_items(script), [r#"["a","b"]"#, "[]"]);
}

/// Crashes the primary before it has saved or reported the item.
fn crash_during_abandoned_pop(script: &mut Script) -> [String; 2] {
    let former_primary = abandon_pop_at_isolated_primary(script, 3_000);
    script.inject_fault(&[former_primary], CRASH, 3_000);
    script.run_for(DECISION_MS + 10_000);
    read_items(script)
}

#[test]
fn item_becomes_a_dead_letter_after_a_crash_of_its_server() {
    assert_eq!(crash_during_abandoned_pop(&mut Script::start_cluster(1, |_| {})), [r#"["b"]"#, r#"["a"]"#]);
}

#[test]
#[should_panic(expected = "the item is lost")]
fn known_issue_item_is_lost_in_a_crash_of_its_server_before_the_finalization() {
    let items = crash_during_abandoned_pop(&mut Script::start_cluster(1, use_feature_version_1));
    assert!(items.concat().contains('a'), "the item is lost");
}

#[test]
fn pop_that_never_commits_leaves_no_dead_letter() {
    let script = &mut Script::start_cluster(1, |_| {});
    let [primary, first, second] = script.get_members();
    let session = script.open_session(primary);
    assert_eq!(script.execute_in_session(session, "RPUSH {q} a"), "1");
    script.cut_link(&[primary], &[&MANAGERS[..], &[first, second]].concat(), 40_000);
    script.run_for(1);
    script.send_lines(session, "BLPOP {q} 0");
    script.run_for(5);
    script.simulation.world.shut_down_client_output(session);
    script.run_load(45_000 + DECISION_MS);
    assert_eq!(script.count_probe("server_items_returned"), 1);
    assert_eq!(read_items(script), [r#"["a"]"#, "[]"]);
}

#[test]
fn reply_that_its_client_has_not_acknowledged_is_a_dead_letter_until_it_does() {
    for is_closed in [false, true] {
        let script = &mut Script::start_cluster(1, |_| {});
        let (primary, client) = (script.get_primary(), script.simulation.operator.endpoint);
        let (consumer, producer) = (block_session(script, "BLPOP {q} 0"), script.open_session(primary));
        script.impair_link(&[primary], &[client], LinkEffect::Hold, DECISION_MS + 1_000);
        script.run_for(1);
        script.send_lines(producer, "RPUSH {q} a");
        script.run_for(DECISION_MS);
        assert_eq!(script.count_probe("server_dead_letter_stored"), 1);
        if is_closed {
            script.simulation.world.close_client_end(consumer);
        }
        script.run_for(2_000);
        assert_eq!(read_items(script), ["[]", if is_closed { r#"["a"]"# } else { "[]" }]);
    }
}

#[test]
fn delivered_item_becomes_no_dead_letter_if_its_connection_or_server_ends_at_once() {
    for (commands, stops_server) in
        [("BLPOP {q} 0\nQUIT", false), ("BLPOP {q} 0", false), ("BLPOP {q} 0", true)]
    {
        let script = &mut Script::start_cluster(1, |_| {});
        let consumer = block_session(script, &format!("RPUSH {{q}} a\n{commands}"));
        assert_eq!(script.read_session_text(consumer), "1");
        assert_popped(script, consumer, "a");
        match stops_server {
            true => script.inject_fault(&[script.get_primary()], FaultKind::Shutdown, 60_000),
            false => script.simulation.world.close_client_end(consumer),
        }
        script.run_for(2 * DECISION_MS);
        assert_eq!(read_items(script), ["[]", "[]"], "{commands:?}, stops_server is {stops_server}");
        assert_eq!(script.count_probe("server_dead_letter_stored"), 0);
    }
}

/// The proxy learns the items of a pop without a reply only from the record of its envelope, which the sweep deletes.
#[test]
fn items_of_a_silent_proxy_become_dead_letters_across_a_failover_and_with_a_small_cache() {
    for cache_bytes in [4 << 20, 1] {
        let script = &mut Script::start_cluster(1, |plan| plan.tuning.cache_bytes = cache_bytes);
        let (primary, item_count) = (script.get_primary(), 300);
        let session = script.open_session(primary);
        script.execute_in_session(session, &format!("RPUSH {{q}}{}", " item".repeat(item_count)));
        script.switch_to_native_protocol(session);
        let world = &script.simulation.world;
        let expires_at = world.clocks[primary].read_wall(world.now) + 45_000;
        for tag in 1..=item_count as u64 {
            let envelope = Some(Envelope { client_id: 1, session_slot: 0, sequence: tag, expires_at });
            let (mut commands, mut frame) = (Vec::new(), Vec::new());
            encode_request(&mut commands, &["RKV.POP", "{q}", "WITHRECEIPT", "BLPOP", "{q}", "0"]);
            write_call(
                &mut frame,
                &Call { tag, envelope, is_transaction: true, commands: &commands, ..Call::default() },
            );
            script.simulation.world.write_to_server(session, &frame);
            script.wait_until(|script| script.find_call_reply(session, tag).is_some());
        }
        script.inject_fault(&[primary], CRASH, 60_000);
        script.run_for(3 * DECISION_MS);
        let session = script.open_session(script.get_primary());
        assert_eq!(script.execute_in_session(session, "HLEN {q}:rkv-undelivered"), item_count.to_string());
    }
}
