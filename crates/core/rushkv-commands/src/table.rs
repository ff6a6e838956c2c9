//! The command table, and the lookup of names in it.
//!
//! The lookup is an open-addressing hash table that is built at compile time.

use crate::handlers::streams::{claims, entries, groups, information, reads};
use crate::handlers::{
    algebra, bitmaps, blocking, dump, expiry, field_expiry, hashes, hyperloglog, keyless, keys, lists,
    ranges, sampling, sets, sorted_sets, strings, versions,
};
use crate::spec::MemberPositions::{AfterKey, At, FieldValuePairs, ScoreMemberPairs};
use crate::spec::{Access, CommandSpec, Handler, KeyPositions, MemberPositions, Subcommand, TimeoutPosition};
use crate::{once, pop_receipts, pop_records, publications, scripting};

const ONE_KEY: KeyPositions = KeyPositions::Range { first: 1, last: 1, step: 1 };
const TWO_KEYS: KeyPositions = KeyPositions::Range { first: 1, last: 2, step: 1 };
const ALL_KEYS: KeyPositions = KeyPositions::Range { first: 1, last: -1, step: 1 };
const KEYS_BEFORE_TIMEOUT: KeyPositions = KeyPositions::Range { first: 1, last: -2, step: 1 };
const KEY_VALUE_PAIRS: KeyPositions = KeyPositions::Range { first: 1, last: -1, step: 2 };
const KEY_AFTER_SUBCOMMAND: KeyPositions = KeyPositions::Range { first: 2, last: 2, step: 1 };
const COUNTED_KEYS: KeyPositions = KeyPositions::Counted { count_index: 1 };
const DESTINATION_AND_KEYS: KeyPositions = KeyPositions::Counted { count_index: 2 };

