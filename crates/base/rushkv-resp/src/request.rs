//! Framing, splitting and encoding of requests.
//!
//! Framing and splitting are separate steps, so that a server can keep a request that has to wait as one
//! byte string and split it again when it runs.

use std::borrow::Cow;

use smallvec::SmallVec;

use crate::inline::split_words;
use crate::limits::{LimitError, MAX_INLINE_BYTES, MAX_REQUEST_BYTES, check_limit};
use crate::number::parse_integer;
use crate::writer::{Protocol, ReplyWriter};

/// The longest line that can hold a length: a type byte, 20 characters and the line break.
const MAX_LENGTH_LINE_BYTES: usize = 23;

/// The largest declared length that is skipped with a limit error. A larger one is a protocol error.
const MAX_DECLARED_LENGTH: i64 = i32::MAX as i64;

/// The command name and the arguments of a request. Up to 16 need no allocation.
pub type Arguments<'a> = SmallVec<[&'a [u8]; 16]>;

/// Input after which the stream cannot be framed. The connection must be closed.
/// It displays as an error reply, without the `ERR` prefix.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("Protocol error: {0}")]
pub struct ProtocolError(pub Cow<'static, str>);

impl ProtocolError {
    /// Creates an error with the given reason.
    #[cold]
    pub fn new(reason: impl Into<Cow<'static, str>>) -> Self {
        Self(reason.into())
    }
}

/// What is at the start of the input. The caller drops `length` bytes before it calls the parser again.
#[derive(Debug, PartialEq, Eq)]
pub enum ParsedRequest<'a> {
    /// More input is needed. The next call must receive the same bytes, and more.
    Incomplete,
    /// One request with at least one argument.
    Request {
        /// The number of input bytes consumed.
        length: usize,
        /// The request as an array of bulk strings, for [`split_arguments`]. It is owned only if the
        /// input was an inline command.
        frame: Cow<'a, [u8]>,
    },
    /// Bytes that need no reply: an empty request, or a part of an oversized one.
    Skipped {
        /// The number of input bytes consumed.
        length: usize,
    },
    /// The end of an oversized request. It needs an error reply, and the connection remains usable.
    Oversized {
        /// The number of input bytes consumed.
        length: usize,
        /// The size of the whole request, and the limit.
        error: LimitError,
    },
}

/// The incremental request framer of one connection. An oversized request is skipped as it arrives, so the
/// caller never buffers more than the size limit.
#[derive(Debug)]
pub struct RequestParser {
    max_request_bytes: usize,
    /// The input index up to which the current request is accounted for. It is beyond the input while a
    /// bulk string is arriving.
    offset: usize,
    /// The number of bulk strings whose length lines have not been read, once the array header has been.
    remaining_count: Option<usize>,
    /// The number of bytes of the current request that were reported as skipped.
    skipped_bytes: usize,
}

impl Default for RequestParser {
    fn default() -> Self {
        Self::new(MAX_REQUEST_BYTES)
    }
}

impl RequestParser {
    /// Creates a parser that refuses requests of more than `max_request_bytes`.
    pub fn new(max_request_bytes: usize) -> Self {
        Self { max_request_bytes, offset: 0, remaining_count: None, skipped_bytes: 0 }
    }

    /// Changes the size limit, for example after authentication. Call it between requests.
    pub fn set_max_request_bytes(&mut self, max_request_bytes: usize) {
        self.max_request_bytes = max_request_bytes;
    }

    /// After [`ParsedRequest::Incomplete`], returns the size that the request is known to have at least, within the limit.
    pub fn get_expected_bytes(&self) -> usize {
        if self.skipped_bytes > 0 { 0 } else { self.offset.min(self.max_request_bytes) }
    }

    /// Returns whether the parser holds no state of a request, so that another one may frame the next.
    pub fn is_at_request_start(&self) -> bool {
        (self.remaining_count, self.offset, self.skipped_bytes) == (None, 0, 0)
    }

    /// Makes the next call return the array of `length` bytes that the last one has framed, without reading it again.
    pub fn repeat_request(&mut self, length: usize) {
        (self.remaining_count, self.offset) = (Some(0), length);
    }

