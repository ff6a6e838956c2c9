//! Every command with extreme arguments, directly and in a script, on cached and on uncached keys. No request may
//! panic, and a read must not depend on the cache. `RUSHKV_STORE_SEEDS` sets the number of seeds.

#[path = "../../../rushkv-commands/tests/commands/generator.rs"]
mod generator;

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::{PANIC_ERROR, ScriptAccess, ScriptEngine, get_commands, resolve_command};
use rushkv_resp::limits::MAX_KEY_BYTES;
use rushkv_types::Random;

use super::harness::Harness;
use super::scenarios::restart_cold;
use crate::{MemoryEngine, StoreSettings};

const COMMANDS_PER_SEED: usize = 1500;
const SCRIPT: &[u8] = b"return redis.pcall(unpack(ARGV))";
const KEYS: &str = "s1 s2 s3 h1 h2 t1 t2 t3 z1 z2 z3 l1 l2 l3 x1 x2 names mixed";
/// The commands for which the generator has no template. `$payload` is the reply of the last `DUMP`.
const FURTHER_COMMANDS: &str = "DUMP z1, DUMP l1, RESTORE mixed 0 $payload REPLACE IDLETIME 1, MEMORY USAGE z1 SAMPLES 1, \
    RKV.ADVANCE z1, RKV.RETURN l1 9007199254740993 LPUSH l1 a, RKV.RETURN z1 9007199254740993 ZADD z1 NX 1 a, \
    RKV.POP l1 WITHRECEIPT BLPOP l1 0, RKV.CONFIRM l1 1, RKV.ABANDON l1 1, RKV.RELEASE l1 1 LPUSH l1 a, \
    RKV.VERSION z1, RKV.VERSION mixed WATCH, RKV.IFVERSION mixed 0 LRANGE l1 0 1, RKV.ONCE z1 1 ZPOPMIN z1 1, \
    DUMP x1, RKV.XAWAIT GROUP g1 c1 STREAMS x1 >, RKV.XLASTID x1 g1, RKV.XRESTORE x1 g1 GROUP 1 1, RKV.XRESTORE x1 1 FIELDS a 1, \
    RKV.XRESTORE x1 g1 CONSUMER c1 1 1, RKV.XRESTORE x1 g1 PENDING c1 1 1 1, XADD x1 MAXLEN ~ 1 LIMIT 1 * a 1, \
    RKV.INSLOT z1 RUN EVAL return(ARGV) 0, RKV.INSLOT_RO z1 RUN EVAL_RO return(ARGV) 0, DUMP h1, \
    RKV.AWAIT l1 1, EVAL return(ARGV) 1 z1 1, EVAL_RO return(KEYS) 1 z1, EVALSHA 1 1 z1, EVALSHA_RO 1 1 z1, TIME, \
    RKV.PUBLISH z1 a 1 b 1, SELECT 0, COMMAND GETKEYS ZUNION 1 z1, COMMAND INFO get, UNWATCH";
const EXTREME_WORDS: &str = "0 -1 1 127 128 129 299 300 301 -300 -301 65536 2147483647 2147483648 -2147483648 \
    -2147483649 4294967295 4294967296 9007199254740993 4611686018427387903 4611686018427387904 -4611686018427387903 \
    -4611686018427387904 9223372036854775 9223372036854775806 9223372036854775807 -9223372036854775807 \
    -9223372036854775808 18446744073709551615 18446744073709551616 1.7976931348623157e308 -1.7976931348623157e308 \
    5e-324 1e4932 1e-4950 1e99999999999999999999 0x1p16383 inf -inf (inf (-inf nan -0 (1e308 - + ( [ * \0 ";
/// The reads whose reply depends on the seed, or on the cache's bound of deletion versions.
const VARYING_READS: [&str; 4] = ["srandmember", "hrandfield", "zrandmember", "rkv.version"];

struct Test {
    harness: Harness,
    scripts: ScriptEngine,
    random: Random,
    payload: Vec<u8>,
}

impl Test {
    fn new(seed: u64) -> Self {
        let mut harness = Harness::new(StoreSettings::default(), seed);
        harness.run_turn();
        Self { harness, scripts: ScriptEngine::default(), random: Random::new(seed), payload: Vec::new() }
    }

    fn choose_word(&mut self, words: &str, separator: &str) -> Vec<u8> {
        let words: Vec<_> = words.split(separator).collect();
        words[self.random.draw_below(words.len() as u64) as usize].into()
    }