/// Commands that come earlier are found with fewer probes.
const DEFINITIONS: &[CommandSpec] = &[
    // Strings.
    define_read("get", 2, strings::execute_get),
    define_write("set", -3, strings::execute_set),
    define_write("setnx", 3, strings::execute_setnx),
    define_write("setex", 4, strings::execute_setex),
    define_write("psetex", 4, strings::execute_psetex),
    define_write("getex", -2, strings::execute_getex),
    define_write("getdel", 2, strings::execute_getdel),
    define_write("getset", 3, strings::execute_getset),
    define_read("mget", -2, strings::execute_mget).with_keys(ALL_KEYS),
    define_write("mset", -3, strings::execute_mset).with_keys(KEY_VALUE_PAIRS),
    define_write("msetnx", -3, strings::execute_msetnx).with_keys(KEY_VALUE_PAIRS),
    define_write("incr", 2, strings::execute_incr),
    define_write("decr", 2, strings::execute_decr),
    define_write("incrby", 3, strings::execute_incrby),
    define_write("decrby", 3, strings::execute_decrby),
    define_write("incrbyfloat", 3, strings::execute_incrbyfloat),
    define_write("append", 3, strings::execute_append),
    define_read("strlen", 2, strings::execute_strlen),
    define_read("getrange", 4, strings::execute_getrange),
    define_read("substr", 4, strings::execute_getrange),
    define_write("delifeq", 3, strings::execute_delifeq),
    define_write("setrange", 4, strings::execute_setrange),
    // Hashes.
    define_read("hget", 3, hashes::execute_hget).with_members(At(2)),
    define_read("hmget", -3, hashes::execute_hmget).with_members(AfterKey),
    define_read("hgetall", 2, hashes::execute_hgetall),
    define_read("hkeys", 2, hashes::execute_hkeys),
    define_read("hvals", 2, hashes::execute_hvals),
    define_read("hlen", 2, hashes::execute_hlen),
    define_read("hexists", 3, hashes::execute_hexists).with_members(At(2)),
    define_read("hstrlen", 3, hashes::execute_hstrlen).with_members(At(2)),
    define_write("hset", -4, hashes::execute_hset).with_members(FieldValuePairs),
    define_write("hmset", -4, hashes::execute_hmset).with_members(FieldValuePairs),
    define_write("hsetnx", 4, hashes::execute_hsetnx).with_members(At(2)),
    define_write("hdel", -3, hashes::execute_hdel).with_members(AfterKey),
    define_write("hincrby", 4, hashes::execute_hincrby).with_members(At(2)),
    define_write("hincrbyfloat", 4, hashes::execute_hincrbyfloat).with_members(At(2)),
    define_read("hrandfield", -2, sampling::execute_hrandfield),
    define_read("hscan", -3, hashes::execute_hscan),
    // Sets.
    define_write("sadd", -3, sets::execute_sadd).with_members(AfterKey),
    define_write("srem", -3, sets::execute_srem).with_members(AfterKey),
    define_read("scard", 2, sets::execute_scard),
    define_read("sismember", 3, sets::execute_sismember).with_members(At(2)),
    define_read("smismember", -3, sets::execute_smismember).with_members(AfterKey),
    define_read("smembers", 2, sets::execute_smembers),
    define_write("smove", 4, sets::execute_smove).with_keys(TWO_KEYS).with_members(At(3)),
    define_read("sscan", -3, sets::execute_sscan),
    define_write("spop", -2, sampling::execute_spop),
    define_read("srandmember", -2, sampling::execute_srandmember),
    define_read("sunion", -2, algebra::execute_sunion).with_keys(ALL_KEYS),
    define_read("sinter", -2, algebra::execute_sinter).with_keys(ALL_KEYS),
    define_read("sdiff", -2, algebra::execute_sdiff).with_keys(ALL_KEYS),
    define_write("sunionstore", -3, algebra::execute_sunionstore).with_keys(ALL_KEYS),
    define_write("sinterstore", -3, algebra::execute_sinterstore).with_keys(ALL_KEYS),
    define_write("sdiffstore", -3, algebra::execute_sdiffstore).with_keys(ALL_KEYS),
    define_read("sintercard", -3, algebra::execute_sintercard).with_keys(COUNTED_KEYS),
    // Sorted sets.
    define_write("zadd", -4, sorted_sets::execute_zadd).with_members(ScoreMemberPairs),
    define_write("zincrby", 4, sorted_sets::execute_zincrby).with_members(At(3)),
    define_write("zrem", -3, sorted_sets::execute_zrem).with_members(AfterKey),
    define_read("zcard", 2, sorted_sets::execute_zcard),
    define_read("zscore", 3, sorted_sets::execute_zscore).with_members(At(2)),
    define_read("zmscore", -3, sorted_sets::execute_zmscore).with_members(AfterKey),
    define_read("zrank", -3, sorted_sets::execute_zrank).with_members(At(2)),
    define_read("zrevrank", -3, sorted_sets::execute_zrevrank).with_members(At(2)),
    define_write("zpopmin", -2, sorted_sets::execute_zpopmin),
    define_write("zpopmax", -2, sorted_sets::execute_zpopmax),
    define_write("zmpop", -4, sorted_sets::execute_zmpop).with_keys(COUNTED_KEYS),
    define_read("zscan", -3, sorted_sets::execute_zscan),
    define_read("zrandmember", -2, sampling::execute_zrandmember),
    define_read("zrange", -4, ranges::execute_zrange),
    define_read("zrevrange", -4, ranges::execute_zrevrange),
    define_read("zrangebyscore", -4, ranges::execute_zrangebyscore),
    define_read("zrevrangebyscore", -4, ranges::execute_zrevrangebyscore),
    define_read("zrangebylex", -4, ranges::execute_zrangebylex),
    define_read("zrevrangebylex", -4, ranges::execute_zrevrangebylex),
    define_write("zrangestore", -5, ranges::execute_zrangestore).with_keys(TWO_KEYS),
    define_read("zcount", 4, ranges::execute_zcount),
    define_read("zlexcount", 4, ranges::execute_zlexcount),
    define_write("zremrangebyrank", 4, ranges::execute_zremrangebyrank),
    define_write("zremrangebyscore", 4, ranges::execute_zremrangebyscore),
    define_write("zremrangebylex", 4, ranges::execute_zremrangebylex),
    define_read("zunion", -3, algebra::execute_zunion).with_keys(COUNTED_KEYS),
    define_read("zinter", -3, algebra::execute_zinter).with_keys(COUNTED_KEYS),
    define_read("zdiff", -3, algebra::execute_zdiff).with_keys(COUNTED_KEYS),
    define_write("zunionstore", -4, algebra::execute_zunionstore).with_keys(DESTINATION_AND_KEYS),
    define_write("zinterstore", -4, algebra::execute_zinterstore).with_keys(DESTINATION_AND_KEYS),
    define_write("zdiffstore", -4, algebra::execute_zdiffstore).with_keys(DESTINATION_AND_KEYS),
    define_read("zintercard", -3, algebra::execute_zintercard).with_keys(COUNTED_KEYS),
    // Keys.
    define_write("del", -2, keys::execute_del).with_keys(ALL_KEYS),
    define_write("unlink", -2, keys::execute_del).with_keys(ALL_KEYS),
    define_read("exists", -2, keys::execute_exists).with_keys(ALL_KEYS),
    define_read("touch", -2, keys::execute_exists).with_keys(ALL_KEYS),
    define_read("type", 2, keys::execute_type),
    define_write("rename", 3, keys::execute_rename).with_keys(TWO_KEYS),
    define_write("renamenx", 3, keys::execute_renamenx).with_keys(TWO_KEYS),
    define_write("copy", -3, keys::execute_copy).with_keys(TWO_KEYS),
    define_read("dump", 2, dump::execute_dump),
    define_write("restore", -4, dump::execute_restore),
    define_read("memory", -2, keys::execute_memory).with_keys(KEY_AFTER_SUBCOMMAND),
    define_write("expire", -3, expiry::execute_expire),
    define_write("pexpire", -3, expiry::execute_pexpire),
    define_write("expireat", -3, expiry::execute_expireat),
    define_write("pexpireat", -3, expiry::execute_pexpireat),
    define_read("ttl", 2, expiry::execute_ttl),
    define_read("pttl", 2, expiry::execute_pttl),
    define_read("expiretime", 2, expiry::execute_expiretime),
    define_read("pexpiretime", 2, expiry::execute_pexpiretime),
    define_write("persist", 2, expiry::execute_persist),
    // Lists.
    define_write("lpush", -3, lists::execute_lpush),
    define_write("rpush", -3, lists::execute_rpush),
    define_write("lpushx", -3, lists::execute_lpushx),
    define_write("rpushx", -3, lists::execute_rpushx),
    define_write("lpop", -2, lists::execute_lpop),
    define_write("rpop", -2, lists::execute_rpop),
    define_write("lmpop", -4, lists::execute_lmpop).with_keys(COUNTED_KEYS),
    define_write("lmove", 5, lists::execute_lmove).with_keys(TWO_KEYS),
    define_write("rpoplpush", 3, lists::execute_rpoplpush).with_keys(TWO_KEYS),
    define_read("llen", 2, lists::execute_llen),
    define_read("lindex", 3, lists::execute_lindex),
    define_read("lrange", 4, lists::execute_lrange),
    define_read("lpos", -3, lists::execute_lpos),
    define_write("lset", 4, lists::execute_lset),
    define_write("linsert", 5, lists::execute_linsert),
    define_write("lrem", 4, lists::execute_lrem),
    define_write("ltrim", 4, lists::execute_ltrim),
    // Blocking commands.
    define_write("blpop", -3, blocking::execute_blpop).with_timeout_after(KEYS_BEFORE_TIMEOUT),
    define_write("brpop", -3, blocking::execute_brpop).with_timeout_after(KEYS_BEFORE_TIMEOUT),
    define_write("blmove", 6, blocking::execute_blmove).with_timeout_after(TWO_KEYS),
    define_write("brpoplpush", 4, blocking::execute_brpoplpush).with_timeout_after(TWO_KEYS),
    define_write("blmpop", -5, blocking::execute_blmpop).with_timeout_before_counted_keys(),
    define_write("bzpopmin", -3, blocking::execute_bzpopmin).with_timeout_after(KEYS_BEFORE_TIMEOUT),
    define_write("bzpopmax", -3, blocking::execute_bzpopmax).with_timeout_after(KEYS_BEFORE_TIMEOUT),
    define_write("bzmpop", -5, blocking::execute_bzmpop).with_timeout_before_counted_keys(),
    define_read("rkv.await", -3, blocking::execute_await).with_timeout_after(KEYS_BEFORE_TIMEOUT),
    define_write("rkv.return", -6, pop_records::execute_return).with_keys(KeyPositions::Wrapper),
    define_write("rkv.pop", -6, pop_receipts::execute_pop).with_keys(KeyPositions::Wrapper),
    define_write("rkv.confirm", 3, pop_receipts::execute_confirm),
    define_write("rkv.release", -6, pop_receipts::execute_release).with_keys(KeyPositions::Wrapper),
    define_write("rkv.abandon", 3, pop_receipts::execute_abandon),
    // Streams.
    define_write("xadd", -5, entries::execute_xadd),
    define_write("xtrim", -4, entries::execute_xtrim),
    define_write("xdel", -3, entries::execute_xdel),
    define_write("xsetid", -3, entries::execute_xsetid),
    define_read("xlen", 2, entries::execute_xlen),
    define_read("xrange", -4, entries::execute_xrange),
    define_read("xrevrange", -4, entries::execute_xrevrange),
    define_read("xread", -4, reads::execute_xread).with_streams(),
    define_write("xreadgroup", -7, reads::execute_xreadgroup).with_streams(),
    define_write("xack", -4, groups::execute_xack),
    define_write("xgroup", -2, groups::execute_xgroup).with_subcommands(groups::SUBCOMMANDS),
    define_read("xpending", -3, groups::execute_xpending),
    define_write("xclaim", -6, claims::execute_xclaim),
    define_write("xautoclaim", -6, claims::execute_xautoclaim),
    define_read("xinfo", -2, information::execute_xinfo).with_subcommands(information::SUBCOMMANDS),
    define_read("rkv.xawait", -4, reads::execute_xawait).with_streams(),
    define_read("rkv.xlastid", -2, reads::execute_xlastid),
    define_write("rkv.xrestore", -6, groups::execute_xrestore),
    // Deadlines of fields.
    define_write("hexpire", -6, field_expiry::execute_hexpire),
    define_write("hpexpire", -6, field_expiry::execute_hpexpire),
    define_write("hexpireat", -6, field_expiry::execute_hexpireat),
    define_write("hpexpireat", -6, field_expiry::execute_hpexpireat),
    define_read("httl", -5, field_expiry::execute_httl),
    define_read("hpttl", -5, field_expiry::execute_hpttl),
    define_read("hexpiretime", -5, field_expiry::execute_hexpiretime),
    define_read("hpexpiretime", -5, field_expiry::execute_hpexpiretime),
    define_write("hpersist", -5, field_expiry::execute_hpersist),
    define_write("hgetex", -5, field_expiry::execute_hgetex),
    define_write("hsetex", -6, field_expiry::execute_hsetex),
    define_write("hgetdel", -5, field_expiry::execute_hgetdel),
    // Bitmaps and HyperLogLog.
    define_read("getbit", 3, bitmaps::execute_getbit),
    define_write("setbit", 4, bitmaps::execute_setbit),
    define_read("bitcount", -2, bitmaps::execute_bitcount),
    define_read("bitpos", -3, bitmaps::execute_bitpos),
    define_write("bitop", -4, bitmaps::execute_bitop).with_keys(KeyPositions::Range {
        first: 2,
        last: -1,
        step: 1,
    }),
    define_write("bitfield", -2, bitmaps::execute_bitfield),
    define_read("bitfield_ro", -2, bitmaps::execute_bitfield_ro),
    define_write("pfadd", -2, hyperloglog::execute_pfadd),
    define_read("pfcount", -2, hyperloglog::execute_pfcount).with_keys(ALL_KEYS),
    define_write("pfmerge", -2, hyperloglog::execute_pfmerge).with_keys(ALL_KEYS),
    // Scripts.
    define_write("rkv.inslot", -6, scripting::execute_inslot).with_keys(KeyPositions::Wrapper),
    define_read("rkv.inslot_ro", -6, scripting::execute_inslot).with_keys(KeyPositions::Wrapper),
    define_write("eval", -3, scripting::execute_eval).with_script(),
    define_write("evalsha", -3, scripting::execute_evalsha).with_script(),
    define_read("eval_ro", -3, scripting::execute_eval_ro).with_script(),
    define_read("evalsha_ro", -3, scripting::execute_evalsha_ro).with_script(),
    // Pub/sub.
    define_write("publish", 3, publications::execute_publish).with_pubsub(),
    define_write("spublish", 3, publications::execute_spublish),
    define_write("rkv.publish", -4, publications::execute_publish_in_slot).with_pubsub(),
    define_server("subscribe", -2, Access::Read).with_pubsub(),
    define_server("ssubscribe", -2, Access::Read).with_pubsub(),
    define_server("psubscribe", -2, Access::Read).with_pubsub(),
    define_server("unsubscribe", -1, Access::Connection).with_pubsub(),
    define_server("sunsubscribe", -1, Access::Connection).with_pubsub(),
    define_server("punsubscribe", -1, Access::Connection).with_pubsub(),
    define_server("pubsub", -2, Access::Read).with_pubsub(),
    define_server("rkv.link", 2, Access::Read),
    // Versions and exactly-once execution.
    define_read("rkv.version", -2, versions::execute_version),
    define_write("rkv.advance", -2, crate::recovery::execute_advance),
    define_write("rkv.ifversion", -4, versions::execute_ifversion).with_keys(KeyPositions::Wrapper),
    define_write("rkv.once", -4, once::execute_once).with_keys(KeyPositions::Wrapper),
    // Commands without keys that need no connection or server state.
    define_keyless("ping", -1, keyless::execute_ping),
    define_keyless("echo", 2, keyless::execute_echo),
    define_keyless("time", 1, keyless::execute_time),
    define_keyless("select", 2, keyless::execute_select),
    define_keyless("command", -1, keyless::execute_command),
    define_keyless("unwatch", 1, keyless::execute_unwatch),
    // Commands that the server implements.
    define_server("multi", 1, Access::Connection),
    define_server("exec", 1, Access::Connection).with_pubsub(),
    define_server("discard", 1, Access::Connection),
    define_server("watch", -2, Access::Read).with_keys(ALL_KEYS),
    define_server("scan", -2, Access::Read),
    define_server("keys", 2, Access::Read),
    define_server("randomkey", 1, Access::Read),
    define_server("dbsize", 1, Access::Read),
    define_server("flushall", -1, Access::Admin),
    define_server("flushdb", -1, Access::Admin),
    define_server("script", -2, Access::Connection),
    define_server("hello", -1, Access::Connection),
    define_server("auth", -2, Access::Connection),
    define_server("quit", -1, Access::Connection),
    define_server("reset", 1, Access::Connection),
    define_server("client", -2, Access::Connection),
    define_server("info", -1, Access::Connection),
    define_server("config", -2, Access::Connection),
    define_server("slowlog", -2, Access::Admin),
    define_server("wait", 3, Access::Connection),
    define_server("waitaof", 4, Access::Connection),
    define_server("cluster", -2, Access::Connection),
    define_server("readonly", 1, Access::Connection),
    define_server("readwrite", 1, Access::Connection),
    define_server("asking", 1, Access::Connection),
    define_server("rkv.cluster", -1, Access::Connection),
    define_server("rkv.native", 2, Access::Connection),
    define_server("rkv.admin", 2, Access::Admin),
    define_server("rkv.verify", 2, Access::Admin),
    define_server("rkv.changes", 2, Access::Read),
    define_server("rkv.export", -3, Access::Admin),
    define_server("rkv.returns", -2, Access::Admin),
    define_server("rkv.hot", -2, Access::Admin),
    define_server("rkv.history", 4, Access::Admin),
    define_server("rkv.dbsize", 1, Access::Read),
    define_server("rkv.partition", -3, Access::Connection),
];

