//! Sends administrative requests as `rushkv admin` does: one connection and one attempt per request.

use std::collections::BTreeMap;

use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_resp::{Reply, encode_request, parse_reply};
use rushkv_types::driver::ConnectionId;

use crate::driver::{Endpoint, StreamEvent, World};
use crate::report::{Violation, ViolationKind};

enum RequestState {
    /// Holds the bytes received so far.
    Receiving(Vec<u8>),
    Finished(Result<AdminReply, String>),
}

/// The administrator's client.
pub struct Operator {
    /// The operator's endpoint.
    pub endpoint: Endpoint,
    requests: BTreeMap<ConnectionId, RequestState>,
    /// The unread bytes of the connections that [`Operator::open_session`] has opened, and whether each has closed.
    pub sessions: BTreeMap<ConnectionId, (Vec<u8>, bool)>,
}

impl Operator {
    /// Creates an operator at `endpoint`.
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, requests: BTreeMap::new(), sessions: BTreeMap::new() }
    }

    /// Opens a connection to `server` on which the caller writes and parses everything.
    pub fn open_session(&mut self, world: &mut World, server: Endpoint) -> ConnectionId {
        let connection = world.open_connection(self.endpoint, server);
        self.sessions.insert(connection, Default::default());
        connection
    }

    /// Sends `request` through `server`, and returns the ticket for [`Operator::take_result`].
    pub fn send_request(
        &mut self,
        world: &mut World,
        server: Endpoint,
        request: &AdminRequest,
    ) -> ConnectionId {
        let body = serde_json::to_string(request).expect("a request is serializable");
        if *request != AdminRequest::Status {
            world.trace.add_note(world.now, Some(self.endpoint), None, format_args!("admin {body}"));
        }
        let mut bytes = Vec::new();
        encode_request(&mut bytes, &["RKV.ADMIN", &body]);
        let connection = world.open_connection(self.endpoint, server);
        world.write_to_server(connection, &bytes);
        self.requests.insert(connection, RequestState::Receiving(Vec::new()));
        connection
    }

    /// Returns whether the request has a reply or has failed.
    pub fn is_finished(&self, ticket: ConnectionId) -> bool {
        matches!(self.requests.get(&ticket), Some(RequestState::Finished(_)))
    }

    /// Returns the reply, or why there is none. Abandons an unfinished request.
    pub fn take_result(&mut self, world: &mut World, ticket: ConnectionId) -> Result<AdminReply, String> {
        if let Some(RequestState::Finished(result)) = self.requests.remove(&ticket) {
            return result;
        }
        world.close_client_end(ticket);
        Err("the request timed out".to_owned())
    }

    /// Handles an event of one of the operator's connections.
    pub fn handle_stream(
        &mut self,
        world: &mut World,
        connection: ConnectionId,
        event: StreamEvent,
    ) -> Result<(), Violation> {
        match (self.sessions.get_mut(&connection), &event) {
            (Some((input, _)), StreamEvent::Data(bytes)) => input.extend_from_slice(bytes),
            (Some((_, is_closed)), StreamEvent::Closed) => *is_closed = true,
            _ => {}
        }
        let Some(RequestState::Receiving(input)) = self.requests.get_mut(&connection) else { return Ok(()) };
        let create_violation = |cause: String| {
            Violation::new(ViolationKind::ClientProtocol, None, format!("RKV.ADMIN reply: {cause}"))
        };
        let result = match event {
            StreamEvent::Opened => return Ok(()),
            StreamEvent::Closed => Err("the connection was closed".to_owned()),
            StreamEvent::Data(bytes) => {
                input.extend_from_slice(&bytes);
                let result =
                    match parse_reply(input).map_err(|error| create_violation(error.to_string()))? {
                        None => return Ok(()),
                        Some((Reply::Bulk(body), _)) => Ok(serde_json::from_slice(&body)
                            .map_err(|error| create_violation(error.to_string()))?),
                        Some((Reply::Error(message), _)) => Err(message.escape_ascii().to_string()),
                        Some((reply, _)) => {
                            return Err(create_violation(format!("expected a bulk string: {reply:?}")));
                        }
                    };
                world.close_client_end(connection);
                result
            }
        };
        self.requests.insert(connection, RequestState::Finished(result));
        Ok(())
    }
}