    fn draw_extreme_argument(&mut self) -> Vec<u8> {
        match self.random.draw_below(8) {
            0 => self.choose_word(KEYS, " "),
            1 | 2 => {
                let lengths = [MAX_KEY_BYTES, MAX_KEY_BYTES + 1, 270_000, 270_000];
                let filler = self
                    .choose_word("m 0 9 * \0 \x7f", " ")
                    .repeat(lengths[self.random.draw_below(4) as usize]);
                [self.choose_word("  [ ( 0. -", " "), filler].concat()
            }
            3 => self.choose_word("9223372036854775807 -9223372036854775807 -9223372036854775808", " "),
            _ => self.choose_word(EXTREME_WORDS, " "),
        }
    }

    fn draw_valid_command(&mut self) -> Vec<Vec<u8>> {
        match self.random.draw_chance(1, 10) {
            true => {
                self.choose_word(FURTHER_COMMANDS, ", ").split(|&byte| byte == b' ').map(Vec::from).collect()
            }
            false => generator::generate_command(&mut self.random).into_iter().map(Vec::from).collect(),
        }
    }

    fn draw_command(&mut self) -> Vec<Vec<u8>> {
        let mut arguments = self.draw_valid_command();
        // The first key mostly stays, so that the command finds a collection.
        let first_index = if self.random.draw_chance(1, 10) { 1 } else { 2 };
        let replacement_odds = self.random.draw_between(1, 3);
        for argument in arguments.iter_mut().skip(first_index) {
            let is_keyword = argument.first().is_some_and(u8::is_ascii_uppercase);
            if self.random.draw_chance(1, if is_keyword { 20 } else { replacement_odds }) {
                let is_bound = matches!(argument[..], [b'[' | b'(', ..] | [b'-' | b'+']);
                let prefix = if is_bound { self.choose_word("[ (", " ") } else { Vec::new() };
                *argument = [prefix, self.draw_extreme_argument()].concat();
            }
        }
        self.expand_arguments(arguments)
    }

    /// Replaces `$payload`, and puts all keys into one slot.
    fn expand_arguments(&self, mut arguments: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        for argument in &mut arguments {
            if argument == b"$payload" {
                argument.clone_from(&self.payload);
            } else if KEYS.split(' ').any(|key| key.as_bytes() == argument) {
                argument.splice(..0, *b"{t}");
            }
        }
        arguments
    }

    /// Stores collections that are too large to be loaded whole.
    fn fill_keys(&mut self) {
        let repeat_members =
            |format_member: fn(u32) -> String| (0..300).map(format_member).collect::<String>();
        for key in KEYS.split(' ') {
            let (name, operands) = match key.as_bytes()[0] {
                b'h' => ("HSET", repeat_members(|index| format!(" {index} {index}"))),
                b't' => ("SADD", repeat_members(|index| format!(" {index}"))),
                b'z' => ("ZADD", repeat_members(|index| format!(" {index} {index}"))),
                b'n' => (
                    "ZADD",
                    repeat_members(|index| format!(" 7 {}{index}", ["a", "m", "z"][index as usize % 3])),
                ),
                b'l' => ("RPUSH", repeat_members(|index| format!(" {index}"))),
                b'x' => ("XGROUP CREATE", " g1 0 MKSTREAM".into()),
                _ => ("SET", " 1".into()),
            };
            self.harness.run_command(&format!("DEL {{t}}{key}"));
            self.harness.run_command(&format!("{name} {{t}}{key}{operands}"));
        }
        for index in 1..=200 {
            self.harness.run_command(&format!("XADD {{t}}x1 {index} a 1"));
        }
        self.harness.run_command("XREADGROUP GROUP g1 c1 COUNT 150 STREAMS {t}x1 >");
        self.harness.run_command("HEXPIRE {t}h1 3600 FIELDS 3 1 2 3");
    }

    fn run_arguments(&mut self, arguments: &[&[u8]], description: &str) -> Vec<u8> {
        let scripts = ScriptAccess { engine: &self.scripts, key_prefixes: &[] };
        let (reply, _) = self.harness.submit_arguments(arguments, Some(scripts), 10);
        assert!(reply != format!("-{PANIC_ERROR}\r\n").as_bytes(), "{description} has panicked");
        self.harness.commit_version(self.harness.get_last_version());
        self.harness.run_turn();
        reply
    }

