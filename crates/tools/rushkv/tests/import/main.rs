//! `rushkv import` from real Valkey servers into real clusters.

#[path = "../common/mod.rs"]
mod common;
#[allow(dead_code, reason = "these tests use a part of the proxy's harness")]
#[path = "../proxy/support.rs"]
mod proxy;
mod source_faults;
mod support;
mod target_faults;

use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use common::{TIMEOUT, TestCluster, wait_until};
use libc::{SIGCONT, SIGINT, SIGSTOP};
use proxy::{Proxy, find_free_port};
use rushkv_client::{ClientConfig, Connection};
use rushkv_resp::encode_request;
use rushkv_types::{Random, compute_slot};
use support::{Importer, Valkey, assert_identical};

const READY: &str = "ready for the cut-over";
const FILLED_KEY_COUNT: usize = 5001;

/// Writes small keys and large collections of every type, half of them with an expiry time.
const FILL_SCRIPT: &str = "EVAL \"for i = 1, 1000 do \
    redis.call('SET', 'string:' .. i, i) redis.call('HSET', 'hash:' .. i, 'a', i, 'b', string.rep('x', i)) \
    redis.call('SADD', 'set:' .. i, i, -i) redis.call('ZADD', 'zset:' .. i, i / 4, 'a', '-inf', 'b') \
    redis.call('RPUSH', 'list:' .. i, i, 'a', i) \
    for _, name in ipairs({'string', 'hash', 'set', 'zset', 'list'}) do \
    if i % 2 == 0 then redis.call('EXPIRE', name .. ':' .. i, 100000 + i) end end end \
    for i = 1, 20000 do redis.call('HSET', 'hash:2', i, i) redis.call('SADD', 'set:2', 'm' .. i) \
    redis.call('ZADD', 'zset:2', i % 7, i) redis.call('LPUSH', 'list:2', i) end \
    for i = 1, 1000 do redis.call('XADD', 'stream', '*', 'a', i) end redis.call('XGROUP', 'CREATE', 'stream', 'g', 0) \
    redis.call('XREADGROUP', 'GROUP', 'g', 'c', 'COUNT', 300, 'STREAMS', 'stream', '>')\" 0";

/// `#` and `%` stand for two small random numbers.
const WRITES: &[&str] = &[
    "INCR string:#",
    "INCRBYFLOAT float:# 0.25",
    "SET lock:# % NX EX 100000",
    "SET new:#:% value",
    "GETEX string:# EX 20000%",
    "PERSIST hash:#",
    "HPEXPIREAT hash:1# 400000000000% FIELDS 1 a",
    "HINCRBY hash:# a %",
    "LPUSH list:# %",
    "LTRIM list:1# 0 5",
    "ZINCRBY zset:# 1.5 %",
    "SADD set:# # %",
    "SPOP set:%",
    "DEL new:#:% new:%:# lock:%",
    "MSET pair:# % pair:% #",
    "LMOVE list:1# list:1% LEFT RIGHT",
    "SUNIONSTORE union:# set:1# set:1%",
    "MULTI\nRPUSH {q#}:a % #\nLMOVE {q#}:a {q#}:b LEFT RIGHT\nINCR string:%\nEXEC",
    "SETBIT {b#}:bits % 1\nCOPY {b#}:bits {b#}:copy REPLACE\nAPPEND {b#}:copy x",
    "SET {r#}:old % EX 100000\nRENAME {r#}:old {r#}:new\nRENAME {r#}:new renamed:%",
    "PFADD visitors:# %",
    "XADD stream MAXLEN ~ 900 * a %",
    "XREADGROUP GROUP g c# COUNT 2 STREAMS stream >",
    "XAUTOCLAIM stream g c% 0 - COUNT 2",
    "SORT set:3# ALPHA STORE sorted:%",
    "EVAL \"redis.call('INCR', KEYS[1]) redis.call('RPUSH', KEYS[2], 'x')\" 2 string:# list:%",
    "MULTI\nHSET session:# a %\nPEXPIRE session:# 1\nHSET session:# b %\nEXPIRE session:# 100000\nEXEC",
    "PSETEX short:# 1 value",
    "PUBLISH channel %",
    "SELECT 3\nSET string:# other\nSET moved:#:% value\nMOVE moved:#:% 0\nFLUSHDB\nSELECT 0",
];