    /// Frames the request at the start of `input`, which holds the bytes not yet consumed.
    #[inline]
    pub fn parse_request<'a>(&mut self, input: &'a [u8]) -> Result<ParsedRequest<'a>, ProtocolError> {
        let (mut offset, mut remaining_count) = match (self.remaining_count, input.first()) {
            (_, None) => return Ok(ParsedRequest::Incomplete),
            (Some(remaining_count), _) => (self.offset, remaining_count),
            (None, Some(b'*')) => match read_length_line(input, "invalid multibulk length")? {
                None => return Ok(ParsedRequest::Incomplete),
                Some((..=0, length)) => return Ok(ParsedRequest::Skipped { length }),
                Some((count, length)) => (length, count as usize),
            },
            (None, Some(_)) => return self.parse_inline(input),
        };
        while offset <= input.len() {
            // `offset` follows a length line or a bulk string, unless an oversized request is being skipped.
            if self.skipped_bytes + offset <= self.max_request_bytes && &input[offset - 2..offset] != b"\r\n"
            {
                return Err(ProtocolError::new("invalid CRLF in request"));
            }
            if remaining_count == 0 || offset == input.len() {
                break;
            }
            if input[offset] != b'$' {
                return Err(ProtocolError::new(format!("expected '$', got '{}'", char::from(input[offset]))));
            }
            match read_length_line(&input[offset..], "invalid bulk length")? {
                None => break,
                Some((..0, _)) => return Err(ProtocolError::new("invalid bulk length")),
                Some((bulk_bytes, line_bytes)) => offset += line_bytes + bulk_bytes as usize + 2,
            }
            remaining_count -= 1;
        }
        let size_check = check_limit("request", self.skipped_bytes + offset, self.max_request_bytes);
        if remaining_count == 0 && offset <= input.len() {
            *self = Self::new(self.max_request_bytes);
            return Ok(match size_check {
                Ok(()) => ParsedRequest::Request { length: offset, frame: Cow::Borrowed(&input[..offset]) },
                Err(error) => ParsedRequest::Oversized { length: offset, error },
            });
        }
        let length = if size_check.is_err() { offset.min(input.len()) } else { 0 };
        self.remaining_count = Some(remaining_count);
        self.offset = offset - length;
        self.skipped_bytes += length;
        Ok(if length > 0 { ParsedRequest::Skipped { length } } else { ParsedRequest::Incomplete })
    }

    #[cold]
    fn parse_inline<'a>(&mut self, input: &[u8]) -> Result<ParsedRequest<'a>, ProtocolError> {
        let line_end = memchr::memchr(b'\n', &input[self.offset..]).map(|index| self.offset + index);
        let limit_bytes = MAX_INLINE_BYTES.min(self.max_request_bytes);
        if line_end.unwrap_or(input.len()) > limit_bytes {
            return Err(ProtocolError::new(format!(
                "too big inline request: the limit is {limit_bytes} bytes"
            )));
        }
        let Some(line_end) = line_end else {
            self.offset = input.len();
            return Ok(ParsedRequest::Incomplete);
        };
        self.offset = 0;
        let words =
            split_words(&input[..line_end]).ok_or(ProtocolError::new("unbalanced quotes in request"))?;
        if words.is_empty() {
            return Ok(ParsedRequest::Skipped { length: line_end + 1 });
        }
        let mut frame = Vec::new();
        encode_request(&mut frame, &words);
        Ok(ParsedRequest::Request { length: line_end + 1, frame: Cow::Owned(frame) })
    }
}

/// Reads the line at the start of `input`: a type byte and an integer. Returns the integer and the size of
/// the line, or `None` if the line is incomplete.
#[inline(always)]
pub(crate) fn read_length_line(
    input: &[u8],
    reason: &'static str,
) -> Result<Option<(i64, usize)>, ProtocolError> {
    let get_value = |digit: u8| i64::from(digit & 0xf);
    match *input {
        [_, ones @ b'0'..=b'9', b'\r', b'\n', ..] => Ok(Some((get_value(ones), 4))),
        [_, tens @ b'1'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n', ..] => {
            Ok(Some((get_value(tens) * 10 + get_value(ones), 5)))
        }
        _ => read_long_length_line(input, reason),
    }
}

