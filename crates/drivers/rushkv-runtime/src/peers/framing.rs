//! Frames on a byte stream: each is preceded by its length and its CRC-32C, both little-endian `u32`.
//!
//! The checksum of TCP misses too much, and a backup logs a payload without parsing it.

use std::io::{self, ErrorKind};

use crate::stream::Stream;

const HEADER_BYTES: usize = 8;
/// An empty buffer with a larger capacity is freed.
const MAX_IDLE_BUFFER_BYTES: usize = 256 << 10;
/// Bounds the time that one connection's write takes from a turn.
const MAX_WRITE_BYTES: usize = 1 << 20;

fn reset_buffer(buffer: &mut Vec<u8>) {
    buffer.clear();
    if buffer.capacity() > MAX_IDLE_BUFFER_BYTES {
        *buffer = Vec::new();
    }
}

/// Encoded frames that wait for space in a socket.
#[derive(Default)]
pub(super) struct SendQueue {
    bytes: Vec<u8>,
    written_count: usize,
}

impl SendQueue {
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len() - self.written_count
    }

    pub fn push_frame(&mut self, frame: &[u8]) {
        self.bytes.extend_from_slice(&(frame.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(&crc32c::crc32c(frame).to_le_bytes());
        self.bytes.extend_from_slice(frame);
    }

    /// Appends the frames of `other`, of which nothing has been written.
    pub fn append_queue(&mut self, other: Self) {
        assert_eq!(other.written_count, 0, "a partly written queue cannot change its connection");
        self.bytes.extend_from_slice(&other.bytes);
    }

    /// Writes from the front of the queue, and returns the number of bytes written.
    pub fn write_to_stream(&mut self, stream: &mut Stream) -> io::Result<usize> {
        let unwritten = &self.bytes[self.written_count..];
        let byte_count = stream.write_bytes(&unwritten[..unwritten.len().min(MAX_WRITE_BYTES)])?;
        self.written_count += byte_count;
        if self.get_byte_count() == 0 {
            reset_buffer(&mut self.bytes);
            self.written_count = 0;
        } else if self.written_count > self.get_byte_count() {
            self.bytes.drain(..std::mem::take(&mut self.written_count));
        }
        Ok(byte_count)
    }
}

/// Splits a stream into frames. Only a frame that spans two reads is copied.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    partial: Vec<u8>,
    /// `partial` holds the frame that was returned last.
    is_complete: bool,
}

/// Returns the encoded size of the frame at the front of `bytes`, or of its header if the length is incomplete.
fn get_required_bytes(bytes: &[u8], max_frame_bytes: usize) -> io::Result<usize> {
    let frame_bytes = bytes.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize);
    if frame_bytes > max_frame_bytes {
        let message = format!("frame length {frame_bytes} exceeds the limit of {max_frame_bytes} bytes");
        return Err(io::Error::new(ErrorKind::InvalidData, message));
    }
    Ok(HEADER_BYTES + frame_bytes)
}

/// Returns the frame in `encoded`, if its checksum matches.
fn verify_frame(encoded: &[u8]) -> io::Result<Option<&[u8]>> {
    let (header, frame) = encoded.split_at(HEADER_BYTES);
    if header[4..] != crc32c::crc32c(frame).to_le_bytes() {
        let message = format!("frame of {} bytes has a wrong checksum", frame.len());
        return Err(io::Error::new(ErrorKind::InvalidData, message));
    }
    Ok(Some(frame))
}

impl FrameDecoder {
    /// Returns the next frame and advances `input`. Returns `None` once `input` is used up.
    pub fn take_frame<'a, 'input: 'a>(
        &'a mut self,
        input: &mut &'input [u8],
        max_frame_bytes: usize,
    ) -> io::Result<Option<&'a [u8]>> {
        if std::mem::take(&mut self.is_complete) {
            reset_buffer(&mut self.partial);
        }
        if self.partial.is_empty()
            && let Some(encoded) = input.split_off(..get_required_bytes(input, max_frame_bytes)?)
        {
            return verify_frame(encoded);
        }
        loop {
            let missing_count = get_required_bytes(&self.partial, max_frame_bytes)? - self.partial.len();
            if missing_count == 0 {
                self.is_complete = true;
                return verify_frame(&self.partial);
            }
            if input.is_empty() {
                return Ok(None);
            }
            let (head, tail) = input.split_at(missing_count.min(input.len()));
            self.partial.reserve(missing_count);
            self.partial.extend_from_slice(head);
            *input = tail;
        }
    }
}

#[cfg(test)]
mod tests {
    use rushkv_types::Random;

    use super::*;

    #[test]
    fn decodes_frames_across_arbitrary_read_boundaries() {
        for seed in 0..500 {
            let mut random = Random::new(seed);
            let frames: Vec<Vec<u8>> =
                (0..20).map(|index| vec![index; random.draw_below(40) as usize]).collect();
            let mut queue = SendQueue::default();
            frames.iter().for_each(|frame| queue.push_frame(frame));
            let (mut decoder, mut decoded) = (FrameDecoder::default(), Vec::new());
            for mut chunk in queue.bytes.chunks(random.draw_between(1, 100) as usize) {
                while let Some(frame) = decoder.take_frame(&mut chunk, 40).unwrap() {
                    decoded.push(frame.to_vec());
                }
            }
            assert_eq!(decoded, frames, "seed {seed}");
        }
    }

    #[test]
    fn never_returns_a_frame_with_a_flipped_bit() {
        let mut queue = SendQueue::default();
        queue.push_frame(b"one frame");
        for bit in 0..8 * queue.bytes.len() {
            let mut bytes = queue.bytes.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(
                !matches!(FrameDecoder::default().take_frame(&mut &bytes[..], 40), Ok(Some(_))),
                "bit {bit}"
            );
        }
    }

    #[test]
    fn rejects_oversized_length() {
        let error = FrameDecoder::default().take_frame(&mut &[41, 0, 0, 0][..], 40).unwrap_err();
        assert_eq!(error.to_string(), "frame length 41 exceeds the limit of 40 bytes");
    }
}