const fn define_server(name: &'static str, arity: i8, access: Access) -> CommandSpec {
    CommandSpec {
        name,
        arity,
        index: 0,
        access,
        keys: KeyPositions::None,
        members: MemberPositions::None,
        timeout: None,
        subcommands: &[],
        is_script: false,
        involves_pubsub: false,
        handler: None,
    }
}

const fn define_keyless(name: &'static str, arity: i8, handler: Handler) -> CommandSpec {
    CommandSpec { handler: Some(handler), ..define_server(name, arity, Access::Connection) }
}

const fn define_read(name: &'static str, arity: i8, handler: Handler) -> CommandSpec {
    CommandSpec { access: Access::Read, keys: ONE_KEY, ..define_keyless(name, arity, handler) }
}

const fn define_write(name: &'static str, arity: i8, handler: Handler) -> CommandSpec {
    CommandSpec { access: Access::Write, ..define_read(name, arity, handler) }
}

impl CommandSpec {
    const fn with_keys(self, keys: KeyPositions) -> Self {
        Self { keys, involves_pubsub: matches!(keys, KeyPositions::Wrapper), ..self }
    }

    const fn with_timeout_after(self, keys: KeyPositions) -> Self {
        Self { keys, timeout: Some(TimeoutPosition::Last), ..self }
    }

