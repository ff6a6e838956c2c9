//! The frames of the native protocol keep the encoding of release 0.3.0.

#[path = "../../rushkv-types/tests/golden/samples.rs"]
mod samples;

use rushkv_resp::native::{self, ClientFrame, ServerFrame};

#[test]
fn client_frames_keep_their_encoding() {
    samples::assert_samples_match("NativeClient", |bytes| {
        let mut output = Vec::new();
        match native::parse_client_frame(bytes).unwrap().unwrap().0 {
            ClientFrame::Call(call) => native::write_call(&mut output, &call),
            ClientFrame::Unsubscribe => native::write_unsubscribe(&mut output),
            ClientFrame::Shed(call_count) => native::write_shed(&mut output, call_count),
            ClientFrame::Deadline(deadline) => native::write_deadline(&mut output, deadline),
            ClientFrame::Ping => native::write_ping(&mut output),
            ClientFrame::SubscribeMembers => native::write_subscribe_members(&mut output),
            frame => return Err(format!("no sample is {frame:?}")),
        }
        Ok(output)
    });
}

#[test]
fn server_frames_keep_their_encoding() {
    samples::assert_samples_match("NativeServer", |bytes| {
        let mut output = Vec::new();
        match native::parse_server_frame(bytes).unwrap().unwrap().0 {
            ServerFrame::Reply { tag, version, reply } => {
                native::write_reply(&mut output, tag, version, reply)
            }
            ServerFrame::Redirect { tag, route } => native::write_redirect(&mut output, tag, route),
            ServerFrame::Routes { partition_count, routes } => {
                native::write_routes(&mut output, partition_count, routes)
            }
            ServerFrame::ConnectionTime(time) => native::write_connection_time(&mut output, time),
            ServerFrame::Load(load) => native::write_load(&mut output, load),
            ServerFrame::Pong(wall_time, version) => native::write_pong(&mut output, wall_time, version),
            ServerFrame::Members(partitions) => native::write_members(&mut output, partitions),
            ServerFrame::Decline { tag, reason } => native::write_decline(&mut output, tag, reason),
            #[allow(unreachable_patterns, reason = "later releases add frames")]
            frame => return Err(format!("no sample is {frame:?}")),
        }
        Ok(output)
    });
}
