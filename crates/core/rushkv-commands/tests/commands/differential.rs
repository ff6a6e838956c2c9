//! Sends the same random commands to this crate and to a real Valkey, and compares the replies.
//!
//! `VALKEY_SERVER` names the server binary; the default is `valkey-server` in `PATH`. `DIFFERENTIAL_SEEDS` sets
//! the number of seeds.

mod dump;
mod notifications;

use std::io::{ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use rushkv_commands::resolve_command;
use rushkv_resp::{Protocol, Reply, ReplyFramer, encode_request, parse_reply};
use rushkv_types::Random;

use crate::generator::generate_command;
use crate::partition::{Partition, format_reply, split_words};
use crate::random_key::collect_choices;
use crate::refusals::{INVALID_STATEMENTS, UNSUPPORTED_STATEMENTS, build_source};
use crate::scripts::run_script_command;

const REQUESTS_PER_SEED: usize = 2000;

struct ServerProcess(Child);

impl Drop for ServerProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).expect("stopping Valkey");
    }
}

struct Valkey {
    stream: UnixStream,
    _process: ServerProcess,
    _directory: tempfile::TempDir,
}

impl Valkey {
    /// Returns `None` if `VALKEY_SERVER` is unset and the binary is not in `PATH`.
    fn start_server() -> Option<Self> {
        let directory = tempfile::tempdir().unwrap();
        let socket_path = directory.path().join("socket");
        let configured_binary = std::env::var_os("VALKEY_SERVER");
        let spawn_result = Command::new(configured_binary.clone().unwrap_or("valkey-server".into()))
            .args(["--port", "0", "--save", "", "--unixsocket"])
            .arg(&socket_path)
            .current_dir(directory.path())
            .stdout(Stdio::null())
            .spawn();
        let process = match spawn_result {
            Err(error) if error.kind() == ErrorKind::NotFound && configured_binary.is_none() => return None,
            result => ServerProcess(result.expect("starting VALKEY_SERVER")),
        };
        let stream = (0..3000).find_map(|_| {
            std::thread::sleep(Duration::from_millis(10));
            UnixStream::connect(&socket_path).ok()
        });
        Some(Self {
            stream: stream.expect("Valkey did not listen within 30 s"),
            _process: process,
            _directory: directory,
        })
    }

    fn run_command(&mut self, arguments: &[&[u8]]) -> Vec<u8> {
        let mut request = Vec::new();
        encode_request(&mut request, arguments);
        self.stream.write_all(&request).unwrap();
        let (mut reply, mut framer, mut chunk) = (Vec::new(), ReplyFramer::default(), [0; 4096]);
        while framer.find_reply_length(&reply).unwrap().is_none() {
            let length = self.stream.read(&mut chunk).unwrap();
            assert!(length > 0, "Valkey closed the connection");
            reply.extend_from_slice(&chunk[..length]);
        }
        reply
    }
}

fn decode_reply(bytes: &[u8]) -> Reply<'_> {
    let (reply, length) = parse_reply(bytes).unwrap().expect("the reply is incomplete");
    assert_eq!(length, bytes.len(), "bytes follow the reply");
    reply
}

/// Returns the encodings of the items of an aggregate, after its header line.
fn split_aggregate(reply: &[u8]) -> (&[u8], Vec<&[u8]>) {
    let (header, mut rest) = reply.split_at(reply.iter().position(|&byte| byte == b'\n').unwrap() + 1);
    let items =
        std::iter::from_fn(|| rest.split_off(..ReplyFramer::default().find_reply_length(rest).unwrap()?));
    (header, items.collect())
}

