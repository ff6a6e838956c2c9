"""Runs stock Redis Cluster clients, with TLS and the settings of docs/guide/clients.md, while servers fail.

Each library has a program whose arguments are the servers' addresses and a credentials directory. It checks
the common commands, and prints `ready`. Then, for each input line `KEY REQUEST_ID`, it increments the key
through RKV.ONCE, and prints the new value or `error MESSAGE`. The line `scan start` starts the library's
listing of all keys, and `scan finish` completes it and prints the number of distinct keys. The line `get KEY`
prints a value. With the third argument `replicas`, the library also reads from replicas. The redis-py
program also accepts `reload map`, which reloads its slot map and prints `done`.
"""

import contextlib
import functools
import json
import operator
import os
import re
import select
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any
from unittest import mock

from dev_cluster import TIMEOUT_SECONDS, DevCluster, Node, fetch_metrics, wait_until
from known_issue import known_issue
from redis import DriverInfo, Redis, ResponseError
from redis.cluster import LoadBalancingStrategy, RedisCluster

PROGRAMS = {
    "redis-py": [sys.executable, "redis_py.py"],
    "ioredis": ["node", "node/ioredis.mjs"],
    "node-redis": ["node", "node/node-redis.mjs"],
    "redis-rs": ["../../.tools/redis-rs/debug/redis-rs-test"],
}
REQUEST_INTERVAL_SECONDS = 0.002


def execute_request(process: "subprocess.Popen[str]", line: str) -> str:
    assert process.stdin is not None and process.stdout is not None
    print(line, file=process.stdin, flush=True)
    return str(process.stdout.readline().strip())


@dataclass
class Load:
    """The results of one program that increments its keys in turn."""

    name: str
    process: "subprocess.Popen[str]"
    keys: list[str]
    uses_replicas: bool
    completed_count: int = 0
    longest_seconds: float = 0
    errors: list[str] = field(default_factory=list)

    def run_requests(self, is_stopped: threading.Event) -> None:
        """Repeats each request until it succeeds. Every increment must take effect exactly once, and a read must show it."""
        started_at = time.monotonic()
        while not is_stopped.wait(REQUEST_INTERVAL_SECONDS):
            previous_value, key_index = divmod(self.completed_count, len(self.keys))
            reply = execute_request(self.process, f"{self.keys[key_index]} {previous_value}")
            if self.uses_replicas and reply == str(previous_value + 1):
                reply = execute_request(self.process, f"get {self.keys[key_index]}")
            if reply.startswith("error"):
                self.errors.append(reply)
                continue
            assert reply == str(previous_value + 1), f"{self.name}: {reply!r}, expected {previous_value + 1}"
            self.completed_count += 1
            self.longest_seconds = max(self.longest_seconds, time.monotonic() - started_at)
            started_at = time.monotonic()


class StockClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(DevCluster(server_count=4, is_secure=True, options=["--faults"]))
        self.credentials = self.cluster.secrets / "clients/default"
        self.uses_replicas = False
        self.seed_addresses = self.cluster.address

    def start_program(self, name: str) -> "subprocess.Popen[str]":
        command = [
            *PROGRAMS.get(name, ["node", f"node/{name}.mjs"]),
            self.seed_addresses,
            str(self.credentials),
        ]
        command += ["replicas"] if self.uses_replicas else []
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.enterContext(process)
        self.addCleanup(process.kill)
        assert process.stdout is not None
        self.assertTrue(select.select([process.stdout], [], [], TIMEOUT_SECONDS)[0], f"{name} is not ready")
        self.assertEqual(process.stdout.readline(), "ready\n", f"{name} failed its checks")
        return process

    @contextlib.contextmanager
    def run_loads(self, hash_keys: list[str]) -> Iterator[Callable[[], None]]:
        """Runs every program on `hash_keys`. Yields a function that waits for progress of each."""
        self.loads = [
            Load(
                name,
                self.start_program(name),
                [f"{{{hash_key}}}:{name}" for hash_key in hash_keys],
                self.uses_replicas,
            )
            for name in PROGRAMS
        ]
        is_stopped = threading.Event()
        with ThreadPoolExecutor(len(self.loads)) as executor:
            futures = [executor.submit(load.run_requests, is_stopped) for load in self.loads]

            def wait_for_progress() -> None:
                targets = [load.completed_count + 100 for load in self.loads]

                def has_advanced() -> bool:
                    for future in filter(Future.done, futures):
                        future.result()
                    return all(map(operator.ge, [load.completed_count for load in self.loads], targets))

                wait_until(has_advanced, "progress of every client")

            try:
                wait_for_progress()
                yield wait_for_progress
                wait_for_progress()
            except BaseException:
                for load in self.loads:
                    load.process.kill()
                raise
            finally:
                is_stopped.set()
                for load in self.loads:
                    summary = f"longest request {load.longest_seconds:.2f} s, {len(load.errors)} errors"
                    print(f"{self._testMethodName}: {load.name}: {summary} {sorted(set(load.errors))[:3]}")
        for future in futures:
            future.result()

    def check_failover(self, inject_fault: Callable[[Node], contextlib.AbstractContextManager[None]]) -> None:
        # With one hash key, no redirect from another server tells a client about the new primary.
        with self.run_loads(["user"]) as wait_for_progress:
            with inject_fault(self.cluster.fetch_primary("user")):
                wait_for_progress()
            self.cluster.wait_until_healthy()
        self.assertGreater(self.cluster.fetch_status()["counters"]["failovers"], 0)

    def test_killed_primary(self) -> None:
        self.check_failover(Node.keep_stopped)

    def test_frozen_primary(self) -> None:
        self.check_failover(Node.keep_frozen)

    def test_isolated_primary(self) -> None:
        self.check_failover(lambda node: node.keep_fault("block *"))

    def test_cluster_libraries_get_the_guarantees_of_the_proxy(self) -> None:
        self.seed_addresses = self.enterContext(self.cluster.run_proxy()).address
        self.credentials = self.cluster.secrets / "clients/admin"
        client = self.connect_redis_py()
        self.assertEqual(list(client.nodes_manager.nodes_cache), [self.seed_addresses])
        process = self.start_program("proxy-cluster")
        self.check_failover(Node.keep_stopped)
        keys = sorted(key.decode() for key in client.scan_iter())
        self.assertEqual(client.dbsize(target_nodes=client.PRIMARIES), len(keys))
        for name, result in json.loads(process.communicate()[0]).items():
            numbers = result["numbers"]
            self.assertEqual(len(numbers), len(set(numbers)), f"{name} applied a write twice")
            self.assertLessEqual({result["lastNumber"], *result["acknowledged"]}, set(numbers), name)
            if name != "glide":  # It gives concurrent calls no order.
                self.assertEqual(numbers, sorted(numbers), f"{name} reordered its writes")
            self.assertEqual((result["keyCount"], sorted(result["keys"])), (len(keys), keys), name)
        self.assertTrue(client.flushall())
        self.assertEqual(client.keys(), [])

    def test_node_redis_starts_with_a_dead_server_in_its_slot_map(self) -> None:
        with contextlib.ExitStack() as stack:
            for manager in self.cluster.managers:
                stack.enter_context(manager.keep_frozen())
            self.cluster.servers[-1].stop_process()
            process = self.start_program("node-redis-load")
        wait_until(lambda: execute_request(process, "") == "[]", "requests without errors")

    def test_concurrent_requests_of_node_redis_survive_a_graceful_stop(self) -> None:
        self.cluster.run_admin("balance", "pause")
        initial_event_count = len(self.cluster.fetch_status()["events"])
        process = self.start_program("node-redis-load")
        execute_request(process, "")
        self.cluster.servers[-1].stop_process(signal.SIGTERM)
        errors = json.loads(execute_request(process, ""))
        if errors == ["Error: Disconnects client"]:
            # The next test shows this known issue. A failover of the stopped server still fails this one.
            pattern = re.compile(r"(failover|handover) from .* primary (?P<address>\S+)")
            for event in self.cluster.fetch_status()["events"][initial_event_count:]:
                match = pattern.fullmatch(event["description"])
                if match and match["address"] != self.cluster.servers[-1].address:
                    self.skipTest(f"another server lost its slots: {event['description']}")
        self.assertEqual(errors, [])

    @known_issue("Disconnects client", depends_on_race=True)
    def test_request_of_node_redis_survives_a_pause_of_its_primary(self) -> None:
        process = self.start_program("node-redis-reload")
        primary = self.cluster.find_node(execute_request(process, "address"))
        with primary.keep_frozen():
            self.wait_for_primaries(primary, False)
            execute_request(process, "reload")
        self.assertEqual(process.communicate()[0], "null\n")

    @known_issue("were reordered", depends_on_race=True)
    def test_ioredis_keeps_the_order_of_writes_through_a_failover(self) -> None:
        process, primary = self.start_program("ioredis-order"), self.cluster.fetch_primary("numbers")
        with primary.keep_stopped():
            self.wait_for_primaries(primary, False)
            time.sleep(1)  # The library reloads the slot map while it has writes to repeat.
        numbers = json.loads(process.communicate()[0])["numbers"]
        self.assertEqual(numbers, sorted(numbers), "the writes were reordered")

    def test_pipeline_of_ioredis_at_a_replica_reads_its_own_write(self) -> None:
        self.cluster.run_admin("balance", "pause")
        self.assertEqual(self.start_program("ioredis-replica-pipeline").communicate()[0], "[]\n")

    def test_replica_only_reads_of_ioredis_reach_the_primary_if_they_need_it(self) -> None:
        self.assertEqual(self.start_program("ioredis-replica-script").communicate()[0], "1\n")

    def connect_redis_py(
        self, strategy: LoadBalancingStrategy | None = None, library_name: str = "redis-py"
    ) -> RedisCluster:
        host, port = self.seed_addresses.split(",")[0].split(":")
        client = RedisCluster(
            host,
            int(port),
            username=(self.credentials / "username").read_text().strip(),
            password=(self.credentials / "password").read_text().strip(),
            ssl=True,
            ssl_ca_certs=str(self.credentials / "ca.pem"),
            load_balancing_strategy=strategy,
            driver_info=DriverInfo(name=library_name),
        )
        self.enterContext(client)
        return client

    def test_replica_read_of_redis_py_sees_an_earlier_write_of_its_pipeline(self) -> None:
        client = self.connect_redis_py(LoadBalancingStrategy.RANDOM_REPLICA)
        pipeline = client.pipeline()  # type: ignore[no-untyped-call]
        for value in range(100):
            pipeline.set("key", value)
            pipeline.get("key")
        self.assertEqual(
            pipeline.execute()[1::2],
            [b"%d" % value for value in range(100)],
            "a read missed the preceding write",
        )

    @known_issue("were reordered", depends_on_race=True)
    def test_redis_py_keeps_the_order_of_a_pipeline_if_another_thread_reloads_the_slot_map(self) -> None:
        self.cluster.run_admin("balance", "pause")
        client, primary = self.connect_redis_py(), self.cluster.fetch_primary("numbers")
        with primary.keep_frozen():
            self.wait_for_primaries(primary, False)
        self.cluster.wait_until_healthy()
        get_node = client.nodes_manager.get_node_from_slot

        def get_node_and_reload_map(*arguments: Any, **options: Any) -> Any:
            node = get_node(*arguments, **options)
            client.nodes_manager.initialize()
            return node

        pipeline = client.pipeline()  # type: ignore[no-untyped-call]
        with mock.patch.object(client.nodes_manager, "get_node_from_slot", get_node_and_reload_map):
            lengths = pipeline.rpush("numbers", 1).rpush("numbers", 2).execute(raise_on_error=False)
        self.assertNotEqual(lengths, [2, 1], "the writes were reordered")

    def test_count_and_flush_after_a_reconnect_with_a_slot_map_that_lacks_a_server(self) -> None:
        server, self.credentials = self.cluster.servers[-1], self.cluster.secrets / "clients/admin"
        with server.keep_stopped():
            self.wait_for_primaries(server, False)
            client = self.connect_redis_py()
            client.mset_nonatomic({f"key{index}": index for index in range(200)})
        self.wait_for_primaries(server, True)
        self.cluster.run_admin("balance", "wait")
        client.disconnect_connection_pools()  # type: ignore[no-untyped-call]
        self.assertNotIn(server.address, client.nodes_manager.nodes_cache)
        with self.assertRaisesRegex(ResponseError, "use RKV.DBSIZE"):
            client.dbsize(target_nodes=client.PRIMARIES)
        key_count = client.execute_command("RKV.DBSIZE", target_nodes=client.RANDOM)  # type: ignore[no-untyped-call]
        self.assertEqual(key_count, 200)
        self.assertEqual(len(set(client.scan_iter())), 200)
        self.assertTrue(client.flushall())
        self.assertEqual(self.connect_redis_py().keys(target_nodes=client.PRIMARIES), [])

    def test_replica_only_reads_reach_the_primary_if_they_need_it(self) -> None:
        client = self.connect_redis_py(LoadBalancingStrategy.RANDOM_REPLICA, "redis-py(unordered)")

        def is_expired(key: str) -> bool:
            return client.get(key) is None

        for index in range(20):
            client.set(f"session:{index}", "user", px=10)
            # A backup leaves a key to the primary until its expiry is logged.
            wait_until(functools.partial(is_expired, f"session:{index}"), "the expiry of a session")

    def wait_for_backup_read(self, load: Load) -> None:
        def count_backup_reads() -> float:
            return fetch_metrics(self.cluster.servers)["backup_reads_total"]

        def has_read_at_backup() -> bool:
            if load.name == "redis-py":
                # After a MOVED, this library has no replicas for that slot until it reloads the slot map.
                self.assertEqual(execute_request(load.process, "reload map"), "done")
            initial_count = count_backup_reads()
            for _ in range(10):
                execute_request(load.process, f"get {load.keys[0]}")
            return count_backup_reads() > initial_count

        wait_until(has_read_at_backup, f"a read of {load.name} at a backup")

    def test_reads_from_replicas_through_a_failover(self) -> None:
        self.uses_replicas = True
        self.check_failover(Node.keep_frozen)
        for load in self.loads:
            self.wait_for_backup_read(load)
        self.check_scans({load.name: load.process for load in self.loads}, lambda: None)

    def test_rolling_restart(self) -> None:
        with self.run_loads([f"user{index}" for index in range(32)]) as wait_for_progress:
            for server in self.cluster.servers:
                server.stop_process(signal.SIGTERM)
                server.start_process()
                self.cluster.wait_until_healthy()
                wait_for_progress()
        self.assertEqual({load.name: load.errors for load in self.loads if load.errors}, {})

    def check_scans(
        self, processes: dict[str, "subprocess.Popen[str]"], move_primaries: Callable[[], None]
    ) -> None:
        def execute_line(line: str) -> dict[str, str]:
            for process in processes.values():
                print(line, file=process.stdin, flush=True)
            return {
                name: process.stdout.readline().strip()
                for name, process in processes.items()
                if process.stdout
            }

        execute_line("scan start")
        expected = execute_line("scan finish")
        self.assertEqual(len(set(map(int, expected.values()))), 1, expected)
        execute_line("scan start")
        move_primaries()
        counts = execute_line("scan finish")
        print(f"{self._testMethodName}: {counts}")
        # This library closes the connection of a server that has lost all its slots.
        if counts["node-redis"].startswith("error"):
            counts["node-redis"] = expected["node-redis"]
        self.assertEqual(counts, expected)
        execute_line("scan start")
        self.assertEqual(execute_line("scan finish"), expected)

    def wait_for_primaries(self, server: Node, is_primary: bool) -> None:
        def is_reached() -> bool:
            partitions = self.cluster.fetch_status()["partitions"]
            return any(partition["primary"] == server.address for partition in partitions) == is_primary

        wait_until(is_reached, f"a change of the primaries of {server.name}")

    def test_scan_during_a_failover(self) -> None:
        def pause_server() -> None:
            server = self.cluster.servers[-1]
            with server.keep_frozen():
                self.wait_for_primaries(server, False)

        self.check_scans({name: self.start_program(name) for name in PROGRAMS}, pause_server)

    def test_scan_with_a_slot_map_that_lacks_a_server(self) -> None:
        server = self.cluster.servers[-1]
        with server.keep_stopped():
            self.wait_for_primaries(server, False)
            processes = {name: self.start_program(name) for name in PROGRAMS}
        self.check_scans(processes, lambda: self.wait_for_primaries(server, True))


