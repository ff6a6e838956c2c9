//! The failures that a healthy cluster must survive. Each one is injected, held and then undone.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use rushkv_manager::admin::PartitionStatus;
use rushkv_types::Random;
use serde::Serialize;

use crate::cluster::{Cluster, wait_until};
use crate::node::Role;
use crate::run::HEALING_TIMEOUT;

/// Exceeds the time in which the managers process the last proposals of a server that was just killed.
const SETTLING_DELAY: Duration = Duration::from_secs(1);
const MAX_WIPE_ATTEMPTS: usize = 5;

/// A kind of failure. Where it affects one manager, that is the leader every second time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// SIGKILL and restart of a server.
    KillServer,
    /// SIGTERM and restart of a server.
    StopServer,
    /// SIGSTOP and SIGCONT of a server.
    FreezeServer,
    /// A server returns with an empty disk.
    WipeServer,
    /// A server returns with an old copy of its disk.
    RollBackServer,
    /// The disk of a server stalls or becomes slow.
    StallServerDisk,
    /// A server is cut off from all other nodes. Clients still reach it.
    IsolateServer,
    /// A server cannot send to other nodes, or cannot receive from them.
    IsolateServerOneWay,
    /// The link between two servers fails in one or both directions.
    CutLink,
    /// A second server is killed while the cluster reacts to the first.
    KillTwoServers,
    /// Two servers return with empty disks at the same time.
    WipeTwoServers,
    /// SIGKILL and restart of the manager leader.
    KillManagerLeader,
    /// SIGSTOP and SIGCONT of a manager.
    FreezeManager,
    /// A manager returns with an empty disk.
    WipeManager,
    /// A manager returns with an old copy of its disk.
    RollBackManager,
    /// The disk of a manager stalls or becomes slow.
    StallManagerDisk,
    /// A manager cannot send to other nodes, or receive from them, or both.
    IsolateManager,
    /// SIGKILL of the manager leader and a server together.
    KillLeaderAndServer,
    /// SIGKILL and restart of all managers.
    KillAllManagers,
    /// SIGKILL and restart of every process.
    KillAll,
    /// SIGKILL of every process, after which two servers return with empty disks and the operator recovers the cluster.
    KillAllAndWipeTwo,
}

/// Injects one fault into a healthy cluster.
pub(crate) struct Injection<'a> {
    pub cluster: &'a mut Cluster,
    pub random: &'a mut Random,
    /// How long the fault lasts.
    pub duration: Duration,
}

