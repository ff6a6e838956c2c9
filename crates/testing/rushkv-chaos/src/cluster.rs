//! A cluster of local processes, controlled through the `cluster.json` that `rushkv dev` writes.

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rushkv_manager::admin::ClusterStatus;
use rustix::process::Signal;
use serde::Deserialize;
use tokio::net::TcpSocket;

use crate::node::{NodeDescription, Role};
use crate::process::{Process, create_child_command};

const START_TIMEOUT: Duration = Duration::from_secs(60);
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// `rushkv dev` uses one run of ports at each of these offsets from its base port.
const PORT_OFFSETS: [u16; 6] = [0, 150, 300, 600, 900, 909];
/// A cluster holds this port for its lifetime, so that no other cluster takes the ports of a dead node.
const GUARD_PORT_OFFSET: u16 = 999;

/// Calls `attempt` until it succeeds. After `timeout`, returns its last error.
pub fn wait_until<T>(timeout: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
            result => return result.with_context(|| format!("timed out after {timeout:?}")),
        }
    }
}

/// The size of a cluster.
#[derive(Clone, Debug)]
pub struct ClusterSettings {
    /// The number of servers.
    pub server_count: u16,
    /// The number of managers.
    pub manager_count: u16,
    /// The number of partitions.
    pub partition_count: u32,
    /// Further arguments of `rushkv dev`.
    pub extra_arguments: Vec<String>,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self { server_count: 4, manager_count: 3, partition_count: 32, extra_arguments: Vec::new() }
    }
}

#[derive(Deserialize)]
struct ClusterFile {
    nodes: Vec<NodeDescription>,
}

struct Node {
    description: NodeDescription,
    /// `None` after the node was ended on purpose.
    process: Option<Process>,
}

/// A running cluster. Nodes are addressed by name. Dropping it, or the end of the thread that created it,
/// kills every process.
pub struct Cluster {
    binary: PathBuf,
    directory: PathBuf,
    settings: ClusterSettings,
    nodes: Vec<Node>,
    _supervisor: Process,
    _guard: TcpListener,
}

impl Cluster {
    /// Runs `binary dev` in `directory` on free ports, and returns once every partition serves.
    pub fn start(binary: &Path, directory: &Path, settings: ClusterSettings) -> Result<Self> {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let directory = directory.canonicalize()?;
        let cluster_path = directory.join("cluster.json");
        if cluster_path.exists() {
            fs::remove_file(&cluster_path)?;
        }
        let (base_port, guard) = wait_until(START_TIMEOUT, || reserve_ports(&settings))?;
        let mut command = create_child_command(binary, &directory.join("dev.log"), Signal::TERM)?;
        command.args(["dev", "--faults", "--data-dir"]).arg(&directory).args(&settings.extra_arguments);
        command.arg(format!("--servers={}", settings.server_count));
        command.arg(format!("--managers={}", settings.manager_count));
        command.arg(format!("--partitions={}", settings.partition_count));
        command.arg(format!("--base-port={base_port}"));
        let supervisor = Process::spawn_command(&mut command).context("cannot start `dev`")?;

        let deadline = Instant::now() + START_TIMEOUT;
        while !cluster_path.exists() {
            if supervisor.wait_for_exit(POLL_INTERVAL) || Instant::now() > deadline {
                supervisor.send_signal(Signal::TERM)?;
                supervisor.wait_for_exit(EXIT_TIMEOUT);
                bail!("`dev` did not start a cluster:\n{}", read_tail(&directory.join("dev.log")));
            }
        }
        let file: ClusterFile =
            serde_json::from_slice(&fs::read(&cluster_path)?).context("invalid cluster.json")?;
        let open_node = |description: NodeDescription| {
            let process =
                Process::open(description.pid).with_context(|| format!("{} exited", description.name))?;
            Ok(Node { description, process: Some(process) })
        };
        let nodes = file.nodes.into_iter().map(open_node).collect::<Result<_>>()?;
        Ok(Self {
            binary: binary.to_owned(),
            directory,
            settings,
            nodes,
            _supervisor: supervisor,
            _guard: guard,
        })
    }

