//! A proxy process.

use std::io::{BufRead, BufReader};
use std::mem::ManuallyDrop;
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};

use socket2::{Domain, Socket, Type};

use crate::common::{BINARY, Cluster, PlainClient, wait_until_stopped};

/// A running proxy. Dropping it ends the process.
pub struct Proxy {
    child: Child,
    pub address: String,
}

impl Proxy {
    pub fn start(cluster: &Cluster, arguments: &[&str]) -> Self {
        // A stall of a busy machine must not fail a request.
        let has_timeout = arguments.iter().any(|argument| argument.contains("reply-timeout"));
        let timeout_argument = (!has_timeout).then_some("--reply-timeout=15000");
        Self::spawn_process(cluster.create_tool_command("proxy").args(arguments).args(timeout_argument))
    }

    /// Starts a proxy that knows only the server at `address`.
    pub fn start_at(address: &str) -> Self {
        Self::spawn_process(Command::new(BINARY).args(["proxy", "--address", address]))
    }

    pub fn spawn_process(command: &mut Command) -> Self {
        let mut child = command.args(["--listen", "127.0.0.1:0"]).stdout(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(child.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let address =
            line.trim().strip_prefix("proxy listening on ").expect("the proxy did not start").to_owned();
        Self { child, address }
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    #[track_caller]
    pub fn assert_peak_memory_below(&self, limit_bytes: u64) {
        let peak_bytes = read_peak_memory(self.child.id());
        assert!(
            peak_bytes < limit_bytes,
            "the proxy had {peak_bytes} resident bytes, expected below {limit_bytes}"
        );
    }

    pub fn send_signal(&self, signal: libc::c_int) {
        // SAFETY: the process belongs to this test.
        assert_eq!(unsafe { libc::kill(self.get_pid() as i32, signal) }, 0);
    }

    pub fn wait_for_exit(&mut self) -> std::process::ExitStatus {
        self.child.wait().unwrap()
    }

    pub fn run_while_frozen(&self, action: impl FnOnce()) {
        self.send_signal(libc::SIGSTOP);
        wait_until_stopped(self.get_pid());
        action();
        self.send_signal(libc::SIGCONT);
    }

    pub fn connect(&self) -> PlainClient {
        PlainClient::connect(&self.address)
    }
}

/// Returns the most resident bytes that the process `pid` has had.
pub fn read_peak_memory(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
}

/// Returns a loopback port that stays reserved until the tests end. A bound socket that does not listen keeps the
/// kernel from assigning the port again, but permits a listener with `SO_REUSEADDR`.
pub fn find_free_port() -> u16 {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_reuse_address(true).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    ManuallyDrop::new(socket).local_addr().unwrap().as_socket().unwrap().port()
}

impl Drop for Proxy {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
