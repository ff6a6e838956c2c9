//! Scripts: their sandbox, limits, permissions, determinism and cache. `differential` compares their results.

use rushkv_commands::{MAX_SCRIPT_INSTRUCTIONS, MAX_SCRIPT_MEMORY_BYTES};
use rushkv_resp::{Protocol, Reply, ReplyWriter, parse_reply};
use rushkv_types::Version;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::partition::{Partition, format_reply};

pub fn run_script(partition: &mut Partition, source: &str) -> String {
    format_reply(&partition.run_command(&["EVAL", source, "1", "{t}key"].map(str::as_bytes), None))
}

pub fn run_script_command(partition: &Partition, arguments: [&str; 2]) -> String {
    let (mut reply, arguments) = (Vec::new(), ["SCRIPT", arguments[0], arguments[1]].map(str::as_bytes));
    partition
        .scripts
        .execute_script_command(&arguments, &mut ReplyWriter::new(&mut reply, Protocol::Resp2))
        .unwrap();
    format_reply(&reply)
}

#[track_caller]
fn check_errors(partition: &mut Partition, sources: &[&str], expected: &str) {
    for source in sources {
        let reply = run_script(partition, &format!("redis.call('PING') {source}"));
        assert!(reply.starts_with('-') && reply.contains(expected), "{source}: {reply}, expected {expected}");
    }
}

#[test]
fn script_beyond_a_limit_has_no_effect_and_cannot_catch_that() {
    let (instructions, memory) = (MAX_SCRIPT_INSTRUCTIONS.to_string(), MAX_SCRIPT_MEMORY_BYTES.to_string());
    let mut partition = Partition::default();
    for (source, expected) in [
        (
            "while true do xpcall(function() while true do end end, function() while true do end end) end",
            &instructions,
        ),
        ("local text = '' while true do text = text .. 'x' end", &instructions),
        ("pcall(string.find, ('a'):rep(9999), '.-.-.-.-b') return 1", &instructions),
        ("string.rep('', 2 ^ 31 - 1)", &instructions),
        ("pcall(string.rep, ('x'):rep(1000), 1e6) return 1", &memory),
        ("local items = {} for index = 1, 1e9 do items[index] = {} end", &memory),
        ("local tree = {('x'):rep(1e5)} for _ = 1, 25 do tree = {tree, tree} end return tree", &memory),
        (
            "local tree = {('x'):rep(1e5)} for _ = 1, 25 do tree = {tree, tree} end pcall(cjson.encode, tree)",
            &memory,
        ),
        (
            "local text = ('x'):rep(8e6) for i = 1, 9 do redis.pcall('SET', KEYS[1] .. i, text) end",
            &"write size".into(),
        ),
    ] {
        let reply = run_script(&mut partition, &format!("redis.call('SET', KEYS[1], 1) {source}"));
        assert!(
            reply.starts_with("-ERR") && reply.contains(expected),
            "{source}: {reply}, expected {expected}"
        );
        partition.check_script(&[("EXISTS {t}key", ":0")]);
    }
    // Garbage is collected, so only the live data counts.
    assert_eq!(
        run_script(
            &mut partition,
            "for i = 1, 2000 do local text = ('x'):rep(1e3):rep(100) .. i end return 1"
        ),
        ":1"
    );
}

#[test]
fn allocation_failure_in_any_native_function_is_an_error_reply() {
    let mut partition = Partition::default();
    let body = "local items = {} for i = 1, 3000 do items[i] = 'v' .. i end
        redis.call('RPUSH', KEYS[1], unpack(items)) items = cjson.decode(cjson.encode(redis.call('LPOP', KEYS[1], 3000)))
        return #cmsgpack.unpack(cmsgpack.pack(items))";
    let mut replies = std::collections::BTreeSet::new();
    for work_limit in (50..60_000).step_by(397) {
        (partition.scripts, partition.work_limit) = (Default::default(), Some(work_limit));
        replies.insert(run_script(
            &mut partition,
            &format!("local ballast = ('x'):rep(99):rep({work_limit} / 2) {body}"),
        ));
    }
    assert_eq!(Vec::from_iter(replies), [":3000"]);
}

#[test]
fn script_reaches_nothing_outside_its_sandbox_and_leaves_nothing_behind() {
    let mut partition = Partition::default();
    let names = [
        "os",
        "io",
        "debug",
        "require",
        "loadstring",
        "load",
        "dofile",
        "getfenv",
        "setfenv",
        "newproxy",
        "coroutine",
        "collectgarbage",
        "print",
    ];
    for name in names {
        check_errors(&mut partition, &[&format!("return {name}")], "nonexistent global variable");
    }
    check_errors(
        &mut partition,
        &["_G.x = 1", "KEYS = 1", "math.pi = 3", "cjson.null = 1"],
        "readonly table",
    );
    check_errors(
        &mut partition,
        &["rawset(_G, 'x', 1)", "table.insert(string, 1)", "setmetatable(redis, {})"],
        "bad argument",
    );
    check_errors(&mut partition, &["getmetatable('').__index.rep = nil"], "attempt to index");
    check_errors(&mut partition, &["string.find(('a'):rep(1e6), ('a?'):rep(1e6))"], "pattern too complex");
    assert!(run_script(&mut partition, "\x1bLuaQ").contains("Error compiling script"));
    assert!(
        run_script(&mut partition, "local cycle = {} cycle[1] = cycle return cycle").ends_with("stack limit")
    );
    let source = "local function recurse() return ('a'):gsub('a', recurse) end return recurse()";
    assert!(run_script(&mut partition, source).contains("stack overflow"));
}