class LateWriteTest(unittest.TestCase):
    """A session that ioredis has set and deleted during a freeze of its primary must stay deleted."""

    def check_deleted_session(self, redis_options: dict[str, int], extra_freeze_seconds: float) -> None:
        cluster = self.enterContext(DevCluster(server_count=4, is_secure=True))
        cluster.wait_until_healthy()
        arguments = [cluster.address, str(cluster.secrets / "clients/default"), json.dumps(redis_options)]
        command = ["node", "node/ioredis-commands.mjs", *arguments]
        process = self.enterContext(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        )

        execute_line = functools.partial(execute_request, process)
        self.assertEqual(execute_line("GET session"), "null")
        with cluster.fetch_primary("session").keep_frozen():
            wait_until(lambda: execute_line("SET session token") == "OK", "a successful SET")
            self.assertEqual(execute_line("DEL session"), "1")
            time.sleep(extra_freeze_seconds)
        cluster.wait_until_healthy()
        time.sleep(0.5)
        self.assertEqual(execute_line("GET session"), "null")

    def test_documented_settings(self) -> None:
        self.check_deleted_session({"socketTimeout": 1000}, 2.5)

    def test_command_timeout_on_a_connection_that_stays_open(self) -> None:
        self.check_deleted_session({"commandTimeout": 1000, "disconnectTimeout": 600_000}, 0)


