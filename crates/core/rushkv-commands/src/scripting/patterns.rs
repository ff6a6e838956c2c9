//! The cost of matching a Lua pattern.
//!
//! Lua's matcher backtracks without a limit, and no hook interrupts it. So this module first makes the same search
//! and counts its steps. Lua then produces the result, or the error for a malformed pattern.

use mlua::{Function, Lua, LuaString};

use super::budget::{BYTES_PER_INSTRUCTION, Budget};

/// The deepest recursion of the matcher. It is that of later versions of Lua, whereas 5.1 overflows the stack.
const MAX_DEPTH: usize = 200;
/// The steps that are charged at once.
const STEPS_PER_CHARGE: u64 = 1024;

/// Returns a function of a text, a pattern, a start index and the kind of search, which charges for that search.
/// It returns the index from which it has searched, which the caller must pass to Lua, and the number of matches.
pub(super) fn create_charge_function(lua: &Lua, budget: Budget) -> mlua::Result<Function> {
    lua.create_function(
        move |_, (text, pattern, start, kind): (LuaString, LuaString, Option<f64>, LuaString)| {
            let (text, pattern, kind) = (text.as_bytes(), pattern.as_bytes(), kind.as_bytes());
            // Lua 5.1 ends a pattern at a zero byte.
            let terminated_pattern = pattern.split(|&byte| byte == 0).next().unwrap_or_default();
            let has_syntax = terminated_pattern.iter().any(|byte| b"^$*+?.([%-".contains(byte));
            let start = start.map_or(1, |start| start as i64);
            let offset = (if start < 0 { start + text.len() as i64 } else { start - 1 })
                .clamp(0, text.len() as i64) as usize;
            budget.charge_instructions((pattern.len() / 4) as u64)?;
            if &*kind == b"plain" || (&*kind == b"find" && !has_syntax) {
                budget.charge_instructions(count_plain_steps(&text[offset..], &pattern))?;
                return Ok((offset + 1, None));
            }
            let mut search = Search { text: &text, budget: &budget, step_count: 0, captures: Vec::new() };
            let match_count = match terminated_pattern {
                [b'^', pattern @ ..] if &*kind != b"gmatch" => {
                    search.match_pattern(offset, pattern, 0)?.is_some().into()
                }
                pattern => search.scan_text(offset, pattern, kind.starts_with(b"g"))?,
            };
            budget.charge_instructions(search.step_count)?;
            Ok((offset + 1, Some(match_count)))
        },
    )
}

/// Returns the cost of finding `needle` in `text` by a comparison at each occurrence of its first byte.
fn count_plain_steps(text: &[u8], needle: &[u8]) -> u64 {
    let searched_text = &text[..memchr::memmem::find(text, needle).unwrap_or(text.len())];
    let comparison_count = needle.first().map_or(0, |&byte| memchr::memchr_iter(byte, searched_text).count());
    (comparison_count * (1 + needle.len() / BYTES_PER_INSTRUCTION)
        + searched_text.len() / BYTES_PER_INSTRUCTION) as u64
}

struct Search<'a> {
    text: &'a [u8],
    budget: &'a Budget,
    /// The steps that have not been charged.
    step_count: u64,
    captures: Vec<Capture>,
}

#[derive(Clone, Copy)]
enum Capture {
    Open {
        start: usize,
    },
    Closed {
        start: usize,
        end: usize,
    },
    /// `()`, to which no back-reference matches.
    Position,
}

