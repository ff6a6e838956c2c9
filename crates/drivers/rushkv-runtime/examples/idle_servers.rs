//! Emulates thousands of idle servers in one thread, to measure the CPU time of a manager. See `journal/manager-cost.md`.
//!
//! `idle_servers MANAGER_ADDRESS SERVER_COUNT PARTITION_COUNT` creates a cluster at a single manager without credentials, and sends
//! heartbeats until it is stopped. Each server has its own connection, and all share one map.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the example is a driver")]

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;

use anyhow::{Context, Result, bail};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use ring::hmac;
use rushkv_types::change_log::ChangeLog;
use rushkv_types::control::{
    FromManager, Heartbeat, ManagerReply, ManagerRequest, PrimaryReport, StoreReport, ToManager,
};
use rushkv_types::frame::{FrameKind, encode_frame, split_frame, take_value};
use rushkv_types::history::HistoryReport;
use rushkv_types::{
    ClusterId, ClusterMap, Duration, FeatureVersion, Member, NodeVersions, StoreId, StoreInfo,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
const HEARTBEATS_PER_REPORT: usize = 5;
const VERSIONS: NodeVersions =
    NodeVersions { supported: FeatureVersion::LATEST, stored: FeatureVersion::LATEST };

fn write_frame(mut stream: &TcpStream, frame: &[u8]) -> Result<()> {
    let header = [frame.len() as u32, crc32c::crc32c(frame)].map(u32::to_le_bytes);
    Ok(stream.write_all(&[header.as_flattened(), frame].concat())?)
}

fn read_frame(mut stream: &TcpStream) -> Result<Vec<u8>> {
    let mut header = [0; 8];
    stream.read_exact(&mut header)?;
    let mut frame = vec![0; u32::from_le_bytes(header[..4].try_into()?) as usize];
    stream.read_exact(&mut frame)?;
    Ok(frame)
}

fn connect_to_manager(manager_address: &str, own_address: &str) -> Result<TcpStream> {
    let stream = TcpStream::connect(manager_address)?;
    stream.set_nodelay(true)?;
    let hello = [b"RKVP\x01\0", &[0; 32][..], own_address.as_bytes()].concat();
    write_frame(&stream, &hello)?;
    let (manager_hello, _proof) = (read_frame(&stream)?, read_frame(&stream)?);
    let transcript = [&[1][..], &(hello.len() as u32).to_le_bytes(), &hello, &manager_hello].concat();
    write_frame(&stream, hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &[]), &transcript).as_ref())?;
    Ok(stream)
}

#[derive(Default)]
struct Fleet {
    servers: Vec<(TcpStream, StoreInfo)>,
    cluster: Option<ClusterId>,
    map: ClusterMap,
    changes: ChangeLog,
    primaries: HashMap<StoreId, Vec<PrimaryReport>>,
}

impl Fleet {
    fn get_member(&self, index: usize) -> Member {
        let store = StoreId(index as u64 + 1);
        self.map.get_current_member(store).unwrap_or(Member { store, incarnation: 0 })
    }

    fn send_request(&self, index: usize, request: ManagerRequest) -> Result<()> {
        let (stream, info) = &self.servers[index];
        let (sender, reply_address) = (self.get_member(index), info.peer_address.clone());
        let message = ToManager {
            cluster: self.cluster,
            sender,
            reply_address,
            map_revision: self.map.revision,
            request,
        };
        write_frame(stream, &encode_frame(FrameKind::ToManager, &message))
    }