/// Returns a form of `reply` that omits what is unspecified: the order of members, and random choices.
fn normalize_reply(arguments: &[&[u8]], reply: &[u8]) -> String {
    let is_aggregate = b"*~%".contains(&reply[0]);
    let sort_groups = |reply: &[u8], group_size: usize| {
        let (header, items) = split_aggregate(reply);
        let mut groups: Vec<_> = items.chunks(group_size).map(<[_]>::concat).collect();
        groups.sort();
        [header, &groups.concat()].concat().escape_ascii().to_string()
    };
    match arguments[0] {
        b"HGETALL" if is_aggregate => sort_groups(reply, 2),
        b"HKEYS" | b"HVALS" | b"SMEMBERS" | b"SUNION" | b"SINTER" | b"SDIFF" if is_aggregate => {
            sort_groups(reply, 1)
        }
        b"HSCAN" | b"SSCAN" | b"ZSCAN" if is_aggregate => {
            let has_values =
                arguments[0] != b"SSCAN" && !arguments.iter().any(|word| word.starts_with(b"NO"));
            let (_, items) = split_aggregate(reply);
            let page = if arguments[0] == b"ZSCAN" && has_values {
                normalize_scores(items[1])
            } else {
                items[1].to_vec()
            };
            format_reply(items[0]) + &sort_groups(&page, if has_values { 2 } else { 1 })
        }
        b"HRANDFIELD" | b"SRANDMEMBER" | b"ZRANDMEMBER" if is_aggregate => {
            let (header, items) = split_aggregate(reply);
            format_reply(header) + &items.iter().map(|item| char::from(item[0])).collect::<String>()
        }
        b"HRANDFIELD" | b"SRANDMEMBER" | b"ZRANDMEMBER" if matches!(decode_reply(reply), Reply::Bulk(_)) => {
            "member".into()
        }
        b"XINFO" | b"XPENDING" if is_aggregate => describe_stream_reply(&decode_reply(reply)),
        _ => reply.escape_ascii().to_string(),
    }
}

/// Describes a reply of `XINFO` or `XPENDING` without its times, and without the size of Valkey's radix tree.
fn describe_stream_reply(reply: &Reply<'_>) -> String {
    let items: Vec<_> = match reply {
        Reply::Array(items) => items.iter().collect(),
        Reply::Map(pairs) => pairs.iter().flat_map(|(key, value)| [key, value]).collect(),
        _ => return format!("{reply:?}"),
    };
    let is_pending_entry = matches!(items[..], [Reply::Bulk(_), .., Reply::Integer(_), Reply::Integer(_)]);
    let describe_item = |index: usize| match (items[index.saturating_sub(1)].as_bytes(), items[index]) {
        (Some(b"radix-tree-keys" | b"radix-tree-nodes" | b"seen-time" | b"idle"), Reply::Integer(_)) => {
            "number".into()
        }
        (Some(b"active-time" | b"inactive"), Reply::Integer(0..)) => "time".into(),
        _ if is_pending_entry && index + 2 == items.len() => "time".into(),
        (_, item) => describe_stream_reply(item),
    };
    format!(
        "{:?} {:?}",
        std::mem::discriminant(reply),
        (0..items.len()).map(describe_item).collect::<Vec<_>>()
    )
}

/// Rewrites the scores in a page of `ZSCAN`, which Valkey prints with 17 digits for some encodings.
fn normalize_scores(page: &[u8]) -> Vec<u8> {
    let (header, items) = split_aggregate(page);
    let mut normalized = header.to_vec();
    for pair in items.chunks(2) {
        let score: f64 = str::from_utf8(decode_reply(pair[1]).as_bytes().unwrap()).unwrap().parse().unwrap();
        normalized.extend_from_slice(pair[0]);
        normalized.extend_from_slice(format!("+{:e}\r\n", score + 0.0).as_bytes());
    }
    normalized
}

/// Compares replies byte for byte where they are specified.
fn are_replies_equivalent(arguments: &[&[u8]], actual: &[u8], expected: &[u8]) -> bool {
    let tolerance = match arguments[0] {
        b"TTL" | b"EXPIRETIME" | b"HTTL" | b"HEXPIRETIME" => 60,
        b"PTTL" | b"PEXPIRETIME" | b"HPTTL" | b"HPEXPIRETIME" => 60_000,
        _ => 0,
    };
    match (decode_reply(actual), decode_reply(expected)) {
        (Reply::Integer(actual @ 0..), Reply::Integer(expected @ 0..)) => {
            actual.abs_diff(expected) <= tolerance
        }
        (Reply::Array(_), Reply::Array(_)) if tolerance > 0 => {
            let ((actual_header, actual), (expected_header, expected)) =
                (split_aggregate(actual), split_aggregate(expected));
            actual_header == expected_header
                && actual
                    .iter()
                    .zip(expected)
                    .all(|(actual, expected)| are_replies_equivalent(arguments, actual, expected))
        }
        _ if normalize_reply(arguments, actual) == normalize_reply(arguments, expected) => true,
        _ => {
            matches!(arguments[0], [b'Z', ..] | [b'B', b'Z', ..])
                && are_scores_equivalent(&format_reply(actual), &format_reply(expected))
        }
    }
}

