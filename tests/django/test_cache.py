"""Runs Django's Redis cache backend through `rushkv proxy`. $RUSHKV is the path of the executable."""

import contextlib
import os
import socket
import subprocess
import tempfile
import unittest
from collections.abc import Iterator

from django.core.cache.backends.redis import RedisCache  # type: ignore[import-untyped]

# `rushkv dev` uses one run of ports at each of these offsets from its base port.
PORT_OFFSETS = (0, 300, 600, 900)
SERVER_COUNT = 3


def is_port_free(port: int) -> bool:
    with socket.socket() as listener, contextlib.suppress(OSError):
        listener.bind(("127.0.0.1", port))
        return True
    return False


def find_base_port() -> int:
    offsets = [offset + index for offset in PORT_OFFSETS for index in range(SERVER_COUNT)]
    return next(
        port for port in range(16010, 16090, 10) if all(is_port_free(port + each) for each in offsets)
    )


@contextlib.contextmanager
def run_subcommand(*arguments: str) -> Iterator[str]:
    """Runs `rushkv` for the duration of the context, and yields its first line of output."""
    with subprocess.Popen([os.environ["RUSHKV"], *arguments], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            yield process.stdout.readline()
        finally:
            process.terminate()


class CacheBackendTest(unittest.TestCase):
    def setUp(self) -> None:
        directory, port = self.enterContext(tempfile.TemporaryDirectory()), find_base_port()
        sizes = [f"--servers={SERVER_COUNT}", "--partitions=32", f"--base-port={port}"]
        self.assertIn(
            "nodes", self.enterContext(run_subcommand("dev", "--json", "--data-dir", directory, *sizes))
        )
        addresses = ["--listen=127.0.0.1:0", f"--address=127.0.0.1:{port}"]
        line = self.enterContext(run_subcommand("proxy", "--allow-non-atomic", *addresses))
        self.cache = RedisCache(f"redis://{line.split()[-1]}", {})

    def test_every_cache_operation(self) -> None:
        cache = self.cache
        cache.set("profile", {"name": "Ada"}, timeout=60)
        self.assertEqual(cache.get("profile"), {"name": "Ada"})
        self.assertEqual([cache.add("counter", 1), cache.add("counter", 5)], [True, False])
        self.assertEqual([cache.incr("counter", 4), cache.decr("counter")], [5, 4])
        self.assertEqual([cache.touch("profile", None), cache.touch("absent", 10)], [True, False])
        self.assertEqual([cache.delete("counter"), cache.has_key("counter")], [True, False])

        values = {f"key{index}": [index] for index in range(200)}
        cache.set_many(values, timeout=60)
        self.assertEqual(cache.get_many([*values, "absent"]), values)
        cache.delete_many(list(values)[1:])
        self.assertEqual(cache.get_many(values), {"key0": [0]})
        cache.clear()
        self.assertEqual(cache.get_many(["profile", "key0"]), {})


if __name__ == "__main__":
    unittest.main()