#[test]
fn calls_obey_the_slot_the_key_prefixes_and_the_read_only_forms() {
    let mut partition = Partition::default();
    check_errors(
        &mut partition,
        &["redis.call('GET', 'other')", "redis.call('RENAME', KEYS[1], 'other')"],
        "outside the hash slot",
    );
    let sources = [
        "redis.call('FLUSHALL')",
        "redis.call('EVAL', '', 0)",
        "redis.call('RKV.ONCE', KEYS[1], 1, 'EVAL', '', 0)",
    ];
    check_errors(&mut partition, &sources, "not allowed from script");
    partition.key_prefixes = vec!["{t}key".into()];
    check_errors(&mut partition, &["redis.call('GET', '{t}secret')"], "NOPERM");
    assert_eq!(run_script(&mut partition, "return redis.call('INCR', KEYS[1] .. 2)"), ":1");
    assert!(partition.run_line("EVAL redis.call('GET','{t}key') 0").contains("outside the hash slot"));
    assert!(partition.run_line("EVAL_RO redis.call('DEL',KEYS[1]) 1 {t}key").contains("read-only scripts"));
}

#[test]
fn results_depend_only_on_the_request_and_its_environment() {
    let source = "local first = {} return {math.random(1e9), tostring(first), tostring(type), tostring(first), redis.call('TIME')}";
    let run_with_seed = |seed, earlier_source| {
        let mut partition = Partition::default();
        run_script(&mut partition, earlier_source);
        partition.seed = seed;
        run_script(&mut partition, source)
    };
    assert_eq!(run_with_seed(1, "return"), run_with_seed(1, "math.randomseed(9) tostring({})"));
    assert_ne!(run_with_seed(1, "return"), run_with_seed(2, "return"));
    assert!(run_script(&mut Partition::default(), "error(_G)").contains(" userdata script: "));
    let sources =
        ["for _ in pairs({a = 1, [{}] = 1}) do end", "next({[type] = 1})", "cmsgpack.pack({[{}] = 1})"];
    check_errors(&mut Partition::default(), &sources, "with a key of type");
}

#[test]
fn script_is_one_write_and_loads_many_keys_in_few_rounds() {
    let mut partition = Partition::default();
    partition.is_cold = true;
    let source = "for index = 1, 2000 do redis.call('SET', KEYS[1] .. index, index, 'PX', 10) end return 1";
    assert_eq!(run_script(&mut partition, source), ":1");
    assert!(
        partition.version == Version(1) && partition.round_count <= 4,
        "{} rounds",
        partition.round_count
    );
    partition.now += 10;
    assert_eq!(run_script(&mut partition, "return redis.call('APPEND', KEYS[1] .. 1000, 'x')"), ":1");
}

#[test]
fn retry_of_evalsha_is_answered_without_the_script_and_noscript_is_not_recorded() {
    let (mut partition, source) = (Partition::default(), "return redis.call('INCR', KEYS[1])");
    let digest = run_script_command(&Partition::default(), ["LOAD", source]).split_off("$40 ".len());
    let line = format!("RKV.ONCE n id EVALSHA {} 1 n", digest.to_uppercase());
    assert!(partition.run_line(&line).starts_with("-NOSCRIPT"));
    run_script_command(&partition, ["LOAD", source]);
    partition.check_script(&[(&line, ":1")]);
    run_script_command(&partition, ["FLUSH", "SYNC"]);
    assert_eq!(run_script_command(&partition, ["EXISTS", &digest]), "*1 :0");
    partition.check_script(&[(&line, ":1"), ("GET n", "$1 1")]);
}

#[test]
fn generated_scripts_evict_each_other_before_a_loaded_one() {
    let mut partition = Partition::default();
    let loaded_digest = run_script_command(&partition, ["LOAD", "return 1"]).split_off("$40 ".len());
    let create_source = |index| format!("return redis.sha1hex(ARGV[1]) --{index}{}", " ".repeat(100_000));
    let first_source = create_source(0);
    let reply = partition.run_command(&["EVAL", &first_source, "0", &first_source].map(str::as_bytes), None);
    let first_digest = format_reply(&reply).split_off("$40 ".len());
    assert_eq!(run_script_command(&partition, ["EXISTS", &first_digest]), "*1 :1");
    (1..200).for_each(|index| drop(run_script(&mut partition, &create_source(index))));
    assert_eq!(run_script_command(&partition, ["EXISTS", &first_digest]), "*1 :0");
    partition.check_script(&[(&format!("EVALSHA {loaded_digest} 0"), ":1")]);
}

