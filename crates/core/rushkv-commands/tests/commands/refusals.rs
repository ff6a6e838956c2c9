//! A transaction or script that meets a limit or gap which Redis lacks has no effect. Other errors keep earlier writes.

use rushkv_commands::{execute_queued_command, resolve_command};
use rushkv_rdb::PayloadWriter;
use rushkv_resp::Protocol;

use crate::partition::{Partition, format_reply, split_words};
use crate::scripts::run_script;

const PRELUDE: &str =
    "local function nest_tables(depth) local root = {} for _ = 2, depth do root = {root} end return root end
    redis.call('LPOP', KEYS[1])";

/// Statements that Valkey executes. `differential` checks that.
pub const UNSUPPORTED_STATEMENTS: &[&str] = &[
    "redis.call('SET', '{t}a', ('v'):rep(1000):rep(9000))",
    "redis.pcall('RPUSH', '{t}a', ('v'):rep(1000):rep(9000))",
    "redis.call('SADD', '{t}a', ('m'):rep(65537))",
    "redis.call('GET', '{t}' .. ('k'):rep(65537))",
    "pcall(redis.call, 'SETRANGE', '{t}a', 9000000, 'v')",
    "redis.call('SETRANGE', '{t}a', 8388607, 'v') redis.call('APPEND', '{t}a', 'v')",
    "redis.call('GEOADD', '{t}a', 1, 2, 'm')",
    "xpcall(function() redis.call('pubsub', 'numpat') end, type)",
    "redis.call('SCAN', 0)",
    "redis.call('SET', 'other', 1)",
    "redis.call('MEMORY', 'STATS')",
    "redis.call('COMMAND', 'GETKEYS', 'GEOPOS', 'k')",
    "redis.call('COMMAND', 'GETKEYS', 'GET', ('k'):rep(65537))",
    "redis.call('COMMAND', 'GETKEYSANDFLAGS', 'GET', 'k')",
    "redis.call('COMMAND', 'LIST', 'FILTERBY', 'PATTERN', 'get')",
    "redis.set_repl(redis.REPL_NONE)",
    "redis.acl_check_cmd('SCAN', 0)",
    "struct.pack('b', 1)",
    "pcall(function() return loadstring end)",
    "pcall(string.dump, function() end)",
    "pcall(cjson.new().decode_invalid_numbers, false)",
    "cjson.new().encode_max_depth(1001)",
    "table.foreach({[{}] = 1}, type)",
    "pairs(redis)",
    "next(cjson)",
    "rawget(_G, 'absent')",
    "pairs({[{}] = 1})",
    "cmsgpack.pack({[{}] = 1})",
    "return {map = {[{}] = 1}}",
    "return nest_tables(31)",
    "cjson.encode(nest_tables(129))",
    "cjson.encode(nest_tables(1000))",
    "cjson.decode(('['):rep(1000) .. (']'):rep(1000))",
    r"cmsgpack.unpack(('\145'):rep(200) .. '\1')",
    "string.find(('a'):rep(300), ('a?'):rep(300))",
    "string.rep(('x'):rep(1000), 70000)",
];

/// Statements that fail in Valkey too.
pub const INVALID_STATEMENTS: &[&str] = &[
    "redis.call('NOSUCHCOMMAND')",
    "redis.call('MULTI')",
    "redis.call('SET', '{t}a', 1, 'NOSUCHOPTION')",
    "redis.call('MEMORY', 'NOSUCHSUBCOMMAND')",
    "redis.call('COMMAND', 'GETKEYS', 'NOSUCHCOMMAND', 'k')",
    "redis.call('SETRANGE', '{t}a', 536870912, 'v')",
    "redis.set_repl(9)",
    "return undefined",
    "cjson.undefined()",
    "local has_function = redis.acl_check_cmd error('text')",
    "unpack({}, 1, 8000)",
    "cjson.encode(nest_tables(1001))",
    "local cycle = {} cycle[1] = cycle cjson.encode(cycle)",
    "cjson.decode(('['):rep(1001) .. (']'):rep(1001))",
    "cjson.decode('text')",
    "cjson.decode('[NaN')",
    r#"cjson.decode('"\255')"#,
    r#"cjson.decode('"\\ud800"')"#,
];

