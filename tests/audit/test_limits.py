"""Tries the documented limits, errors and permissions against a server and against the proxy."""

import tempfile
import unittest
from pathlib import Path
from typing import Any

from connection import Command, Connection, ErrorReply
from dev_cluster import DevCluster, run_credentials

KIB, MIB = 1 << 10, 1 << 20
USERS = {"reader": ["--role=read-only"], "tenant": ["--role=read-write", "--key-prefix={t}own"]}


class LimitTest(unittest.TestCase):
    cluster: DevCluster
    secrets: Path
    server: str
    proxy: str
    # These clients follow no redirect.
    timeout_options: tuple[str, ...] = ("min-eviction-timeout=5000", "max-eviction-timeout=5000")

    @classmethod
    def setUpClass(cls) -> None:
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="rushkv-audit-")))
        cls.secrets = directory / "secrets"
        run_credentials("create", cls.secrets, "--plaintext")
        for name, options in USERS.items():
            run_credentials("add-user", cls.secrets, name, *options)
        options = [f"--server-option={option}" for option in cls.timeout_options]
        cls.cluster = cluster = DevCluster(3, 1, options, is_secure=True, data_directory=directory / "data")
        cls.server = cls.enterClassContext(cluster).servers[0].address
        cls.proxy = cls.enterClassContext(cluster.run_proxy("--plaintext")).address

    def connect_user(self, address: str, user: str | None) -> Connection:
        connection = Connection(address)
        self.addCleanup(connection.close)
        if user:
            password = (self.secrets / "clients" / user / "password").read_text().strip()
            self.assertEqual(connection.execute_command("AUTH", user, password), b"OK")
        return connection

    def connect_endpoints(self, user: str | None) -> list[Connection]:
        """Returns connections to the primary of the only partition and to the proxy."""
        server = self.connect_user(self.server, "admin")
        port = server.execute_command("CLUSTER", "SLOTS")[0][2][1]
        return [self.connect_user(address, user) for address in (f"127.0.0.1:{port}", self.proxy)]

    def assert_error(self, reply: Any, *expected_texts: str | int) -> None:
        self.assertIsInstance(reply, ErrorReply, repr(reply)[:100])
        for text in expected_texts:
            self.assertIn(str(text), reply)

    def test_name_and_value_limits(self) -> None:
        name, value = b"n" * 64 * KIB, b"v" * 8 * MIB
        for connection in self.connect_endpoints("default"):
            for argument, commands in (
                (
                    name,
                    [("SET", name, 1), ("HSET", "h", name, 1), ("SADD", "s", name), ("ZADD", "z", 1, name)],
                ),
                (name, [("RKV.ONCE", "c", name, "INCR", "c")]),
                (value, [("SET", "v", value), ("HSET", "h", "f", value)]),
            ):
                for command in commands:
                    self.assertNotIsInstance(connection.execute_command(*command), ErrorReply)
                    longer: list[Any] = [argument + b"x" if each is argument else each for each in command]
                    self.assert_error(connection.execute_command(*longer), len(argument), len(argument) + 1)
            self.assert_error(connection.execute_command("APPEND", "v", "x"), 8 * MIB)
            self.assert_error(connection.execute_command("SETRANGE", "v", 8 * MIB, "x"), 8 * MIB)
            self.assertTrue(connection.execute_command("GET", "v") == value)

    def test_request_and_reply_limits(self) -> None:
        value = b"v" * 8 * MIB
        for connection in self.connect_endpoints("default"):
            self.assert_error(connection.execute_command("MSET", *[b"{r}a", value] * 5), 32 * MIB)
            replies = connection.execute_pipeline([("MULTI",), *[("SET", "{r}a", value)] * 5, ("EXEC",)])
            self.assert_error(next(each for each in replies if isinstance(each, ErrorReply)), 32 * MIB)
            self.assert_error(replies[-1])
            self.assertEqual(connection.execute_command("SET", "{r}b", value), b"OK")
            commands: list[Command] = [("MULTI",), ("SET", "{r}a", 1), *[("GET", "{r}b")] * 9, ("EXEC",)]
            self.assert_error(connection.execute_pipeline(commands)[-1], 64 * MIB)
            self.assertEqual(connection.execute_command("EXISTS", "{r}a"), 0)

    def test_cross_slot_and_version_errors(self) -> None:
        for connection in self.connect_endpoints("default"):
            self.assert_error(connection.execute_command("MSET", "a", 1, "b", 2), "CROSSSLOT")
            self.assert_error(connection.execute_command("RKV.ONCE", "a", "id", "INCR", "b"), "CROSSSLOT")
            self.assert_error(connection.execute_command("RKV.IFVERSION", "a", 7, "INCR", "a"), "CONFLICT")
            self.assertEqual(connection.execute_command("EXISTS", "a"), 0)

    def test_authentication_is_required(self) -> None:
        for connection in self.connect_endpoints(None):
            self.assert_error(connection.execute_command("AUTH", "admin", "incorrect"), "WRONGPASS")
            for command in ("GET a", "KEYS *", "INFO", "FLUSHALL", "RKV.ONCE a id INCR a"):
                self.assert_error(connection.execute_command(*command.split()), "NOAUTH")
        for connection in self.connect_endpoints("admin"):
            self.assertEqual(connection.execute_command("RESET"), b"RESET")
            self.assert_error(connection.execute_command("GET", "a"), "NOAUTH")

    def test_roles_and_key_prefixes(self) -> None:
        self.connect_endpoints("default")[1].execute_command("MSET", "{t}other", "secret", "{t}own", 1)
        refused_commands = {
            "reader": "SET a 1, GETEX a EX 1, GETDEL a, SPOP a, RKV.ONCE a id INCR a, RKV.IFVERSION a 0 INCR a",
            "default": "FLUSHALL, FLUSHDB",
            "tenant": "GET {t}other, MGET {t}own {t}other, RENAME {t}other {t}own, RKV.VERSION {t}other, "
            "WATCH {t}other, MEMORY USAGE {t}other, ZUNIONSTORE {t}own 1 {t}other, "
            "RKV.ONCE {t}own id GET {t}other, RKV.IFVERSION {t}own 0 GET {t}other",
        }
        for user, commands in refused_commands.items():
            for connection in self.connect_endpoints(user):
                for command in commands.split(", "):
                    with self.subTest(user=user, command=command):
                        self.assert_error(connection.execute_command(*command.split()), "NOPERM")
        server = self.connect_endpoints("default")[0]
        for command in (
            "RKV.PARTITION 0 FLUSHALL",
            "RKV.ADMIN {}",
            "RKV.VERIFY 0",
            "CLIENT LIST",
            "SLOWLOG GET",
        ):
            self.assert_error(server.execute_command(*command.split()), "NOPERM")
        for connection in self.connect_endpoints("tenant"):
            self.assertEqual(connection.execute_command("KEYS", "*"), [b"{t}own"])
            cursor, keys = connection.execute_command("SCAN", 0)
            while cursor != b"0":
                cursor, page = connection.execute_command("SCAN", cursor)
                keys += page
            self.assertEqual(keys, [b"{t}own"])

    def test_permissions_of_requests_that_a_job_parses(self) -> None:
        keys = ["{t}own:absent"] * 40_000
        for connection in self.connect_endpoints("tenant"):
            self.assertEqual(connection.execute_command("EXISTS", *keys), 0)
            self.assert_error(connection.execute_command("EXISTS", *keys, "{t}other"), "NOPERM")
        for connection in self.connect_endpoints("reader"):
            self.assert_error(connection.execute_command("DEL", *keys), "NOPERM")
        for connection in self.connect_endpoints("default"):
            commands: list[Command] = [("MULTI",), *[("HDEL", "h", *keys[:10_000])] * 4, ("EXEC",)]
            self.assertEqual(connection.execute_pipeline(commands)[-1], [0] * 4)

    def test_credential_files_are_private(self) -> None:
        modes = {path.stat().st_mode & 0o777 for path in self.secrets.rglob("*") if path.is_file()}
        self.assertEqual(modes, {0o600})
