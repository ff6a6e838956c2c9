//! Every Lua function with extreme arguments. No call may panic or run without a bound, and its result must not depend
//! on whether it starts on the event loop. `RUSHKV_SCRIPT_CALLS` sets the number of calls per function.

use rushkv_types::Random;

use crate::partition::Partition;
use crate::scripts::run_script;

/// Each library, and its functions.
const FUNCTIONS: [(&str, &str); 8] = [
    (
        "_G",
        "assert error getmetatable ipairs next pairs pcall rawequal rawget rawset select setmetatable tonumber tostring type unpack xpcall",
    ),
    ("string", "byte char dump find format gfind gmatch gsub len lower match rep reverse sub upper"),
    ("table", "concat foreach foreachi getn insert maxn remove setn sort"),
    (
        "math",
        "abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp ldexp log log10 max min mod modf pow rad random randomseed sin sinh sqrt tan tanh",
    ),
    ("bit", "arshift band bnot bor bswap bxor lshift rol ror rshift tobit tohex"),
    (
        "cjson",
        "decode decode_array_with_array_mt decode_invalid_numbers decode_max_depth encode encode_invalid_numbers \
 encode_keep_buffer encode_max_depth encode_number_precision encode_sparse_array new",
    ),
    ("cmsgpack", "pack unpack unpack_limit unpack_one"),
    (
        "redis",
        "acl_check_cmd breakpoint call debug error_reply log pcall replicate_commands set_repl setresp sha1hex status_reply",
    ),
];
const NUMBERS: &str = "0; 1; 2; -1; 0.5; 36; 255; 7990; 8001; 2 ^ 30 - 1; 2 ^ 31 - 1; 2 ^ 31; -2 ^ 31; -2 ^ 31 - 1; 2 ^ 32 + 1; \
    2 ^ 53; 2 ^ 63; -2 ^ 63; 1e308; math.huge; -math.huge; 0 / 0; '1e300'; '-0x80000001'";
const STRINGS: &str = "''; 'a'; '\\0'; '\\255'; '%'; '%1%0'; '.-'; '()(a*)%2'; '[^'; '%b()'; '%f[a]'; '%99.99f'; '%q%c%d%s'; 'GET'; \
    KEYS[1]; ('a'):rep(9000); ('a?'):rep(300); ('('):rep(300); ('['):rep(300); ('{\"a\":'):rep(127); '1e999'; \
    ('\\161a'):rep(9000); ('\\145'):rep(300); '\\221\\255\\255\\255\\255'; '\\129\\192\\1'; '\\129\\202\\255\\255\\255\\255\\1'";
const TABLES: &str = "{}; {3, 1, 2}; {'a', 1, {}}; {[2 ^ 31] = 1}; {[1e308] = 1}; {[math.huge] = 1}; {err = 1}; {map = {[{}] = 1}}; \
    {verbatim_string = {format = '', string = ''}}; build_list(7990); build_list(9000); build_cycle(); \
    setmetatable({}, {__index = error, __tostring = error, __lt = error, __call = pcall})";
const OTHER_VALUES: &str = "nil; true; false; cjson.null; redis; _G; error; pcall; unpack; redis.call; table.sort; \
    function() return true end; select(2, pcall(cjson.decode, '')); unpack(build_list(7990)); unpack(build_list(7900))";
const PRELUDE: &str = "local function build_list(count) local items = {} for i = 1, count do items[i] = 'i' .. i end return items end
    local function build_cycle() local cycle = {} cycle[1] = cycle return cycle end
    redis.call('INCR', KEYS[1])";

/// Draws an argument, mostly of the type that the functions of `library` take at `index`.
fn draw_argument(random: &mut Random, library: &str, index: u64) -> &'static str {
    let usual_values = match (library, index) {
        ("table", 0) | ("_G" | "cjson" | "cmsgpack", 0) if library == "table" || random.draw_chance(1, 2) => {
            TABLES
        }
        ("string" | "cjson" | "cmsgpack" | "redis", 0) => STRINGS,
        ("string", 1) if random.draw_chance(1, 2) => STRINGS,
        _ => NUMBERS,
    };
    let groups = [NUMBERS, STRINGS, TABLES, OTHER_VALUES];
    let values: Vec<_> =
        groups.get(random.draw_below(12) as usize).unwrap_or(&usual_values).split("; ").collect();
    values[random.draw_below(values.len() as u64) as usize]
}

#[test]
fn no_argument_makes_a_function_panic_or_depend_on_the_inline_limits() {
    let call_count = std::env::var("RUSHKV_SCRIPT_CALLS").map_or(40, |count| count.parse().unwrap());
    let (mut random, mut job, mut event_loop) = (Random::new(1), Partition::default(), Partition::default());
    for (library, names) in FUNCTIONS {
        for name in names.split(' ').flat_map(|name| std::iter::repeat_n(name, call_count)) {
            let arguments: Vec<_> =
                (0..random.draw_below(5)).map(|index| draw_argument(&mut random, library, index)).collect();
            let call = format!("{library}.{name}({})", arguments.join(", "));
            let source = format!("{PRELUDE} return {{{call}}}");
            println!("{call}");
            event_loop.work_limit = Some(random.draw_between(100, 16_384));
            let (initial_version, expected) = (job.version, run_script(&mut job, &source));
            assert!(run_script(&mut event_loop, &source) == expected, "{call} depends on the inline limits");
            assert!(!expected.contains("Error compiling script"), "{call}: {expected}");
            let is_refused = expected.starts_with("-ERR")
                && (expected.contains("exceeds the ") || expected.ends_with("had no effect"));
            assert_eq!(job.version == initial_version, is_refused, "{call}: {expected}");
        }
    }
}
