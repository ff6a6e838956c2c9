//! Random commands from templates, with edge-case operands and occasional syntax faults.

use rushkv_types::Random;

/// In a template, `$name` is a draw from `OPERANDS`, `a|b` is a choice, and commas join words into a group.
/// A group is optional if it starts with `?`, and repeats if it starts with `+`.
const TEMPLATES: &[&str] = &[
    "GET|GETDEL|STRLEN|INCR|DECR $string",
    "SET $string $value ?NX|XX ?GET ?EX,$ttl|PX,$ttl|EXAT,$seconds|PXAT,$milliseconds|KEEPTTL ?XX|keepttl|GET",
    "SET|SETNX|GETSET|APPEND $string $value",
    "SET $string $value IFEQ $value",
    "SETEX|PSETEX $string $ttl $value",
    "GETEX $string ?EX,$ttl|PX,$ttl|EXAT,$seconds|PXAT,$milliseconds|PERSIST",
    "MGET +$any",
    "MSET|MSETNX +$string,$value",
    "INCRBY|DECRBY $string $integer",
    "INCRBYFLOAT $string $score",
    "DELIFEQ $string $value",
    "GETRANGE|SUBSTR $string $index $index",
    "SETRANGE $string $small $value",
    "HSET|HMSET $hash +$member,$value",
    "HSET $hash +$member,$value +$member,$value",
    "HSETNX $hash $member $value",
    "HGET|HEXISTS|HSTRLEN $hash $member",
    "HMGET|HDEL $hash +$member",
    "HGETALL|HKEYS|HVALS|HLEN $hash",
    "HINCRBY $hash $member $integer",
    "HINCRBYFLOAT $hash $member $score",
    "HRANDFIELD $hash ?$small ?WITHVALUES",
    "HSCAN $hash 0 COUNT 1000 ?MATCH,$pattern ?NOVALUES",
    "HEXPIRE|HPEXPIRE $hash $ttl ?NX|XX FIELDS 1,$member|2,$member,$member",
    "HEXPIREAT,$hash,$seconds|HPEXPIREAT,$hash,$milliseconds ?NX|XX|GT|LT ?XX|GT FIELDS 1,$member|2,$member,$member",
    "HTTL|HPTTL|HEXPIRETIME|HPEXPIRETIME|HPERSIST|HGETDEL $hash FIELDS 1,$member|2,$member,$member|$small,$member",
    "HGETEX $hash ?EX,$ttl|PXAT,$milliseconds|PERSIST ?PERSIST FIELDS 1,$member|2,$member,$member",
    "HSETEX $hash ?NX|XX|FNX|FXX ?PX,$ttl|EXAT,$seconds|KEEPTTL FIELDS 1,$member,$value|2,$member,$value,$member,$value",
    "SETBIT $string $bit 0|1|1|2",
    "GETBIT $string $bit",
    "BITCOUNT $string ?$index ?$index,$index|$bit,$index,BIT|$index,$index,BYTE",
    "BITPOS $string 0|1|0|1|2 ?$index|$index,$index|$bit,$index,BIT|$index,$bit,BIT",
    "BITOP AND|OR|XOR|NOT $string +$string",
    "BITFIELD|BITFIELD|BITFIELD_RO $string +GET,$field,$bit|SET,$field,$bit,$bits|INCRBY,$field,#1,$bits|OVERFLOW,SAT|OVERFLOW,FAIL",
    // The bytes of a sparse counter depend on its history, so no other command reads these keys.
    "PFADD u1|u2 ?$member ?$value,$value",
    "PFCOUNT +u1|u2|u3|h1",
    "PFMERGE u3 ?u1|u2|z1",
    "SADD $set +$member +$member",
    "SADD|SREM|SMISMEMBER $set +$member",
    "SISMEMBER $set $member",
    "SCARD|SMEMBERS $set",
    "SMOVE $set $set $member",
    "SPOP|SRANDMEMBER $set ?$small",
    "SSCAN $set 0 COUNT 1000 ?MATCH,$pattern",
    "SUNION|SINTER|SDIFF +$set",
    "SUNIONSTORE|SINTERSTORE|SDIFFSTORE $set +$set",
    "SINTERCARD 1,$set|2,$set,$set|$small,$set ?LIMIT,$small",
    "ZADD $zset +$score,$member +$score,$member",
    "ZADD $zset +$small,$member +$small,$member",
    "ZADD $zset ?NX|XX ?GT|LT ?CH ?INCR ?xx|gt +$score,$member",
    "ZINCRBY $zset $score $member",
    "ZREM|ZMSCORE $zset +$member",
    "ZSCORE $zset $member",
    "ZCARD $zset",
    "ZRANK|ZREVRANK $zset $member ?WITHSCORE",
    "ZPOPMIN|ZPOPMAX $zset ?$small",
    "ZMPOP 1,$zset|2,$zset,$zset|$small,$zset MIN|MAX ?COUNT,$small",
    "ZRANDMEMBER $zset ?$small ?WITHSCORES",
    "ZSCAN $zset 0 COUNT 1000 ?MATCH,$pattern ?NOSCORES",
    "ZRANGE|ZREVRANGE $zset $index $index ?WITHSCORES",
    "ZRANGE $zset $index $index ?REV ?WITHSCORES ?LIMIT,$offset,$small",
    "ZRANGE $zset $bound $bound BYSCORE ?REV ?LIMIT,$offset,$small ?WITHSCORES",
    "ZRANGEBYSCORE|ZREVRANGEBYSCORE $zset $bound $bound ?WITHSCORES ?LIMIT,$offset,$small",
    "ZRANGESTORE $zset $zset $index,$index|$bound,$bound,BYSCORE ?REV ?LIMIT,$offset,$small",
    "ZCOUNT|ZREMRANGEBYSCORE $zset $bound $bound",
    "ZREMRANGEBYRANK $zset $index $index",
    "ZADD names +7,$member +7,$member",
    "ZRANGEBYLEX|ZREVRANGEBYLEX names $name $name ?LIMIT,$offset,$small",
    "ZRANGE names $name $name BYLEX ?REV ?LIMIT,$offset,$small ?WITHSCORES",
    "ZLEXCOUNT|ZREMRANGEBYLEX names $name $name",
    "ZUNION|ZINTER 2 $zset $zset|$set ?WEIGHTS,$score,$score ?AGGREGATE,SUM|AGGREGATE,MIN|AGGREGATE,MAX ?WITHSCORES",
    "ZUNION|ZINTER|ZDIFF 1,$zset|2,$zset,$zset|3,$zset,$set,$zset|$small,$zset ?WITHSCORES",
    "ZUNIONSTORE|ZINTERSTORE|ZDIFFSTORE $zset 1,$zset|2,$zset,$zset|$small,$zset ?WEIGHTS,$small,$small ?AGGREGATE,MAX",
    "ZINTERCARD 1,$zset|2,$zset,$set|$small,$zset ?LIMIT,$small",
    "LPUSH|RPUSH $list +$item +$item",
    "LPUSH|RPUSH $list +$item +$item +$item",
    "LPUSH|RPUSH|LPUSHX|RPUSHX $list +$item",
    "LPOP|RPOP $list ?$small",
    "LMPOP 1,$list|2,$list,$list|$small,$list LEFT|RIGHT ?COUNT,$small",
    "LMOVE $list $list LEFT|right LEFT|RIGHT",
    "RPOPLPUSH $list $list",
    "LLEN $list",
    "LINDEX $list $index",
    "LRANGE $list $index $index",
    "LRANGE $list 0 -1",
    "LTRIM $list $index $index",
    // Valkey truncates the index of LSET to 32 bits.
    "LSET $list $small|100|-100|x $item",
    "LINSERT $list BEFORE|AFTER $item $item",
    "LREM $list $index $item",
    "LPOS $list $item ?RANK,$index ?COUNT,$small ?MAXLEN,$small",
    "BLPOP|BRPOP +$list $timeout",
    "BLMOVE $list $list LEFT|RIGHT LEFT|RIGHT $timeout",
    "BRPOPLPUSH $list $list $timeout",
    "BLMPOP $timeout 1,$list|2,$list,$list|$small,$list LEFT|RIGHT ?COUNT,$small",
    "BZPOPMIN|BZPOPMAX +$zset $timeout",
    "BZMPOP $timeout 1,$zset|2,$zset,$zset MIN|MAX ?COUNT,$small",
    "XADD $stream ?NOMKSTREAM $id +$member,$value",
    "XADD $stream 9000000000005-*|9000000000006-*|9000000000009-* +$member,$value",
    "XADD $stream 9000000000009-* $member $value",
    "XADD $stream MAXLEN,$length|MAXLEN,=,$length|MINID,$id ?NOMKSTREAM 9000000000009-* $member $value",
    // The entries that `~` keeps depend on Valkey's nodes, unless it keeps none or all.
    "XTRIM $stream MAXLEN,$length|MINID,=,$id|MAXLEN,~,0|MAXLEN,~,1000|LIMIT,$small ?LIMIT,0|MINID,1",
    "XDEL $stream +$id",
    "XLEN $stream",
    "XRANGE|XREVRANGE $stream $idbound $idbound ?COUNT,$small",
    "XRANGE $stream - +",
    "XSETID $stream $id ?ENTRIESADDED,$length ?MAXDELETEDID,$id",
    "XREAD ?COUNT,$small ?BLOCK,$small ?NOACK STREAMS $stream,$readid|$stream,$stream,$readid,$readid",
    "XGROUP CREATE $stream $group 0|0|$readid ?MKSTREAM ?ENTRIESREAD,$small",
    "XGROUP SETID,$stream,$group,$readid|DESTROY,$stream,$group|bogus ?ENTRIESREAD,$small",
    "XGROUP CREATECONSUMER|DELCONSUMER $stream $group $consumer",
    "XREADGROUP GROUP $group $consumer ?COUNT,$small ?BLOCK,1 ?NOACK STREAMS $stream,>|x1,x2,>,>",
    "XREADGROUP GROUP $group $consumer COUNT 2 STREAMS $stream >",
    "XREADGROUP GROUP $group $consumer ?COUNT,$small STREAMS $stream 0|$readid",
    "XACK $stream $group +$id",
    "XPENDING $stream $group",
    "XPENDING $stream $group ?IDLE,$idle -,+|$idbound,$idbound $small ?$consumer",
    "XCLAIM $stream $group $consumer $idle +$id ?FORCE ?JUSTID ?RETRYCOUNT,$small ?TIME,1|IDLE,0 ?LASTID,$id",
    "XAUTOCLAIM $stream $group $consumer $idle -|$idbound ?COUNT,$small ?JUSTID",
    "XINFO STREAM,$stream|GROUPS,$stream|CONSUMERS,$stream,$group|STREAM,$stream,FULL ?COUNT,$small",
    "COPY $string,$string|$hash,$hash|$set,$set|$zset,$zset|$list,$list|$stream,$stream ?DB,0 ?REPLACE",
    "DEL|UNLINK|EXISTS|TOUCH $any ?$any",
    "TYPE|PERSIST|TTL|PTTL|EXPIRETIME|PEXPIRETIME $any",
    "RENAME|RENAMENX $string,$string|$hash,$hash|$set,$set|$zset,$zset|$list,$list|$stream,$stream",
    "EXPIRE|PEXPIRE $any $ttl ?NX|XX",
    "EXPIREAT,$any,$seconds|PEXPIREAT,$any,$milliseconds ?NX|XX|GT|LT ?XX|GT",
    "PUBLISH|SPUBLISH $string $value",
    "PING|ECHO|NOSUCHCOMMAND ?$value",
];