    const fn with_timeout_before_counted_keys(self) -> Self {
        Self { keys: KeyPositions::CountedAfterOperand, timeout: Some(TimeoutPosition::First), ..self }
    }

    const fn with_streams(self) -> Self {
        Self { keys: KeyPositions::Streams, timeout: Some(TimeoutPosition::BlockOption), ..self }
    }

    const fn with_subcommands(self, subcommands: &'static [Subcommand]) -> Self {
        Self { keys: KEY_AFTER_SUBCOMMAND, subcommands, ..self }
    }

    const fn with_script(self) -> Self {
        Self { keys: KeyPositions::CountedAfterOperand, is_script: true, involves_pubsub: true, ..self }
    }

    const fn with_pubsub(self) -> Self {
        Self { involves_pubsub: true, ..self }
    }

    const fn with_members(self, members: MemberPositions) -> Self {
        Self { members, ..self }
    }
}

/// The number of commands.
pub const COMMAND_COUNT: usize = DEFINITIONS.len();

const BUCKET_COUNT: usize = 1024;
const EMPTY_BUCKET: u16 = u16::MAX;
const MAX_NAME_BYTES: usize = 32;

static COMMANDS: [CommandSpec; COMMAND_COUNT] = {
    let mut commands = [DEFINITIONS[0]; COMMAND_COUNT];
    let mut index = 0;
    while index < COMMAND_COUNT {
        commands[index] = CommandSpec { index, ..DEFINITIONS[index] };
        index += 1;
    }
    commands
};