#[test]
fn once_repeats_the_reply_of_a_script_in_either_protocol() {
    let source = "redis.setresp(tonumber(ARGV[1])) return {1, 'a\\r\\n_', true, false, {double = 0.1}, {double = 1 / 0},
        {map = {a = {set = {b = true}}}}, {ok = 'fine'}, {err = 'BAD'}, {}, type, {big_number = '123'},
        {verbatim_string = {format = 'md', string = 'a\\nb'}}}";
    for version in ["2", "3"] {
        let mut partition = Partition::default();
        for protocol in [Protocol::Resp2, Protocol::Resp3, Protocol::Resp2] {
            partition.protocol = protocol;
            let arguments = ["RKV.ONCE", "k", "id", "EVAL", source, "1", "k", version].map(str::as_bytes);
            let expected = format_reply(&partition.run_command(&arguments[3..], None));
            assert!(expected.starts_with("*13 "), "{expected}");
            assert_eq!(format_reply(&partition.run_command(&arguments, None)), expected);
        }
    }
}

#[test]
fn long_error_and_status_of_a_script_can_be_parsed() {
    let source = "return {redis.error_reply('BAD ' .. ('x'):rep(70000)), {ok = ('x'):rep(70000)}}";
    let reply = Partition::default().run_command(&["EVAL", source, "0"].map(str::as_bytes), None);
    let text = "x".repeat(70_000);
    let items =
        vec![Reply::Error(format!("BAD {text}").into_bytes().into()), Reply::Simple(text.as_bytes().into())];
    assert!(parse_reply(&reply).unwrap() == Some((Reply::Array(items), reply.len())));
}

#[test]
fn once_takes_eval_and_evalsha_of_one_script_for_the_same_command() {
    let (mut partition, source) = (Partition::default(), "return(redis.call('INCR',KEYS[1]))");
    let digest = run_script_command(&partition, ["LOAD", source]).split_off("$40 ".len());
    let error = "-ERR request id 'a' was used for a different command";
    partition.check_script(&[
        (&format!("RKV.ONCE n a EVAL {source} 1 n"), ":1"),
        (&format!("RKV.ONCE n a EVALSHA {} 1 n", digest.to_uppercase()), ":1"),
        (&format!("RKV.ONCE n b RKV.IFVERSION n 1 EVALSHA {digest} 1 n"), ":2"),
        (&format!("RKV.ONCE n b rkv.ifversion n 1 EVAL {source} 1 n"), ":2"),
        (&format!("RKV.ONCE n a EVALSHA {digest} 1 n extra"), error),
        (&format!("RKV.ONCE n a EVALSHA_RO {digest} 1 n"), error),
        (&format!("RKV.ONCE n a EVAL {source}; 1 n"), error),
        (&format!("RKV.ONCE n a RKV.IFVERSION n 0 EVAL {source} 1 n"), error),
    ]);
}

#[test]
fn once_repeats_the_reply_of_a_script_only_to_a_caller_with_the_same_key_prefixes() {
    let (mut partition, source) = (Partition::default(), "return(redis.call('GET','{t}secret'))");
    let digest = run_script_command(&partition, ["LOAD", source]).split_off("$40 ".len());
    partition.run_line("SET {t}secret 7");
    for (id, owner_prefixes) in [("a", &[][..]), ("b", &["{t}key", "{t}secret"])] {
        let lines = [format!("EVAL {source}"), format!("EVALSHA {digest}")]
            .map(|script| format!("RKV.ONCE {{t}}key {id} {script} 1 {{t}}key"));
        for line in lines {
            partition.key_prefixes = owner_prefixes.iter().map(|&prefix| prefix.into()).collect();
            partition.check_script(&[(&line, "$1 7")]);
            partition.key_prefixes.reverse();
            partition.check_script(&[(&line, "$1 7")]);
            partition.key_prefixes = vec!["{t}key".into()];
            assert!(partition.run_line(&line).ends_with("outside the user's key prefixes"));
        }
    }
}

#[test]
fn once_repeats_a_script_record_whose_digest_covers_the_plain_arguments() {
    assert_short_digest_is_accepted(&["eval", "return(1)", "1", "k"]);
}

#[test]
fn once_repeats_a_record_of_an_earlier_release_for_a_command_with_another_key() {
    assert_short_digest_is_accepted(&["incr", "{k}other"]);
}

fn assert_short_digest_is_accepted(parts: &[&str]) {
    let digest = parts.iter().fold(0, |digest, part| xxh3_64_with_seed(part.as_bytes(), digest));
    let value = [&[0][..], &digest.to_le_bytes(), b"\x04:7\r\n"].concat();
    let mut partition = crate::once_records::create_partition_from_record(&value);
    let line = format!("RKV.ONCE k id {} {}", parts[0].to_uppercase(), parts[1..].join(" "));
    partition.check_script(&[(&line, ":7")]);
}