/// Times are in the past or far in the future, so that no reply depends on when a command runs.
const OPERANDS: &[(&str, &str)] = &[
    ("any", "$string $hash $set $zset $list $stream"),
    ("bit", "0 1 5 7 8 9 17 23 100 -1 x"),
    ("field", "u1 u8 i8 i5 u16 u63 i64 i64 u64 x"),
    ("bits", "0 1 -1 100 200 -200 70000 4611686018427387904 -4611686018427387904 x"),
    ("stream", "x1 x1 x2 x1 x1 x2 x1 x1 x2 x1 x1 x2 mixed"),
    ("group", "g1 g1 g1 g2"),
    ("consumer", "c1 c1 c2 c3"),
    ("length", "2 3 5 8 20 20 $small"),
    ("idle", "0 0 0 0 -1 1000000000 x"),
    (
        "id",
        "$recentid $recentid $recentid $recentid 1 5-1 0 0-1 9000000000005-0 9000000000006-1 1-x - 18446744073709551616",
    ),
    (
        "recentid",
        "9000000000009 9000000000009-1 9000000000009-2 9000000000009-3 9000000000009-4 9000000000009-5 9000000000009-7",
    ),
    (
        "idbound",
        "- + - + $id $id (9000000000009-1 (9000000000009 (0-0 (- (18446744073709551615-18446744073709551615",
    ),
    ("readid", "0 $id $id $id $ + >"),
    ("list", "l1 l2 l3 l1 l2 l3 l1 l2 l3 l1 l2 l3 mixed"),
    ("item", "a a b b c d  $long"),
    ("timeout", "0 0 1 0.001 2.5 1e3 -1 x 1e17"),
    ("string", "s1 s2 s3 s1 s2 s3 s1 s2 s3 s1 s2 s3 s1 s2 s3 mixed"),
    ("hash", "h1 h2 h1 h2 h1 h2 h1 h2 h1 h2 h1 h2 mixed"),
    ("set", "t1 t2 t3 t1 t2 t3 t1 t2 t3 t1 t2 t3 mixed"),
    ("zset", "z1 z2 z3 z1 z2 z3 z1 z2 z3 z1 z2 z3 mixed"),
    ("member", "a b c d e f g h i j aa ab b\0 \u{ff} 1 2 10  nx $long"),
    (
        "long",
        "0123456789012345678901234567890123456789012345678901234567890123456789012345678901234567890123456789",
    ),
    ("value", "$member $integer $score"),
    ("small", "0 1 1 2 2 3 5 20 -1 -3"),
    // For a negative offset, Valkey's reply depends on its encoding of the sorted set.
    ("offset", "0 0 0 1 1 2 3 20"),
    ("index", "0 0 1 2 3 5 -1 -1 -2 -3 -6 100 -100 $integer"),
    (
        "integer",
        "$small $small $small 9223372036854775807 -9223372036854775808 9223372036854775808 +1 01 -0 1.0 x",
    ),
    ("score", "$small $small $small $fraction $fraction $extreme"),
    ("fraction", "0.1 0.2 1.5 -2.25 3.0e3 .5 5. 1e-5 0.000123 12345.678 +3 1700000000000 1e15"),
    ("extreme", "inf -inf +Infinity nan 1e400 1e-400 1e22 1.5e300 4e-324 1e-9 0x10 0x1.8p1 1e e5 x "),
    ("bound", "$small $small $score -inf -inf +inf +inf (0 (1 (2 (1.5 (-inf (inf ( (x"),
    ("name", "- - + + [a (a [aa [b (b [d (e [j ( [ a +a "),
    ("pattern", "* a* *a ? ?? [a-c] [^a]* [c-a] \\a *[b]* a[ [\\]] *1*9"),
    ("ttl", "100000000 200000000 100000000 0 -1 9223372036854775807 x"),
    ("seconds", "9000000000 9000000001 9000000002 1 0 -5 9223372036854775807"),
    ("milliseconds", "9000000000000 9000000000499 9000000001500 1 0 -5"),
];

