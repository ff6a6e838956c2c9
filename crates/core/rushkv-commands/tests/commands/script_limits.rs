//! Scripts at their limits: each ends with its whole effect or with none, and all its work is charged.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rushkv_commands::{MAX_SCRIPT_INSTRUCTIONS, MAX_SCRIPT_MEMORY_BYTES};

use crate::partition::{Partition, format_reply};
use crate::scripts::run_script;

/// Needs about 85 MiB.
const OVERSIZED_SOURCE: &str =
    "local rows = {} for i = 1, 800000 do rows[i] = {i} end return redis.call('INCR', KEYS[1])";

fn run_script_once(partition: &mut Partition, key: &str, source: &str) -> String {
    let arguments = ["RKV.ONCE", key, "id", "EVAL", source, "1", key];
    format_reply(&partition.run_command(&arguments.map(str::as_bytes), None))
}

#[test]
fn once_commits_a_script_exactly_if_it_reports_success() {
    let mut partition = Partition::default();
    assert!(run_script_once(&mut partition, "{t}key", OVERSIZED_SOURCE).ends_with("had no effect"));
    partition.check_script(&[("EXISTS {t}key", ":0"), ("SETRANGE {t}source 3000000 x", ":3000001")]);
    // The script makes 72 MB of garbage, and `padding` varies the times of its collections.
    for padding in (0..256).step_by(16) {
        let (key, source) = (
            format!("{{t}}{padding}"),
            format!(
                "for i = 1, {padding} do end local text = redis.call('GET', '{{t}}source')
                for i = 1, 24 do text = text .. ',' .. i end return redis.call('INCR', KEYS[1])"
            ),
        );
        partition.scripts = Default::default();
        assert_eq!(run_script_once(&mut partition, &key, &source), ":1", "padding {padding}");
        partition.check_script(&[(&format!("GET {key}"), "$1 1")]);
    }
}

#[test]
fn garbage_of_an_earlier_script_does_not_raise_the_memory_limit() {
    let mut partition = Partition::default();
    for _ in 0..3 {
        assert!(run_script(&mut partition, OVERSIZED_SOURCE).contains(&MAX_SCRIPT_MEMORY_BYTES.to_string()));
    }
}

#[test]
fn stack_that_cannot_grow_on_the_event_loop_moves_the_script_to_a_job() {
    let items: Vec<_> = (0..2000).map(|index| format!("{index:<10}")).collect();
    let sources = [
        "return redis.call('RPUSH', KEYS[1], unpack(ARGV))",
        "return select('#', select(2, pcall(unpack, ARGV)))",
        "return select('#', (ARGV[1]:rep(200)):byte(1, -1))",
    ];
    for source in sources {
        let source = format!("redis.call('DEL', KEYS[1]) {source}");
        let mut arguments = ["EVAL", &source, "1", "key"].map(str::as_bytes).to_vec();
        arguments.extend(items.iter().map(String::as_bytes));
        // The request itself costs 4,000 units, and each further one allows 128 bytes.
        for remaining_work in (2000..5000).step_by(25) {
            let mut partition = Partition::default();
            partition.work_limit = Some(4000 + remaining_work);
            let reply = format_reply(&partition.run_command(&arguments, None));
            assert_eq!(reply, ":2000", "{source} with {remaining_work} work units");
        }
    }
}

#[test]
fn stack_that_cannot_grow_at_the_memory_limit_has_no_effect() {
    let mut partition = Partition::default();
    let source = "redis.call('INCR', KEYS[1]) local page = ('x'):rep(20000) local function fill_heap(items)
        for i = 1, ARGV[1] do items[i] = i .. page end return unpack({}, 1, 7900) end fill_heap({}) return 1";
    let mut failure_count = 0;
    for page_count in 3325..3360 {
        partition.run_line("DEL key");
        let page_count = page_count.to_string();
        let arguments = ["EVAL", source, "1", "key", &page_count].map(str::as_bytes);
        let reply = format_reply(&partition.run_command(&arguments, None));
        assert_eq!(partition.run_line("EXISTS key") == ":1", reply == ":1", "{page_count} pages: {reply}");
        failure_count += u32::from(reply != ":1");
    }
    assert!((1..35).contains(&failure_count), "{failure_count} failures");
}

