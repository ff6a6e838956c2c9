//! The subset of RESP that the generators write and the checkers read.

/// One element of a RESP2 or RESP3 reply. The elements of an aggregate follow its `Array` token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Token<'a> {
    Null,
    Status(&'a [u8]),
    Error(&'a [u8]),
    Integer(i64),
    /// A bulk string, or the text of a RESP3 double.
    Bulk(&'a [u8]),
    /// An array, a set or a map. A map counts two elements per entry.
    Array(usize),
}

/// Removes one token from the front of `input`. Returns `None` if it is truncated or malformed.
#[inline]
pub(crate) fn read_token<'a>(input: &mut &'a [u8]) -> Option<Token<'a>> {
    let (&kind, rest) = input.split_first()?;
    let (line, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'\r')?);
    *input = rest.strip_prefix(b"\r\n")?;
    let parse_integer = || std::str::from_utf8(line).ok()?.parse::<i64>().ok();
    let parse_length = || usize::try_from(parse_integer()?).ok();
    Some(match kind {
        b'$' | b'*' if line == b"-1" => Token::Null,
        b'$' => {
            let (bytes, rest) = input.split_at_checked(parse_length()?)?;
            *input = rest.strip_prefix(b"\r\n")?;
            Token::Bulk(bytes)
        }
        b'*' | b'~' => Token::Array(parse_length()?),
        b'%' => Token::Array(parse_length()?.checked_mul(2)?),
        b'+' => Token::Status(line),
        b'-' => Token::Error(line),
        b':' => Token::Integer(parse_integer()?),
        b',' => Token::Bulk(line),
        b'_' => Token::Null,
        _ => return None,
    })
}

/// Appends the length line of an array (`*`) or a bulk string (`$`).
#[inline]
pub(crate) fn write_header(output: &mut Vec<u8>, kind: u8, length: usize) {
    if length < 10 {
        output.extend_from_slice(&[kind, b'0' + length as u8, b'\r', b'\n']);
    } else {
        output.push(kind);
        output.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
        output.extend_from_slice(b"\r\n");
    }
}

/// Appends the concatenation of `parts` as one bulk string.
#[inline]
pub(crate) fn write_bulk(output: &mut Vec<u8>, parts: &[&[u8]]) {
    write_header(output, b'$', parts.iter().map(|part| part.len()).sum());
    for part in parts {
        output.extend_from_slice(part);
    }
    output.extend_from_slice(b"\r\n");
}

/// Appends the decimal form of `number` as a bulk string.
#[inline]
pub(crate) fn write_number(output: &mut Vec<u8>, number: u64) {
    write_bulk(output, &[itoa::Buffer::new().format(number).as_bytes()]);
}
