//! A Valkey process, an import process, and a comparison of their data that shares no code with the import.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Command};

use anyhow::{Context, ensure};
use tempfile::{NamedTempFile, TempDir};

use crate::common::{Cluster, PlainClient, TIMEOUT, wait_until};
use crate::proxy::{Proxy, find_free_port};

/// Dropping it ends the process.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Is printed if the test fails.
struct ValkeyLog(NamedTempFile);

impl Drop for ValkeyLog {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", String::from_utf8_lossy(&std::fs::read(self.0.path()).unwrap_or_default()));
        }
    }
}

pub struct Valkey {
    pub port: u16,
    _process: Process,
    _log: ValkeyLog,
    pub directory: TempDir,
}

impl Valkey {
    /// Starts `VALKEY_SERVER`, or `valkey-server` from `PATH`, with `options`.
    pub fn start(options: &str) -> Self {
        Self::start_process(tempfile::tempdir().unwrap(), find_free_port(), options)
    }

    /// Kills the process, and starts another with the same port and files.
    pub fn restart_process(self) -> Self {
        drop(self._process);
        Self::start_process(self.directory, self.port, "")
    }

    fn start_process(directory: TempDir, port: u16, options: &str) -> Self {
        let log = ValkeyLog(NamedTempFile::new().unwrap());
        let child = Command::new(std::env::var_os("VALKEY_SERVER").unwrap_or("valkey-server".into()))
            .args(["--bind", "127.0.0.1", "--port", &port.to_string(), "--save", ""])
            .args(["--repl-diskless-sync-delay", "0", "--repl-backlog-size", "100mb"])
            .args(options.split_whitespace())
            .current_dir(directory.path())
            .stdout(log.0.reopen().unwrap())
            .spawn()
            .expect("cannot start valkey-server; scripts/test installs it");
        let process = Process(child);
        // Only the log shows that the listener is this process. A pid file is written before the port is bound.
        wait_until(TIMEOUT, || {
            let output = std::fs::read_to_string(log.0.path())?;
            ensure!(output.contains("Ready to accept connections"), "Valkey does not listen on port {port}");
            Ok(())
        })
        .unwrap();
        Self { port, _process: process, _log: log, directory }
    }

    pub fn get_address(&self) -> String {
        format!("127.0.0.1:{}", self.port)
    }

    pub fn connect(&self) -> PlainClient {
        PlainClient::connect(&self.get_address())
    }

    /// Executes the lines of `script` on one connection. None may fail.
    #[track_caller]
    pub fn run_script(&self, script: &str) {
        let commands: Vec<_> = script.lines().map(str::trim).filter(|line| !line.is_empty()).collect();
        for (command, reply) in commands.iter().zip(self.connect().execute_pipeline(&commands)) {
            assert!(!matches!(reply.as_bytes(), [b'-', b'A'..=b'Z', ..]), "`{command}` returned `{reply}`");
        }
    }

    pub fn save_file(&self) -> PathBuf {
        self.run_script("SAVE");
        self.directory.path().join("dump.rdb")
    }
}

pub struct Importer {
    process: Process,
    log: NamedTempFile,
}

impl Importer {
    pub fn start(cluster: &Cluster, arguments: &[&str]) -> Self {
        let mut command = cluster.create_tool_command("import");
        command.args(arguments);
        Self::spawn_command(cluster, command)
    }

    pub fn spawn_command(cluster: &Cluster, mut command: Command) -> Self {
        let log = NamedTempFile::new().unwrap();
        let output = File::options().append(true).open(log.path()).unwrap();
        command.arg("--spool-directory").arg(cluster.get_directory());
        Self {
            process: Process(command.stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap()),
            log,
        }
    }

    fn read_output(&self) -> String {
        std::fs::read_to_string(self.log.path()).unwrap()
    }

    pub fn wait_for_output(&self, text: &str) {
        wait_until(TIMEOUT, || {
            let output = self.read_output();
            ensure!(output.contains(text), "the output lacks `{text}`:\n{output}");
            Ok(())
        })
        .unwrap();
    }

    pub fn send_signal(&self, signal: i32) {
        // SAFETY: The process is a child that has not been reaped.
        assert_eq!(unsafe { libc::kill(self.process.0.id() as i32, signal) }, 0);
    }