#[track_caller]
fn wait_for_condition(mut is_met: impl FnMut() -> bool) {
    wait_until(TIMEOUT, || is_met().then_some(()).context("the condition is not met")).unwrap();
}

fn generate_writes(random: &mut Random) -> String {
    let template = WRITES[random.draw_below(WRITES.len() as u64) as usize];
    let [first, second] = [(); 2].map(|()| random.draw_between(1, 40).to_string());
    template.replace('#', &first).replace('%', &second) + "\n"
}

#[test]
fn imports_a_file_only_if_it_is_intact_and_supported() {
    let (cluster, source) = (TestCluster::start(3), Valkey::start(""));
    source.run_script(FILL_SCRIPT);
    source.run_script(
        "SETRANGE large 8388608 x\nFUNCTION LOAD \"#!lua name=tools\\nredis.register_function('f', function() end)\"
         SELECT 2\nSET other value",
    );
    let path = source.save_file();
    let unsupported = [
        "value of over 8388608 bytes: 1 (\"large\")",
        "function library: 1 (\"#!lua name=tools\")",
        "key in database 2 (see --database): 1 (\"other\")",
    ];
    let (contents, damaged_path) = (std::fs::read(&path).unwrap(), path.with_extension("damaged"));
    let (path, damaged_path) = (path.to_str().unwrap(), damaged_path.to_str().unwrap());
    Importer::start(&cluster, &[path])
        .assert_exit(1, &[&unsupported[..], &["nothing was imported"]].concat());
    let mut altered_contents = contents.clone();
    altered_contents[contents.windows(5).position(|bytes| bytes == b"other").unwrap()] = b'O';
    for (contents, cause) in [
        (&altered_contents[..], "the checksum is wrong"),
        (&contents[..contents.len() / 2], "the data ends too early"),
        (&[], "does not start like an uncompressed RDB file"),
    ] {
        std::fs::write(damaged_path, contents).unwrap();
        Importer::start(&cluster, &[damaged_path, "--skip-unsupported"]).assert_exit(1, &[cause]);
    }
    Importer::start(&cluster, &[path, "--check", "--database=2", "--skip-unsupported"])
        .assert_exit(0, &["1 keys"]);

    // This also shows that the cluster is still empty.
    let expected_texts = [&unsupported[..], &["imported and verified 5001 keys"]].concat();
    Importer::start(&cluster, &[path, "--skip-unsupported"]).assert_exit(0, &expected_texts);
    source.run_script("DEL large");
    assert_identical(&cluster, std::slice::from_ref(&source), FILLED_KEY_COUNT);
    Importer::start(&cluster, &[path, "--skip-unsupported"]).assert_exit(1, &["not empty: it has 5001 keys"]);

    // Each list is written twice, which only the verification can notice. A stream would refuse its ids.
    source.run_script("DEL stream");
    assert_eq!(source.save_file().to_str(), Some(path));
    Proxy::start(&cluster, &[]).connect().assert_replies(&[("FLUSHALL", "OK")]);
    Importer::start(&cluster, &[path, path, "--skip-unsupported"])
        .assert_exit(1, &["another value or expiry time: 2000 (\"list:"]);
}

#[test]
fn imports_and_restores_a_sorted_set_with_a_long_name() {
    let (cluster, source) = (TestCluster::start(3), Valkey::start(""));
    source.run_script("EVAL \"for i = 1, 600 do redis.call('ZADD', string.rep('k', 55000), i, i) end\" 0");
    Importer::start(&cluster, &[source.save_file().to_str().unwrap()])
        .assert_exit(0, &["imported and verified 1 keys"]);
    let directory = cluster.get_directory().join("backup");
    cluster.run_admin(&["backup", directory.to_str().unwrap()]).unwrap();
    Proxy::start(&cluster, &[]).connect().assert_replies(&[("FLUSHALL", "OK")]);
    cluster.run_admin(&["restore", directory.to_str().unwrap()]).unwrap();
    assert_identical(&cluster, &[source], 1);
}