    /// Returns the settings with which the cluster was started.
    pub fn get_settings(&self) -> &ClusterSettings {
        &self.settings
    }

    /// Returns the directory that holds the data directories and the logs.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the node called `name`.
    ///
    /// # Panics
    /// Like every method that takes a name, if there is no such node.
    pub fn get_node(&self, name: &str) -> &NodeDescription {
        &self.nodes[self.get_index(name)].description
    }

    /// Returns the name of the node with the client, peer or manager `address`.
    pub fn find_node(&self, address: &str) -> Result<String> {
        let mut descriptions = self.nodes.iter().map(|node| &node.description);
        let node = descriptions.find(|node| node.address == address || node.peer_address == address);
        node.map(|node| node.name.clone()).ok_or_else(|| anyhow!("no node has the address {address:?}"))
    }

    /// Returns the names of all servers or all managers.
    pub fn list_nodes(&self, role: Role) -> Vec<String> {
        let nodes = self.nodes.iter().filter(|node| node.description.role == role);
        nodes.map(|node| node.description.name.clone()).collect()
    }

    /// Returns the client addresses of all servers.
    pub fn list_addresses(&self) -> Vec<String> {
        self.list_nodes(Role::Server).iter().map(|name| self.get_node(name).address.clone()).collect()
    }

    /// Returns the nodes that have exited although nothing ended them.
    pub fn list_crashed_nodes(&self) -> Vec<String> {
        let has_exited = |process: &Process| process.wait_for_exit(Duration::ZERO);
        let nodes = self.nodes.iter().filter(|node| node.process.as_ref().is_some_and(has_exited));
        nodes.map(|node| node.description.name.clone()).collect()
    }

    /// Stops counting a node that has exited by itself as crashed, so that it can be restarted.
    pub fn accept_exit(&mut self, name: &str) {
        let index = self.get_index(name);
        self.nodes[index].process.take_if(|process| process.wait_for_exit(Duration::ZERO));
    }

    /// Sends SIGKILL to the nodes, and waits until they have exited.
    pub fn kill_nodes(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        self.end_nodes(names, Signal::KILL)
    }

    /// Sends SIGTERM to a node, and waits until it has exited.
    pub fn stop_node(&mut self, name: &str) -> Result<()> {
        self.end_nodes(&[name], Signal::TERM)
    }

    /// Starts nodes that were killed or stopped. It does not wait for them to serve.
    pub fn restart_nodes(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        self.restart_adjusted_nodes(names, |_| {})
    }

    /// The same as [`Cluster::restart_nodes`], with commands that `adjust_command` has changed.
    pub fn restart_adjusted_nodes(
        &mut self,
        names: &[impl AsRef<str>],
        adjust_command: impl Fn(&mut Command),
    ) -> Result<()> {
        for name in names.iter().map(AsRef::as_ref) {
            let index = self.get_index(name);
            let node = &mut self.nodes[index];
            ensure!(node.process.is_none(), "{name} is running");
            let mut command = create_child_command(&self.binary, &node.description.log_file, Signal::KILL)?;
            adjust_command(command.args(&node.description.command[1..]));
            node.process = Some(Process::spawn_command(&mut command)?);
        }
        Ok(())
    }

    /// Replaces `old_address` in the command line of the node's next start, and in its description.
    pub fn replace_address(&mut self, name: &str, old_address: &str, new_address: &str) {
        let index = self.get_index(name);
        let NodeDescription { address, peer_address, command, .. } = &mut self.nodes[index].description;
        for text in command.iter_mut().chain([address, peer_address]) {
            *text = text.replace(old_address, new_address);
        }
    }