#[test]
fn huge_sample_count_in_a_script_is_refused() {
    let mut partition = Partition::default();
    let member = "m".repeat(1000);
    for (write, operand, read) in
        [("SADD", "", "SRANDMEMBER"), ("HSET", " 1", "HRANDFIELD"), ("ZADD", " 1", "ZRANDMEMBER")]
    {
        partition.run_lines(&["DEL {t}key", &format!("{write} {{t}}key{operand} {member}")], &[]);
        let source = format!("return redis.call('{read}', KEYS[1], '-9223372036854775807')");
        assert!(run_script(&mut partition, &source).starts_with("-ERR reply size of"), "{read}");
    }
}

#[test]
fn pattern_limits_hold_for_any_start_index() {
    let mut partition = Partition::default();
    for start in ["math.huge", "-math.huge", "2 ^ 63", "-2 ^ 63", "0 / 0", "'1e300'", "2 ^ 32 + 1"] {
        for function in ["find", "match"] {
            let source =
                format!("return string.{function}('b' .. ('a'):rep(3e5), 'b' .. ('a?'):rep(3e5), {start})");
            let reply = run_script(&mut partition, &source);
            assert!(reply == "$-1" || reply.contains("pattern too complex"), "{source}: {reply}");
        }
    }
}

#[test]
fn loops_of_library_functions_count_as_instructions() {
    // The length of this table is 2^29.
    let sparse_items: Vec<_> = (0..30).map(|exponent| format!("[2 ^ {exponent}] = 1")).collect();
    let sparse_table = format!("local items = {{{}}}", sparse_items.join(","));
    let long_table = "local items = {} for i = 1, 1e5 do items[i] = '' end";
    for source in [
        "table.insert({}, -2147483647, 1)".into(),
        "table.insert({}, '-1e300', 1)".into(),
        "while true do string.rep('', -2147483649) end".into(),
        "string.rep('', '2147483647')".into(),
        format!("{sparse_table} table.remove(items, 1)"),
        format!("{sparse_table} table.insert(items, 1, 1)"),
        format!("{sparse_table} table.foreachi(items, redis.log)"),
        format!("{long_table} while true do table.concat(items) end"),
        format!("{long_table} while true do table.maxn(items) end"),
        "string.gsub(('a'):rep(1e5), '', ('%0'):rep(5e4))".into(),
        "string.find(('a'):rep(40), '()' .. ('a?'):rep(40) .. '%1')".into(),
        "string.find((']'):rep(40), ('[+-%%]?'):rep(40) .. 'b')".into(),
    ] {
        let reply = run_script(&mut Partition::default(), &source);
        assert!(reply.contains(&MAX_SCRIPT_INSTRUCTIONS.to_string()), "{source}: {reply}");
    }
}

#[test]
fn cancellation_ends_a_sort_and_a_conversion() {
    let mut partition = Partition::default();
    partition.cancellation = Some(Arc::new(AtomicBool::new(true)));
    let cancelled = "-ERR script was cancelled, and had no effect";
    assert_eq!(partition.run_line("EVAL return(1) 0 argument"), cancelled);
    let source = format!("table.sort({{{}}}) return 1", "1,".repeat(30));
    assert_eq!(
        format_reply(&partition.run_command(&["EVAL", &source, "0"].map(str::as_bytes), None)),
        cancelled
    );
}

#[test]
fn source_whose_compilation_is_quadratic_is_refused() {
    let mut partition = Partition::default();
    let build_source = |operator_count| format!("local order return {}1", "order or ".repeat(operator_count));
    assert_eq!(run_script(&mut partition, &build_source(4096)), ":1");
    let reply = run_script(&mut partition, &build_source(4097));
    assert!(reply.starts_with("-ERR script has 4097 of the words") && reply.ends_with("4096"), "{reply}");
}

