"""Creates a fixture: the files of a SIGKILLed cluster, its credentials, a backup, and the expected contents.

Usage, with the executable of a release:  RUSHKV=PATH PYTHONPATH=../../benchmarks python3 fixture.py NAME.tar.xz
"""

import contextlib
import fcntl
import json
import signal
import sys
import tarfile
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from dev_cluster import DevCluster, run_credentials, wait_until
from redis import RedisCluster

# The managers store every node's address, so a fixture opens only on the ports on which it was created.
BASE_PORT = 13080
YEAR_2100_MS = 4_102_444_800_000
READ_COMMANDS = {
    "string": "GET {}",
    "hash": "HGETALL {}",
    "list": "LRANGE {} 0 -1",
    "set": "SMEMBERS {}",
    "zset": "ZRANGE {} 0 -1 WITHSCORES",
    "stream": "XRANGE {} - +",
}


@contextlib.contextmanager
def lock_ports() -> Iterator[None]:
    """Waits until no other process uses the ports of the fixtures."""
    with Path(tempfile.gettempdir(), f"rushkv-ports-{BASE_PORT}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


class FixtureCluster(DevCluster):
    """Creates or reopens the cluster in `directory`."""

    def __init__(self, directory: Path) -> None:
        super().__init__(4, 8, is_secure=True, data_directory=directory / "data", base_port=BASE_PORT)

    def connect_client(self, username: str = "admin") -> Any:
        password = (self.secrets / "clients" / username / "password").read_text().strip()
        client = RedisCluster("127.0.0.1", BASE_PORT, username=username, password=password, protocol=2)
        self.stack.callback(client.close)
        return client


def read_contents(client: Any) -> dict[str, dict[str, Any]]:
    """Returns the type, value, expiry time and version of every key."""
    contents = {}
    for key in map(bytes.decode, client.scan_iter(count=1000)):
        key_type = client.type(key).decode()
        value = client.execute_command(*READ_COMMANDS[key_type].format(key).split())
        if isinstance(value, dict | set):
            value = sorted(value.items() if isinstance(value, dict) else value)
        if key_type == "stream":
            pending = client.xpending_range(key, "group", "-", "+", 10_000)
            deliveries = [(each["message_id"], each["consumer"], each["times_delivered"]) for each in pending]
            value = [value, deliveries, client.xinfo_groups(key)[0]["last-delivered-id"]]
        elif key.endswith(":fields"):
            value = [value, client.hpexpiretime(key, *(field for field, _ in value))]
        contents[key] = {
            "type": key_type,
            "value": repr(value),
            "expires_at": client.pexpiretime(key),
            "version": client.execute_command("RKV.VERSION", key),
        }
    return contents


def write_keys(client: Any, prefix: str) -> list[list[str]]:
    """Writes small and large keys of each type, and returns the `RKV.ONCE` commands among the writes."""
    for member_count in (1, 5, 300, 3000):
        name = f"{prefix}:{member_count}"
        members = [f"member{index}" for index in range(member_count)]
        client.set(f"{name}:string", bytes(range(256)) * member_count)
        client.hset(f"{name}:hash", mapping={member: member.upper() for member in members})
        client.rpush(f"{name}:list", *members)
        client.sadd(f"{name}:set", *members)
        client.zadd(f"{name}:zset", {member: index / 4 - 1 for index, member in enumerate(members)})
        client.hset(f"{name}:fields", mapping=dict.fromkeys(members, "value"))
        client.hpexpireat(f"{name}:fields", YEAR_2100_MS, *members[::2])
        # Thousands of log entries would start a checkpoint.
        script = "for _, field in ipairs(ARGV) do redis.call('XADD', KEYS[1], '*', field, 'value') end"
        client.eval(script, 1, f"{name}:stream", *members)
        client.xgroup_create(f"{name}:stream", "group", 0)
        client.xreadgroup("group", "consumer", {f"{name}:stream": ">"}, count=member_count // 2 + 1)
    for key_type in READ_COMMANDS:
        client.pexpireat(f"{prefix}:5:{key_type}", YEAR_2100_MS)
    for index in range(50):
        client.set(f"{prefix}:session:{index}", index, ex=3600 + index)
    client.set(f"{prefix}:expired", "value", px=1)
    # A command that runs on a worker thread is logged as fragments.
    client.sadd(f"{{{prefix}}}:source", *range(20_000))
    client.sunionstore(f"{{{prefix}}}:union", f"{{{prefix}}}:source")
    client.delete(f"{{{prefix}}}:source")
    commands = [["RKV.ONCE", f"{prefix}:{index}", "id", "INCR", f"{prefix}:{index}"] for index in range(16)]
    for command in commands:
        assert client.execute_command(*command) == 1
    return commands


def change_keys(client: Any, prefix: str) -> None:
    """Changes and deletes some keys of `write_keys`."""
    client.append(f"{prefix}:300:string", "suffix")
    client.hdel(f"{prefix}:300:hash", "member7")
    client.lrem(f"{prefix}:3000:list", 1, "member7")
    client.linsert(f"{prefix}:300:list", "AFTER", "member7", "inserted")
    client.lpop(f"{prefix}:5:list")
    client.srem(f"{prefix}:3000:set", "member7")
    client.zincrby(f"{prefix}:3000:zset", 0.1, "member7")
    client.persist(f"{prefix}:5:hash")
    client.hpersist(f"{prefix}:3000:fields", "member8")
    client.hpexpireat(f"{prefix}:300:fields", YEAR_2100_MS + 1, "member7")
    client.xtrim(f"{prefix}:3000:stream", 2000, approximate=False)
    client.delete(f"{prefix}:3000:hash", f"{prefix}:1:string")
    client.rename(f"{{{prefix}}}:union", f"{{{prefix}}}:renamed")


def populate_cluster(cluster: FixtureCluster) -> dict[str, Any]:
    def list_tables() -> set[Path]:
        return set(cluster.directory.glob("server-*/engine/*.sst"))

    with cluster.servers[0].keep_stopped():
        wait_until(lambda: cluster.fetch_status()["counters"]["failovers"] > 0, "a failover")
    cluster.wait_until_healthy()
    client = cluster.connect_client()
    once_commands = write_keys(client, "table")
    backup_contents = read_contents(client)
    cluster.run_admin("backup", cluster.directory.with_name("backup"))
    # Each backup forces a checkpoint, so the engine gets overlapping tables.
    for index in range(12):
        for key_index in range(20):
            client.set(f"run:{index + key_index}", index)
        with tempfile.TemporaryDirectory() as name:
            cluster.run_admin("backup", name)
    time.sleep(22)  # The longest checkpoint interval is 20 s.
    # The first write after such a pause starts a checkpoint at once.
    for index in range(50):
        client.set(f"run:{index}", "last")
    time.sleep(2)
    tables = list_tables()
    assert len({table.parent for table in tables}) == cluster.server_count, "a server has no table"
    once_commands += write_keys(client, "log")
    change_keys(client, "table")
    contents = read_contents(client)
    for stop_signal in (signal.SIGSTOP, signal.SIGKILL):
        for node in cluster.nodes:
            node.send_signal(stop_signal)
    assert list_tables() == tables, "a checkpoint has applied the log tail; run this script again"
    return {
        "time_seconds": int(time.time()) + 1,
        "contents": contents,
        "backup_contents": backup_contents,
        "once_commands": once_commands,
    }


def create_fixture(output_path: Path) -> None:
    with lock_ports(), tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        secrets = str(directory / "secrets")
        run_credentials("create", secrets, "--plaintext")
        run_credentials("add-user", secrets, "reader", "--role=read-only", "--key-prefix=table:")
        with FixtureCluster(directory) as cluster:
            (directory / "expected.json").write_text(json.dumps(populate_cluster(cluster)))
        # These files hold paths of this machine, and no node reads them.
        for pattern in ("data/*.log", "data/cluster.json", "data/*/engine/LOG*"):
            for path in directory.glob(pattern):
                path.unlink()
        with tarfile.open(output_path, "w:xz", preset=9) as archive:
            for path in sorted(directory.iterdir()):
                archive.add(path, path.name)


if __name__ == "__main__":
    create_fixture(Path(sys.argv[1]))
