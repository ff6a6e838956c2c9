//! Plain RESP connections for scripts. Their commands are not part of the history.

use rushkv_check::history::Reply;
use rushkv_resp::native::{Call, PROTOCOL_VERSION, ServerFrame, Tag, parse_server_frame, write_call};
use rushkv_resp::{encode_request, parse_reply};
use rushkv_sim::driver::Endpoint;
use rushkv_types::driver::ConnectionId;

use crate::harness::Script;

impl Script {
    /// Opens a session with `server` that names its library.
    pub fn open_library_session(&mut self, server: Endpoint, library_name: &str) -> ConnectionId {
        let session = self.open_session(server);
        assert_eq!(
            self.execute_in_session(session, &format!("CLIENT SETINFO LIB-NAME {library_name}")),
            "OK"
        );
        session
    }

    /// Connects to `server`, and waits until it has accepted the connection.
    pub fn open_session(&mut self, server: Endpoint) -> ConnectionId {
        let session = self.simulation.operator.open_session(&mut self.simulation.world, server);
        assert_eq!(self.execute_in_session(session, "PING"), "PONG");
        session
    }

    /// Sends the inline commands in `lines`.
    pub fn send_lines(&mut self, session: ConnectionId, lines: &str) {
        self.simulation.world.write_to_server(session, format!("{lines}\n").as_bytes());
    }

    #[track_caller]
    pub fn read_session_reply(&mut self, session: ConnectionId) -> Reply {
        self.wait_until(|script| {
            parse_reply(&script.simulation.operator.sessions[&session].0).unwrap().is_some()
        });
        let (input, _) = self.simulation.operator.sessions.get_mut(&session).unwrap();
        let mut rest = &input[..];
        let reply = Reply::read_reply(&mut rest).unwrap();
        input.drain(..input.len() - rest.len());
        reply
    }

    /// Returns the next reply as text, or only its code if it is an error.
    #[track_caller]
    pub fn read_session_text(&mut self, session: ConnectionId) -> String {
        match self.read_session_reply(session) {
            Reply::Text(text) => text,
            reply => reply.get_error_code().map_or_else(|| reply.to_string(), str::to_owned),
        }
    }

    #[track_caller]
    pub fn execute_in_session(&mut self, session: ConnectionId, command: &str) -> String {
        self.send_lines(session, command);
        self.read_session_text(session)
    }

    pub fn switch_to_native_protocol(&mut self, session: ConnectionId) {
        self.execute_in_session(session, &format!("RKV.NATIVE {PROTOCOL_VERSION}")).parse::<u64>().unwrap();
    }

    /// Sends the inline `command` as a native call.
    pub fn send_call(&mut self, session: ConnectionId, tag: Tag, command: &str) {
        let (mut commands, mut frame) = (Vec::new(), Vec::new());
        encode_request(&mut commands, &command.split(' ').map(str::as_bytes).collect::<Vec<_>>());
        write_call(&mut frame, &Call { tag, commands: &commands, ..Call::default() });
        self.simulation.world.write_to_server(session, &frame);
    }

    /// Returns the reply to the native call `expected_tag`, if it has arrived.
    pub fn find_call_reply(&self, session: ConnectionId, expected_tag: Tag) -> Option<&[u8]> {
        let mut input = &self.simulation.operator.sessions[&session].0[..];
        loop {
            match parse_server_frame(input).unwrap()? {
                (ServerFrame::Reply { tag, reply, .. }, _) if tag == expected_tag => return Some(reply),
                (_, length) => input = &input[length..],
            }
        }
    }

    /// Waits until the server has closed the connection, and requires that no reply is unread.
    #[track_caller]
    pub fn wait_for_session_end(&mut self, session: ConnectionId) {
        self.wait_until(|script| script.simulation.operator.sessions[&session].1);
        assert_eq!(self.simulation.operator.sessions[&session].0, b"");
    }
}
