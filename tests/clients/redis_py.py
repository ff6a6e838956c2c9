"""The redis-py program. test_clients.py describes its arguments and its protocol."""

# mypy: allow-untyped-calls

import sys
from pathlib import Path

from redis import DriverInfo
from redis.backoff import ConstantBackoff
from redis.cluster import ClusterNode, LoadBalancingStrategy, RedisCluster
from redis.exceptions import RedisClusterException, RedisError
from redis.retry import Retry

seeds = [address.split(":") for address in sys.argv[1].split(",")]
credentials = Path(sys.argv[2])
uses_replicas = "replicas" in sys.argv[3:]
client = RedisCluster(
    startup_nodes=[ClusterNode(host, int(port)) for host, port in seeds],
    username=(credentials / "username").read_text().strip(),
    password=(credentials / "password").read_text().strip(),
    ssl=True,
    ssl_ca_certs=str(credentials / "ca.pem"),
    decode_responses=True,
    socket_timeout=1,
    socket_connect_timeout=1,
    retry=Retry(ConstantBackoff(0.1), 10),
    load_balancing_strategy=LoadBalancingStrategy.ROUND_ROBIN if uses_replicas else None,
    driver_info=DriverInfo(name="redis-py(unordered)") if uses_replicas else DriverInfo(),
)

client.hset("{py}:profile", mapping={"name": "Ada"})
assert client.hgetall("{py}:profile") == {"name": "Ada"}
with client.pipeline(transaction=True) as transaction:
    transaction.watch("{py}:unread")
    transaction.multi()
    transaction.zadd("{py}:inbox", {"hello": 1.5})
    transaction.incr("{py}:unread")
    assert transaction.execute() == [1, 1]
assert client.zscore("{py}:inbox", "hello") == 1.5
keys = [f"py:session:{index}" for index in range(100)]
with client.pipeline() as pipeline:
    for key in keys:
        pipeline.set(key, key, ex=600)
    assert all(pipeline.execute())
assert client.mget_nonatomic(keys) == keys
assert set(client.scan_iter("py:session:*")) == set(keys)
print("ready", flush=True)

for line in sys.stdin:
    key, request_id = line.split()
    try:
        if line == "scan start\n":
            scan = client.scan_iter()
            print(first_key := next(scan), flush=True)
        elif line == "scan finish\n":
            print(len({first_key, *scan}), flush=True)
        elif line == "reload map\n":
            client.nodes_manager.initialize()
            print("done", flush=True)
        elif key == "get":
            print(client.get(request_id), flush=True)
        else:
            print(client.execute_command("RKV.ONCE", key, request_id, "INCR", key), flush=True)
    except (RedisError, RedisClusterException) as error:
        print(f"error {error!r}", flush=True)
