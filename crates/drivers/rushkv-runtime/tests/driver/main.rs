//! Tests of the real driver on loopback sockets.

mod harness;
mod input_order;
mod io_threads;
mod unauthenticated;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::channel;

use harness::{Observation, RunningNode, TIMEOUT, create_credentials, wait_until};
use rushkv_runtime::security::Security;
use rushkv_runtime::{DataDirectory, FileDisk, bind_listener, serve_monitoring};
use rushkv_types::driver::{FrameLane, JobLane, SyncedWrite};
use rushkv_types::storage::Disk;
use rushkv_types::{Duration, Random};

fn start_pair() -> [RunningNode; 2] {
    [(); 2].map(|()| RunningNode::start(Security::default()))
}

/// Sends a frame and reports whether any frame arrives soon.
fn probe_link(sender: &RunningNode, receiver: &RunningNode) -> bool {
    receiver.observations.try_iter().count();
    sender.send_frame(&receiver.peer_address, FrameLane::Control, b"probe");
    matches!(receiver.observations.recv_timeout(Duration::from_millis(100)), Ok(Observation::Frame(_)))
}

#[test]
fn frames_of_any_size_arrive_intact_and_replies_share_the_connection() {
    let credentials = create_credentials(b'a');
    for uses_tls in [false, true] {
        let [first, second] =
            [(); 2].map(|()| RunningNode::start(Security::load(credentials.path(), uses_tls).unwrap()));
        let mut random = Random::new(1);
        for length in [0, 1, 4000, 70_000, (256 << 10) - 4, 20 << 20] {
            let frame: Vec<u8> = (0..length).map(|_| random.draw_u64() as u8).collect();
            for (sender, receiver) in [(&first, &second), (&second, &first)] {
                sender.send_frame(&receiver.peer_address, FrameLane::Bulk, &frame);
                assert!(
                    receiver.receive_observation() == Observation::Frame(frame.clone()),
                    "length {length}"
                );
            }
        }
        assert!(first.has_metric("rushkv_peer_connections 1"));
    }
}

#[test]
fn simultaneous_dials_lose_no_frame_and_end_with_one_connection() {
    let nodes = start_pair();
    let barrier = std::sync::Arc::new(std::sync::Barrier::new(2));
    for (sender, receiver) in [(&nodes[0], &nodes[1]), (&nodes[1], &nodes[0])] {
        let (barrier, address) = (barrier.clone(), receiver.peer_address.clone());
        sender.queue_action(move |host| {
            barrier.wait();
            host.send_frame(&address, FrameLane::Control, b"first");
        });
    }
    nodes
        .iter()
        .for_each(|node| assert_eq!(node.receive_observation(), Observation::Frame(b"first".to_vec())));
    wait_until(|| {
        for (sender, receiver) in [(&nodes[0], &nodes[1]), (&nodes[1], &nodes[0])] {
            sender.send_frame(&receiver.peer_address, FrameLane::Control, b"later");
            assert_eq!(receiver.receive_observation(), Observation::Frame(b"later".to_vec()));
        }
        nodes.iter().all(|node| node.has_metric("rushkv_peer_connections 1"))
    });
    assert!(nodes.iter().all(|node| node.observations.try_recv().is_err()));
}

#[test]
fn stopped_peer_is_reported_and_reached_again_after_a_restart() {
    let [first, second] = start_pair();
    let name = second.peer_address.replace("127.0.0.1", "localhost");
    first.send_frame(&name, FrameLane::Control, b"by name");
    assert_eq!(second.receive_observation(), Observation::Frame(b"by name".to_vec()));
    let address = second.peer_address.clone();
    drop(second);
    assert_eq!(first.receive_observation(), Observation::Unreachable(name));
    first.send_frame(&address, FrameLane::Control, b"refused");
    assert_eq!(first.receive_observation(), Observation::Unreachable(address.clone()));
    let restarted = RunningNode::start_at(&address, Security::default(), false);
    wait_until(|| probe_link(&first, &restarted));
}

#[test]
fn queue_to_an_unresponsive_peer_is_bounded() {
    let node = RunningNode::start(Security::default());
    let silent_listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = silent_listener.local_addr().unwrap().to_string();
    node.queue_action(move |host| {
        (0..10).for_each(|_| host.send_frame(&address, FrameLane::Control, &vec![0; 1 << 20]))
    });
    wait_until(|| node.has_metric("rushkv_events_total{event=\"runtime_frame_dropped\"} 6"));
}

#[test]
fn peers_with_other_credentials_deliver_no_frame() {
    let [own, other_secret, other_authority] = [b'a', b'b', b'a'].map(create_credentials);
    for (sender_security, uses_tls) in [
        (Security::default(), false),
        (Security::load(other_secret.path(), false).unwrap(), false),
        (Security::load(own.path(), false).unwrap(), true),
        (Security::load(other_authority.path(), true).unwrap(), true),
    ] {
        let receiver = RunningNode::start(Security::load(own.path(), uses_tls).unwrap());
        let sender = RunningNode::start(sender_security);
        sender.send_frame(&receiver.peer_address, FrameLane::Control, b"frame");
        wait_until(|| receiver.has_metric("rushkv_peer_rejections_total 1"));
        assert!(receiver.observations.try_recv().is_err());
    }
}

