//! A proxy and a server give equal replies to equal commands.

use rushkv_types::Random;

use crate::blocking::start_cluster_without_failover;
use crate::common::{PlainClient, TestCluster, parse_redirect};
use crate::support::Proxy;

/// `@` stands for the hash tag of the endpoint, and `other` is in another slot. None of the replies depends on the endpoint.
const COMMANDS: &str = r#"
    MULTI; MULTI; MULTI; MULTI; EXEC; EXEC; EXEC; EXEC; DISCARD; UNWATCH; MULTI x; EXEC x; DISCARD x; UNWATCH x; RESET; RESET x;
    WATCH @a; WATCH @a @b; WATCH @c; WATCH; WATCH @a other;
    SET @a 1; SET @b x; INCR @a; INCR @b; GET @a; GET @c; GET; DEL @a @c; MGET @a @b; HSET @c f v; HGETALL @c; RENAME @a other;
    MSET @a 1 other 2; RKV.IFVERSION; BLPOP @b 1 x; UNKNOWN a; GETEX @a EX 0;
    EVAL "return redis.call('INCR', KEYS[1])" 1 @a; EVAL "return(" 1 @a; EVALSHA ffffffffffffffffffffffffffffffffffffffff 1 @a;
    SCRIPT EXISTS ffffffffffffffffffffffffffffffffffffffff; SCRIPT KILL; SCRIPT x; SCRIPT FLUSH x;
    PING; PING a; PING a b; ECHO a; SELECT 0; SELECT 1; SELECT x; COMMAND COUNT; COMMAND INFO get; COMMAND x;
    HELLO; HELLO 2; HELLO 3; HELLO 3; HELLO 4; HELLO x; HELLO 3 SETNAME first; HELLO 2 SETNAME "a b"; HELLO 3 x; HELLO 3 AUTH a;
    HELLO 3 AUTH a b; AUTH a; AUTH a b; AUTH a b c;
    CLIENT; CLIENT x; CLIENT GETNAME; CLIENT GETNAME x; CLIENT SETNAME second; CLIENT SETNAME ""; CLIENT SETNAME "a b"; CLIENT SETNAME;
    CLIENT SETINFO LIB-NAME a; CLIENT SETINFO lib-ver 1; CLIENT SETINFO x y; CLIENT SETINFO LIB-NAME "a b"; CLIENT ID x; CLIENT INFO;
    WAIT 2 100; WAIT 0 0; WAIT x y; WAIT 1 -1; WAIT 1; WAITAOF 1 2 0; WAITAOF x 0 0;
    CONFIG GET maxmemory-policy; CONFIG GET append* SAVE; CONFIG GET x; CONFIG GET; CONFIG SET a b; INFO persistence; INFO x;
    INFO replication; READONLY; READWRITE; ASKING; CLUSTER KEYSLOT a; CLUSTER KEYSLOT; CLUSTER SLOTS x; CLUSTER x;
    PUBLISH @a m; SPUBLISH @a m; PUBLISH a; SUBSCRIBE; UNSUBSCRIBE; PUNSUBSCRIBE a; PUBSUB NUMSUB a; PUBSUB NUMPAT x; PUBSUB x;
    KEYS @[a]; KEYS; SCAN x; SCAN 0 COUNT 0; SCAN 0 x; SCAN 0 MATCH; FLUSHALL x; FLUSHDB SYNC x; DBSIZE x; RANDOMKEY x
"#;

const SEQUENCES: [&str; 10] = [
    "WATCH @a; SET @a 1; MULTI; GET @a; EXEC; MULTI; EXEC",
    "WATCH @a; SET @a 1; MULTI; EXEC",
    "WATCH @a; WATCH other; MULTI; GET @a; EXEC; MULTI; GET @a; EXEC",
    "WATCH @a; MULTI; GET other; EXEC",
    "MULTI; SET @a 1; GET other; PING; EXEC; GET @a",
    "MULTI; SET @a 1; WATCH @a; PING; EXEC; GET @a",
    "HELLO 3 SETNAME a; READONLY; WATCH @a; MULTI; RESET; CLIENT INFO; GET @c; EXEC",
    "MULTI; SET @a 1; QUIT",
    "SUBSCRIBE a; PSUBSCRIBE b; GET @a; MULTI; HELLO 3; PING; PING a b; UNSUBSCRIBE; PUNSUBSCRIBE; GET @a",
    "HELLO 3; SSUBSCRIBE a; CLIENT INFO; MULTI; SET @a 1; PUBLISH other m; EXEC; HELLO 2; GET @a; QUIT",
];
const RANDOM_SEQUENCE_COUNT: u64 = 150;
const RANDOM_SEQUENCE_LENGTH: usize = 30;
/// The fields of `HELLO` and `CLIENT INFO` that describe the connection, and not the endpoint.
const SESSION_FIELDS: [&str; 9] =
    ["version", "proto", "name", "flags", "db", "user", "resp", "lib-name", "lib-ver"];

