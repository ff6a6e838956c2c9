"""Valid requests that fail on a healthy cluster."""

import contextlib
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from connection import Command, Connection, ErrorReply
from dev_cluster import DevCluster, run_credentials, wait_until
from known_issue import known_issue

# A busy machine causes no failover.
SERVER_OPTIONS = [f"--server-option={bound}-eviction-timeout=2000" for bound in ("min", "max")]


def list_error_codes(replies: list[Any]) -> set[str]:
    return {reply.split()[0] for reply in replies if isinstance(reply, ErrorReply)}


class RequestTest(unittest.TestCase):
    def start_cluster(self, *options: str, **settings: Any) -> DevCluster:
        cluster = self.enterContext(DevCluster(3, 1, [*SERVER_OPTIONS, *options], **settings))
        cluster.wait_until_healthy()
        return cluster

    def open_connection(self, address: str) -> Connection:
        return self.enterContext(contextlib.closing(Connection(address)))

    def test_four_prepared_pipelines_of_reads_are_served(self) -> None:
        address = self.start_cluster().fetch_primary("list").address
        self.open_connection(address).execute_command("RPUSH", "list", *range(300))

        def execute_pipeline(connection: Connection) -> set[str]:
            return list_error_codes(connection.execute_pipeline([("LPOS", "list", 299)] * 50_000))

        with ThreadPoolExecutor(4) as executor:
            for _ in range(3):
                error_codes = executor.map(
                    execute_pipeline, [self.open_connection(address) for _ in range(4)]
                )
                self.assertEqual(set[str]().union(*error_codes), set(), "reads have failed")

    @known_issue("reads have been shed", depends_on_race=True)
    def test_pool_with_a_full_window_of_slow_reads_is_not_shed_by_the_proxy(self) -> None:
        address = self.enterContext(self.start_cluster().run_proxy()).address
        connections = [self.open_connection(address) for _ in range(8)]
        connections[0].execute_command("RPUSH", "list", *range(1000))
        batch: list[Command] = [("LPOS", "list", 999)] * 100
        for _ in range(75):
            for connection in connections:
                connection.send_commands(batch)
            time.sleep(0.004)
        start_time, late_replies = time.monotonic(), []
        while (elapsed := time.monotonic() - start_time) < 5:
            for connection in connections:
                replies = [connection.read_reply() for _ in batch]
                late_replies += replies if elapsed > 2 else []
                connection.send_commands(batch)
        self.assertNotIn("OVERLOADED", list_error_codes(late_replies), "reads have been shed")

    @known_issue("scripts have failed")
    def test_pipeline_of_short_scripts_outlasts_the_reply_timeout_of_the_proxy(self) -> None:
        connection = self.connect_proxy(self.start_cluster())
        source = (
            "local sum = 0 for index = 1, 8e6 do sum = sum + index % 7 end return redis.call('INCR', KEYS[1])"
        )
        replies = connection.execute_pipeline([("EVAL", source, 1, "counter")] * 100)
        self.assertEqual(list_error_codes(replies), set(), "scripts have failed")

    def connect_proxy(self, cluster: DevCluster) -> Connection:
        return self.open_connection(self.enterContext(cluster.run_proxy()).address)

    @known_issue("the transaction is refused")
    def test_proxy_executes_a_transaction_that_alternates_between_two_large_scripts(self) -> None:
        connection = self.connect_proxy(self.start_cluster())
        digests = [
            connection.execute_command("SCRIPT", "LOAD", f"return {number}" + " " * 20_000)
            for number in (1, 2)
        ]
        calls = [("EVALSHA", digest, 1, "key") for digest in digests] * 1_000
        reply = connection.execute_pipeline([("MULTI",), *calls, ("EXEC",)])[-1]
        self.assertNotIn("exceeds the limit", str(reply), "the transaction is refused")

    def test_proxy_executes_a_transaction_with_a_script_without_keys(self) -> None:
        commands: list[Command] = [("MULTI",), ("SET", "key", 1), ("EVAL", "return 1", 0), ("EXEC",)]
        reply = self.connect_proxy(self.start_cluster()).execute_pipeline(commands)[-1]
        self.assertEqual(reply, [b"OK", 1])

    @known_issue("the transaction is refused")
    def test_proxy_executes_a_transaction_that_has_only_a_script_without_keys(self) -> None:
        commands: list[Command] = [("MULTI",), ("EVAL", "return 1", 0), ("EXEC",)]
        reply = self.connect_proxy(self.start_cluster()).execute_pipeline(commands)[-1]
        self.assertNotIn("needs at least one key", str(reply), "the transaction is refused")

    @known_issue("the script is refused")
    def test_script_without_declared_keys_may_draw_its_key(self) -> None:
        source = "return redis.call('INCR', 'hits:' .. math.random(16))"
        replies = self.connect_proxy(self.start_cluster()).execute_pipeline([("EVAL", source, 0)] * 20)
        self.assertNotIn("ERR", list_error_codes(replies), "the script is refused")

    @known_issue("a later write has taken the item")
    def test_push_serves_a_blocked_client_of_the_proxy_before_a_later_write(self) -> None:
        cluster = self.start_cluster()
        consumer, producer = (
            self.connect_proxy(cluster),
            self.open_connection(cluster.fetch_primary("jobs").address),
        )
        for _ in range(10):
            consumer.send_commands([("BLPOP", "jobs", 1)])
            time.sleep(0.2)
            popped_item = producer.execute_pipeline([("RPUSH", "jobs", "job"), ("LPOP", "jobs")])[1]
            self.assertNotEqual(popped_item, b"job", "a later write has taken the item")
            consumer.read_reply()

    def test_write_fails_behind_an_unread_error_that_a_scan_follows(self) -> None:
        cluster = self.start_cluster()
        proxy = self.enterContext(cluster.run_proxy())
        connection = self.open_connection(proxy.address)
        connection.execute_command("SET", "key", "initial")
        with cluster.fetch_primary("key").keep_frozen():
            connection.send_commands([("SET", "key", "first"), ("SCAN", 0)])
            time.sleep(3)
        cluster.wait_until_healthy()
        time.sleep(1)
        with ThreadPoolExecutor() as executor, proxy.keep_frozen():
            time.sleep(0.05)
            connection.send_commands([("SET", "key", "second")])
            reader = executor.submit(lambda: [connection.read_reply() for _ in range(3)])
            time.sleep(0.1)
        first_reply, _, second_reply = reader.result()
        is_passed = isinstance(first_reply, ErrorReply) and not isinstance(second_reply, ErrorReply)
        self.assertFalse(is_passed, "the second write has passed the error")

    def test_archive_keeps_its_retention_while_it_is_disabled(self) -> None:
        directory = self.enterContext(tempfile.TemporaryDirectory(prefix="rushkv-"))
        cluster = self.start_cluster(f"--server-option=archive={directory}")

        def change_archive(*arguments: str) -> Any:
            wait_until(
                lambda: cluster.try_admin("archive", *arguments).returncode == 0, f"archive {arguments}"
            )
            return cluster.fetch_status()["retention"].get("archive")

        expected_policy = change_archive("enable", "--retention=30d")
        change_archive("disable")
        self.assertEqual(change_archive("enable"), expected_policy, "the retention is reset")

    @known_issue("the write has failed")
    def test_write_through_the_proxy_survives_a_stall_of_3_s(self) -> None:
        cluster = self.start_cluster()
        connection = self.connect_proxy(cluster)
        connection.execute_command("GET", "counter")
        with contextlib.ExitStack() as stack:
            for server in cluster.servers:
                stack.enter_context(server.keep_frozen())
            connection.send_commands([("INCR", "counter")])
            time.sleep(3)
        self.assertEqual(connection.read_reply(), 1, "the write has failed")

    def test_messages_beyond_the_byte_limit_of_a_user_delay_none_of_its_writes(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="rushkv-")))
        run_credentials("create", "--plaintext", directory / "secrets")
        user_options = ["--role=read-write", "--max-bytes-per-second=256KiB"]
        run_credentials("add-user", directory / "secrets", "limited", *user_options)
        cluster = self.start_cluster(is_secure=True, data_directory=directory / "data")
        address = cluster.fetch_primary("news").address

        def connect_as_user(name: str) -> Connection:
            password = (cluster.secrets / "clients" / name / "password").read_text().strip()
            connection = self.open_connection(address)
            self.assertEqual(connection.execute_command("AUTH", name, password), b"OK")
            return connection

        publisher, subscriber, writer = map(connect_as_user, ("admin", "limited", "limited"))
        subscriber.execute_command("SUBSCRIBE", "news")
        # The limit permits these messages in 8 s.
        for _ in range(32):
            if publisher.execute_command("PUBLISH", "news", "x" * 65_536) == 1:
                subscriber.read_reply()
        self.assertEqual(
            writer.execute_command("SET", "news", 1), b"OK", "the write waits for the user's messages"
        )