#[test]
fn redis_client_on_the_peer_port_is_disconnected() {
    let node = RunningNode::start(Security::default());
    let mut socket = TcpStream::connect(&node.peer_address).unwrap();
    socket.write_all(b"*1\r\n$4\r\nPING\r\n").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(socket.read(&mut [0; 16]).unwrap(), 0);
    assert!(node.has_metric("rushkv_peer_rejections_total 1"));
}

#[test]
fn client_that_does_not_read_is_paused_and_delays_no_other_client() {
    let node = RunningNode::start(Security::default());
    let (mut slow_client, mut other_client) = (node.connect_client(), node.connect_client());
    let payload: Vec<u8> = (0..32 << 20).map(|index: u32| (index % 101) as u8).collect();
    let mut writer = slow_client.try_clone().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| writer.write_all(&payload).unwrap());
        for _ in 0..1000 {
            let mut reply = [0; 4];
            other_client.write_all(b"PING").and_then(|()| other_client.read_exact(&mut reply)).unwrap();
            assert_eq!(&reply, b"PING");
        }
        let mut echoed = vec![0; payload.len()];
        slow_client.read_exact(&mut echoed).unwrap();
        assert!(echoed == payload);
    });
    // The last bytes and the end of the input may arrive in one event.
    other_client.write_all(b"last").and_then(|()| other_client.shutdown(std::net::Shutdown::Write)).unwrap();
    assert_eq!(std::io::read_to_string(other_client.take(16)).unwrap(), "last and the end");
    assert_eq!(node.receive_observation(), Observation::ClientInputEnded);
    // A closed socket answers output with a reset.
    drop((slow_client, writer));
    assert_eq!(node.receive_observation(), Observation::ClientInputEnded);
    assert_eq!(node.receive_observation(), Observation::ClientClosed);
}

#[test]
fn closed_client_receives_its_last_reply_despite_unread_input() {
    let node = RunningNode::start(Security::default());
    let mut client = node.connect_client();
    client.write_all(&vec![b'q'; 8 << 20]).unwrap();
    assert_eq!(std::io::read_to_string(client).unwrap(), "closing");
    wait_until(|| node.has_metric("rushkv_client_connections 0"));
    assert!(node.observations.try_recv().is_err());
}

#[test]
fn closed_client_that_keeps_its_socket_open_causes_no_turns() {
    let node = RunningNode::start(Security::default());
    let mut socket = node.connect_client();
    socket.write_all(b"q").unwrap();
    assert_eq!(std::io::read_to_string(&socket).unwrap(), "closing");
    std::thread::sleep(Duration::from_millis(200));
    wait_until(|| {
        node.handle.fetch_report().is_some_and(|report| {
            let metrics = report.encode_metrics();
            let (_, rest) = metrics.split_once("\nrushkv_turn_duration_seconds_count ").unwrap();
            let turn_count: u64 = rest.lines().next().unwrap().parse().unwrap();
            assert!(turn_count < 100, "the idle node has run {turn_count} turns");
            true
        })
    });
}

#[test]
fn clients_beyond_the_limit_are_refused() {
    let node = RunningNode::start(Security::default());
    let [_first, _second, third] = [(); 3].map(|()| node.connect_client());
    assert_eq!(std::io::read_to_string(third).unwrap(), "-ERR max number of clients reached\r\n");
}

#[test]
fn log_jobs_complete_in_order_while_another_lane_is_blocked() {
    let node = RunningNode::start(Security::default());
    let (release, released) = channel::<u32>();
    node.queue_action(move |host| {
        host.submit_job(JobLane::EngineWrite, Box::new(move |_| Box::new(released.recv().unwrap())));
        (0..1000u32).for_each(|index| host.submit_job(JobLane::Log, Box::new(move |_| Box::new(index))));
    });
    (0..1000).for_each(|index| assert_eq!(node.receive_observation(), Observation::Job(index)));
    release.send(1000).unwrap();
    assert_eq!(node.receive_observation(), Observation::Job(1000));
}

#[test]
fn synced_writes_reach_the_file_through_the_log_thread() {
    check_synced_writes(false);
}

#[test]
fn synced_writes_reach_the_file_through_io_uring() {
    check_synced_writes(true);
}

fn check_synced_writes(uses_io_uring: bool) {
    let node = RunningNode::start_at("127.0.0.1:0", Security::default(), uses_io_uring);
    let mut expected_contents = Vec::new();
    // The first write opens the file on the log thread, which also takes the large and the misaligned ones.
    for (index, byte_count) in [4096, 8192, 1 << 20, 4096, 100, 4096].into_iter().enumerate() {
        let write = SyncedWrite {
            file_name: "log".to_owned(),
            offset: expected_contents.len() as u64,
            bytes: vec![index as u8; byte_count],
            finish: Box::new(|bytes, result| Box::new(result.map(|()| bytes.len() as u32).unwrap())),
        };
        expected_contents.extend_from_slice(&write.bytes);
        node.queue_action(|host| host.submit_write(write));
        assert_eq!(node.receive_observation(), Observation::Job(byte_count as u32));
    }
    assert!(std::fs::read(node.directory.path().join("log")).unwrap() == expected_contents);
}

