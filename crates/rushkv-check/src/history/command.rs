//! The syntax of the commands that histories contain.

const READ_COMMANDS: [&str; 29] = [
    "GET",
    "MGET",
    "STRLEN",
    "EXISTS",
    "TYPE",
    "PTTL",
    "HGET",
    "HMGET",
    "HGETALL",
    "HLEN",
    "SMEMBERS",
    "SISMEMBER",
    "SCARD",
    "ZSCORE",
    "ZCARD",
    "ZRANK",
    "ZCOUNT",
    "ZRANGE",
    "ZREVRANGE",
    "ZRANGEBYSCORE",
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

fn list_keys<'a>(words: &[&'a str]) -> Vec<&'a str> {
    match words {
        ["MGET" | "DEL" | "EXISTS" | "RENAME" | "RENAMENX", keys @ ..] => keys.to_vec(),
        ["MSET" | "MSETNX", pairs @ ..] => pairs.iter().copied().step_by(2).collect(),
        ["SMOVE", source, destination, _] => vec![source, destination],
        ["RKV.ONCE" | "RKV.IFVERSION", key, _, inner @ ..] => [vec![*key], list_keys(inner)].concat(),
        [_, key, ..] => vec![key],
        _ => Vec::new(),
    }
}
