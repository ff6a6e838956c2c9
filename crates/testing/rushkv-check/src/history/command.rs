//! The syntax of the commands that histories contain.

const SCRIPT_SOURCE: &str =
    "return{redis.pcall(unpack(ARGV,2,ARGV[1]+1)),redis.pcall(unpack(ARGV,ARGV[1]+2))}";

const READ_COMMANDS: &[&str] = &[
    "GET",
    "MGET",
    "STRLEN",
    "SUBSTR",
    "EVAL_RO",
    "EVALSHA_RO",
    "EXISTS",
    "TYPE",
    "PTTL",
    "HGET",
    "HMGET",
    "HGETALL",
    "HLEN",
    "HPTTL",
    "SMEMBERS",
    "SISMEMBER",
    "SCARD",
    "LLEN",
    "LINDEX",
    "LRANGE",
    "LPOS",
    "DUMP",
    "RANDOMKEY",
    "ZSCORE",
    "ZCARD",
    "ZRANK",
    "ZCOUNT",
    "ZRANGE",
    "ZREVRANGE",
    "ZRANGEBYSCORE",
    "XLEN",
    "XRANGE",
    "XREVRANGE",
    "XREAD",
    "XPENDING",
    "RKV.VERSION",
    "WATCH",
    "KEYS",
    "SCAN",
    "RKV.PARTITION",
    "HSCAN",
    "SSCAN",
    "ZSCAN",
    "SCANNED",
];

/// A command name and its arguments.
#[derive(Clone, Debug)]
pub(super) struct Command<'a> {
    pub words: Vec<&'a str>,
}

impl<'a> Command<'a> {
    pub fn parse_text(text: &'a str) -> Self {
        Self { words: text.split(' ').collect() }
    }

    pub fn is_write(&self) -> bool {
        !READ_COMMANDS.contains(&self.words[0])
    }

    /// Returns every key that the command reads or writes.
    pub fn list_keys(&self) -> Vec<&'a str> {
        list_keys(&self.words)
    }
}

/// Returns an `EVAL` that runs two commands, and replies with an array of their replies. It declares only the first
/// key, and its source has no space. With `uses_digest`, returns the equivalent `EVALSHA`. Two reads yield the `_RO` form.
pub(super) fn build_script_command(first: &str, second: &str, uses_digest: bool) -> String {
    let words = Command::parse_text(first).words;
    let is_write = [first, second].iter().any(|text| Command::parse_text(text).is_write());
    let suffix = if is_write { "" } else { "_RO" };
    let script = match uses_digest {
        true => format!("EVALSHA{suffix} {}", sha1_smol::Sha1::from(SCRIPT_SOURCE).digest()),
        false => format!("EVAL{suffix} {SCRIPT_SOURCE}"),
    };
    format!("{script} 1 {} {} {first} {second}", list_keys(&words)[0], words.len())
}

/// Returns the `EVAL` for an `EVALSHA` of [`build_script_command`], and `None` for any other command.
pub(super) fn replace_script_digest(text: &str) -> Option<String> {
    let (suffix, arguments) = text.strip_prefix("EVALSHA")?.split_once(' ')?;
    Some(format!("EVAL{suffix} {SCRIPT_SOURCE} {}", arguments.split_once(' ')?.1))
}

/// Returns the two commands in the `words` of a result of [`build_script_command`].
pub(super) fn split_script_calls<'a, 'w>(words: &'w [&'a str]) -> [&'w [&'a str]; 2] {
    let first_length = words.get(4).and_then(|count| count.parse().ok()).unwrap_or(0);
    words.get(5..).and_then(|calls| calls.split_at_checked(first_length)).unwrap_or_default().into()
}

pub(super) fn list_keys<'a>(words: &[&'a str]) -> Vec<&'a str> {
    match words {
        ["MGET" | "DEL" | "EXISTS" | "RENAME" | "RENAMENX", keys @ ..] => keys.to_vec(),
        ["MSET" | "MSETNX", pairs @ ..] => pairs.iter().copied().step_by(2).collect(),
        ["SMOVE" | "LMOVE" | "BLMOVE" | "RPOPLPUSH" | "BRPOPLPUSH" | "COPY", source, destination, ..] => {
            vec![source, destination]
        }
        ["BLMPOP" | "BZMPOP", _, "2", first, second, ..] | ["LMPOP", "2", first, second, ..] => {
            vec![first, second]
        }
        ["EVAL" | "EVALSHA" | "EVAL_RO" | "EVALSHA_RO", ..] => {
            split_script_calls(words).into_iter().flat_map(list_keys).collect()
        }
        ["RKV.ONCE" | "RKV.IFVERSION", key, _, inner @ ..] => [vec![*key], list_keys(inner)].concat(),
        ["XGROUP", _, key, ..] | ["XREAD" | "XREADGROUP", .., key, _] => vec![key],
        [_, key, ..] => vec![key],
        _ => Vec::new(),
    }
}
