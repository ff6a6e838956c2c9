//! The texts that Lua CJSON decodes although they are no valid JSON.
//!
//! The parser reads only the *structure* of such a text, in which each string and number is a placeholder.

use mlua::{Error, Lua, Value};
use serde::de::IgnoredAny;
use serde_bytes::ByteBuf;

use super::libraries::MAX_REDIS_NESTING_DEPTH;

const DELIMITERS: &[u8] = b"[]{},:\" \t\r\n";

/// Returns the structure of `text`, if Lua CJSON decodes it.
pub(super) fn extract_structure(text: &[u8]) -> Option<Vec<u8>> {
    // It takes an early zero byte for UTF-16, and a later one for the end.
    let mut rest = match memchr::memchr(0, text) {
        Some(..2) => return None,
        end => &text[..end.unwrap_or(text.len())],
    };
    let (mut structure, mut depth) = (Vec::new(), 0usize);
    while let Some(&first_byte) = rest.first() {
        let token = rest.split_off(..measure_token(rest)).expect("the token is a prefix");
        match first_byte {
            b'[' | b'{' if depth == MAX_REDIS_NESTING_DEPTH => return None,
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth = depth.saturating_sub(1),
            _ => {}
        }
        structure.extend_from_slice(match first_byte {
            b'"' if is_lenient_string(token) => b"\"\"",
            b'"' => return None,
            _ if is_lenient_number(token) => b"0",
            _ => token,
        });
    }
    serde_json::from_slice::<IgnoredAny>(&structure).is_ok().then_some(structure)
}

/// Returns the next string or number in `rest`, the unread part of a text that has a structure.
pub(super) fn read_scalar(lua: &Lua, rest: &mut &[u8]) -> mlua::Result<Value> {
    loop {
        let token = rest.split_off(..measure_token(rest)).expect("the token is a prefix");
        if token[0] == b'"' {
            let bytes: ByteBuf = serde_json::from_slice(token).map_err(Error::runtime)?;
            return lua.create_string(bytes).map(Value::String);
        }
        if is_lenient_number(token) {
            let number = lua.coerce_number(Value::String(lua.create_string(token)?))?;
            return number.map(Value::Number).ok_or_else(|| Error::runtime("invalid JSON: invalid number"));
        }
    }
}

/// Returns the length of the string, delimiter or word at the start of `text`, which is not empty.
fn measure_token(text: &[u8]) -> usize {
    if text[0] != b'"' {
        return text.iter().position(|byte| DELIMITERS.contains(byte)).unwrap_or(text.len()).max(1);
    }
    let mut index = 1;
    while index < text.len() && text[index] != b'"' {
        index += if text[index] == b'\\' { 2 } else { 1 };
    }
    text.len().min(index + 1)
}

/// A string may hold control characters and invalid UTF-8.
fn is_lenient_string(token: &[u8]) -> bool {
    let printable: Vec<_> = token.iter().map(|byte| *byte.clamp(&b' ', &b'~')).collect();
    serde_json::from_slice::<String>(&printable).is_ok()
}

/// A number is what `strtod` reads, unless it starts with a point.
fn is_lenient_number(token: &[u8]) -> bool {
    match token {
        [b'.', ..] => false,
        [b'+' | b'-', b'0', b'x' | b'X', digits @ ..] | [b'0', b'x' | b'X', digits @ ..] => {
            !digits.is_empty()
                && digits.iter().all(|byte| byte.is_ascii_hexdigit() || b".pP+-".contains(byte))
        }
        _ => str::from_utf8(token).is_ok_and(|number| number.parse::<f64>().is_ok()),
    }
}