fn choose_item<'a>(random: &mut Random, items: impl Iterator<Item = &'a str> + Clone) -> &'a str {
    items.clone().nth(random.draw_below(items.count() as u64) as usize).unwrap()
}

fn expand_word(random: &mut Random, word: &'static str) -> &'static str {
    let Some(name) = word.strip_prefix('$').filter(|name| !name.is_empty()) else { return word };
    let (_, operands) = OPERANDS.iter().find(|entry| entry.0 == name).unwrap();
    let operand = choose_item(random, operands.split(' '));
    expand_word(random, operand)
}

pub fn generate_command(random: &mut Random) -> Vec<&'static [u8]> {
    let template = choose_item(random, TEMPLATES.iter().copied());
    let mut words = Vec::new();
    for group in template.split(' ') {
        let (repeat_count, group) = match group.split_at(1) {
            ("?", group) => (u64::from(random.draw_chance(1, 3)), group),
            ("+", group) => (random.draw_between(1, 4), group),
            _ => (1, group),
        };
        for _ in 0..repeat_count {
            for word in choose_item(random, group.split('|')).split(',') {
                words.push(expand_word(random, word).as_bytes());
            }
        }
    }
    // A fault in the middle could shift a time or a score into a position where it breaks the rules above.
    match random.draw_below(60) {
        0 => words.truncate(random.draw_between(1, 2) as usize),
        1 => words.truncate((words.len() - 1).max(1)),
        2 => words.push(b"bogus"),
        _ => {}
    }
    words
}