    /// Runs a random command, and returns its name if it is valid.
    fn run_random_command(&mut self, seed: u64) -> Option<&'static str> {
        let arguments = self.draw_command();
        let mut arguments: Vec<_> = arguments.iter().map(Vec::as_slice).collect();
        let spec = resolve_command(&arguments).ok()?.spec;
        if self.random.draw_chance(1, 3) {
            arguments
                .splice(..0, [if spec.is_write() { &b"EVAL"[..] } else { b"EVAL_RO" }, SCRIPT, b"1", b"{t}"]);
        }
        let prefixes = arguments.iter().map(|argument| {
            format!(" {}({})", argument[..argument.len().min(40)].escape_ascii(), argument.len())
        });
        let description = format!("seed {seed}:{}", prefixes.collect::<String>());
        println!("{description}");
        let is_comparable = spec.is_repeatable_read() && !VARYING_READS.contains(&spec.name);
        let earlier_reply = is_comparable.then(|| self.run_arguments(&arguments, &description));
        if is_comparable || self.random.draw_chance(1, 2) {
            restart_cold(&mut self.harness);
        }
        let reply = self.run_arguments(&arguments, &description);
        assert!(earlier_reply.is_none_or(|expected| expected == reply), "{description} depends on the cache");
        if let (b"DUMP", [b'$', ..]) = (arguments[0], &reply[..]) {
            self.payload =
                rushkv_resp::parse_reply(&reply).unwrap().unwrap().0.as_bytes().unwrap_or_default().into();
        }
        Some(spec.name)
    }
}

#[test]
fn no_argument_makes_a_command_panic() {
    let seed_count = std::env::var("RUSHKV_STORE_SEEDS").map_or(12, |count| count.parse().unwrap());
    let mut names = BTreeSet::new();
    for seed in 0..seed_count {
        let mut test = Test::new(seed);
        for index in 0..COMMANDS_PER_SEED {
            if index % 50 == 0 {
                test.fill_keys();
            }
            names.extend(test.run_random_command(seed));
        }
    }
    let commands = get_commands().iter().filter(|spec| spec.is_executable());
    let missing_commands: Vec<_> = commands.filter(|spec| !names.contains(spec.name)).collect();
    assert!(missing_commands.is_empty(), "no request had the commands {missing_commands:?}");
}

/// Random replacements rarely leave the other arguments valid, so this replaces each argument of each form of a command alone.
#[test]
fn no_single_long_argument_on_uncached_keys_makes_a_command_panic() {
    const MAX_FORMS_PER_LENGTH: usize = 3;

    let mut test = Test::new(0);
    test.fill_keys();
    restart_cold(&mut test.harness);
    let (engine, log) = (test.harness.engine.clone(), test.harness.log.clone());
    let mut forms = BTreeMap::<_, Vec<_>>::new();
    for _ in 0..50_000 {
        let mut arguments = test.draw_valid_command();
        // Only the first stream and its first group have pending entries.
        for argument in
            arguments.iter_mut().filter(|argument| matches!(argument[..], [b'x' | b'g', b'2'..=b'9']))
        {
            argument[1] = b'1';
        }
        let commands = forms.entry((arguments[0].clone(), arguments.len())).or_default();
        commands.extend((commands.len() < MAX_FORMS_PER_LENGTH).then(|| test.expand_arguments(arguments)));
    }
    let pending_entries = "XPENDING {t}x1 g1 - + 10 c1".split(' ').map(Vec::from).collect();
    for command in forms.into_values().flatten().chain([pending_entries]) {
        for index in 1..command.len() {
            let long_argument = [&command[index][..], &[b'0'; 270_000]].concat();
            let mut arguments: Vec<_> = command.iter().map(Vec::as_slice).collect();
            arguments[index] = &long_argument;
            if resolve_command(&arguments).is_ok() {
                let description = format!("argument {index} of {}", command.join(&b' ').escape_ascii());
                println!("{description}");
                test.harness = Harness::open_stored(&engine, log.clone());
                test.run_arguments(&arguments, &description);
            }
        }
    }
}

impl Harness {
    /// Returns a harness with an empty cache, whose `engine` has applied `log`.
    fn open_stored(engine: &MemoryEngine, log: Vec<Vec<u8>>) -> Self {
        let mut harness = Self { engine: engine.clone(), log, ..Self::new(StoreSettings::default(), 0) };
        let version = harness.get_last_version();
        (harness.committed_version, harness.applied_version, harness.persisted_version) =
            (version, version, version);
        harness.promote_again();
        harness.run_turn();
        harness
    }
}
