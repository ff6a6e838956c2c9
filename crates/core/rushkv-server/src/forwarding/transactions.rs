//! The form in which a transaction without watches is forwarded. It names the connection of its client, because the primary
//! decides whether it may have lost a `WATCH`. See [`crate::compat::lost_watches`].

use std::collections::BTreeSet;

use rushkv_commands::{SessionAction, SessionAnnotation};
use rushkv_resp::limits::MAX_REQUEST_BYTES;
use rushkv_resp::{Protocol, ReplyFramer, ReplyWriter, encode_request, parse_integer};
use rushkv_types::FeatureVersion;

use crate::Server;
use crate::executor::request::{Operation, Request, RequestHeader};

impl Server {
    /// Returns the frames of `request` with the source of each script, if it names a cached one. Its client may never learn of the
    /// primary, and so cannot load a script there. A plain `EVALSHA` gets its source only once the primary has refused it.
    pub(super) fn expand_scripts(&self, request: &Request<'_>) -> Option<Vec<u8>> {
        request.commands.iter().find_map(|command| command.get_script_command())?;
        // An older primary executes the later steps of the pipeline after `NOSCRIPT`.
        if request.header.operation == Operation::Command
            && request.commands[0].get_inner_command().is_none()
            && self.replicator.get_feature_version() >= FeatureVersion::V2
        {
            return None;
        }
        let (mut frames, mut digests) = (Vec::new(), BTreeSet::new());
        for &command in request.commands {
            // The primary caches a source, unless a wrapper keeps it from running.
            let is_loaded = command.spec.name.starts_with("evalsha") && !digests.insert(command.arguments[1]);
            match (!is_loaded).then(|| self.scripts.expand_script(command)).flatten() {
                Some(frame) => frames.extend(frame),
                None => encode_request(&mut frames, command.arguments),
            }
        }
        Some(frames).filter(|frames| frames.len() <= MAX_REQUEST_BYTES / 2)
    }

    /// Returns the step of a batch that runs the transaction of `header`, whose commands are `frames`.
    pub(super) fn encode_transaction_step(&self, header: &RequestHeader, frames: &[u8]) -> Vec<u8> {
        let id = header.origin.connection;
        let connection = self.clients.get_connection(id).expect("a request has a connection");
        let action = SessionAction::Execute(self.now - connection.description.connected_at);
        let mut step = Vec::new();
        encode_request(&mut step, &["MULTI"]);
        SessionAnnotation { session_id: self.lost_watches.get_session_id(id), action }
            .encode_command(&mut step);
        step.extend_from_slice(frames);
        encode_request(&mut step, &["EXEC"]);
        step
    }
}

/// Returns the `reply` to such a step without the element of the annotation, or `None` if it is an error.
pub(super) fn remove_annotation_reply(reply: &[u8]) -> Option<Vec<u8>> {
    let (line, elements) = reply.split_at(reply.iter().position(|&byte| byte == b'\n')? + 1);
    let element_count =
        usize::try_from(parse_integer(line.strip_prefix(b"*")?.trim_ascii_end())? - 1).ok()?;
    let elements = &elements[ReplyFramer::default().find_reply_length(elements).ok()??..];
    let mut result = Vec::with_capacity(line.len() + elements.len());
    ReplyWriter::new(&mut result, Protocol::Resp2).write_array_header(element_count);
    result.extend_from_slice(elements);
    Some(result)
}