impl Injection<'_> {
    /// Returns the affected nodes once all of them run again.
    pub fn inject_fault(&mut self, fault: Fault) -> Result<Vec<String>> {
        let nodes = self.select_nodes(fault)?;
        let node = nodes[0].as_str();
        match fault {
            Fault::KillServer
            | Fault::KillManagerLeader
            | Fault::KillLeaderAndServer
            | Fault::KillAllManagers
            | Fault::KillAll => {
                self.cluster.kill_nodes(&nodes)?;
                self.restart_after_delay(&nodes)?;
            }
            Fault::StopServer => {
                self.cluster.stop_node(node)?;
                self.restart_after_delay(&nodes)?;
            }
            Fault::KillTwoServers => {
                self.cluster.kill_nodes(&nodes[..1])?;
                sleep(Duration::from_millis(self.random.draw_below(400)));
                self.cluster.kill_nodes(&nodes[1..])?;
                self.restart_after_delay(&nodes)?;
            }
            Fault::FreezeServer | Fault::FreezeManager => {
                self.cluster.freeze_node(node)?;
                sleep(self.duration);
                self.cluster.resume_node(node)?;
            }
            Fault::WipeServer | Fault::WipeManager => {
                self.cluster.kill_nodes(&nodes)?;
                self.cluster.wipe_node(node)?;
                self.restart_after_delay(&nodes)?;
            }
            Fault::RollBackServer | Fault::RollBackManager => self.roll_back_disk(&nodes)?,
            Fault::StallServerDisk | Fault::StallManagerDisk => {
                self.apply_rule(node, &["stall-disk", "stall-disk", "delay-disk 100"], "")?;
            }
            Fault::IsolateServer => self.apply_rule(node, &["block"], " *")?,
            Fault::IsolateServerOneWay => self.apply_rule(node, &["block-send", "block-receive"], " *")?,
            Fault::IsolateManager => {
                self.apply_rule(node, &["block", "block-send", "block-receive"], " *")?;
            }
            Fault::CutLink => {
                let argument = format!(" {}", self.cluster.get_node(&nodes[1]).peer_address);
                self.apply_rule(node, &["block", "block-send"], &argument)?;
            }
            Fault::WipeTwoServers => self.wipe_servers(&nodes, &[])?,
            Fault::KillAllAndWipeTwo => {
                let mut bystanders = self.cluster.list_nodes(Role::Server);
                bystanders.retain(|name| !nodes.contains(name));
                self.wipe_servers(&nodes, &bystanders)?;
            }
        }
        Ok(nodes)
    }

    fn select_nodes(&mut self, fault: Fault) -> Result<Vec<String>> {
        let servers = self.shuffle_nodes(Role::Server);
        let leader = self.cluster.find_node(&self.cluster.fetch_status()?.manager_leader)?;
        Ok(match fault {
            Fault::KillServer
            | Fault::StopServer
            | Fault::FreezeServer
            | Fault::WipeServer
            | Fault::RollBackServer
            | Fault::StallServerDisk
            | Fault::IsolateServer
            | Fault::IsolateServerOneWay => servers[..1].to_vec(),
            Fault::CutLink | Fault::KillTwoServers | Fault::WipeTwoServers | Fault::KillAllAndWipeTwo => {
                servers[..2].to_vec()
            }
            Fault::KillManagerLeader => vec![leader],
            Fault::FreezeManager
            | Fault::WipeManager
            | Fault::RollBackManager
            | Fault::StallManagerDisk
            | Fault::IsolateManager => {
                let follower = self.shuffle_nodes(Role::Manager).into_iter().find(|name| *name != leader);
                vec![follower.filter(|_| self.random.draw_chance(1, 2)).unwrap_or(leader)]
            }
            Fault::KillLeaderAndServer => vec![leader, servers[0].clone()],
            Fault::KillAllManagers => self.cluster.list_nodes(Role::Manager),
            Fault::KillAll => self.list_all_nodes(),
        })
    }

    fn list_all_nodes(&self) -> Vec<String> {
        [self.cluster.list_nodes(Role::Server), self.cluster.list_nodes(Role::Manager)].concat()
    }

    fn shuffle_nodes(&mut self, role: Role) -> Vec<String> {
        let mut names = self.cluster.list_nodes(role);
        names.sort_by_cached_key(|_| self.random.draw_u64());
        names
    }

    fn restart_after_delay(&mut self, nodes: &[String]) -> Result<()> {
        sleep(self.duration);
        self.cluster.restart_nodes(nodes)
    }

    /// Applies one of `rules`, followed by `argument`, for the duration of the fault.
    fn apply_rule(&mut self, node: &str, rules: &[&str], argument: &str) -> Result<()> {
        let rule = rules[self.random.draw_below(rules.len() as u64) as usize];
        self.cluster.set_faults(node, &[&format!("{rule}{argument}")])?;
        sleep(self.duration);
        self.cluster.set_faults(node, &[])
    }

    /// Saves the disk during one restart, lets the node work on, and restores the copy during a second one.
    fn roll_back_disk(&mut self, nodes: &[String]) -> Result<()> {
        self.cluster.kill_nodes(nodes)?;
        self.cluster.save_disk(&nodes[0])?;
        self.cluster.restart_nodes(nodes)?;
        sleep(SETTLING_DELAY);
        self.cluster.wait_until_healthy(HEALING_TIMEOUT)?;
        sleep(self.duration);
        self.cluster.kill_nodes(nodes)?;
        self.cluster.restore_disk(&nodes[0])?;
        self.cluster.restart_nodes(nodes)
    }

    /// Kills `servers` and `bystanders`, and wipes `servers`. With `bystanders`, the managers are killed before the wipe.
    ///
    /// Data is promised to survive only if a member of its partition survives. An eviction just before the
    /// kill can leave `servers` as the only members, so the wipe waits for a status that rules this out.
    fn wipe_servers(&mut self, servers: &[String], bystanders: &[String]) -> Result<()> {
        let addresses: Vec<_> =
            servers.iter().map(|name| self.cluster.get_node(name).address.clone()).collect();
        for _ in 0..MAX_WIPE_ATTEMPTS {
            self.cluster.kill_nodes(&[servers, bystanders].concat())?;
            self.cluster.restart_nodes(bystanders)?;
            sleep(SETTLING_DELAY);
            let status = wait_until(HEALING_TIMEOUT, || self.cluster.fetch_status())?;
            let count_survivors = |partition: &PartitionStatus| {
                let members = partition.backups.iter().chain([&partition.primary]);
                members.filter(|member| !addresses.contains(member)).count()
            };
            if status.partitions.iter().all(|partition| count_survivors(partition) > 0) {
                let managers =
                    if bystanders.is_empty() { Vec::new() } else { self.cluster.list_nodes(Role::Manager) };
                self.cluster.kill_nodes(&managers)?;
                servers.iter().try_for_each(|name| self.cluster.wipe_node(name))?;
                self.cluster.restart_nodes(&[servers, &managers].concat())?;
                // Restarted managers wait for more than half of the stores.
                if !managers.is_empty() && bystanders.len() <= servers.len() {
                    let arguments =
                        ["recover", "--managers", "--accept-data-loss", "--gone", &addresses.join(",")];
                    wait_until(HEALING_TIMEOUT, || self.cluster.run_admin(&arguments))?;
                }
                let blocked = status
                    .partitions
                    .iter()
                    .filter(|partition| !bystanders.is_empty() && count_survivors(partition) == 1);
                return self.accept_single_logs(blocked);
            }
            self.cluster.restart_nodes(servers)?;
            sleep(SETTLING_DELAY);
            self.cluster.wait_until_healthy(HEALING_TIMEOUT)?;
        }
        bail!("after each of {MAX_WIPE_ATTEMPTS} kills, {servers:?} were the only members of a partition")
    }

    /// Recovers `partitions` from their only restarted member. Its disk is intact, so the history must show no loss.
    fn accept_single_logs<'a>(&self, partitions: impl Iterator<Item = &'a PartitionStatus>) -> Result<()> {
        let ids: Vec<_> = partitions.map(|partition| partition.id.to_string()).collect();
        if ids.is_empty() {
            return Ok(());
        }
        let arguments = ["--partitions", &ids.join(",")];
        wait_until(HEALING_TIMEOUT, || self.cluster.accept_data_loss(&arguments)).map(drop)
    }
}
