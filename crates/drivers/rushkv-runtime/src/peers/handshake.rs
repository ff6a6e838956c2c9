//! The first frames of a peer connection. They identify the dialer and authenticate both ends.
//!
//! ```text
//! dialer   -> acceptor   hello = "RKVP", version, lane, 32-byte nonce, advertised address
//! acceptor -> dialer     hello, proof
//! dialer   -> acceptor   proof
//! proof = HMAC-SHA256(peer secret, sender's side, dialer's hello, acceptor's hello)
//! ```
//!
//! The secret is never sent. Nodes without credentials use an empty secret.

use std::io::{self, ErrorKind};

use ring::hmac;
use rushkv_types::driver::FrameLane;

use super::framing::SendQueue;
use crate::system::generate_random_bytes;

/// The largest frame that an unauthenticated peer may send.
pub(super) const MAX_HANDSHAKE_FRAME_BYTES: usize = 512;
const MAGIC: &[u8] = b"RKVP";
const HANDSHAKE_VERSION: u8 = 1;
const NONCE_BYTES: usize = 32;

/// What a hello says about its sender.
pub(super) struct Identity {
    pub lane: FrameLane,
    pub address: String,
}

fn build_error(message: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message.into())
}

fn encode_hello(lane: FrameLane, address: &str) -> Vec<u8> {
    let nonce = generate_random_bytes::<NONCE_BYTES>();
    [MAGIC, &[HANDSHAKE_VERSION, u8::from(lane == FrameLane::Bulk)], &nonce, address.as_bytes()].concat()
}

fn decode_hello(hello: &[u8]) -> io::Result<Identity> {
    match hello.strip_prefix(MAGIC) {
        Some([HANDSHAKE_VERSION, lane @ (0 | 1), rest @ ..])
            if let Some(Ok(address)) = rest.get(NONCE_BYTES..).map(str::from_utf8) =>
        {
            let lane = if *lane == 1 { FrameLane::Bulk } else { FrameLane::Control };
            Ok(Identity { lane, address: address.to_owned() })
        }
        Some([version, ..]) if *version != HANDSHAKE_VERSION => Err(build_error(format!(
            "peer has handshake version {version}; this build supports version {HANDSHAKE_VERSION}"
        ))),
        _ => Err(build_error("the first frame is not a RushKV peer handshake")),
    }
}

/// One end of a handshake.
pub(super) struct Handshake {
    is_dialer: bool,
    own_hello: Vec<u8>,
    peer_hello: Option<Vec<u8>>,
}

impl Handshake {
    /// Starts a handshake. The dialer passes its lane, and its hello is queued.
    pub fn start(dialed_lane: Option<FrameLane>, own_address: &str, queue: &mut SendQueue) -> Self {
        let own_hello = encode_hello(dialed_lane.unwrap_or(FrameLane::Control), own_address);
        if dialed_lane.is_some() {
            queue.push_frame(&own_hello);
        }
        Self { is_dialer: dialed_lane.is_some(), own_hello, peer_hello: None }
    }

    fn build_transcript(&self, peer_hello: &[u8], is_from_dialer: bool) -> Vec<u8> {
        let own_hello = &self.own_hello[..];
        let (first, second) = if self.is_dialer { (own_hello, peer_hello) } else { (peer_hello, own_hello) };
        [&[u8::from(is_from_dialer)][..], &(first.len() as u32).to_le_bytes(), first, second].concat()
    }

    /// Processes one frame. Returns the peer's identity once the peer is authenticated.
    pub fn handle_frame(
        &mut self,
        frame: &[u8],
        key: &hmac::Key,
        queue: &mut SendQueue,
    ) -> io::Result<Option<Identity>> {
        let Some(peer_hello) = &self.peer_hello else {
            decode_hello(frame)?;
            if !self.is_dialer {
                queue.push_frame(&self.own_hello);
            }
            queue.push_frame(hmac::sign(key, &self.build_transcript(frame, self.is_dialer)).as_ref());
            self.peer_hello = Some(frame.to_vec());
            return Ok(None);
        };
        hmac::verify(key, &self.build_transcript(peer_hello, !self.is_dialer), frame)
            .map_err(|_| build_error("authentication failed: the nodes have different peer secrets"))?;
        decode_hello(peer_hello).map(Some)
    }
}