struct Endpoint {
    address: String,
    hash_tag: &'static str,
}

impl Endpoint {
    /// Returns the comparable part of the replies to `commands`, which are sent as one pipeline on a new connection.
    fn execute_sequence(&self, commands: &[&str]) -> Vec<String> {
        // An unfinished watch would fail the transactions of the next connection.
        let ending: &[&str] = if commands.contains(&"QUIT") { &[] } else { &["RESET"] };
        let commands = [&["DEL @a @b @c"], commands, ending].concat();
        let lines: Vec<_> = commands.iter().map(|command| command.replace('@', self.hash_tag)).collect();
        let replies = PlainClient::connect(&self.address).execute_pipeline(&lines);
        replies.iter().map(|reply| normalize_reply(&reply.replace(self.hash_tag, "@"))).collect()
    }
}

fn normalize_reply(reply: &str) -> String {
    if let Some(pairs) = reply.strip_prefix("[server ") {
        return pairs.split(" id ").next().unwrap().to_owned();
    }
    if !reply.starts_with("{server=") && !reply.contains(" addr=") {
        return reply.to_owned();
    }
    let is_session_field =
        |field: &&str| field.split_once('=').is_some_and(|(name, _)| SESSION_FIELDS.contains(&name));
    reply.split([' ', '\n']).filter(is_session_field).collect::<Vec<_>>().join(" ")
}

fn find_primary(cluster: &TestCluster, key: &str) -> String {
    let server = cluster.list_addresses().remove(0);
    parse_redirect(&PlainClient::connect(&server).execute_command(&format!("GET {key}")))
        .unwrap_or(&server)
        .to_owned()
}

#[test]
fn proxy_answers_like_a_server() {
    let cluster = start_cluster_without_failover(60_000);
    let proxy = Proxy::start(&cluster, &[]);
    let endpoints = [
        Endpoint { address: find_primary(&cluster, "{server}"), hash_tag: "{server}" },
        Endpoint { address: proxy.address.clone(), hash_tag: "{proxy}" },
    ];
    let split_commands = |text: &'static str| text.split(';').map(str::trim).collect::<Vec<_>>();
    let (commands, mut random) = (split_commands(COMMANDS), Random::new(1));
    let mut sequences = Vec::from(SEQUENCES.map(split_commands));
    sequences.extend(commands.iter().flat_map(|&command| [vec![command], vec!["MULTI", command, "EXEC"]]));
    // Half of the random sequences use only the commands of transactions and keys, so that they reach deeper states.
    let data_command_count = commands.iter().position(|command| command.starts_with("MSET")).unwrap();
    sequences.extend((0..RANDOM_SEQUENCE_COUNT).map(|index| {
        let command_count = if index % 2 == 0 { commands.len() } else { data_command_count };
        Vec::from(
            [(); RANDOM_SEQUENCE_LENGTH].map(|()| commands[random.draw_below(command_count as u64) as usize]),
        )
    }));
    let mut differences = Vec::new();
    for sequence in sequences {
        let [expected, actual] = endpoints.each_ref().map(|endpoint| endpoint.execute_sequence(&sequence));
        if let Some(index) = (1..expected.len()).find(|&index| expected[index] != actual[index]) {
            let prefix = &sequence[..index.min(sequence.len())];
            differences.push(format!("{prefix:?}: server `{}`, proxy `{}`", expected[index], actual[index]));
        }
    }
    assert!(differences.is_empty(), "{} sequences differ:\n{}", differences.len(), differences.join("\n"));
    let mut client = proxy.connect();
    client.assert_replies(&[("WAIT 2 100", "2"), ("WAIT x y", "-ERR value is not an integer")]);
    client.assert_replies(&[("CONFIG GET maxmemory-policy", "[maxmemory-policy noeviction]")]);
    for endpoint in &endpoints {
        let reply = PlainClient::connect(&endpoint.address).execute_pipeline(&["CLIENT INFO"]).concat();
        // valkey-py converts each of these to an integer.
        for name in "age idle db sub psub multi qbuf qbuf-free obl argv-mem oll omem tot-mem".split(' ') {
            assert!(reply.contains(&format!(" {name}=")), "{reply} lacks {name}");
        }
    }
}