    /// Sends SIGSTOP to a node.
    pub fn freeze_node(&self, name: &str) -> Result<()> {
        Ok(self.get_process(name)?.send_signal(Signal::STOP)?)
    }

    /// Sends SIGCONT to a node.
    pub fn resume_node(&self, name: &str) -> Result<()> {
        Ok(self.get_process(name)?.send_signal(Signal::CONT)?)
    }

    /// Deletes the data directory of a node that is not running.
    pub fn wipe_node(&self, name: &str) -> Result<()> {
        Ok(fs::remove_dir_all(self.get_idle_directory(name)?)?)
    }

    /// Copies the data directory of a node that is not running, for [`Cluster::restore_disk`].
    pub fn save_disk(&self, name: &str) -> Result<()> {
        copy_directory(self.get_idle_directory(name)?, &self.directory.join(format!("{name}.saved")))
    }

    /// Replaces the data directory of a node that is not running by the saved copy.
    pub fn restore_disk(&self, name: &str) -> Result<()> {
        self.wipe_node(name)?;
        Ok(fs::rename(self.directory.join(format!("{name}.saved")), &self.get_node(name).data_dir)?)
    }

    /// Replaces the node's disk and link faults by `rules`, such as `stall-disk` or `block *`.
    pub fn set_faults(&self, name: &str, rules: &[&str]) -> Result<()> {
        let temporary_path = self.directory.join("faults.tmp");
        fs::write(&temporary_path, rules.join("\n"))?;
        Ok(fs::rename(temporary_path, self.get_node(name).fault_file.as_ref().context("no fault_file")?)?)
    }

    /// Returns the command `rushkv SUBCOMMAND --address ALL_SERVERS`.
    pub fn create_tool_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args([subcommand, "--address", &self.list_addresses().join(",")]).stdin(Stdio::null());
        command
    }

    /// Runs `rushkv admin` with `arguments`, and returns its output if it succeeds.
    pub fn run_admin(&self, arguments: &[&str]) -> Result<String> {
        let Output { status, stdout, stderr } = self.create_tool_command("admin").args(arguments).output()?;
        let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
        ensure!(
            status.success(),
            "`admin {}` failed ({status}): {stdout:.2000}{stderr:.2000}",
            arguments.join(" ")
        );
        Ok(stdout.into_owned())
    }

    /// Runs `admin recover` with `arguments`, and confirms the plan that it prints.
    pub fn accept_data_loss(&self, arguments: &[&str]) -> Result<String> {
        let preview = self.run_admin(&[&["recover", "--json"], arguments].concat())?;
        let reply: serde_json::Value = serde_json::from_str(&preview)?;
        let plan_id =
            reply["plan"].as_str().with_context(|| format!("the preview has no plan id: {preview}"))?;
        self.run_admin(&[&["recover", "--accept-data-loss", "--plan", plan_id], arguments].concat())
    }

    /// Returns the result of `admin status`.
    pub fn fetch_status(&self) -> Result<ClusterStatus> {
        let output = self.run_admin(&["status", "--json"])?;
        serde_json::from_str(output.lines().last().unwrap_or_default()).context("invalid status")
    }

    /// Waits until every partition serves with three members, and every running node is up and caught up.
    /// A crashed node fails the wait at once.
    pub fn wait_until_healthy(&self, timeout: Duration) -> Result<ClusterStatus> {
        wait_until(timeout, || match self.list_crashed_nodes().first() {
            Some(name) => Ok(Err(anyhow!("{name} crashed:\n{}", read_tail(&self.get_node(name).log_file)))),
            None => self.fetch_healthy_status().map(Ok),
        })?
    }

    fn fetch_healthy_status(&self) -> Result<ClusterStatus> {
        let status = self.fetch_status()?;
        let problem = status.partitions.iter().find(|partition| partition.problem.is_some());
        ensure!(status.healthy, "the cluster is not healthy: {problem:?}");
        for Node { description: node, .. } in self.nodes.iter().filter(|node| node.process.is_some()) {
            let servers = status.servers.iter().map(|server| (&server.address, server.state.as_str()));
            let managers = status.managers.iter().map(|manager| (&manager.address, manager.state.as_str()));
            let states: Vec<_> = servers
                .chain(managers)
                .filter(|entry| *entry.0 == node.address)
                .map(|entry| entry.1)
                .collect();
            let is_working =
                |state: &&str| ["up", "draining", "drained", "leader", "follower"].contains(state);
            ensure!(states.iter().any(is_working), "the state of {} is {states:?}", node.name);
        }
        Ok(status)
    }

    fn end_nodes(&mut self, names: &[impl AsRef<str>], signal: Signal) -> Result<()> {
        let crashed_nodes = self.list_crashed_nodes();
        for name in names.iter().map(AsRef::as_ref) {
            ensure!(crashed_nodes.iter().all(|crashed| crashed != name), "{name} crashed");
            self.get_process(name)?.send_signal(signal)?;
        }
        for name in names.iter().map(AsRef::as_ref) {
            ensure!(self.get_process(name)?.wait_for_exit(EXIT_TIMEOUT), "{name} ignored {signal:?}");
            let index = self.get_index(name);
            self.nodes[index].process = None;
        }
        Ok(())
    }

    fn get_index(&self, name: &str) -> usize {
        let index = self.nodes.iter().position(|node| node.description.name == name);
        index.unwrap_or_else(|| panic!("no node is called {name:?}"))
    }

    fn get_process(&self, name: &str) -> Result<&Process> {
        self.nodes[self.get_index(name)].process.as_ref().ok_or_else(|| anyhow!("{name} is not running"))
    }

    fn get_idle_directory(&self, name: &str) -> Result<&Path> {
        ensure!(self.get_process(name).is_err(), "{name} is running");
        Ok(&self.get_node(name).data_dir)
    }
}

