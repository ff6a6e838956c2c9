//! The reply encoder.

use crate::number::{convert_to_integer, format_double};

/// The protocol version of a connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    /// RESP2, which every connection starts with.
    #[default]
    Resp2,
    /// RESP3, after `HELLO 3`.
    Resp3,
}

/// Returns the last decimal digit of `value`.
#[inline]
fn get_digit(value: usize) -> u8 {
    b'0' | (value % 10) as u8
}

/// Appends replies to a buffer. Types that RESP2 lacks are written as Valkey writes them in RESP2.
pub struct ReplyWriter<'a> {
    /// The destination.
    pub buffer: &'a mut Vec<u8>,
    /// The encoding.
    pub protocol: Protocol,
}

impl<'a> ReplyWriter<'a> {
    /// Creates a writer that appends to `buffer`.
    #[inline]
    pub fn new(buffer: &'a mut Vec<u8>, protocol: Protocol) -> Self {
        Self { buffer, protocol }
    }

    /// Returns true if the protocol is RESP3.
    #[inline]
    pub fn is_resp3(&self) -> bool {
        self.protocol == Protocol::Resp3
    }

    /// Writes bytes that are already encoded.
    #[inline]
    pub fn write_raw(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Writes `+OK`.
    #[inline]
    pub fn write_ok(&mut self) {
        self.write_raw(b"+OK\r\n");
    }

    /// Writes a simple string. Line breaks in `text` become spaces.
    pub fn write_simple(&mut self, text: impl AsRef<[u8]>) {
        self.write_sanitized_line(b'+', text.as_ref());
    }

    /// Writes an error. `message` starts with its code, such as `ERR`. Line breaks in it become spaces.
    pub fn write_error(&mut self, message: impl AsRef<[u8]>) {
        self.write_sanitized_line(b'-', message.as_ref());
    }

    /// Writes an integer.
    #[inline]
    pub fn write_integer(&mut self, value: i64) {
        self.write_line(b':', itoa::Buffer::new().format(value).as_bytes());
    }

    /// Writes a non-negative integer.
    #[inline]
    pub fn write_unsigned(&mut self, value: u64) {
        self.write_length(b':', value as usize);
    }

    /// Writes a bulk string.
    #[inline]
    pub fn write_bulk(&mut self, bytes: impl AsRef<[u8]>) {
        let bytes = bytes.as_ref();
        self.write_length(b'$', bytes.len());
        // Otherwise the line end could reallocate the buffer, and copy a large value again.
        self.buffer.reserve(bytes.len() + 2);
        self.write_raw(bytes);
        self.write_raw(b"\r\n");
    }

    /// Writes a bulk string, or null.
    #[inline]
    pub fn write_optional_bulk(&mut self, bytes: Option<&[u8]>) {
        match bytes {
            Some(bytes) => self.write_bulk(bytes),
            None => self.write_null(),
        }
    }

    /// Writes plain text: a verbatim string in RESP3, a bulk string in RESP2.
    pub fn write_verbatim(&mut self, text: impl AsRef<[u8]>) {
        let text = text.as_ref();
        if !self.is_resp3() {
            return self.write_bulk(text);
        }
        self.write_length(b'=', text.len() + 4);
        self.write_raw(b"txt:");
        self.write_raw(text);
        self.write_raw(b"\r\n");
    }

    /// Writes null, which is the null bulk string in RESP2.
    #[inline]
    pub fn write_null(&mut self) {
        self.write_raw(if self.is_resp3() { b"_\r\n" } else { b"$-1\r\n" });
    }

    /// Writes null, which is the null array in RESP2.
    pub fn write_null_array(&mut self) {
        self.write_raw(if self.is_resp3() { b"_\r\n" } else { b"*-1\r\n" });
    }

    /// Writes a double, which is a bulk string in RESP2.
    #[inline]
    pub fn write_double(&mut self, value: f64) {
        match convert_to_integer(value) {
            Some(integer) => self.write_double_text(itoa::Buffer::new().format(integer).as_bytes()),
            None => self.write_double_text(&format_double(value)),
        }
    }

    /// Starts an array of `length` values.
    #[inline]
    pub fn write_array_header(&mut self, length: usize) {
        self.write_length(b'*', length);
    }

    /// Starts a map of `pair_count` keys and values, which is a flat array in RESP2.
    #[inline]
    pub fn write_map_header(&mut self, pair_count: usize) {
        if self.is_resp3() {
            self.write_length(b'%', pair_count)
        } else {
            self.write_length(b'*', pair_count * 2)
        }
    }

    /// Starts a set of `length` values, which is an array in RESP2.
    pub fn write_set_header(&mut self, length: usize) {
        self.write_length(if self.is_resp3() { b'~' } else { b'*' }, length);
    }

    /// Inserts the header of an array of `length` values that were written from buffer index `offset` on.
    pub fn insert_array_header(&mut self, offset: usize, length: usize) {
        let end = self.buffer.len();
        self.write_array_header(length);
        let header_bytes = self.buffer.len() - end;
        self.buffer[offset..].rotate_right(header_bytes);
    }

    #[inline]
    fn write_double_text(&mut self, text: &[u8]) {
        if self.is_resp3() { self.write_line(b',', text) } else { self.write_bulk(text) }
    }

    #[inline(always)]
    fn write_length(&mut self, prefix: u8, length: usize) {
        match length {
            0..10 => self.write_raw(&[prefix, get_digit(length), b'\r', b'\n']),
            10..100 => self.write_raw(&[prefix, get_digit(length / 10), get_digit(length), b'\r', b'\n']),
            _ => self.write_long_length(prefix, length),
        }
    }

    fn write_long_length(&mut self, prefix: u8, length: usize) {
        if length < 1000 {
            let digits = [length / 100, length / 10, length].map(get_digit);
            self.write_raw(&[prefix, digits[0], digits[1], digits[2], b'\r', b'\n']);
        } else {
            self.write_line(prefix, itoa::Buffer::new().format(length).as_bytes());
        }
    }

    #[inline]
    fn write_line(&mut self, prefix: u8, text: &[u8]) {
        self.buffer.push(prefix);
        self.write_raw(text);
        self.write_raw(b"\r\n");
    }

    fn write_sanitized_line(&mut self, prefix: u8, text: &[u8]) {
        self.buffer.push(prefix);
        self.buffer.extend(text.iter().map(|&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte }));
        self.write_raw(b"\r\n");
    }
}
