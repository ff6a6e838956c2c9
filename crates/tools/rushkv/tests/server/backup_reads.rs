//! Reads at a backup, through both protocols.

use std::io::{Read, Write};

use rushkv_resp::encode_request;
use rushkv_resp::native::{self, Call, ReadMode, ServerFrame};

use crate::common::{Cluster, PlainClient};
use crate::reconfiguration::list_other_servers;
use crate::{fetch_info_field, find_primary, start_cluster_without_failover, start_single_partition_cluster};

fn find_backups(cluster: &Cluster, primary: &str) -> Vec<String> {
    list_other_servers(cluster, primary).iter().map(|name| cluster.get_node(name).address.clone()).collect()
}

/// Sends one native call, and describes its answer. A backup that has declined it for lack of time gets it again.
fn execute_call(address: &str, read_mode: ReadMode, arguments: &[&str]) -> String {
    let (mut client, mut commands, mut output) = (PlainClient::connect(address), Vec::new(), Vec::new());
    client.execute_command("RKV.NATIVE 1");
    encode_request(&mut commands, arguments);
    native::write_call(&mut output, &Call { read_mode, commands: &commands, ..Call::default() });
    client.stream.write_all(&output).unwrap();
    let mut input = Vec::new();
    while native::parse_server_frame(&input).unwrap().is_none() {
        let mut byte = [0];
        client.stream.read_exact(&mut byte).unwrap();
        input.extend(byte);
    }
    match native::parse_server_frame(&input).unwrap().unwrap().0 {
        ServerFrame::Reply { reply, .. } => String::from_utf8_lossy(reply).into_owned(),
        ServerFrame::Decline { reason: native::DeclineReason::Overloaded, .. } => {
            execute_call(address, read_mode, arguments)
        }
        ServerFrame::Decline { reason, .. } => format!("{reason:?}"),
        ServerFrame::Redirect { .. } => "Redirect".to_owned(),
        frame => panic!("unexpected frame {frame:?}"),
    }
}

#[test]
fn backup_answers_with_the_latest_write_also_while_its_primary_is_frozen() {
    let cluster = start_cluster_without_failover();
    let primary = find_primary(&cluster);
    let backup = &find_backups(&cluster, &primary)[0];
    let (mut writer, mut reader) = (PlainClient::connect(&primary), PlainClient::connect(backup));
    for step in [("GET key", "-MOVED"), ("READONLY", "OK"), ("GET key", "nil"), ("DEL key", "-MOVED")] {
        reader.assert_replies(&[step]);
    }
    for count in 1..=200 {
        writer.assert_replies(&[("INCR key", &count.to_string())]);
        reader.assert_replies(&[("GET key", &count.to_string())]);
    }
    assert_eq!(fetch_info_field(&mut reader, "backup_reads"), 201);
    assert_eq!(execute_call(backup, ReadMode::Spread, &["GET", "key"]), "$3\r\n200\r\n");
    assert_eq!(execute_call(backup, ReadMode::Primary, &["GET", "key"]), "Redirect");
    assert_eq!(execute_call(backup, ReadMode::Hedge, &["DEL", "key"]), "Redirect");
    assert_eq!(execute_call(backup, ReadMode::Spread, &["EVAL_RO", "return 1", "1", "key"]), "NeedsPrimary");

    let primary_name = cluster.find_node(&primary).unwrap();
    cluster.freeze_node(&primary_name).unwrap();
    assert_eq!(execute_call(backup, ReadMode::Hedge, &["GET", "key"]), "$3\r\n200\r\n");
    reader.assert_replies(&[("MGET key", "[200]")]);
    cluster.resume_node(&primary_name).unwrap();
}

#[test]
fn backup_forwards_the_reads_that_need_the_primary() {
    let cluster = start_cluster_without_failover();
    let mut reader = PlainClient::connect(&find_backups(&cluster, &find_primary(&cluster))[0]);
    for step in [("READONLY", "OK"), ("DEL key", "-MOVED")] {
        reader.assert_replies(&[step]);
    }
    reader.assert_replies(&[("EVAL_RO return(1) 1 key", "1"); 200]);
}

#[test]
fn primary_answers_reads_while_both_backups_are_frozen() {
    let cluster = start_single_partition_cluster(&[]);
    let primary = find_primary(&cluster);
    let mut client = PlainClient::connect(&primary);
    client.assert_replies(&[("SET key value", "OK")]);
    let backups = list_other_servers(&cluster, &primary);
    backups.iter().for_each(|name| cluster.freeze_node(name).unwrap());
    client.assert_replies(&[("GET key", "value")]);
    backups.iter().for_each(|name| cluster.resume_node(name).unwrap());
}
