//! A single Valkey server is linearizable, so the checker must accept its histories. This tests the model
//! against the reference implementation of the commands. `valkey-server` must be in `PATH`.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "the test drives a real process")]

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rushkv_check::history::{
    CheckSettings, GeneratorSettings, History, Outcome, Reply, Request, RequestGenerator,
    build_audit_requests, check_history,
};
use rushkv_types::Version;

const CLIENT_COUNT: u64 = 4;
const REQUESTS_PER_CLIENT: usize = 25_000;

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

struct Client {
    id: u64,
    stream: UnixStream,
    origin: Instant,
    history: History,
}

impl Client {
    fn connect_socket(path: &Path, id: u64, origin: Instant) -> Self {
        loop {
            match UnixStream::connect(path) {
                Ok(stream) => return Self { id, stream, origin, history: History::default() },
                Err(error) => assert!(origin.elapsed() < Duration::from_secs(30), "cannot connect: {error}"),
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    fn read_clock(&self) -> u64 {
        self.origin.elapsed().as_nanos() as u64
    }

    fn exchange_request(&mut self, request: &Request) -> Reply {
        let mut bytes = Vec::new();
        request.encode_commands(&mut bytes);
        let mut reply_count = 1;
        if request.is_transaction() {
            bytes = [b"MULTI\r\n", &bytes[..], b"EXEC\r\n"].concat();
            reply_count = request.get_commands().len() + 2;
        }
        self.stream.write_all(&bytes).unwrap();
        let (mut input, mut buffer) = (Vec::new(), [0; 4096]);
        loop {
            let length = self.stream.read(&mut buffer).unwrap();
            assert!(length > 0, "the server closed the connection");
            input.extend_from_slice(&buffer[..length]);
            let mut rest = &input[..];
            if let Some(reply) = std::iter::from_fn(|| Reply::read_reply(&mut rest)).nth(reply_count - 1) {
                return reply;
            }
        }
    }

    fn record_request(&mut self, request: Request) {
        let index = self.history.begin_operation(self.id, request.clone(), self.read_clock());
        let outcome = Outcome::from_reply(self.exchange_request(&request), Version::NONE);
        self.history.complete_operation(index, outcome, self.read_clock());
    }

    fn run_requests(mut self) -> History {
        let settings = GeneratorSettings {
            hash_key_count: 3,
            rotation_period: Duration::from_millis(100),
            max_ttl: Duration::from_millis(50),
            has_extensions: false,
            has_streams: true,
            // Valkey counts expired fields in `HLEN` and `EXISTS` until it reclaims them.
            has_field_expiry: false,
            ..GeneratorSettings::default()
        };
        let mut generator = RequestGenerator::new(settings, self.id, 1);
        self.exchange_request(&Request::Command(format!("HELLO {}", 2 + self.id % 2)));
        for _ in 0..REQUESTS_PER_CLIENT {
            self.record_request(generator.generate_request(self.read_clock()));
        }
        self.history
    }
}

#[test]
fn accepts_histories_of_valkey() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("socket");
    let mut command = Command::new("valkey-server");
    command.args(["--port", "0", "--save", "", "--unixsocket"]).arg(&path).current_dir(&directory);
    let _server =
        Server(command.stdout(Stdio::null()).spawn().expect("cannot start valkey-server from PATH"));

    let origin = Instant::now();
    let clients = (0..CLIENT_COUNT).map(|id| Client::connect_socket(&path, id, origin));
    let threads: Vec<_> = clients.map(|client| std::thread::spawn(|| client.run_requests())).collect();
    let mut auditor = Client::connect_socket(&path, CLIENT_COUNT, origin);
    threads.into_iter().for_each(|thread| auditor.history.merge_history(thread.join().unwrap()));
    build_audit_requests(&auditor.history).into_iter().for_each(|request| auditor.record_request(request));

    // Valkey caches its clock, so a descheduled server can act on an old reading.
    let settings = CheckSettings { expiry_tolerance: Duration::from_millis(100), ..CheckSettings::default() };
    let report = check_history(&auditor.history, &settings);
    assert_eq!(report.violations.first().map(ToString::to_string), None);
    assert!(report.completed_count > CLIENT_COUNT * REQUESTS_PER_CLIENT as u64);
}