impl Search<'_> {
    fn count_steps(&mut self, count: usize) -> mlua::Result<()> {
        self.step_count += count as u64;
        if self.step_count < STEPS_PER_CHARGE {
            return Ok(());
        }
        self.budget.charge_instructions(std::mem::take(&mut self.step_count))
    }

    /// Returns the number of matches.
    fn scan_text(&mut self, mut offset: usize, pattern: &[u8], finds_all: bool) -> mlua::Result<usize> {
        let mut match_count = 0;
        while offset <= self.text.len() && (finds_all || match_count == 0) {
            self.captures.clear();
            let end = self.match_pattern(offset, pattern, 0)?;
            match_count += usize::from(end.is_some());
            offset = end.unwrap_or(0).max(offset + 1);
        }
        Ok(match_count)
    }

    /// Returns the end of the match of `pattern` at `offset`. A malformed pattern matches nothing.
    fn match_pattern(
        &mut self,
        mut offset: usize,
        mut pattern: &[u8],
        depth: usize,
    ) -> mlua::Result<Option<usize>> {
        if depth > MAX_DEPTH {
            return Err(self.budget.refuse_script("pattern too complex"));
        }
        loop {
            self.count_steps(1)?;
            let (length, rest) = match *pattern {
                [] => return Ok(Some(offset)),
                [b'$'] => return Ok((offset == self.text.len()).then_some(offset)),
                [b'(' | b')', ..] => return self.match_capture(offset, pattern, depth + 1),
                [b'%', b'b', open, close, ref rest @ ..] => {
                    (self.measure_balanced(offset, open, close)?, rest)
                }
                [b'%', b'f', ref set @ ..] => {
                    let Some((class, rest)) = split_class(set) else { return Ok(None) };
                    let is_in_set =
                        |index: usize| matches_class(class, self.text.get(index).copied().unwrap_or(0));
                    let is_frontier = !is_in_set(offset.wrapping_sub(1)) && is_in_set(offset);
                    self.count_steps(class.len())?;
                    (is_frontier.then_some(0), rest)
                }
                [b'%', digit @ b'1'..=b'9', ref rest @ ..] => {
                    let Some(&Capture::Closed { start, end }) = self.captures.get(usize::from(digit - b'1'))
                    else {
                        return Ok(None);
                    };
                    self.count_steps((end - start) / BYTES_PER_INSTRUCTION)?;
                    (self.text[offset..].starts_with(&self.text[start..end]).then_some(end - start), rest)
                }
                _ => match split_class(pattern) {
                    None => return Ok(None),
                    Some((class, [quantifier @ (b'?' | b'*' | b'+' | b'-'), rest @ ..])) => {
                        return self.match_repetition(offset, class, *quantifier, rest, depth + 1);
                    }
                    Some((class, rest)) => (self.matches_at(offset, class)?.then_some(1), rest),
                },
            };
            let Some(length) = length else { return Ok(None) };
            (offset, pattern) = (offset + length, rest);
        }
    }

    fn matches_at(&mut self, offset: usize, class: &[u8]) -> mlua::Result<bool> {
        self.count_steps(1 + class.len() / 4)?;
        Ok(self.text.get(offset).is_some_and(|&byte| matches_class(class, byte)))
    }

    fn match_capture(&mut self, offset: usize, pattern: &[u8], depth: usize) -> mlua::Result<Option<usize>> {
        let new_capture = match pattern {
            [b'(', b')', rest @ ..] => Some((Capture::Position, rest)),
            [b'(', rest @ ..] => Some((Capture::Open { start: offset }, rest)),
            _ => None,
        };
        if let Some((capture, rest)) = new_capture {
            self.captures.push(capture);
            let end = self.match_pattern(offset, rest, depth)?;
            self.captures.pop();
            return Ok(end);
        }
        let last_open = self.captures.iter().enumerate().rev().find_map(|(index, capture)| match *capture {
            Capture::Open { start } => Some((index, start)),
            _ => None,
        });
        let Some((index, start)) = last_open else { return Ok(None) };
        self.captures[index] = Capture::Closed { start, end: offset };
        let end = self.match_pattern(offset, &pattern[1..], depth)?;
        self.captures[index] = Capture::Open { start };
        Ok(end)
    }

    fn measure_balanced(&mut self, offset: usize, open: u8, close: u8) -> mlua::Result<Option<usize>> {
        let Some(inner) = self.text[offset..].strip_prefix(&[open]) else { return Ok(None) };
        let mut open_count = 1;
        let close_index = inner.iter().position(|&byte| {
            open_count += if byte == close { -1 } else { i64::from(byte == open) };
            open_count == 0
        });
        self.count_steps(close_index.unwrap_or(inner.len()))?;
        Ok(close_index.map(|index| index + 2))
    }

    fn match_repetition(
        &mut self,
        offset: usize,
        class: &[u8],
        quantifier: u8,
        rest: &[u8],
        depth: usize,
    ) -> mlua::Result<Option<usize>> {
        let mut end = offset;
        while quantifier != b'?' || end == offset {
            if quantifier == b'-'
                && let Some(match_end) = self.match_pattern(end, rest, depth)?
            {
                return Ok(Some(match_end));
            }
            match (self.matches_at(end, class)?, quantifier) {
                (true, _) => end += 1,
                (false, b'-') => return Ok(None),
                (false, _) => break,
            }
        }
        for end in (offset + usize::from(quantifier == b'+')..=end).rev() {
            if let Some(match_end) = self.match_pattern(end, rest, depth)? {
                return Ok(Some(match_end));
            }
        }
        Ok(None)
    }
}

