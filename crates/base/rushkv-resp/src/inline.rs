//! Inline commands: one line of words, with the quoting rules of `valkey-cli`.

/// The error, without its `ERR` prefix, after which a connection that has sent an HTTP request is closed.
pub const HTTP_ERROR: &str = "Protocol error: HTTP is not supported";

/// Returns whether `arguments` are a line of an HTTP header. A web page can make a browser send commands in the body.
pub fn is_http_line(arguments: &[&[u8]]) -> bool {
    arguments
        .first()
        .is_some_and(|word| word.eq_ignore_ascii_case(b"post") || word.eq_ignore_ascii_case(b"host:"))
}

/// Splits `line` into words. Returns `None` if a quote is not closed, or is not followed by white space.
pub(crate) fn split_words(line: &[u8]) -> Option<Vec<Vec<u8>>> {
    let mut words = Vec::new();
    let mut rest = line.trim_ascii_start();
    while !rest.is_empty() {
        let is_word_end = |byte: &u8| byte.is_ascii_whitespace() || matches!(byte, b'"' | b'\'');
        let (unquoted, tail) = rest.split_at(rest.iter().position(is_word_end).unwrap_or(rest.len()));
        let mut word = unquoted.to_vec();
        rest = match tail {
            [quote @ (b'"' | b'\''), quoted @ ..] => read_quoted(*quote, quoted, &mut word)?,
            _ => tail,
        };
        if rest.first().is_some_and(|byte| !byte.is_ascii_whitespace()) {
            return None;
        }
        words.push(word);
        rest = rest.trim_ascii_start();
    }
    Some(words)
}

/// Appends the text before the closing `quote` to `word`, and returns the text after it.
fn read_quoted<'a>(quote: u8, mut rest: &'a [u8], word: &mut Vec<u8>) -> Option<&'a [u8]> {
    let decode_digit = |digit: u8| char::from(digit).to_digit(16).map(|value| value as u8);
    loop {
        let (byte, length) = match (quote, rest) {
            (b'"', &[b'\\', b'x', high, low, ..]) if high.is_ascii_hexdigit() && low.is_ascii_hexdigit() => {
                (decode_digit(high)? << 4 | decode_digit(low)?, 4)
            }
            (b'"', [b'\\', b'n', ..]) => (b'\n', 2),
            (b'"', [b'\\', b'r', ..]) => (b'\r', 2),
            (b'"', [b'\\', b't', ..]) => (b'\t', 2),
            (b'"', [b'\\', b'b', ..]) => (8, 2),
            (b'"', [b'\\', b'a', ..]) => (7, 2),
            (b'"', &[b'\\', escaped, ..]) | (b'\'', &[b'\\', escaped @ b'\'', ..]) => (escaped, 2),
            (_, [byte, tail @ ..]) if *byte == quote => return Some(tail),
            (_, &[byte, ..]) => (byte, 1),
            (_, []) => return None,
        };
        word.push(byte);
        rest = &rest[length..];
    }
}
