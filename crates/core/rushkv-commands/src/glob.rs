//! The patterns of `KEYS` and of the `MATCH` option.

/// Returns true if `pattern` matches all of `text`. It supports `*`, `?`, `[a-c]`, `[^a]` and `\` escapes.
/// Only the last `*` is backtracked, so the time is at most the product of the two lengths.
pub fn match_glob(pattern: &[u8], text: &[u8]) -> bool {
    match_glob_until(pattern, text, || false)
}

/// Like [`match_glob`], but calls `is_cancelled` before each pass over `pattern`, and returns false once that is true.
pub fn match_glob_until(mut pattern: &[u8], mut text: &[u8], is_cancelled: impl Fn() -> bool) -> bool {
    if is_cancelled() {
        return false;
    }
    let mut backtrack: Option<(&[u8], &[u8])> = None;
    while let [byte, text_rest @ ..] = text {
        if let [b'*', pattern_rest @ ..] = pattern {
            pattern = pattern_rest;
            backtrack = Some((pattern_rest, text));
        } else if let Some(pattern_rest) = match_byte(pattern, *byte) {
            (pattern, text) = (pattern_rest, text_rest);
        } else if let Some((pattern_rest, [_, text_rest @ ..])) = backtrack
            && !is_cancelled()
        {
            (pattern, text) = (pattern_rest, text_rest);
            backtrack = Some((pattern, text));
        } else {
            return false;
        }
    }
    pattern.iter().all(|&byte| byte == b'*')
}

/// Returns the rest of `pattern` if its first token matches `byte`.
fn match_byte(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (is_match, rest) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', class @ ..] => {
            let (is_member, rest) = match_class(class, byte);
            (!is_member, rest)
        }
        [b'[', class @ ..] => match_class(class, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
    };
    is_match.then_some(rest)
}

/// Returns whether the class at the start of `pattern` contains `byte`, and the pattern after the class.
fn match_class(mut pattern: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut is_member = false;
    loop {
        let (first, last, rest) = match pattern {
            [] => return (is_member, pattern),
            [b']', rest @ ..] => return (is_member, rest),
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [first, b'-', last, rest @ ..] => (first, last, rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        is_member |= (first.min(last)..=first.max(last)).contains(&&byte);
        pattern = rest;
    }
}