class ProxyClientTest(unittest.TestCase):
    def test_default_settings_through_a_frozen_primary(self) -> None:
        cluster = self.enterContext(DevCluster(server_count=4))
        port, increment_count = self.enterContext(cluster.run_proxy()).address.split(":")[1], 20_000
        client = self.enterContext(Redis(host="127.0.0.1", port=int(port)))
        pipeline = client.pipeline(transaction=False)
        for _ in range(increment_count):
            pipeline.incr("{user}:redis-py")
        commands = "INCR {user}:valkey-cli\r\n" * increment_count
        programs = [
            ["node", "node/standalone.mjs", port, str(increment_count)],
            ["valkey-cli", "-p", port, "--pipe"],
        ]
        with ThreadPoolExecutor() as executor, cluster.fetch_primary("user").keep_frozen():
            runs = [
                executor.submit(subprocess.check_output, each, input=commands, text=True) for each in programs
            ]
            self.assertEqual(pipeline.execute(), list(range(1, increment_count + 1)))
            for run in runs:
                run.result()
        keys = [f"{{user}}:{name}" for name in ["redis-py", "ioredis", "node-redis", "valkey-cli"]]
        self.assertEqual(client.mget(keys), [b"%d" % increment_count] * len(keys))

    def test_slot_map_repeats_the_host_name_that_the_client_verifies(self) -> None:
        cluster = self.enterContext(DevCluster(is_secure=True))
        port = int(self.enterContext(cluster.run_proxy()).address.split(":")[1])
        password = (cluster.secrets / "clients/default/password").read_text().strip()
        authority = str(cluster.secrets / "node/ca.pem")
        client = Redis("localhost", port, password=password, ssl=True, ssl_ca_certs=authority)
        [[_, _, primary]] = self.enterContext(client).execute_command("CLUSTER", "SLOTS")
        self.assertEqual(primary[:2], [b"localhost", port])

    def test_half_closed_tls_connection_gets_all_replies(self) -> None:
        cluster = self.enterContext(DevCluster(is_secure=True))
        host, port = self.enterContext(cluster.run_proxy()).address.split(":")
        connection = socket.create_connection((host, int(port)), timeout=90)
        context = ssl.create_default_context(cafile=cluster.secrets / "node/ca.pem")
        stream = self.enterContext(context.wrap_socket(connection, server_hostname="127.0.0.1"))
        password = (cluster.secrets / "clients/default/password").read_text().strip()
        stream.sendall(f"AUTH {password}\r\nSETRANGE k 3999999 x\r\n".encode() + b"GET k\r\n" * 8)
        # The base class shuts down only TCP, without the close notification of TLS.
        socket.socket.shutdown(stream, socket.SHUT_WR)
        time.sleep(1)  # The replies fill the socket buffers.
        expected = b"+OK\r\n:4000000\r\n" + (b"$4000000\r\n" + bytes(3_999_999) + b"x\r\n") * 8
        with stream.makefile("rb") as reader:
            self.assertTrue(reader.read() == expected, "the replies are incomplete")


