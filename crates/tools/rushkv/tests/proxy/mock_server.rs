//! A server that is the primary of the only partition, and whose replies a test chooses.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, Sender, channel};

use rushkv_resp::native::{self, Call, ClientFrame, Envelope, Route};
use rushkv_types::{ClusterId, Epoch, PartitionId, Version};

use crate::support::Proxy;

/// The commands and the envelope of a call.
pub type ReceivedCall = (Vec<u8>, Option<Envelope>);
/// Returns the reply to a call, or `None` to leave it unanswered.
pub type BuildReply = fn(&Call<'_>) -> Option<Vec<u8>>;

/// Returns a proxy in front of a new server, and the calls that the server receives.
pub fn start_mock_cluster(build_reply: BuildReply) -> (Proxy, Receiver<ReceivedCall>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (proxy, (sender, receiver)) = (Proxy::start_at(&address), channel());
    std::thread::spawn(move || {
        for stream in listener.incoming() {
            let (address, sender) = (address.clone(), sender.clone());
            std::thread::spawn(move || serve_calls(stream?, &address, &sender, build_reply));
        }
    });
    (proxy, receiver)
}

fn serve_calls(
    mut stream: TcpStream,
    address: &str,
    sender: &Sender<ReceivedCall>,
    build_reply: BuildReply,
) -> anyhow::Result<()> {
    let (mut input, mut is_native) = (Vec::new(), false);
    loop {
        let (mut byte, mut output) = ([0], Vec::new());
        stream.read_exact(&mut byte)?;
        input.push(byte[0]);
        if is_native {
            match native::parse_client_frame(&input)? {
                None => continue,
                Some((ClientFrame::Ping, _)) => {
                    native::write_pong(&mut output, 1, rushkv_types::FeatureVersion::V1)
                }
                Some((ClientFrame::Call(call), _)) if native::parse_abandonment(&call).is_some() => {}
                Some((ClientFrame::Call(call), _)) => {
                    sender.send((call.commands.to_vec(), call.envelope))?;
                    if let Some(reply) = build_reply(&call) {
                        native::write_reply(&mut output, call.tag, Version::NONE, &reply);
                    }
                }
                Some(_) => {
                    let route = Route { partition: PartitionId::FIRST, epoch: Epoch::FIRST, address };
                    native::write_routes(&mut output, 1, [route]);
                }
            }
        } else if input.ends_with(b"RKV.CLUSTER\r\n") {
            write!(output, "+{}\r\n", ClusterId::default())?;
        } else if input.ends_with(b"RKV.NATIVE\r\n$1\r\n1\r\n") {
            is_native = native::write_handshake_reply(&mut output, b"1", 1);
        } else {
            continue;
        }
        input.clear();
        stream.write_all(&output)?;
    }
}
