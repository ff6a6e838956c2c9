//! Parsing of arguments, with Valkey's rules and error texts.

use std::collections::BTreeMap;

use rushkv_resp::parse_integer;
use smallvec::SmallVec;

use crate::error::{NOT_A_FLOAT, NOT_AN_INTEGER, Result, SYNTAX_ERROR, fail_with};

/// An option name in lower case, for use in a `match`. An argument that is too long to be one becomes empty.
pub(crate) struct Keyword {
    bytes: [u8; 16],
    length: usize,
}

impl Keyword {
    #[inline]
    pub(crate) fn new(argument: &[u8]) -> Self {
        let mut bytes = [0; 16];
        let length = if argument.len() <= bytes.len() { argument.len() } else { 0 };
        bytes.iter_mut().zip(argument).for_each(|(lower, byte)| *lower = byte.to_ascii_lowercase());
        Self { bytes, length }
    }

    #[inline]
    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

#[inline]
pub(crate) fn parse_i64(argument: &[u8]) -> Result<i64> {
    Ok(parse_integer(argument).ok_or(NOT_AN_INTEGER)?)
}

/// Parses an integer that is at least `minimum`. Anything else fails with `message`.
pub(crate) fn parse_count(argument: &[u8], minimum: u64, message: &'static str) -> Result<u64> {
    match parse_integer(argument).and_then(|count| u64::try_from(count).ok()) {
        Some(count) if count >= minimum => Ok(count),
        _ => fail_with(message),
    }
}

/// Parses the count of a pop command.
pub(crate) fn parse_pop_count(argument: &[u8]) -> Result<u64> {
    parse_count(argument, 0, "ERR value is out of range, must be positive")
}

/// The arguments of `LMPOP`, `ZMPOP` or their blocking forms.
pub(crate) struct MultiPop<'a, E> {
    pub(crate) keys: &'a [&'a [u8]],
    pub(crate) end: E,
    pub(crate) count: u64,
}

impl<'a, E> MultiPop<'a, E> {
    /// Parses `numkeys key... end [COUNT count]`.
    pub(crate) fn parse_arguments(
        arguments: &'a [&'a [u8]],
        parse_end: fn(&[u8]) -> Result<E>,
    ) -> Result<Self> {
        let key_count = parse_count(arguments[0], 1, "ERR numkeys should be greater than 0")?;
        let Some((keys, [end, options @ ..])) = arguments[1..].split_at_checked(key_count as usize) else {
            return fail_with(SYNTAX_ERROR);
        };
        let end = parse_end(end)?;
        let count = match options {
            [] => 1,
            [option, count, rest @ ..] if option.eq_ignore_ascii_case(b"count") => {
                let count = parse_count(count, 1, "ERR count should be greater than 0")?;
                rest.is_empty().then_some(count).ok_or(SYNTAX_ERROR)?
            }
            _ => return fail_with(SYNTAX_ERROR),
        };
        Ok(Self { keys, end, count })
    }
}

/// Parses a double that is not NaN. A value out of range becomes infinite or zero.
#[inline]
pub(crate) fn parse_saturating_double(text: &[u8]) -> Option<f64> {
    if let Some(integer) = parse_integer(text) {
        return Some(integer as f64);
    }
    let text = str::from_utf8(text).ok()?;
    text.parse().ok().filter(|value: &f64| !value.is_nan())
}

/// Parses a double that is not NaN, and that neither overflows nor underflows to zero.
#[inline]
pub(crate) fn parse_double(text: &[u8]) -> Option<f64> {
    parse_saturating_double(text).filter(|&value| {
        let mut significand = text.iter().take_while(|byte| !matches!(byte, b'e' | b'E'));
        (value.is_finite() && value != 0.0) || !significand.any(|byte| matches!(byte, b'1'..=b'9'))
    })
}

#[inline]
pub(crate) fn parse_score(argument: &[u8]) -> Result<f64> {
    Ok(parse_double(argument).ok_or(NOT_A_FLOAT)?)
}

/// A map keyed by arguments, with which a command recognizes a repeated key or member. A few entries need no
/// allocation, and many do not take quadratic time.
pub(crate) struct ArgumentMap<'a, V = ()> {
    first_entries: SmallVec<[(&'a [u8], V); 8]>,
    other_entries: BTreeMap<&'a [u8], V>,
}

impl<'a, V: Copy> ArgumentMap<'a, V> {
    #[inline]
    pub(crate) fn new() -> Self {
        Self { first_entries: SmallVec::new(), other_entries: BTreeMap::new() }
    }

    #[inline]
    pub(crate) fn get_value(&self, argument: &[u8]) -> Option<V> {
        let first_value = self.first_entries.iter().find(|entry| entry.0 == argument).map(|entry| &entry.1);
        first_value.or_else(|| self.other_entries.get(argument)).copied()
    }

    /// Sets the value of `argument`, and returns true if it had none.
    #[inline]
    pub(crate) fn insert_value(&mut self, argument: &'a [u8], value: V) -> bool {
        if let Some(entry) = self.first_entries.iter_mut().find(|entry| entry.0 == argument) {
            entry.1 = value;
            false
        } else if self.first_entries.len() < self.first_entries.inline_size() {
            self.first_entries.push((argument, value));
            true
        } else {
            self.other_entries.insert(argument, value).is_none()
        }
    }
}
