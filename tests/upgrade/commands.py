"""The commands that involve other servers, log records or proxy state, which must work in every mix of releases."""

from typing import Any

from dev_cluster import wait_until
from redis.exceptions import RedisClusterException, RedisError

FIXED_KEYS = {f"fixed:{index}".encode() for index in range(100)}


def write_fixed_keys(client: Any) -> None:
    for key in FIXED_KEYS:
        client.set(key, "value")


def run_commands(client: Any, name: str) -> None:
    assert set(client.scan_iter("fixed:*", count=10_000)) == FIXED_KEYS, name
    key = f"commands:{name}"
    client.set(key, 1, ex=3600)
    with client.pipeline(transaction=True) as pipeline:
        pipeline.watch(key)
        assert pipeline.get(key) == b"1", name
        pipeline.multi()
        replies = pipeline.set(key, 2, keepttl=True).execute()
        # The cluster client does not convert the replies of a transaction.
        assert replies in ([True], [b"OK"], ["OK"]), (name, replies)
    assert client.ttl(key) > 0, name
    assert client.eval("return redis.call('GETDEL', KEYS[1])", 1, key) == b"2", name
    client.rpush(key, "job")
    assert client.blpop([key], 10) == (key.encode(), b"job"), name
    client.hset(key, "field", 1)
    assert client.hexpire(key, 3600, "field") == [1], name
    assert client.hdel(key, "field") == 1, name
    entry_id = client.xadd(key, {"field": 1})
    assert client.xrange(key) == [(entry_id, {b"field": b"1"})], name
    assert client.delete(key) == 1, name


def check_commands(client: Any, name: str) -> None:
    """Repeats the commands while a role swap makes one fail. A wrong reply fails at once."""

    def try_commands() -> bool:
        try:
            run_commands(client, name)
        except (RedisError, RedisClusterException) as error:
            print(f"Repeating the commands of {name} after {error!r}")
            return False
        return True

    wait_until(try_commands, f"successful commands of {name}")