#[test]
fn many_compilations_move_a_transaction_to_a_job() {
    let mut partition = Partition::default();
    partition.work_limit = Some(16_384);
    let lines: Vec<_> =
        (0..4).map(|index| format!("EVAL_RO return({index})--{} 0", "x".repeat(200_000))).collect();
    let lines: Vec<_> = lines.iter().map(String::as_str).collect();
    assert_eq!((partition.run_lines(&lines, &[]).as_str(), partition.round_count), ("*4 :0 :1 :2 :3", 1));
}

/// The time to create strings with equal hashes is quadratic. The order of a table's keys reveals their hashes.
#[test]
fn similar_long_strings_have_different_hashes() {
    let list_key_order = |first_id| {
        let source = format!(
            "local indexes, order = {{}}, {{}}
            for i = 1, 50 do indexes[('x'):rep(400) .. {first_id} + i .. '}}'] = i end
            for _, i in pairs(indexes) do order[#order + 1] = i end return order"
        );
        run_script(&mut Partition::default(), &source)
    };
    assert!(list_key_order(100).starts_with("*50 "));
    assert!(list_key_order(100) != list_key_order(500), "the hashes ignore the id");
}

#[test]
fn waiting_request_compiles_only_its_first_new_scripts() {
    let engine = rushkv_commands::ScriptEngine::default();
    let sources: Vec<_> = (0..5).map(|index| format!("return({index})--{}", "x".repeat(200_000))).collect();
    let arguments: Vec<_> = sources.iter().map(|source| [b"EVAL", source.as_bytes(), b"0"]).collect();
    let commands: Vec<_> =
        arguments.iter().map(|each| rushkv_commands::resolve_command(each).unwrap()).collect();
    for expected_count in [2, 4] {
        engine.remember_scripts(&commands);
        let digests = sources.iter().map(|source| sha1_smol::Sha1::from(source).digest().to_string());
        assert_eq!(
            digests.filter_map(|digest| engine.find_source(digest.as_bytes())).count(),
            expected_count
        );
    }
}

#[test]
fn quadratic_compilations_move_a_transaction_to_a_job() {
    let mut partition = Partition::default();
    partition.work_limit = Some(16_384);
    let lines = [0, 1].map(|index| format!("EVAL_RO return({index}){} 0", "or(1)".repeat(4_096)));
    assert_eq!((partition.run_line(&lines[0]).as_str(), partition.round_count), (":0", 0));
    let lines = lines.each_ref().map(String::as_str);
    assert_eq!((partition.run_lines(&lines, &[]).as_str(), partition.round_count), ("*2 :0 :1", 1));
}

/// Returns the number of attempts on the event loop that `body` has exceeded with an argument of `argument_bytes` digits.
fn count_inline_failures(partition: &mut Partition, body: &str, argument_bytes: usize) -> usize {
    partition.work_limit = Some(16_384);
    let (source, argument) = (format!("{body} return 1"), "1".repeat(argument_bytes));
    let reply = partition.run_command(&["EVAL_RO", &source, "0", &argument].map(str::as_bytes), None);
    assert_eq!(format_reply(&reply), ":1", "{body}");
    partition.round_count
}

#[test]
fn only_a_loop_that_copies_a_long_string_moves_its_script_to_a_job() {
    let mut partition = Partition::default();
    for (body, argument_bytes, expected_count) in [
        ("for i = 1, 1000 do ARGV[1]:lower() end", 60_000, 1),
        ("for i = 1, 10 do pcall(string.lower, ARGV[1]) end", 400_000, 1),
        ("for i = 1, 1000 do ARGV[1]:lower() end", 100, 0),
        ("for i = 1, 1000 do local length = #ARGV[1] end", 400_000, 0),
    ] {
        // The later runs find the argument interned.
        for _ in 0..3 {
            assert_eq!(count_inline_failures(&mut partition, body, argument_bytes), expected_count, "{body}");
        }
    }
}

#[test]
#[should_panic(expected = "the script has stayed on the event loop")]
fn known_issue_conversions_of_a_long_string_hold_the_event_loop() {
    let body = "local text = ARGV[1] for i = 1, 1000 do local number = text + 0 end";
    let failure_count = count_inline_failures(&mut Partition::default(), body, 200_000);
    assert!(failure_count > 0, "the script has stayed on the event loop");
}