class TlsVersionTest(unittest.TestCase):
    def test_documented_versions_are_accepted(self) -> None:
        cluster = self.enterContext(DevCluster(is_secure=True))
        host, port = cluster.servers[0].address.split(":")
        for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
            context = ssl.create_default_context(cafile=cluster.secrets / "node/ca.pem")
            context.minimum_version = context.maximum_version = version
            with context.wrap_socket(
                socket.create_connection((host, int(port))), server_hostname=host
            ) as stream:
                stream.sendall(b"PING\r\n")
                self.assertRegex(stream.recv(100), b"^-NOAUTH")


class ValkeyToolTest(unittest.TestCase):
    def test_key_tools_after_a_restart(self) -> None:
        cluster = self.enterContext(DevCluster())
        server, proxy = cluster.servers[0], self.enterContext(cluster.run_proxy())

        def run_cli(node: Node, *arguments: str) -> str:
            command = ["valkey-cli", "-u", f"redis://{node.address}", *arguments]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            return result.stdout + result.stderr

        keys = [f"key{index}" for index in range(10)]
        for key in keys:
            self.assertEqual(run_cli(proxy, "SET", key, "1"), "OK\n")
        server.stop_process(signal.SIGTERM)
        server.start_process()
        cluster.wait_until_healthy()
        self.assertEqual(sorted(run_cli(server, "--scan").split()), keys)
        for option in ["--bigkeys", "--memkeys"]:
            self.assertIn("use RKV.DBSIZE", run_cli(server, option))
            self.assertIn("Sampled 10 keys", run_cli(proxy, option))

        def has_counted_keys() -> bool:  # It fails if a primary changes meanwhile.
            return "10 keys in 3" in run_cli(server, "--cluster", "info", server.address)

        wait_until(has_counted_keys, "the key count of --cluster info")

    @known_issue("could not find node", depends_on_race=True)
    def test_benchmark_survives_the_return_of_a_server(self) -> None:
        cluster = self.enterContext(DevCluster(server_count=5))
        server, (host, port) = cluster.servers[-1], cluster.servers[0].address.split(":")
        client = self.enterContext(Redis(host, int(port)))

        def is_listed() -> bool:
            return server.address in {
                f"{primary[0].decode()}:{primary[1]}"
                for _, _, primary, *_ in client.execute_command("CLUSTER", "SLOTS")
            }

        command = ["valkey-benchmark", "-h", host, "-p", port, "--cluster", "-q", "-l", "-t", "get"]
        with server.keep_stopped(signal.SIGTERM):
            wait_until(lambda: not is_listed(), "a slot map without the stopped server")
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            self.enterContext(process)
            self.addCleanup(process.kill)
            assert process.stdout is not None
            process.stdout.readline()  # The tool has read the slot map.
        wait_until(is_listed, "a slot map with the restarted server")
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.fail(f"valkey-benchmark exited: {process.communicate(timeout=10)[1]}")

    def test_command_line_and_benchmark(self) -> None:
        # With the default timeouts, a loaded machine causes failovers, and with them the two limitations above.
        options = [f"--server-option={bound}-eviction-timeout=60000" for bound in ("min", "max")]
        cluster = self.enterContext(DevCluster(options=options))
        # The `--cluster` commands visit the servers in turn, and would miss a partition that moves.
        cluster.run_admin("balance", "pause")
        address = cluster.servers[0].address
        host, port = address.split(":")

        def run_tool(tool: str, *arguments: str) -> str:
            command = [tool, "-h", host, "-p", port, *arguments]
            environment = {"PATH": os.environ["PATH"]}
            return subprocess.check_output(command, stderr=subprocess.STDOUT, text=True, env=environment)

        for key in "abc":
            self.assertEqual(run_tool("valkey-cli", "-c", "INCR", key), "1\n")
        self.assertIn("All 16384 slots covered", run_tool("valkey-cli", "--cluster", "check", address))
        self.assertNotIn("ERR", run_tool("valkey-cli", "--scan"))
        tests = ["set", "get", "incr", "sadd", "hset", "spop", "zadd", "zpopmin", "mset"]
        output = run_tool(
            "valkey-benchmark", "--cluster", "-q", "-n", "2000", "-r", "999", "-t", ",".join(tests)
        )
        self.assertEqual(output.count("requests per second"), len(tests), output)
        self.assertNotRegex(output, "Could not|Error")
        self.assertNotIn("UNCERTAIN", run_tool("valkey-cli", "--cluster", "call", address, "FLUSHALL"))
        self.assertIn("0 keys in 3", run_tool("valkey-cli", "--cluster", "info", address))


if __name__ == "__main__":
    unittest.main()