/// Allows two texts of the same double. Valkey's algorithm, Grisu2, does not always find the shortest or
/// nearest digits, and whether Valkey keeps the sign of a zero depends on its encoding of the sorted set.
fn are_scores_equivalent(actual: &str, expected: &str) -> bool {
    let is_content = |word: &&str| !word.starts_with('$') || *word == "$-1";
    let [actual, expected] =
        [actual, expected].map(|reply| reply.split(' ').filter(is_content).collect::<Vec<_>>());
    let parse_score = |word: &str| word.trim_start_matches(',').parse::<f64>().ok();
    actual.len() == expected.len()
        && actual.iter().zip(expected).all(|(&actual, expected)| {
            let is_ambiguous =
                |score| score == 0.0 || expected.bytes().filter(u8::is_ascii_digit).count() >= 16;
            actual == expected
                || (actual.starts_with(',') == expected.starts_with(',')
                    && parse_score(expected)
                        .is_some_and(|score| is_ambiguous(score) && parse_score(actual) == Some(score)))
        })
}

struct Comparison<'a> {
    valkey: &'a mut Valkey,
    partition: Partition,
}

impl Comparison<'_> {
    fn compare_command(&mut self, arguments: &[&[u8]]) -> Result<(), String> {
        // Inside a transaction, Valkey does not block either.
        if resolve_command(arguments).is_ok_and(|command| command.get_blocking_condition().is_some()) {
            return self.compare_transaction(&[arguments.to_vec()]);
        }
        let actual = self.partition.run_command(arguments, None);
        if arguments[0] == b"SPOP" && actual[0] != b'-' {
            return self.mirror_pop(arguments, &actual);
        }
        check_reply(arguments, &actual, &self.valkey.run_command(arguments))
    }

    /// Removes the members that `SPOP` chose from Valkey, and checks that they existed and were enough.
    fn mirror_pop(&mut self, arguments: &[&[u8]], actual: &[u8]) -> Result<(), String> {
        let count_items =
            |reply: &Reply<'_>| reply.as_array().map_or(usize::from(*reply != Reply::Null), <[_]>::len);
        let sample = self.valkey.run_command(&[&[&b"SRANDMEMBER"[..]], &arguments[1..]].concat());
        let reply = decode_reply(actual);
        assert_eq!(count_items(&reply), count_items(&decode_reply(&sample)));
        for member in
            reply.as_array().unwrap_or(std::slice::from_ref(&reply)).iter().filter_map(Reply::as_bytes)
        {
            let removal = [b"SREM", arguments[1], member];
            check_reply(&removal, b":1\r\n", &self.valkey.run_command(&removal))?;
        }
        Ok(())
    }

    fn compare_transaction(&mut self, commands: &[Vec<&[u8]>]) -> Result<(), String> {
        let actual = self.partition.run_transaction(commands, &[]);
        self.valkey.run_command(&[b"MULTI"]);
        for arguments in commands {
            check_reply(arguments, b"+QUEUED\r\n", &self.valkey.run_command(arguments))?;
        }
        let expected = self.valkey.run_command(&[b"EXEC"]);
        let ((actual_header, actual), (expected_header, expected)) =
            (split_aggregate(&actual), split_aggregate(&expected));
        assert_eq!((actual_header, actual.len()), (expected_header, expected.len()));
        (0..commands.len())
            .try_for_each(|index| check_reply(&commands[index], actual[index], expected[index]))
    }

    /// Runs a command with one key from a script, and compares the replies that the script returns.
    fn compare_script(&mut self, arguments: &[&[u8]], random: &mut Random) -> Result<(), String> {
        let keys = resolve_command(arguments).map(|command| command.get_keys()).unwrap_or_default();
        // Valkey refuses `PFCOUNT` in a read-only script, because it updates its cached count.
        if keys.len() != 1 || matches!(arguments[0], b"SPOP" | b"PFCOUNT") {
            return Ok(());
        }
        let source = "return redis.pcall(unpack(ARGV))";
        let digest = sha1_smol::Sha1::from(source).digest().to_string();
        let cache_commands = [["LOAD", source], ["EXISTS", &digest], ["FLUSH", "SYNC"]];
        if let Some(&[name, operand]) = cache_commands.get(random.draw_below(12) as usize) {
            let expected = self.valkey.run_command(&["SCRIPT", name, operand].map(str::as_bytes));
            assert_eq!(run_script_command(&self.partition, [name, operand]), format_reply(&expected));
        }
        let forms = [["EVAL", source], ["EVALSHA", &digest], ["EVAL_RO", source], ["EVALSHA_RO", &digest]];
        let [name, script] = forms[random.draw_below(4) as usize].map(str::as_bytes);
        let prefix: [&[u8]; 4] = [name, script, b"1", keys[0]];
        let script = [&prefix, arguments].concat();
        let (actual, expected) =
            (self.partition.run_command(&script, None), self.valkey.run_command(&script));
        // The integer becomes the double 2^63, whose conversion Valkey leaves to the processor.
        if actual == format!(":{}\r\n", i64::MAX).as_bytes() {
            Ok(())
        } else {
            check_reply(arguments, &actual, &expected)
        }
    }

    fn compare_random_request(&mut self, random: &mut Random) -> Result<(), String> {
        self.partition.now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        self.partition.seed = random.draw_u64();
        self.partition.is_cold = random.draw_chance(1, 4);
        if random.draw_chance(1, 10) {
            return self.compare_script(&generate_command(random), random);
        }
        if !random.draw_chance(1, 30) {
            return self.compare_command(&generate_command(random));
        }
        let mut commands: Vec<_> = (0..random.draw_below(60)).map(|_| generate_command(random)).collect();
        commands.retain(|arguments| arguments[0] != b"SPOP" && resolve_command(arguments).is_ok());
        self.compare_transaction(&commands)
    }
}