    fn send_heartbeat(&self, index: usize, has_report: bool) -> Result<()> {
        let (Member { store, incarnation }, revision) = (self.get_member(index), self.map.revision);
        let history =
            HistoryReport { point: self.map.get_point(), stored_revision: revision, is_damaged: false };
        let primaries = self.primaries.get(&store).filter(|_| has_report).cloned();
        let heartbeat = Heartbeat {
            report: primaries.map(|primaries| StoreReport { primaries, ..StoreReport::default() }),
            positions_revision: revision,
            link_report: Some(Default::default()),
            extensions: VERSIONS.build_extensions().with(&history),
            ..Heartbeat::default()
        };
        self.send_request(index, ManagerRequest::Heartbeat(heartbeat))?;
        if self.cluster.is_none() || incarnation > 0 {
            return Ok(());
        }
        let (info, extensions) = (self.servers[index].1.clone(), VERSIONS.build_extensions());
        self.send_request(
            index,
            ManagerRequest::Register { info, boot_id: 1, previous_incarnation: 0, extensions },
        )
    }

    fn receive_frame(&mut self, index: usize) -> Result<()> {
        let frame = read_frame(&self.servers[index].0)?;
        let (FrameKind::FromManager, mut body) = split_frame(&frame)? else { return Ok(()) };
        let FromManager { cluster, reply, .. } = take_value(&mut body)?;
        self.cluster = self.cluster.or(cluster);
        if let ManagerReply::Map(delta) = reply
            && let Some(update) = self.map.check_delta(delta)?
        {
            self.changes.apply_update(&mut self.map, update);
            self.primaries.clear();
            for (partition, configuration) in self.map.iter_configurations() {
                let report = PrimaryReport {
                    partition,
                    epoch: configuration.epoch,
                    is_serving: true,
                    ..Default::default()
                };
                self.primaries.entry(configuration.primary.store).or_default().push(report);
            }
        }
        Ok(())
    }
}

fn main() -> Result<()> {
    let [_, manager_address, server_count, partition_count] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: idle_servers MANAGER_ADDRESS SERVER_COUNT PARTITION_COUNT");
    };
    let server_count: usize = server_count.parse().context("SERVER_COUNT is not a number")?;
    let (_, port) = manager_address.rsplit_once(':').context("MANAGER_ADDRESS has no port")?;
    let (mut fleet, mut poll, mut events) = (Fleet::default(), Poll::new()?, Events::with_capacity(1_024));
    for index in 0..server_count {
        // The manager replies on the connection of a server, so nothing listens at its addresses.
        let [client_address, peer_address] =
            [1, 2].map(|network| format!("127.{network}.{}.{}:{port}", index / 256, index % 256));
        let stream = connect_to_manager(manager_address, &peer_address)?;
        poll.registry().register(&mut SourceFd(&stream.as_raw_fd()), Token(index), Interest::READABLE)?;
        let (host, zone) = (format!("host-{index}"), format!("zone-{}", index % 3));
        fleet.servers.push((stream, StoreInfo { client_address, peer_address, host, zone }));
    }
    let started_at = std::time::Instant::now();
    for step in 0.. {
        let (round, index) = (step / server_count, step % server_count);
        // Spinning spreads the heartbeats evenly, which is the worst case for the wake-ups of the manager.
        while started_at.elapsed() < HEARTBEAT_INTERVAL.mul_f64(step as f64 / server_count as f64) {}
        fleet.send_heartbeat(index, (round + index) % HEARTBEATS_PER_REPORT == 0)?;
        if index == 0 && fleet.map.partitions.is_empty() {
            let body = format!(
                r#"{{"command":"init","partition_count":{partition_count},"server_count":{server_count}}}"#
            );
            fleet.send_request(0, ManagerRequest::Admin { request_id: step as u64, body })?;
        }
        if index == 0 && round % 25 == 0 {
            println!("revision {} has {} partitions", fleet.map.revision, fleet.map.partitions.len());
        }
        poll.poll(&mut events, Some(Duration::ZERO))?;
        for Token(index) in events.iter().map(|event| event.token()) {
            while rustix::io::ioctl_fionread(&fleet.servers[index].0)? > 0 {
                fleet.receive_frame(index)?;
            }
        }
    }
    Ok(())
}