    /// Samples the process's anonymous memory until it has exited. Mapped files do not count.
    pub fn measure_peak_memory(&self) -> u64 {
        let read_size = || {
            let status = std::fs::read_to_string(format!("/proc/{}/status", self.process.0.id())).ok()?;
            std::thread::sleep(std::time::Duration::from_millis(5));
            status.split_once("RssAnon:")?.1.split_whitespace().next()?.parse::<u64>().ok()
        };
        std::iter::from_fn(read_size).max().expect("the import has run") << 10
    }

    /// Waits for the exit, and requires `expected_code` and each of `expected_texts` in the output.
    #[track_caller]
    pub fn assert_exit(mut self, expected_code: i32, expected_texts: &[&str]) {
        let status = wait_until(TIMEOUT, || self.process.0.try_wait()?.context("the import still runs"));
        let output = self.read_output();
        assert_eq!(status.ok().and_then(|status| status.code()), Some(expected_code), "{output}");
        for text in expected_texts {
            assert!(output.contains(text), "the output lacks `{text}`:\n{output}");
        }
    }
}

/// Returns the type, the expiry time and the contents of each key.
fn read_keyspace(mut client: PlainClient) -> BTreeMap<String, String> {
    let split_array = |reply: &str| -> Vec<_> {
        reply[1..reply.len() - 1].split(' ').filter(|word| !word.is_empty()).map(str::to_owned).collect()
    };
    let mut keyspace = BTreeMap::new();
    for keys in split_array(&client.execute_command("KEYS *")).chunks(500) {
        let mut run_for_keys = |format_command: &dyn Fn(usize, &String) -> String| {
            let commands: Vec<_> =
                keys.iter().enumerate().map(|(index, key)| format_command(index, key)).collect();
            client.execute_pipeline(&commands)
        };
        let types = run_for_keys(&|_, key| format!("TYPE {key}"));
        let deadlines = run_for_keys(&|_, key| format!("PEXPIRETIME {key}"));
        let values = run_for_keys(&|index, key| match types[index].as_str() {
            "hash" => format!(
                "EVAL \"local r = redis.call('HGETALL', KEYS[1]) r[#r + 1] = 'deadline' \
                 r[#r + 1] = redis.call('HPEXPIRETIME', KEYS[1], 'FIELDS', 1, 'a')[1] return r\" 1 {key}"
            ),
            "set" => format!("SMEMBERS {key}"),
            "zset" => format!("ZRANGE {key} 0 -1 WITHSCORES"),
            "list" => format!("LRANGE {key} 0 -1"),
            "stream" => format!(
                "EVAL \"return {{redis.call('XRANGE', KEYS[1], '-', '+'), redis.call('XPENDING', KEYS[1], 'g')}}\" 1 {key}"
            ),
            _ => format!("GET {key}"),
        });
        for (index, mut value) in values.into_iter().enumerate() {
            if let Some(group_size) = ["", "set", "hash"].iter().position(|name| *name == types[index]) {
                let mut groups: Vec<_> =
                    split_array(&value).chunks(group_size).map(|group| group.join("=")).collect();
                groups.sort();
                value = groups.join(" ");
            }
            keyspace.insert(keys[index].clone(), format!("{} {} {value}", types[index], deadlines[index]));
        }
    }
    keyspace
}

/// Requires `cluster` to hold exactly the keys of `sources`, which must be at least `min_key_count`.
#[track_caller]
pub fn assert_identical(cluster: &Cluster, sources: &[Valkey], min_key_count: usize) {
    let expected: BTreeMap<_, _> =
        sources.iter().flat_map(|source| read_keyspace(source.connect())).collect();
    let proxy = Proxy::start(cluster, &[]);
    let actual = read_keyspace(proxy.connect());
    assert!(expected.len() >= min_key_count, "the source has only {} keys", expected.len());
    for key in expected.keys().chain(actual.keys()) {
        let [actual, expected] =
            [&actual, &expected].map(|keys| keys.get(key).map_or("absent", String::as_str));
        assert!(actual == expected, "{key} is `{actual:.300}`, expected `{expected:.300}`");
    }
}
