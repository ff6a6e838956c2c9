//! The HTTP endpoints `/metrics`, `/health` and `/ready`. They run on their own threads and expose no keys
//! or values.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use crate::event_loop::DriverHandle;
use crate::system::spawn_thread;

/// Two threads, so that one slow scraper does not fail a health check.
const THREAD_COUNT: usize = 2;
const MAX_REQUEST_BYTES: u64 = 8 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// A node is unhealthy if its event loop does not answer within this time.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Serves the endpoints on `listener` until the process ends.
pub fn serve_monitoring(listener: TcpListener, driver: &DriverHandle) -> io::Result<()> {
    listener.set_nonblocking(false)?;
    for _ in 0..THREAD_COUNT {
        let (listener, driver) = (listener.try_clone()?, driver.clone());
        spawn_thread("monitoring", move || {
            loop {
                match listener.accept() {
                    Ok((socket, _)) => drop(answer_request(&socket, &driver)),
                    Err(_) => std::thread::sleep(REQUEST_TIMEOUT),
                }
            }
        })?;
    }
    Ok(())
}

/// Applies one deadline to all reads from a socket.
struct DeadlineReader<'a> {
    socket: &'a TcpStream,
    deadline: Instant,
}

impl Read for DeadlineReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // A zero timeout is an error, which ends the request.
        self.socket.set_read_timeout(Some(self.deadline.saturating_duration_since(Instant::now())))?;
        self.socket.read(buffer)
    }
}

fn answer_request(mut socket: &TcpStream, driver: &DriverHandle) -> io::Result<()> {
    let reader = DeadlineReader { socket, deadline: Instant::now() + REQUEST_TIMEOUT };
    let mut lines = BufReader::new(reader.take(MAX_REQUEST_BYTES)).lines();
    let request_line = lines.next().transpose()?.unwrap_or_default();
    while lines.next().transpose()?.is_some_and(|header| !header.is_empty()) {}
    let (status, body) = match request_line.split([' ', '?']).collect::<Vec<_>>()[..] {
        ["GET", path @ ("/metrics" | "/health" | "/ready"), ..] => {
            match driver.fetch_report(REPORT_TIMEOUT) {
                None => ("503 Service Unavailable", "the event loop does not answer\n".to_owned()),
                Some(report) if path == "/metrics" => ("200 OK", report.metrics),
                Some(report) if path == "/ready" && !report.is_ready => {
                    ("503 Service Unavailable", "not ready\n".to_owned())
                }
                Some(_) => ("200 OK", "ok\n".to_owned()),
            }
        }
        _ => ("404 Not Found", "expected GET /metrics, /health or /ready\n".to_owned()),
    };
    socket.set_write_timeout(Some(REQUEST_TIMEOUT))?;
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{body}",
        body.len()
    );
    socket.write_all(response.as_bytes())
}