fn check_reply(arguments: &[&[u8]], actual: &[u8], expected: &[u8]) -> Result<(), String> {
    if are_replies_equivalent(arguments, actual, expected) {
        return Ok(());
    }
    let command = arguments.join(&b' ');
    Err(format!(
        "{}\n  actual: {}\n  Valkey: {}",
        command.escape_ascii(),
        format_reply(actual),
        format_reply(expected)
    ))
}

#[test]
fn valkey_executes_exactly_the_statements_that_refuse_a_script() {
    let Some(mut valkey) = Valkey::start_server() else {
        return eprintln!("skipped: valkey-server is not in PATH, and VALKEY_SERVER is not set");
    };
    for (statements, is_error_expected) in [(UNSUPPORTED_STATEMENTS, false), (INVALID_STATEMENTS, true)] {
        for statement in statements {
            valkey.run_command(&[b"FLUSHALL"]);
            let reply =
                valkey.run_command(&["EVAL", &build_source(statement), "1", "{t}key"].map(str::as_bytes));
            assert_eq!(reply[0] == b'-', is_error_expected, "{statement}: {}", format_reply(&reply));
        }
    }
}

/// Runs each line of `scripts.lua` in both protocol versions, twice, so that it also meets its own writes.
#[test]
fn scripts_match_valkey() {
    let Some(mut valkey) = Valkey::start_server() else {
        return eprintln!("skipped: valkey-server is not in PATH, and VALKEY_SERVER is not set");
    };
    // Valkey 8 names the script by its SHA-1 at the end of an error, and Valkey 9 does not.
    let remove_digest = |reply: &[u8]| match format_reply(reply).split_once(" script: ") {
        Some((message, location)) => format!("{message} on {}", location.rsplit("on ").next().unwrap()),
        None => reply.escape_ascii().to_string(),
    };
    let mut differences = Vec::new();
    for (protocol, handshake) in [(Protocol::Resp2, "HELLO 2"), (Protocol::Resp3, "HELLO 3")] {
        valkey.run_command(&split_words(handshake));
        for line in
            include_str!("scripts.lua").lines().filter(|line| !line.is_empty() && !line.starts_with("--"))
        {
            valkey.run_command(&[b"FLUSHALL"]);
            let (mut partition, source) = (Partition::default(), line.replace("<newline>", "\n"));
            (partition.protocol, partition.is_cold) = (protocol, true);
            let arguments = ["EVAL", &source, "2", "{t}a", "{t}b", "5", "text"].map(str::as_bytes);
            for _ in 0..2 {
                let [actual, expected] =
                    [partition.run_command(&arguments, None), valkey.run_command(&arguments)]
                        .map(|reply| remove_digest(&reply));
                if actual != expected {
                    differences.push(format!("{line}\n  actual: {actual}\n  Valkey: {expected}"));
                }
            }
        }
    }
    differences.dedup();
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn randomkey_reaches_the_same_keys_as_in_valkey() {
    let Some(mut valkey) = Valkey::start_server() else {
        return eprintln!("skipped: valkey-server is not in PATH, and VALKEY_SERVER is not set");
    };
    let mut names = Vec::new();
    for index in 0..4 {
        let draw_key = |_| decode_reply(&valkey.run_command(&[b"RANDOMKEY"])).as_bytes().map(<[u8]>::to_vec);
        assert_eq!(collect_choices(&names), (0..500).map(draw_key).collect());
        names.push(format!("{{tag}}{index}"));
        valkey.run_command(&[b"SET", names[index].as_bytes(), b"value"]);
    }
}

/// Each side also counts the string of the other, through both encodings.
#[test]
fn hyperloglog_counts_match_valkey() {
    let Some(mut valkey) = Valkey::start_server() else {
        return eprintln!("skipped: valkey-server is not in PATH, and VALKEY_SERVER is not set");
    };
    let mut comparison = Comparison { valkey: &mut valkey, partition: Partition::default() };
    for round in 0..17 {
        let elements: Vec<_> =
            (1 << round..2 << round).map(|index| format!("user:{index}:{}", "x".repeat(index % 9))).collect();
        let arguments: Vec<_> = ["PFADD", "u"]
            .into_iter()
            .chain(elements.iter().map(String::as_str))
            .map(str::as_bytes)
            .collect();
        comparison.compare_command(&arguments).unwrap();
        let read = split_words("GET u");
        for reply in [comparison.partition.run_command(&read, None), comparison.valkey.run_command(&read)] {
            comparison.compare_command(&[b"SET", b"copy", decode_reply(&reply).as_bytes().unwrap()]).unwrap();
            for line in ["PFCOUNT u", "PFCOUNT copy", "PFCOUNT u copy", "PFADD copy user:1:x"] {
                comparison.compare_command(&split_words(line)).unwrap();
            }
        }
    }
}

#[test]
fn random_commands_match_valkey() {
    let Some(mut valkey) = Valkey::start_server() else {
        return eprintln!("skipped: valkey-server is not in PATH, and VALKEY_SERVER is not set");
    };
    let seed_count = std::env::var("DIFFERENTIAL_SEEDS").map_or(20, |text| text.parse().unwrap());
    let mut differences = Vec::new();
    for seed in 0..seed_count {
        let (protocol, handshake) =
            [(Protocol::Resp2, "HELLO 2"), (Protocol::Resp3, "HELLO 3")][seed as usize % 2];
        valkey.run_command(&split_words(handshake));
        valkey.run_command(&[b"FLUSHALL"]);
        valkey.run_command(&[b"SCRIPT", b"FLUSH"]);
        let mut comparison = Comparison { valkey: &mut valkey, partition: Partition::default() };
        comparison.partition.protocol = protocol;
        let mut random = Random::new(seed);
        if let Err(difference) =
            (0..REQUESTS_PER_SEED).try_for_each(|_| comparison.compare_random_request(&mut random))
        {
            differences.push(format!("seed {seed}: {difference}"));
        }
    }
    assert!(differences.is_empty(), "{} seeds differ:\n{}", differences.len(), differences.join("\n"));
}