#[test]
fn fault_file_cuts_one_direction_and_stalls_jobs_until_it_is_emptied() {
    let [first, second] = start_pair();
    wait_until(|| probe_link(&first, &second));
    first.set_faults(&format!("stall-disk\nblock-receive {}\n", second.peer_address));
    wait_until(|| (0..5).all(|_| !probe_link(&second, &first)));
    first.queue_action(|host| host.submit_job(JobLane::Log, Box::new(|_| Box::new(7u32))));
    wait_until(|| probe_link(&first, &second));
    assert!(first.observations.recv_timeout(Duration::from_millis(100)).is_err());
    first.set_faults("");
    assert_eq!(first.receive_observation(), Observation::Job(7));
    wait_until(|| probe_link(&second, &first));
}

#[test]
fn monitoring_endpoints_answer_until_the_loop_stops() {
    let node = RunningNode::start(Security::default());
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    let handle = node.handle.clone();
    serve_monitoring(listener, move || handle.fetch_report()).unwrap();
    let fetch_path = |path: &str| {
        let mut socket = TcpStream::connect(address).unwrap();
        write!(socket, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        std::io::read_to_string(socket).unwrap()
    };
    wait_until(|| fetch_path("/metrics").contains("\nrushkv_turn_duration_seconds_bucket{le=\"+Inf\"} "));
    wait_until(|| fetch_path("/ready?verbose").starts_with("HTTP/1.1 200"));
    assert!(fetch_path("/unknown").starts_with("HTTP/1.1 404"));
    drop(node);
    assert!(fetch_path("/health").starts_with("HTTP/1.1 503"));
}

#[test]
fn data_directory_is_exclusive_and_keeps_its_role() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("nested/node");
    let describe_error = |role| format!("{:#}", DataDirectory::open(&path, role).err().unwrap());
    let directory = DataDirectory::open(&path, "server").unwrap();
    assert!(describe_error("server").contains("in use by another process"));
    drop(directory);
    assert!(describe_error("manager").contains("it is marked \"rushkv server"));
    assert!(DataDirectory::open(&path, "server").is_ok());
}

#[test]
fn damaged_role_file_is_restored_only_for_the_role_of_the_contents() {
    let directory = tempfile::tempdir().unwrap();
    let (path, marker_path) = (directory.path(), directory.path().join("ROLE"));
    DataDirectory::open(path, "server").unwrap().create_subdirectory("engine").unwrap();
    let expected = std::fs::read(&marker_path).unwrap();
    for damaged_marker in
        [&b""[..], &[0; 32], &[0xa5; 32], b"rushkv serwer, layout version 1\n", &expected[..20]]
    {
        std::fs::write(&marker_path, damaged_marker).unwrap();
        assert!(DataDirectory::open(path, "manager").is_err());
        DataDirectory::open(path, "server").unwrap();
        assert_eq!(std::fs::read(&marker_path).unwrap(), expected);
    }
    std::fs::write(&marker_path, "rushkv server, layout version 2\n").unwrap();
    assert!(DataDirectory::open(path, "server").is_err());
    std::fs::remove_file(&marker_path).unwrap();
    assert!(DataDirectory::open(path, "manager").is_err());
}

#[test]
fn file_disk_does_not_write_through_a_stale_descriptor() {
    let directory = tempfile::tempdir().unwrap();
    let disk = FileDisk::new(directory.path());
    disk.write_at("state", 0, b"old").and(disk.write_at("temporary", 0, b"new")).unwrap();
    disk.rename_file("temporary", "state").unwrap();
    disk.write_at("state", 4, b"tail").and(disk.write_at("temporary", 0, b"x")).unwrap();
    disk.remove_file("temporary").and(disk.write_at("temporary", 1, b"y")).unwrap();
    disk.sync_file("state").and(disk.sync_directory()).unwrap();
    assert_eq!(disk.read_file("state").unwrap(), b"new\0tail");
    assert_eq!(disk.list_files().unwrap(), [("state".to_owned(), 8), ("temporary".to_owned(), 2)]);
    assert!(disk.sync_file("absent").is_err());
}

#[test]
fn file_disk_mixes_aligned_and_unaligned_writes() {
    let directory = tempfile::tempdir().unwrap();
    let (disk, mut random, mut expected) = (FileDisk::new(directory.path()), Random::new(1), Vec::new());
    for _ in 0..20 {
        let alignment = if random.draw_chance(1, 2) { 4096 } else { 1 };
        let [offset, length] =
            [(); 2].map(|()| random.draw_between(1, 3 << 20).next_multiple_of(alignment) as usize);
        expected.resize(expected.len().max(offset + length), 0);
        expected[offset..offset + length].fill_with(|| random.draw_u64() as u8);
        disk.write_at("file", offset as u64, &expected[offset..offset + length]).unwrap();
        assert!(disk.read_file("file").unwrap() == expected, "offset {offset}, length {length}");
    }
}