/// Returns a base port, below the ephemeral range, at which all ports of the cluster are free.
fn reserve_ports(settings: &ClusterSettings) -> Result<(u16, TcpListener)> {
    let port_count = settings.server_count.max(settings.manager_count);
    let reserve_base_port = |base_port: u16| {
        let guard = TcpListener::bind((Ipv4Addr::LOCALHOST, base_port + GUARD_PORT_OFFSET)).ok()?;
        let mut ports =
            PORT_OFFSETS.iter().flat_map(|offset| (0..port_count).map(move |index| offset + index));
        ports.all(|offset| probe_port(base_port + offset).is_ok()).then_some((base_port, guard))
    };
    // Up to four clusters of at most 19 nodes per role interleave in each block of 1,000 ports.
    let shifts: &[u16] = if port_count < 20 { &[0, 20, 40, 60] } else { &[0] };
    let mut base_ports =
        shifts.iter().flat_map(|shift| (20_000..31_000).step_by(1000).map(move |port| port + shift));
    base_ports.find_map(reserve_base_port).context("no block of loopback ports from 20000 to 32000 is free")
}

/// Fails if `port` has a listener. The socket does not listen, because a child that another thread has forked keeps it
/// open until its `exec`, and a node must be able to bind `port` meanwhile.
fn probe_port(port: u16) -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
    Ok(socket)
}

fn read_tail(path: &Path) -> String {
    let text =
        fs::read_to_string(path).unwrap_or_else(|error| format!("cannot read {}: {error}", path.display()));
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(10)..].join("\n")
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir(destination).with_context(|| format!("cannot create {}", destination.display()))?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let destination = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &destination)?;
        } else {
            fs::copy(entry.path(), destination)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_probe_detects_a_listener_and_does_not_prevent_one() {
        let probe = probe_port(0).unwrap();
        let address = probe.local_addr().unwrap();
        let _listener = TcpListener::bind(address).unwrap();
        assert_eq!(probe_port(address.port()).unwrap_err().kind(), std::io::ErrorKind::AddrInUse);
    }
}