#[test]
fn memory_does_not_grow_with_the_number_of_files() {
    let (cluster, source) = (TestCluster::start(3), Valkey::start(""));
    let save_keys = |index| {
        source.run_script(&format!(
            "FLUSHALL\nEVAL \"for i = 1, 2000 do redis.call('SETRANGE', '{index}:' .. i, 10000, 'x') end\" 0"
        ));
        let path = source.directory.path().join(format!("{index}.rdb"));
        std::fs::rename(source.save_file(), &path).unwrap();
        path.to_str().unwrap().to_owned()
    };
    let paths: Vec<_> = (0..16).map(save_keys).collect();
    let importer = Importer::start(&cluster, &paths.iter().map(String::as_str).collect::<Vec<_>>());
    let peak_bytes = importer.measure_peak_memory();
    importer.assert_exit(0, &["imported and verified 32000 keys"]);
    assert!(peak_bytes < 500 << 20, "the import used {peak_bytes} bytes");
}

#[test]
fn live_import_under_writes_and_a_failover_ends_identical_to_its_source() {
    let (mut cluster, source) = (TestCluster::start(4), Valkey::start(""));
    source.run_script(FILL_SCRIPT);
    let (is_stopped, round_count) = (AtomicBool::new(false), AtomicU64::new(0));
    let wait_for_writes = || {
        let expected_count = round_count.load(Ordering::Relaxed) + 30;
        wait_for_condition(|| round_count.load(Ordering::Relaxed) >= expected_count);
    };
    let importer = std::thread::scope(|scope| {
        scope.spawn(|| {
            let (mut random, deadline) = (Random::new(1), std::time::Instant::now() + 2 * TIMEOUT);
            while !is_stopped.load(Ordering::Relaxed) && std::time::Instant::now() < deadline {
                source.run_script(&(0..50).map(|_| generate_writes(&mut random)).collect::<String>());
                round_count.fetch_add(1, Ordering::Relaxed);
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        let importer = Importer::start(&cluster, &["--source", &source.get_address(), "--database=0"]);
        importer.wait_for_output(READY);
        let address = cluster.fetch_status().unwrap().partitions[0].primary.clone();
        let name = cluster.find_node(&address).unwrap();
        // The frozen server leaves writes unanswered that its backups may have logged.
        cluster.freeze_node(&name).unwrap();
        wait_for_writes();
        cluster.kill_nodes(&[name]).unwrap();
        source.connect().assert_replies(&[("CLIENT KILL TYPE replica", "1")]);
        wait_for_writes();
        importer.send_signal(SIGINT);
        importer.wait_for_output("waiting for the source's writes to stop");
        is_stopped.store(true, Ordering::Relaxed);
        importer
    });
    importer.assert_exit(0, &["imported and verified", "and 0 repairs"]);
    assert_identical(&cluster, &[source], FILLED_KEY_COUNT);
}

#[test]
fn follows_a_flush_and_deadlines_that_pass_during_its_lag() {
    let source = Valkey::start("--repl-diskless-sync no --requirepass secret");
    let (cluster, credentials, mut client) =
        (TestCluster::start(3), source.directory.path(), source.connect());
    client.assert_replies(&[("AUTH secret", "OK"), ("MSET flushed 1 counter 5", "OK")]);
    std::fs::write(credentials.join("username"), "default\n").unwrap();
    std::fs::write(credentials.join("password"), "secret\n").unwrap();
    let arguments =
        ["--source", &source.get_address(), "--source-credentials", credentials.to_str().unwrap()];
    Importer::start(&cluster, &arguments[..2]).assert_exit(1, &["NOAUTH"]);
    let importer = Importer::start(&cluster, &[&arguments[..], &["--skip-final-verification"]].concat());
    importer.wait_for_output(READY);
    client.assert_replies(&[("CONFIG SET requirepass \"\"", "OK")]);
    importer.send_signal(SIGSTOP);
    source.run_script(
        "FLUSHALL\nINCR counter
         MULTI\nHSET session a 1\nPEXPIRE session 1\nHSET session b 2\nEXPIRE session 100000\nEXEC
         MULTI\nRPUSH {q}:old a b\nPEXPIRE {q}:old 1\nRENAME {q}:old {q}:new\nRPOPLPUSH {q}:new {q}:kept\nEXEC
         ZADD {z}:mixed 1 a 2 b 3 c\nZRANGESTORE {z}:range {z}:mixed - + BYLEX\nZREMRANGEBYLEX {z}:mixed - [b
         XADD replaced * a 1\nSETBIT bits 7 1\nDEL replaced\nSADD replaced a",
    );
    wait_for_condition(|| client.execute_command("EXISTS {q}:new") == "0");
    importer.send_signal(SIGINT);
    importer.send_signal(SIGCONT);
    importer.assert_exit(0, &["and 0 repairs"]);
    assert_identical(&cluster, &[source], 7);
}

#[test]
fn live_import_has_the_consumers_that_have_received_no_entry() {
    let (source, cluster) = (Valkey::start(""), TestCluster::start(3));
    source.run_script("XGROUP CREATE stream g $ MKSTREAM");
    let importer = Importer::start(&cluster, &["--source", &source.get_address()]);
    importer.wait_for_output(READY);
    source.run_script("XREADGROUP GROUP g reader STREAMS stream >\nXAUTOCLAIM stream g claimer 0 0");
    importer.send_signal(SIGINT);
    importer.assert_exit(0, &["and 0 repairs"]);
    let partitions = cluster.fetch_status().unwrap().partitions;
    let primary = &partitions
        [rushkv_types::get_partition(rushkv_types::compute_slot(b"stream"), partitions.len() as u32)]
    .primary;
    let consumers = common::PlainClient::connect(primary).execute_command("XINFO CONSUMERS stream g");
    assert!(consumers.contains("reader") && consumers.contains("claimer"), "{consumers}");
}

#[test]
fn cut_over_fails_on_differences_and_on_unsupported_data() {
    let (cluster, source) = (TestCluster::start(3), Valkey::start(""));
    let proxy = Proxy::start(&cluster, &[]);
    let start_import = || {
        proxy.connect().assert_replies(&[("FLUSHALL", "OK")]);
        let importer = Importer::start(&cluster, &["--source", &source.get_address()]);
        importer.wait_for_output(READY);
        importer
    };
    source.run_script("MSET changed 1 deleted 1 expiring 1\nHSET longer a 1");
    let importer = start_import();
    let writes = ["INCR changed", "DEL deleted", "EXPIRE expiring 100000", "HSET longer b 2", "SET extra 1"];
    proxy.connect().execute_pipeline(&writes);
    importer.send_signal(SIGINT);
    importer.assert_exit(1, &["another value or expiry time: 4 (", "absent from the source: 1 (\"extra\")"]);
    proxy.connect().assert_replies(&[("GET changed", "2")]);

    let importer = start_import();
    source.run_script("SETRANGE large 8388608 x\nSELECT 1\nSET other 1");
    importer.wait_for_output("\"large\" is an unsupported value");
    importer.send_signal(SIGINT);
    importer.assert_exit(
        1,
        &["value of over 8388608 bytes: 1 (\"large\")", "key in database 1 (see --database): 1"],
    );

    source.run_script("FLUSHALL");
    let importer = start_import();
    source.run_script("SWAPDB 0 1");
    importer.assert_exit(1, &["cannot follow the command \"SWAPDB\""]);
}

/// Starts a Redis Cluster of two primaries. The first has the slots below `boundary_slot`, and the second has the rest.
fn start_source_cluster(boundary_slot: usize) -> [Valkey; 2] {
    let bus_ports = [find_free_port(), find_free_port()];
    let sources = bus_ports.map(|port| {
        Valkey::start(&format!("--cluster-enabled yes --cluster-port {port} --enable-debug-command yes"))
    });
    sources[0].run_script(&format!("CLUSTER ADDSLOTSRANGE 0 {}", boundary_slot - 1));
    if boundary_slot < 16384 {
        sources[1].run_script(&format!("CLUSTER ADDSLOTSRANGE {boundary_slot} 16383"));
    }
    sources[0].run_script(&format!("CLUSTER MEET 127.0.0.1 {} {}", sources[1].port, bus_ports[1]));
    for source in &sources {
        wait_for_condition(|| source.connect().execute_command("CLUSTER INFO").contains("state:ok"));
    }
    sources
}

/// A primary without slots is absent from `CLUSTER SLOTS`, and `MIGRATE` appears in the stream as a deletion.
#[test]
fn import_fails_while_keys_move_to_a_primary_without_slots() {
    let (cluster, [owner, recipient]) = (TestCluster::start(3), start_source_cluster(16384));
    owner.run_script("SET moving 1");
    let importer = Importer::start(&cluster, &["--source", &owner.get_address()]);
    importer.wait_for_output(READY);
    let slot = compute_slot(b"moving");
    let [owner_id, recipient_id] =
        [&owner, &recipient].map(|source| source.connect().execute_command("CLUSTER MYID"));
    wait_for_condition(|| {
        owner.connect().execute_command("CLUSTER NODES").contains(recipient_id.trim_matches('"'))
    });
    recipient.run_script(&format!("CLUSTER SETSLOT {slot} IMPORTING {owner_id}"));
    owner.run_script(&format!("CLUSTER SETSLOT {slot} MIGRATING {recipient_id}"));
    owner.run_script(&format!("MIGRATE 127.0.0.1 {} moving 0 60000", recipient.port));
    importer.send_signal(SIGINT);
    importer.assert_exit(1, &["the source is being resharded"]);
    Importer::start(&cluster, &["--check", "--source", &recipient.get_address()])
        .assert_exit(1, &["the source is being resharded"]);
}

#[test]
fn import_outlives_the_named_node_if_it_has_no_slots() {
    let (cluster, [owner, named_node]) = (TestCluster::start(3), start_source_cluster(16384));
    owner.run_script("SET key 1");
    let importer = Importer::start(&cluster, &["--source", &named_node.get_address()]);
    importer.wait_for_output(READY);
    drop(named_node);
    importer.send_signal(SIGINT);
    importer.assert_exit(0, &["a source of 1 keys"]);
}

#[test]
fn import_accepts_nodes_that_report_different_addresses_of_a_primary() {
    let (cluster, [owner, named_node]) = (TestCluster::start(3), start_source_cluster(16384));
    owner.run_script(
        "SET key 1
         CONFIG SET cluster-announce-hostname localhost cluster-preferred-endpoint-type hostname",
    );
    let importer = Importer::start(&cluster, &["--source", &named_node.get_address()]);
    importer.wait_for_output(READY);
    importer.send_signal(SIGINT);
    importer.assert_exit(0, &["a source of 1 keys"]);
}

#[test]
fn import_fails_after_a_failover_that_only_another_primary_reports() {
    let (cluster, mut sources) = (TestCluster::start(3), start_source_cluster(8192));
    sources.sort_by_key(Valkey::get_address);
    let ([isolated, witness], bus_port) = (sources, find_free_port());
    // The announced port is that of its primary, so the import cannot ask the replica.
    let replica = Valkey::start(&format!(
        "--cluster-enabled yes --cluster-port {bus_port} --replica-announce-port {}",
        isolated.port
    ));
    isolated.run_script("CONFIG SET cluster-node-timeout 600000");
    for source in [&isolated, &witness] {
        source.run_script(&format!("CLUSTER MEET 127.0.0.1 {} {bus_port}", replica.port));
    }
    let [isolated_id, replica_id] =
        [&isolated, &replica].map(|source| source.connect().execute_command("CLUSTER MYID"));
    wait_for_condition(|| {
        replica.connect().execute_command(&format!("CLUSTER REPLICATE {isolated_id}")).contains("OK")
    });
    wait_for_condition(|| replica.connect().execute_command("INFO replication").contains("link_status:up"));
    wait_for_condition(|| witness.connect().execute_command("CLUSTER NODES").contains("slave"));
    let importer =
        Importer::start(&cluster, &["--source", &isolated.get_address(), "--ignore-unreachable-replicas"]);
    importer.wait_for_output(READY);
    isolated.run_script("DEBUG DROP-CLUSTER-PACKET-FILTER -2");
    replica.run_script("CLUSTER FAILOVER TAKEOVER");
    wait_for_condition(|| {
        let slots = witness.connect().execute_command("CLUSTER SLOTS");
        let find_index = |node_id: &str| slots.find(node_id.trim_matches('"')).unwrap_or(usize::MAX);
        find_index(&replica_id) < find_index(&isolated_id)
    });
    importer.send_signal(SIGINT);
    importer.assert_exit(1, &["has been resharded or has failed over"]);
}

#[test]
fn imports_a_redis_cluster_unless_it_is_resharded() {
    const SLOTS_PER_SHARD: usize = 8192;
    let (cluster, sources) = (TestCluster::start(3), start_source_cluster(SLOTS_PER_SHARD));
    let get_source = |key: &str| &sources[usize::from(compute_slot(key.as_bytes())) / SLOTS_PER_SHARD];
    let write_keys = |key_count| {
        for key in (0..key_count).map(|index| format!("key:{index}")) {
            get_source(&key).run_script(&format!("RPUSH {key} item\nSETBIT {{{key}}}:bits {key_count} 1"));
        }
    };
    write_keys(100);
    let importer = Importer::start(&cluster, &["--source", &sources[1].get_address()]);
    importer.wait_for_output(READY);
    sources[0].run_script("FLUSHALL");
    write_keys(200);
    importer.send_signal(SIGINT);
    importer.assert_exit(0, &["a source of 400 keys", "and 0 repairs"]);
    assert_identical(&cluster, &sources, 400);

    Proxy::start(&cluster, &[]).connect().assert_replies(&[("FLUSHALL", "OK")]);
    let importer = Importer::start(&cluster, &["--source", &sources[0].get_address()]);
    importer.wait_for_output(READY);
    let (slot, owner) = (compute_slot(b"moving"), get_source("moving"));
    let recipient = sources.iter().find(|source| source.port != owner.port).unwrap();
    let owner_id = owner.connect().execute_command("CLUSTER MYID");
    recipient.run_script(&format!("CLUSTER SETSLOT {slot} IMPORTING {owner_id}\nASKING\nSET moving 1"));
    importer.assert_exit(1, &["the source is being resharded"]);
}

#[test]
fn dump_and_restore_move_keys_through_the_proxy() {
    let (cluster, source, runtime) =
        (TestCluster::start(3), Valkey::start(""), tokio::runtime::Runtime::new().unwrap());
    source.run_script(FILL_SCRIPT);
    let (proxy, second_copy) = (Proxy::start(&cluster, &[]), Valkey::start(""));
    for (address, mut destination) in
        [(source.get_address(), proxy.connect()), (proxy.address.clone(), second_copy.connect())]
    {
        let config = ClientConfig::new(vec![address.clone()]);
        let mut origin = runtime.block_on(Connection::open(&address, &config)).unwrap();
        for key in ["string", "hash", "set", "zset", "list"]
            .into_iter()
            .flat_map(|name| [1, 2].map(|index| format!("{name}:{index}")))
        {
            let [payload, deadline] = ["DUMP", "PEXPIRETIME"]
                .map(|name| runtime.block_on(origin.execute_command(&[name, &key])).unwrap());
            let (deadline, mut request) = (deadline.as_integer().unwrap().max(0).to_string(), Vec::new());
            let arguments =
                [b"RESTORE", key.as_bytes(), deadline.as_bytes(), payload.as_bytes().unwrap(), b"ABSTTL"];
            encode_request(&mut request, &arguments);
            destination.stream.write_all(&request).unwrap();
            assert_eq!(destination.read_reply().unwrap(), "OK", "{key}");
        }
    }
    source.run_script(
        "EVAL \"for _, key in ipairs(redis.call('KEYS', '*')) do \
         if not key:match(':[12]$') then redis.call('DEL', key) end end\" 0",
    );
    assert_identical(&cluster, &[source], 10);
    assert_identical(&cluster, &[second_copy], 10);
}
