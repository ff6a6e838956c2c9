//! Finds the scripts that may call `PUBLISH`, without running them. A wrong positive costs only concurrency.

use memchr::memmem::find_iter;

/// Returns whether `source` names `PUBLISH`, other than as a part of `SPUBLISH`, or calls a command whose name it computes.
pub(super) fn may_publish(source: &[u8]) -> bool {
    let mut offsets = [b"ublish", b"UBLISH"].into_iter().flat_map(|suffix| find_iter(source, suffix));
    offsets.any(|offset| offset < 2 || !source[offset - 2].eq_ignore_ascii_case(&b's'))
        || find_iter(source, b"call").any(|offset| hides_command(&source[..offset], &source[offset + 4..]))
}

/// Returns whether the text `call`, between `before` and `after`, may run a command that is no string literal.
fn hides_command(before: &[u8], after: &[u8]) -> bool {
    if let Some(arguments) = after.trim_ascii_start().strip_prefix(b"(") {
        return !starts_with_literal(arguments.trim_ascii_start());
    }
    // The calls of an alias such as `rcall = redis.call` are checked like those of the function itself.
    let prefixes: [&[u8]; 4] = [b"redis.", b"redis.p", b"server.", b"server.p"];
    prefixes.into_iter().find_map(|prefix| before.strip_suffix(prefix)).is_some_and(|before| {
        let alias = before.trim_ascii_end().strip_suffix(b"=");
        !alias.is_some_and(|alias| alias.trim_ascii_end().ends_with(b"call"))
    })
}

/// Returns whether the first of `arguments` is a quoted name, or the function of Lua's own `pcall`.
fn starts_with_literal(arguments: &[u8]) -> bool {
    let [quote @ (b'"' | b'\''), rest @ ..] = arguments else { return arguments.starts_with(b"function") };
    let Some(length) = memchr::memchr(*quote, rest) else { return false };
    let name = &rest[..length];
    !name.eq_ignore_ascii_case(b"publish")
        && !name.contains(&b'\\')
        && matches!(rest[length + 1..].trim_ascii_start(), [b',' | b')', ..])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_scripts_with_literal_names_of_other_commands_cannot_publish() {
        for (source, expected) in [
            ("redis.call('INCR', KEYS[1]) return redis.pcall( \"spublish\" , 'a', 1)", false),
            ("local rcall = redis.call -- the caller\n return pcall(function() rcall('TIME') end)", false),
            ("return redis.call('PUBLISH', 'a', 1)", true),
            ("return redis.call('pUbLiSh', 'a', 1)", true),
            ("return redis.call(ARGV[1], 'a', 1)", true),
            ("return redis.call('pub' .. 'lish', 'a', 1)", true),
            ("local rcall = redis.call return rcall(unpack(ARGV))", true),
            ("local run = server.pcall return run(ARGV[1])", true),
        ] {
            assert_eq!(may_publish(source.as_bytes()), expected, "{source}");
        }
    }
}
