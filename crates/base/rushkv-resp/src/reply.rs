//! Framing and decoding of replies, for clients.

use std::borrow::Cow;

use crate::number::parse_integer;
use crate::request::{ProtocolError, read_length_line};

/// The deepest nesting of aggregates that [`parse_reply`] decodes.
const MAX_NESTING_DEPTH: usize = 32;

/// A decoded reply. Its strings borrow from the input until [`Reply::into_owned`] copies them.
#[derive(Clone, Debug, PartialEq)]
pub enum Reply<'a> {
    /// Null, in any of its encodings.
    Null,
    /// A simple string.
    Simple(Cow<'a, [u8]>),
    /// An error message, which starts with its code.
    Error(Cow<'a, [u8]>),
    /// An integer.
    Integer(i64),
    /// A double.
    Double(f64),
    /// A boolean.
    Boolean(bool),
    /// A bulk string, a verbatim string without its format prefix, or a big number.
    Bulk(Cow<'a, [u8]>),
    /// An array.
    Array(Vec<Reply<'a>>),
    /// A set.
    Set(Vec<Reply<'a>>),
    /// A map, in wire order.
    Map(Vec<(Reply<'a>, Reply<'a>)>),
    /// An out-of-band message.
    Push(Vec<Reply<'a>>),
}

impl<'a> Reply<'a> {
    /// Copies the borrowed strings.
    pub fn into_owned(self) -> Reply<'static> {
        let convert_items = |items: Vec<Self>| items.into_iter().map(Self::into_owned).collect();
        match self {
            Self::Null => Reply::Null,
            Self::Simple(bytes) => Reply::Simple(bytes.into_owned().into()),
            Self::Error(bytes) => Reply::Error(bytes.into_owned().into()),
            Self::Integer(value) => Reply::Integer(value),
            Self::Double(value) => Reply::Double(value),
            Self::Boolean(value) => Reply::Boolean(value),
            Self::Bulk(bytes) => Reply::Bulk(bytes.into_owned().into()),
            Self::Array(items) => Reply::Array(convert_items(items)),
            Self::Set(items) => Reply::Set(convert_items(items)),
            Self::Push(items) => Reply::Push(convert_items(items)),
            Self::Map(pairs) => Reply::Map(
                pairs.into_iter().map(|(key, value)| (key.into_owned(), value.into_owned())).collect(),
            ),
        }
    }

    /// Returns the contents of a bulk or simple string.
    pub fn as_bytes(&self) -> Option<&[u8]> {
        if let Self::Bulk(bytes) | Self::Simple(bytes) = self { Some(bytes) } else { None }
    }

    /// Returns the message of an error.
    pub fn as_error(&self) -> Option<&[u8]> {
        if let Self::Error(message) = self { Some(message) } else { None }
    }

    /// Returns the value of an integer.
    pub fn as_integer(&self) -> Option<i64> {
        if let Self::Integer(value) = self { Some(*value) } else { None }
    }

    /// Returns the items of an array, set or push.
    pub fn as_array(&self) -> Option<&[Reply<'a>]> {
        if let Self::Array(items) | Self::Set(items) | Self::Push(items) = self { Some(items) } else { None }
    }
}

/// A scalar, or the header of an aggregate.
struct Token<'a> {
    type_byte: u8,
    /// The contents of a scalar.
    text: &'a [u8],
    /// The number of values that follow as the contents of an aggregate.
    child_count: usize,
    encoded_bytes: usize,
}

#[inline(always)]
fn read_token(input: &[u8]) -> Result<Option<Token<'_>>, ProtocolError> {
    let Some(&type_byte) = input.first() else { return Ok(None) };
    let token = Token { type_byte, text: &[], child_count: 0, encoded_bytes: 0 };
    match type_byte {
        b'$' | b'=' | b'!' | b'*' | b'~' | b'>' | b'%' => {
            let Some((length, line_bytes)) = read_length_line(input, "invalid length in reply")? else {
                return Ok(None);
            };
            match (type_byte, length) {
                (b'$' | b'*', -1) => Ok(Some(Token { type_byte: b'_', encoded_bytes: line_bytes, ..token })),
                (_, ..0) => Err(ProtocolError::new("negative length in reply")),
                (b'$' | b'=' | b'!', _) => {
                    let end = line_bytes + length as usize;
                    match input.get(end..end + 2) {
                        None => Ok(None),
                        Some(b"\r\n") => {
                            Ok(Some(Token { text: &input[line_bytes..end], encoded_bytes: end + 2, ..token }))
                        }
                        Some(_) => Err(ProtocolError::new("bulk string in reply does not end with CRLF")),
                    }
                }
                _ => {
                    let child_count = length as usize * if type_byte == b'%' { 2 } else { 1 };
                    Ok(Some(Token { child_count, encoded_bytes: line_bytes, ..token }))
                }
            }
        }
        b'+' | b'-' | b':' | b'_' | b',' | b'#' | b'(' => {
            // The error or the status of a script can be as long as any reply.
            match memchr::memchr(b'\n', input) {
                None => Ok(None),
                Some(index) if input[index - 1] == b'\r' => {
                    Ok(Some(Token { text: &input[1..index - 1], encoded_bytes: index + 1, ..token }))
                }
                _ => Err(ProtocolError::new("line in reply does not end with CRLF")),
            }
        }
        _ => Err(ProtocolError::new(format!("unknown reply type byte {type_byte:#04x}"))),
    }
}

/// Finds the ends of replies without decoding them or allocating.
#[derive(Debug, Default)]
pub struct ReplyFramer {
    /// The input index of the first token that has not been read.
    offset: usize,
    /// The number of values still missing from the current reply, besides the next one.
    remaining_count: usize,
}

impl ReplyFramer {
    /// Returns the size of the reply at the start of `input`. After `None`, the next call must receive the
    /// same bytes, and more.
    #[inline]
    pub fn find_reply_length(&mut self, input: &[u8]) -> Result<Option<usize>, ProtocolError> {
        while let Some(token) = read_token(&input[self.offset..])? {
            self.offset += token.encoded_bytes;
            match self.remaining_count.saturating_add(token.child_count).checked_sub(1) {
                Some(remaining_count) => self.remaining_count = remaining_count,
                None => return Ok(Some(std::mem::take(self).offset)),
            }
        }
        Ok(None)
    }
}

/// Decodes the reply at the start of `input`. Returns it with its size, or `None` if it is incomplete.
pub fn parse_reply(input: &[u8]) -> Result<Option<(Reply<'_>, usize)>, ProtocolError> {
    let mut rest = input;
    Ok(decode_value(&mut rest, 0)?.map(|reply| (reply, input.len() - rest.len())))
}

fn decode_value<'a>(input: &mut &'a [u8], depth: usize) -> Result<Option<Reply<'a>>, ProtocolError> {
    if depth > MAX_NESTING_DEPTH {
        return Err(ProtocolError::new(format!("reply nesting exceeds the limit of {MAX_NESTING_DEPTH}")));
    }
    let Some(Token { type_byte, text, child_count, encoded_bytes }) = read_token(input)? else {
        return Ok(None);
    };
    *input = &input[encoded_bytes..];
    // The declared count is not trusted with memory.
    let mut items = Vec::with_capacity(child_count.min(1024));
    for _ in 0..child_count {
        let Some(item) = decode_value(input, depth + 1)? else { return Ok(None) };
        items.push(item);
    }
    let reply = match type_byte {
        b'+' => Some(Reply::Simple(text.into())),
        b'-' | b'!' => Some(Reply::Error(text.into())),
        b'$' | b'(' => Some(Reply::Bulk(text.into())),
        b'=' => text.get(4..).map(|text| Reply::Bulk(text.into())),
        b':' => parse_integer(text).map(Reply::Integer),
        b',' => str::from_utf8(text).ok().and_then(|text| text.parse().ok()).map(Reply::Double),
        b'#' => matches!(text, b"t" | b"f").then(|| Reply::Boolean(text == b"t")),
        b'*' => Some(Reply::Array(items)),
        b'~' => Some(Reply::Set(items)),
        b'>' => Some(Reply::Push(items)),
        b'%' => {
            let mut items = items.into_iter();
            Some(Reply::Map(std::iter::from_fn(|| items.next().zip(items.next())).collect()))
        }
        _ => text.is_empty().then_some(Reply::Null),
    };
    reply
        .map(Some)
        .ok_or_else(|| ProtocolError::new(format!("invalid '{}' value in reply", char::from(type_byte))))
}
