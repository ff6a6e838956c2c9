//! A blocking client that sends inline commands and follows no redirects.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use rushkv_client::parse_moved_error;
use rushkv_resp::{Reply, parse_reply};

use super::TIMEOUT;

pub struct PlainClient {
    pub stream: TcpStream,
    input: Vec<u8>,
}

impl PlainClient {
    pub fn connect(address: &str) -> Self {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.set_write_timeout(Some(TIMEOUT)).unwrap();
        Self { stream, input: Vec::new() }
    }

    /// Sends `commands` as one pipeline, and returns each reply as text.
    pub fn execute_pipeline(&mut self, commands: &[impl AsRef<str>]) -> Vec<String> {
        let text: String = commands.iter().map(|command| format!("{}\r\n", command.as_ref())).collect();
        self.stream.write_all(text.as_bytes()).unwrap();
        commands.iter().map(|_| self.read_reply().expect("the peer closed the connection")).collect()
    }

    pub fn execute_command(&mut self, command: &str) -> String {
        self.execute_pipeline(&[command]).remove(0)
    }

    /// Sends the commands as one pipeline, and requires each reply to start with its expected text.
    #[track_caller]
    pub fn assert_replies(&mut self, script: &[(&str, &str)]) {
        let commands: Vec<_> = script.iter().map(|step| step.0).collect();
        for ((command, expected), reply) in script.iter().zip(self.execute_pipeline(&commands)) {
            let is_match = reply == *expected || (expected.starts_with('-') && reply.starts_with(expected));
            assert!(is_match, "`{command}` returned `{reply}`, expected `{expected}`");
        }
    }

    /// Returns the next reply as text, or `None` at the end of the stream.
    pub fn read_reply(&mut self) -> Option<String> {
        loop {
            if let Some((reply, size)) = parse_reply(&self.input).unwrap() {
                let text = format_reply(&reply);
                self.input.drain(..size);
                return Some(text);
            }
            let mut buffer = [0; 16 << 10];
            let size = match self.stream.read(&mut buffer) {
                // The kernel does not restart a read that has a timeout.
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result.ok().filter(|&size| size > 0)?,
            };
            self.input.extend_from_slice(&buffer[..size]);
        }
    }
}

/// Returns the address in a `MOVED` reply of a [`PlainClient`].
pub fn parse_redirect(reply: &str) -> Option<&str> {
    parse_moved_error(reply.strip_prefix('-')?.as_bytes()).map(|(_, address)| address)
}

fn format_reply(reply: &Reply<'_>) -> String {
    match reply {
        Reply::Null => "nil".to_owned(),
        Reply::Simple(bytes) | Reply::Bulk(bytes) => String::from_utf8_lossy(bytes).into_owned(),
        Reply::Error(bytes) => format!("-{}", String::from_utf8_lossy(bytes)),
        Reply::Integer(number) => number.to_string(),
        Reply::Array(items) => format!("[{}]", items.iter().map(format_reply).collect::<Vec<_>>().join(" ")),
        Reply::Map(pairs) => {
            let pairs =
                pairs.iter().map(|(key, value)| format!("{}={}", format_reply(key), format_reply(value)));
            format!("{{{}}}", pairs.collect::<Vec<_>>().join(" "))
        }
        other => format!("{other:?}"),
    }
}