fn read_long_length_line(input: &[u8], reason: &'static str) -> Result<Option<(i64, usize)>, ProtocolError> {
    match input.iter().take(MAX_LENGTH_LINE_BYTES).position(|&byte| byte == b'\n') {
        None if input.len() < MAX_LENGTH_LINE_BYTES => Ok(None),
        line_end => line_end
            .and_then(|index| Some((parse_integer(input.get(1..index)?.strip_suffix(b"\r")?)?, index + 1)))
            .filter(|(value, _)| *value <= MAX_DECLARED_LENGTH)
            .map(Some)
            .ok_or_else(|| ProtocolError::new(reason)),
    }
}

/// Returns the arguments of a `frame` made by [`RequestParser`] or [`encode_request`].
///
/// # Panics
///
/// Panics if `frame` is anything else.
#[inline]
pub fn split_arguments(frame: &[u8]) -> Arguments<'_> {
    let mut arguments = Arguments::new();
    append_arguments(&mut arguments, frame);
    arguments
}

/// Like [`split_arguments`], but saves the move of the result.
#[inline(always)]
pub fn append_arguments<'a>(arguments: &mut Arguments<'a>, frame: &'a [u8]) {
    let read_length = |input: &[u8]| match read_length_line(input, "") {
        Ok(Some((value, line_bytes))) => (value as usize, line_bytes),
        _ => panic!("the frame was not validated by RequestParser"),
    };
    let (count, mut offset) = read_length(frame);
    if count > arguments.inline_size() {
        if arguments.is_empty() { arguments.reserve_exact(count) } else { arguments.reserve(count) }
    }
    for _ in 0..count {
        let (bulk_bytes, line_bytes) = read_length(&frame[offset..]);
        arguments.push(&frame[offset + line_bytes..][..bulk_bytes]);
        offset += line_bytes + bulk_bytes + 2;
    }
}

/// Returns the first two elements of the array at the start of `input`, which are the name and the first key of most commands,
/// and the size of the array. It validates nothing, and returns `None` for anything incomplete or unusual.
#[inline]
pub fn peek_request(input: &[u8]) -> Option<([&[u8]; 2], usize)> {
    let read_length = |offset: usize| {
        let (value, line_bytes) =
            read_length_line(input.get(offset..).filter(|rest| !rest.is_empty())?, "").ok()??;
        Some((u32::try_from(value).ok()? as usize, offset + line_bytes))
    };
    let (count, mut offset) = read_length(0)?;
    let mut elements: [&[u8]; 2] = [&[]; 2];
    for index in 0..count {
        let (bulk_bytes, start) = read_length(offset)?;
        if let Some(element) = elements.get_mut(index) {
            *element = input.get(start..start + bulk_bytes)?;
        }
        offset = start + bulk_bytes + 2;
    }
    (offset <= input.len()).then_some((elements, offset))
}

/// Returns whether the concatenated arrays in `frames` declare more than `max_count` elements. It reads no more than those, and
/// stops at anything malformed.
#[inline]
pub fn exceeds_argument_count(mut frames: &[u8], max_count: usize) -> bool {
    const MIN_ELEMENT_BYTES: usize = b"$0\r\n\r\n".len();
    let mut argument_count = 0;
    if frames.len() <= max_count * MIN_ELEMENT_BYTES {
        return false;
    }
    while let Ok(Some((count @ 1.., _))) = read_length_line(frames, "") {
        argument_count += count as usize;
        if argument_count > max_count {
            return true;
        }
        let Some((_, length)) = peek_request(frames) else { break };
        frames = &frames[length..];
    }
    false
}

/// Appends a request to `output`. The first of `arguments` is the command name.
#[inline]
pub fn encode_request(output: &mut Vec<u8>, arguments: &[impl AsRef<[u8]>]) {
    let mut writer = ReplyWriter::new(output, Protocol::Resp2);
    writer.write_array_header(arguments.len());
    for argument in arguments {
        writer.write_bulk(argument);
    }
}