/// Splits `pattern` after its first character, escape or set.
fn split_class(pattern: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut length = match pattern {
        [b'%', ..] => return pattern.split_at_checked(2),
        [b'[', b'^', ..] => 2,
        [b'[', ..] => 1,
        _ => return pattern.split_at_checked(1),
    };
    loop {
        length += if *pattern.get(length)? == b'%' { 2 } else { 1 };
        if *pattern.get(length)? == b']' {
            return Some(pattern.split_at(length + 1));
        }
    }
}

fn matches_class(class: &[u8], byte: u8) -> bool {
    match *class {
        [b'.'] => true,
        [b'%', name] => matches_escape(name, byte),
        [b'[', b'^', ref set @ ..] => !matches_set(set, byte),
        [b'[', ref set @ ..] => matches_set(set, byte),
        _ => class == [byte],
    }
}

/// `set` includes its closing bracket, which Lua reads as the name of an escape if a range has consumed a `%`.
fn matches_set(mut set: &[u8], byte: u8) -> bool {
    loop {
        let is_match;
        (is_match, set) = match *set {
            [] | [_] => return false,
            [b'%', name, ref rest @ ..] => (matches_escape(name, byte), rest),
            [low, b'-', high, ref rest @ ..] if !rest.is_empty() => ((low..=high).contains(&byte), rest),
            [literal, ref rest @ ..] => (literal == byte, rest),
        };
        if is_match {
            return true;
        }
    }
}

fn matches_escape(name: u8, byte: u8) -> bool {
    let is_in_class = match name.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return name == byte,
    };
    is_in_class != name.is_ascii_uppercase()
}

#[cfg(test)]
mod tests {
    use rushkv_types::Random;

    use super::*;

    /// A search that differs from Lua's would let Lua backtrack without a charge.
    #[test]
    fn search_finds_the_same_matches_as_lua() {
        const PATTERN_PARTS: [&str; 26] = [
            "a", "b", ".", "%", "%%", "%a", "%1", "%2", "%b", "%bab", "%f", "(", ")", "()", "[", "[^",
            "[+-%", "]", "%]", "-", "*", "+", "?", "^", "$", "\0",
        ];
        const TEXT_PARTS: [&str; 9] = ["a", "a", "b", "]", "%", "-", "(", "^", "\0"];

        let (lua, budget, mut random) = (Lua::new(), Budget::default(), Random::new(1));
        budget.lock_usage().instruction_limit = u64::MAX;
        let charge_search = create_charge_function(&lua, budget).unwrap();
        let replace_matches: Function = lua.load("string.gsub").eval().unwrap();
        let mut draw_text = |parts: &[&str]| -> String {
            (0..random.draw_below(7)).map(|_| parts[random.draw_below(parts.len() as u64) as usize]).collect()
        };
        for _ in 0..300_000 {
            let (text, pattern) = (draw_text(&TEXT_PARTS), draw_text(&PATTERN_PARTS));
            if let Ok((_, expected_count)) =
                replace_matches.call::<(LuaString, usize)>((&*text, &*pattern, ""))
            {
                let (_, match_count): (usize, usize) =
                    charge_search.call((&*text, &*pattern, 1, "gsub")).unwrap();
                assert_eq!(match_count, expected_count, "matches of {pattern:?} in {text:?}");
            }
        }
    }
}
