//! The envelope of every frame between nodes: a version byte, a kind byte and a postcard body.
//!
//! A receiver ignores a frame of an unknown kind, and whatever follows the last value that it knows. A release adds an
//! [`crate::extension::Extension`] at any time, and an enum variant with a new [`crate::FeatureVersion`].

use serde::{Deserialize, Serialize};

/// The version of the frame format and of all bodies.
pub const WIRE_VERSION: u8 = 3;

/// Identifies the type of a frame's body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum FrameKind {
    /// Replication traffic between two servers.
    Peer = 0,
    /// A [`crate::control::ToManager`] message.
    ToManager = 1,
    /// A [`crate::control::FromManager`] message.
    FromManager = 2,
    /// Traffic between two managers.
    Consensus = 3,
    /// The map, between two servers that have no manager.
    MapRelay = 4,
    /// A page of a key scan, between two servers.
    KeyScan = 5,
    /// A [`crate::control::ClusterHealth`] message.
    Health = 6,
    // Servers of 0.3.0 send kind 7, which is ignored.
    /// A [`Self::Peer`] frame on its way through a third server.
    FrameRelay = 8,
    /// The requests that a server forwards for its clients, and their barriers. It needs feature version 1.
    Forwarding = 9,
}

/// The reason why a frame cannot be decoded.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// The sender uses another wire version.
    #[error("frame has wire version {0}; this build supports version {WIRE_VERSION}")]
    UnsupportedVersion(u8),
    /// The frame is shorter than its envelope, or its kind is unknown.
    #[error("frame has an invalid envelope")]
    InvalidEnvelope,
    /// The body holds a value that no correct sender produces.
    #[error("frame has a value that is out of range")]
    InvalidValue,
    /// The extension with this tag cannot be decoded.
    #[error("the extension `{0}` is malformed")]
    InvalidExtension(&'static str),
    /// The body is malformed.
    #[error("frame has an invalid body: {0}")]
    InvalidBody(#[from] postcard::Error),
}

/// Appends the postcard encoding of `value` to `buffer`.
#[inline]
pub fn append_value<T: Serialize + ?Sized>(buffer: &mut Vec<u8>, value: &T) {
    postcard::serialize_with_flavor(value, Appender(buffer)).expect("serialization into memory cannot fail");
}

/// The output of postcard. Unlike its own, it appends the few bytes of an integer without a call of `memcpy`.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [first] => self.0.push(first),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            [first, second, third] => self.0.extend_from_slice(&[first, second, third]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends an envelope and `body` to `buffer`.
pub fn append_frame<T: Serialize>(buffer: &mut Vec<u8>, kind: FrameKind, body: &T) {
    buffer.extend_from_slice(&[WIRE_VERSION, kind as u8]);
    append_value(buffer, body);
}

/// Returns a frame that holds `body`.
pub fn encode_frame<T: Serialize>(kind: FrameKind, body: &T) -> Vec<u8> {
    // A heartbeat or its reply then needs one allocation.
    let mut buffer = Vec::with_capacity(256);
    append_frame(&mut buffer, kind, body);
    buffer
}

/// Splits `frame` into its kind and its body.
pub fn split_frame(frame: &[u8]) -> Result<(FrameKind, &[u8]), FrameError> {
    match frame {
        [WIRE_VERSION, 0, body @ ..] => Ok((FrameKind::Peer, body)),
        [WIRE_VERSION, 1, body @ ..] => Ok((FrameKind::ToManager, body)),
        [WIRE_VERSION, 2, body @ ..] => Ok((FrameKind::FromManager, body)),
        [WIRE_VERSION, 3, body @ ..] => Ok((FrameKind::Consensus, body)),
        [WIRE_VERSION, 4, body @ ..] => Ok((FrameKind::MapRelay, body)),
        [WIRE_VERSION, 5, body @ ..] => Ok((FrameKind::KeyScan, body)),
        [WIRE_VERSION, 6, body @ ..] => Ok((FrameKind::Health, body)),
        [WIRE_VERSION, 8, body @ ..] => Ok((FrameKind::FrameRelay, body)),
        [WIRE_VERSION, 9, body @ ..] => Ok((FrameKind::Forwarding, body)),
        [version, ..] if *version != WIRE_VERSION => Err(FrameError::UnsupportedVersion(*version)),
        _ => Err(FrameError::InvalidEnvelope),
    }
}

/// Decodes one value from the front of `input`, and advances `input` past it.
#[inline]
pub fn take_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, FrameError> {
    let (value, rest) = postcard::take_from_bytes(input)?;
    *input = rest;
    Ok(value)
}