/// Returns a script that pops an item from its key, and then runs `statement`.
pub fn build_source(statement: &str) -> String {
    format!("{PRELUDE} {statement}")
}

fn create_queue(is_cold: bool) -> Partition {
    let mut partition = Partition::default();
    partition.run_line("RPUSH {t}key item");
    (partition.is_cold, partition.work_limit) = (is_cold, Some(16_384));
    partition
}

#[test]
fn script_keeps_its_writes_only_after_an_error_that_redis_raises_too() {
    let mut failures = Vec::new();
    for (statements, expected_length) in [(UNSUPPORTED_STATEMENTS, ":1"), (INVALID_STATEMENTS, ":0")] {
        for (statement, is_cold) in
            statements.iter().flat_map(|statement| [(statement, false), (statement, true)])
        {
            let mut partition = create_queue(is_cold);
            let reply = run_script(&mut partition, &build_source(statement));
            if !reply.starts_with("-ERR") || partition.run_line("LLEN {t}key") != expected_length {
                failures.push(format!("{statement}: {reply}"));
            }
        }
    }
    failures.dedup();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn library_function_is_never_taken_for_an_absent_optional_argument() {
    let source = r"local function decode_value(text, decode) return decode and select(2, decode(text)) or 'default' end
        return decode_value('\7', cmsgpack.unpack_one)";
    assert_eq!(run_script(&mut Partition::default(), source), ":7");
}

#[test]
fn sort_uses_the_default_order_if_its_comparator_is_nil() {
    let source = "local items = {2, 1} table.sort(items, nil) return items";
    assert_eq!(run_script(&mut Partition::default(), source), "*2 :1 :2");
}

#[test]
fn json_settings_end_with_their_run() {
    let mut partition = Partition::default();
    let source = "local text = cjson.encode({1.2345, cjson.decode('[]')})
        cjson.encode_number_precision(2) cjson.decode_array_with_array_mt(true)
        return text .. cjson.encode({1.2345, cjson.decode('[]')})";
    for _ in 0..2 {
        assert_eq!(run_script(&mut partition, source), "$19 [1.2345,{}][1.2,[]]");
    }
}

#[test]
fn script_can_pass_each_constant_of_valkey_to_a_protected_call() {
    for (library, names) in [
        ("redis", &["SERVER_NAME", "VALKEY_VERSION", "VALKEY_VERSION_NUM"][..]),
        ("cjson", &["_NAME", "_VERSION"]),
        ("cmsgpack", &["_COPYRIGHT", "_DESCRIPTION", "_NAME", "_VERSION"]),
    ] {
        for name in names {
            let source = build_source(&format!("return redis.pcall('RPUSH', KEYS[1], {library}.{name})"));
            assert_eq!(run_script(&mut create_queue(false), &source), ":1", "{library}.{name}");
        }
    }
}

#[test]
fn transaction_with_a_refused_command_has_no_effect() {
    let mut writer = PayloadWriter::start_set(1);
    writer.write_string(&[b'm'; 65_537]);
    let payload = writer.finish_payload();
    let long_lines = [
        format!("RKV.ONCE {{t}}a {} INCR {{t}}a", "i".repeat(65_537)),
        format!("EVAL --{} 0", "x".repeat(300_000)),
        format!("EVAL --{} 0", "or,".repeat(5000)),
    ];
    let lines = [
        "SETRANGE {t}a 8388608 v",
        "RKV.ONCE {t}a id RKV.IFVERSION {t}a 0 SETRANGE {t}a 8388608 v",
        "SET {t}a 1 IFNE 2",
        "ZUNIONSTORE {t}a 1 {t}b AGGREGATE COUNT",
        "COMMAND GETKEYS GEOPOS k",
        "EVAL return(struct) 0",
        "EVAL return(('x'):rep(1000):rep(70000)) 0",
        "RKV.ONCE {t}a id EVAL return(string.rep('',2^31-1)) 1 {t}a",
    ];
    let commands = lines.into_iter().chain(long_lines.iter().map(String::as_str)).map(split_words);
    for (index, command) in commands.chain([vec![&b"RESTORE"[..], b"{t}a", b"0", &payload]]).enumerate() {
        for is_cold in [false, true] {
            let mut partition = create_queue(is_cold);
            let reply =
                format_reply(&partition.run_transaction(&[split_words("LPOP {t}key"), command.clone()], &[]));
            assert!(reply.starts_with("-ERR") && partition.mutations.is_empty(), "command {index}: {reply}");
        }
    }
}

#[test]
fn once_repeats_the_refusal_of_its_own_command() {
    let mut partition = create_queue(false);
    partition.run_line("SETRANGE {t}a 8388607 v");
    let line = "RKV.ONCE {t}key id EVAL redis.call('APPEND','{t}a',redis.call('LPOP',KEYS[1])) 1 {t}key";
    let expected =
        "-ERR value size of 8388612 bytes exceeds the limit of 8388608 bytes; the script had no effect";
    partition.check_script(&[(line, expected), ("DEL {t}a", ":1"), (line, expected), ("LLEN {t}key", ":1")]);
}

#[test]
fn unpack_returns_as_many_values_as_in_redis() {
    let source = "local items = {} for i = 1, 7999 do items[i] = i end return redis.pcall('RPUSH', KEYS[1], unpack(items))";
    assert_eq!(run_script(&mut Partition::default(), source), ":7999");
}

#[test]
fn call_accepts_as_many_strings_as_unpack_returns() {
    for item_count in 7975..8000 {
        let cases = [
            ("return redis.call('RPUSH', '{t}a', unpack(items))", format!(":{item_count}")),
            ("return redis.pcall('RPUSH', '{t}a', 'a', 'b', unpack(items))", format!(":{}", item_count + 2)),
            ("return #redis.call('HMGET', '{t}a', unpack(items))", format!(":{item_count}")),
            ("redis.setresp(3) return type(redis.call('HMGET', '{t}a', unpack(items))[1])", "$3 nil".into()),
            ("return redis.pcall('SADD', '{t}counter', unpack(items)).err:sub(1, 9)", "$9 WRONGTYPE".into()),
            (
                "return redis.pcall('RPUSH', '{t}a', unpack(items, 4, #items + 1))",
                "-ERR Command arguments must be strings or integers".into(),
            ),
        ];
        for ((statement, expected), is_cold) in cases.iter().flat_map(|case| [(case, false), (case, true)]) {
            let source = format!(
                "redis.call('INCR', '{{t}}counter') local items = {{}} for i = 1, {item_count} do items[i] = 'v' end {statement}"
            );
            let mut partition = create_queue(is_cold);
            assert_eq!(run_script(&mut partition, &source), *expected, "{source}");
            partition.check_script(&[("GET {t}counter", "$1 1")]);
        }
    }
}

/// `padding_count` shifts the hook to each instruction, including the one at which the results of `unpack` fill the stack.
#[test]
fn garbage_collection_that_is_due_at_a_full_stack_does_not_refuse_the_script() {
    for (garbage_kib, padding_count) in (0..12).flat_map(|step| (0..32).map(move |count| (step * 32, count)))
    {
        let source = format!(
            "local items = {{}} for i = 1, 7999 do items[i] = 'v' end
            local garbage = ('x'):rep(1024):rep({garbage_kib}) for _ = 1, {padding_count} do end
            return #redis.call('HMGET', KEYS[1], unpack(items))"
        );
        assert_eq!(run_script(&mut Partition::default(), &source), ":7999", "{source}");
    }
}

#[test]
fn library_function_with_too_many_strings_refuses_the_script() {
    let source = "local items = {} for i = 1, 7999 do items[i] = '1' end return bit.bor(unpack(items))";
    let expected = "-ERR too many strings or tables in one call; the script had no effect";
    assert_eq!(run_script(&mut Partition::default(), source), expected);
}

#[test]
fn queued_command_without_keys_fails_only_for_a_refusal() {
    for (line, is_error_expected) in
        [("PING", false), ("PING a b", false), ("MEMORY STATS", true), ("EVAL return(1) 0", true)]
    {
        let result = execute_queued_command(resolve_command(&split_words(line)).unwrap(), Protocol::Resp2);
        assert_eq!(result.is_err(), is_error_expected, "{line}");
    }
}