static BUCKETS: [u16; BUCKET_COUNT] = {
    assert!(COMMAND_COUNT < EMPTY_BUCKET as usize);
    let mut buckets = [EMPTY_BUCKET; BUCKET_COUNT];
    let mut index = 0;
    while index < COMMAND_COUNT {
        assert!(DEFINITIONS[index].name.len() <= MAX_NAME_BYTES);
        let mut bucket = compute_bucket(DEFINITIONS[index].name.as_bytes());
        while buckets[bucket] != EMPTY_BUCKET {
            bucket = (bucket + 1) % BUCKET_COUNT;
        }
        buckets[bucket] = index as u16;
        index += 1;
    }
    buckets
};

/// Hashes `name`, ignoring the bit that distinguishes upper from lower case.
#[inline]
const fn compute_bucket(mut name: &[u8]) -> usize {
    let mut hash = 0usize;
    while let [byte, rest @ ..] = name {
        hash = hash.wrapping_mul(33).wrapping_add((*byte | 0x20) as usize);
        name = rest;
    }
    hash % BUCKET_COUNT
}

/// Returns all commands.
pub fn get_commands() -> &'static [CommandSpec] {
    &COMMANDS
}

/// Returns the command called `name`, in any case.
#[inline]
pub fn find_command(name: &[u8]) -> Option<&'static CommandSpec> {
    if name.len() > MAX_NAME_BYTES {
        return None;
    }
    let mut bucket = compute_bucket(name);
    loop {
        let spec = COMMANDS.get(usize::from(BUCKETS[bucket]))?;
        if spec.name.as_bytes().eq_ignore_ascii_case(name) {
            return Some(spec);
        }
        bucket = (bucket + 1) % BUCKET_COUNT;
    }
}
