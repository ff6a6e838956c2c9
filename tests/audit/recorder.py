"""Clients that generate load and record every attempt. checker.py explains the data model."""

import contextlib
import functools
import itertools
import random
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from checker import ExpiryRead, History, Operation, Outcome, compute_outage
from connection import Command, Connection, ErrorReply, compute_slot

TOKEN_BYTES = 8
LARGE_VALUE_REPETITIONS = 1 << 17  # 1 MiB
LARGE_MEMBER_COUNT = 17_000  # Above the 16,384 elements that a request may visit on the event loop.
LARGE_HASH_KEYS = ("collection-0", "collection-1", "collection-renamed", "value-0", "value-1")
# 64 MiB of constant values, which exceeds the object caches at the minimum --memory.
CONSTANT_KEYS = [f"constant:{index}" for index in range(2048)]
# 12 MiB more in one partition, whose snapshot therefore needs an import.
IMPORTED_HASH_KEY = "imported"
IMPORTED_KEYS = [f"constant:{{{IMPORTED_HASH_KEY}}}{index}" for index in range(384)]
CONSTANT_KEYS += IMPORTED_KEYS
JOB_LIST_KEYS = [f"jobs-{index}" for index in range(3)]
# Runs the commands in ARGV, each of which follows its argument count.
TRANSACTION_SCRIPT = """
local replies, index = {}, 1
while index <= #ARGV do
    local last_index = index + tonumber(ARGV[index])
    replies[#replies + 1] = redis.call(unpack(ARGV, index + 1, last_index))
    index = last_index + 1
end
return replies
"""
RETRYABLE_ERRORS = ("MOVED", "ASK", "TRYAGAIN", "TIMEDOUT", "CLUSTERDOWN")
FAILOVER_SECONDS = 0.04
PIPELINE_SLOT_COUNT = 128
SHARING_CONNECTION_COUNT = 4
QUEUE_HASH_KEY = LARGE_HASH_KEYS[0]
QUEUE_WRITER_COUNT = 6
CHANGING_TTL_HASH_KEY = "changing-ttl"
CHANGING_TTL_MILLISECONDS = 25  # Shorter than a commit that waits for an eviction.
CLOCK_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    """Returns a monotonic time that is comparable with expiry times and node logs."""
    return time.monotonic() + CLOCK_OFFSET


@functools.cache
def build_constant_value(key: str) -> bytes:
    return random.Random(key).randbytes(32 << 10)


def load_constants(proxy: Connection, keys: list[str]) -> None:
    for index in range(0, len(keys), 64):
        commands = [("SET", key, build_constant_value(key)) for key in keys[index : index + 64]]
        assert set(proxy.execute_pipeline(commands)) == {b"OK"}


def load_large_collections(proxy: Connection) -> None:
    members = [each for index in range(LARGE_MEMBER_COUNT) for each in (1, index)]
    for hash_key in (each for each in LARGE_HASH_KEYS if each.startswith("collection")):
        assert proxy.execute_command("ZADD", f"{{{hash_key}}}ones", *members) == LARGE_MEMBER_COUNT


def fetch_log(proxy: Connection, hash_key: str) -> list[str]:
    log = (proxy.execute_command("GET", f"{{{hash_key}}}log") or b"").decode()
    return [log[index : index + TOKEN_BYTES] for index in range(0, len(log), TOKEN_BYTES)]


def build_transaction(hash_key: str, commands: list[Command], script_command: str) -> list[Command]:
    if hash_key.startswith("script"):
        arguments = [each for command in commands for each in (len(command), *command)]
        return [(script_command, TRANSACTION_SCRIPT, 1, f"{{{hash_key}}}log", *arguments)]
    return [("MULTI",), *commands, ("EXEC",)]


def build_write(hash_key: str, token: str) -> list[Command]:
    prefix = f"{{{hash_key}}}"
    if hash_key.startswith("once"):
        return [("RKV.ONCE", f"{prefix}log", token, "APPEND", f"{prefix}log", token)]
    commands: list[Command] = [
        ("APPEND", f"{prefix}log", token),
        ("RKV.VERSION", f"{prefix}log"),
        ("HINCRBY", f"{prefix}hash", "count", 1),
        ("SADD", f"{prefix}set", token),
        ("ZADD", f"{prefix}inbox", 0, token),
        ("RPUSH", f"{prefix}list", token),
        ("SET", f"{prefix}latest", token * (LARGE_VALUE_REPETITIONS if hash_key.startswith("value") else 1)),
    ]
    if hash_key.startswith("collection"):  # Adds 1 to the score of every member.
        commands.append(("ZUNIONSTORE", f"{prefix}sums", 2, f"{prefix}sums", f"{prefix}ones"))
    if hash_key == "collection-renamed":  # Moves the members away and back, and trims a copy to one member.
        commands += [
            ("RENAME", f"{prefix}sums", f"{prefix}trimmed"),
            ("ZUNIONSTORE", f"{prefix}sums", 1, f"{prefix}trimmed"),
            ("ZREMRANGEBYRANK", f"{prefix}trimmed", 1, -1),
        ]
    return build_transaction(hash_key, commands, "EVAL")


def build_padded_write(hash_key: str, token: str, size_class: str) -> list[Command]:
    """Returns an append to the log. The size classes "bytes" and "mutations" make it a long request."""
    commands: list[Command] = [("APPEND", f"{{{hash_key}}}log", token)]
    if size_class == "bytes":
        commands.append(("SET", f"{{{hash_key}}}padding", token * (40 << 10)))
    elif size_class == "mutations":
        fields = [each for index in range(1100) for each in (str(index), token)]
        commands.append(("HSET", f"{{{hash_key}}}fields", *fields))
    return [("MULTI",), *commands, ("EXEC",)]


def parse_write(operation: Operation, reply: Any) -> None:
    if isinstance(reply, int):
        operation.write_counts = [reply // TOKEN_BYTES]
    else:
        assert not any(isinstance(each, ErrorReply) for each in reply), reply
        operation.write_counts = [reply[0] // TOKEN_BYTES]
        if not operation.hash_key.startswith("pipeline"):
            operation.write_counts.append(reply[2])
            operation.version = reply[1]


def build_read(hash_key: str, is_log_only: bool) -> list[Command]:
    prefix = f"{{{hash_key}}}"
    if is_log_only or hash_key.startswith(("once", "pipeline")):
        return [("GET", f"{prefix}log")]
    commands: list[Command] = [
        ("STRLEN", f"{prefix}log"),
        ("RKV.VERSION", f"{prefix}log"),
        ("HGET", f"{prefix}hash", "count"),
        ("SCARD", f"{prefix}set"),
        ("ZCOUNT", f"{prefix}inbox", 0, 1),
        ("LLEN", f"{prefix}list"),
        ("LINDEX", f"{prefix}list", -1),
        ("GET", f"{prefix}latest"),
    ]
    if hash_key.startswith("collection"):
        commands.append(("ZCOUNT", f"{prefix}sums", 1, 1 << 40))
        commands += [("ZRANGE", f"{prefix}sums", rank, rank, "WITHSCORES") for rank in (0, -1)]
    if hash_key == "collection-renamed":
        commands.append(("ZRANGE", f"{prefix}trimmed", 0, 1, "WITHSCORES"))
    return build_transaction(hash_key, commands, "EVAL_RO")


def build_backup_read(hash_key: str) -> list[Command]:
    """Returns one command, because a backup leaves a transaction to the primary. Equal `hash_key`s read equal keys."""
    prefix = f"{{{hash_key}}}"
    commands: list[Command] = [
        ("MGET", f"{prefix}log", f"{prefix}latest"),
        ("HMGET", f"{prefix}hash", "count"),
        ("SCARD", f"{prefix}set"),
        ("ZCOUNT", f"{prefix}inbox", 0, 1),
        ("LLEN", f"{prefix}list"),
    ]
    return [commands[0 if hash_key.startswith("value") else compute_slot(hash_key) % len(commands)]]


def parse_latest_value(hash_key: str, latest: bytes | None) -> list[str]:
    """Returns the token in the key `latest`, and a second entry if the value is not its repetition."""
    token = (latest or b"")[:TOKEN_BYTES]
    is_intact = (latest or b"") == token * (LARGE_VALUE_REPETITIONS if hash_key.startswith("value") else 1)
    return [token.decode()] if is_intact else [token.decode(), "corrupt value"]


def parse_read(operation: Operation, reply: Any) -> None:
    match reply:  # The replies to `build_backup_read`.
        case int(count) | [count]:
            operation.write_counts = [int(count or 0)]
            return
        case [log, latest]:
            parse_read(operation, log)
            operation.latest_tokens += parse_latest_value(operation.hash_key, latest)
            return
    if not isinstance(reply, list):
        log = reply or b""
        operation.write_counts, operation.latest_tokens = (
            [len(log) // TOKEN_BYTES],
            [log[-TOKEN_BYTES:].decode()],
        )
        return
    length, operation.version, count, set_size, inbox_size, list_length, last_item, latest, *sums = reply
    operation.write_counts = [length // TOKEN_BYTES, int(count or 0), set_size, inbox_size, list_length]
    operation.latest_tokens = [*parse_latest_value(operation.hash_key, latest), (last_item or b"").decode()]
    if sums:
        operation.write_counts += [int(each[1]) if each else 0 for each in sums[1:]]
        if any(len(each) > 2 for each in sums[1:]):
            operation.latest_tokens.append("untrimmed members")
        if sums[0] != (LARGE_MEMBER_COUNT if length else 0):
            operation.latest_tokens.append(f"{sums[0]} members")


def classify_error(reply: ErrorReply) -> Outcome:
    assert reply.startswith((*RETRYABLE_ERRORS, "UNCERTAIN")), f"undocumented error: {reply}"
    return "refused" if reply.startswith(RETRYABLE_ERRORS) else "unknown"


def iterate_hash_keys(prefix: str, partition: int, partition_count: int) -> Iterator[str]:
    candidates = (f"{prefix}-{index}" for index in itertools.count())
    return (each for each in candidates if compute_slot(each) * partition_count // 16384 == partition)


@functools.cache
def list_pipeline_hash_keys(period: int, partition: int, partition_count: int) -> list[str]:
    """Returns hash keys of `partition`, which change with `period`."""
    hash_keys = iterate_hash_keys(f"pipeline-{period}", partition, partition_count)
    return list(itertools.islice(hash_keys, PIPELINE_SLOT_COUNT))


class Client:
    """`kind` is proxy, cluster (follows MOVED), fixed (ignores MOVED) or readonly (fixed, and sends READONLY)."""

    def __init__(self, kind: str, addresses: list[str], timeout_seconds: float, seed: float) -> None:
        self.kind, self.addresses, self.timeout_seconds = kind, addresses, timeout_seconds
        self.random = random.Random(seed)
        self.connections: dict[str, Connection] = {}
        self.routes: dict[int, str] = {}

    def close(self) -> None:
        for connection in self.connections.values():
            connection.close()

    def execute_request(self, partition: int, commands: Sequence[Command]) -> tuple[Outcome, Any]:
        """Makes one attempt, and returns the reply of the last command or the first error."""
        return self.execute_requests(partition, [commands])[0]

    def execute_requests(
        self, partition: int, requests: Sequence[Sequence[Command]]
    ) -> list[tuple[Outcome, Any]]:
        """Sends `requests` as one pipeline, and returns a result for each."""
        address = self.routes.setdefault(partition, self.random.choice(self.addresses))
        outcome: Outcome = "refused"
        try:
            if address not in self.connections:
                self.connections[address] = Connection(address, self.timeout_seconds)
                if self.kind == "readonly":
                    assert self.connections[address].execute_command("READONLY") == b"OK"
            outcome = "unknown"
            replies = iter(self.connections[address].execute_pipeline(list(itertools.chain(*requests))))
        except OSError as error:
            if connection := self.connections.pop(address, None):
                connection.close()
            del self.routes[partition]
            time.sleep(0.01)
            return [(outcome, type(error).__name__)] * len(requests)
        return [self.classify_replies(partition, [next(replies) for _ in request]) for request in requests]

    def classify_replies(self, partition: int, replies: list[Any]) -> tuple[Outcome, Any]:
        error_reply = next((each for each in replies if isinstance(each, ErrorReply)), None)
        if error_reply is None:
            return "ok", replies[-1]
        if error_reply.startswith("MOVED") and self.kind == "cluster":
            self.routes[partition] = error_reply.split()[2]
        # A transaction that returns results after an error must not count as refused.
        assert isinstance(replies[-1], ErrorReply), f"EXEC succeeded after an error: {replies}"
        return classify_error(error_reply), error_reply


class Recorder:
    def __init__(self, partition_count: int, seed: int) -> None:
        self.partition_count, self.random = partition_count, random.Random(seed)
        self.history = History()
        self.violations: list[str] = []
        self.is_stopping = threading.Event()
        self.is_running = threading.Event()
        self.is_running.set()
        self.extra_load = ""  # Empty, "bulk", "burst", "pipelines" or "queue".
        self.threads: list[threading.Thread] = []
        self.token_numbers = itertools.count()
        self.once_requests: list[tuple[str, str]] = []
        self.expiring_keys: list[tuple[str, float]] = []
        self.latest_hash_key = ""
        self.delayed_hash_key = ""
        self.changing_ttl_key = ""
        self.scan_count = 0
        self.start_time = get_time()

    def get_partition(self, hash_key: str) -> int:
        return compute_slot(hash_key) * self.partition_count // 16384

    def create_token(self) -> str:
        return f"{next(self.token_numbers):0{TOKEN_BYTES}x}"

    def create_hash_key(self, partition: int, prefix: str = "probe") -> str:
        return next(iterate_hash_keys(f"{prefix}-{self.create_token()}", partition, self.partition_count))

    def read_final_logs(self, proxy: str) -> None:
        with contextlib.closing(Client("proxy", [proxy], 60, 0)) as client:
            for hash_key in {operation.hash_key for operation in self.history.operations}:
                self.record_operation(client, hash_key)
                self.history.final_logs[hash_key] = fetch_log(client.connections[proxy], hash_key)
            for key in JOB_LIST_KEYS:
                while self.record_list_operation(client, ("LPOP", key)).token:
                    pass

    def choose_hash_key(self, client: Client) -> str:
        """Skews the choice towards a window of hash keys that advances by four per second."""
        age = int(client.random.expovariate(1 / (8 if client.random.random() < 0.9 else 200)))
        index = max(0, int(4 * (get_time() - self.start_time)) + 24 - age)
        return f"{('once', 'transaction', 'script')[index % 3]}-{index}"

    def record_operation(
        self, client: Client, hash_key: str, token: str = "", is_log_only: bool = False
    ) -> Operation:
        """Writes `token`, or reads if it is empty."""
        commands = build_write(hash_key, token) if token else build_read(hash_key, is_log_only)
        is_short_transaction = commands[0] == ("MULTI",) and not hash_key.startswith("collection")
        if client.kind == "readonly" and not token and is_short_transaction:
            commands = build_backup_read(hash_key)
        partition, start = self.get_partition(hash_key), get_time()
        return self.record_result(client, hash_key, token, start, client.execute_request(partition, commands))

    def record_result(
        self, client: Client, hash_key: str, token: str, start: float, result: tuple[Outcome, Any]
    ) -> Operation:
        partition, (outcome, reply) = self.get_partition(hash_key), result
        operation = Operation(
            hash_key, partition, client.kind, bool(token), start, get_time(), outcome, token
        )
        operation.is_long = hash_key.startswith(("collection", "value"))
        if outcome == "ok":
            (parse_write if token else parse_read)(operation, reply)
            if token:
                self.latest_hash_key = hash_key
            if token and operation.end - start > FAILOVER_SECONDS:
                self.delayed_hash_key = hash_key
        else:
            operation.error = str(reply)
        if token or outcome == "ok" or client.kind == "proxy":
            self.history.operations.append(operation)
        return operation

    def send_small_request(self, client: Client) -> None:
        hash_key = self.choose_hash_key(client)
        if client.kind in ("fixed", "readonly") or client.random.random() < 0.4:
            self.record_operation(client, hash_key, is_log_only=client.random.random() < 0.5)
        elif not hash_key.startswith("once"):
            self.record_operation(client, hash_key, self.create_token())
        elif self.once_requests and client.random.random() < 0.3:
            # Repeats a request of any client, which may be in progress. Records are kept for 10 minutes.
            repeated = client.random.choice(self.once_requests[-client.random.choice((3, 3000)) :])
            self.record_operation(client, *repeated)
        else:
            self.once_requests.append(request := (hash_key, self.create_token()))
            while self.record_operation(client, *request).outcome != "ok" and not self.is_stopping.is_set():
                pass

    def read_delayed_write(self, client: Client) -> None:
        """Reads the latest write that may have waited for a failover, which a deposed primary lacks."""
        if self.delayed_hash_key:
            self.record_operation(client, self.delayed_hash_key, is_log_only=True)

    def read_latest_write(self, client: Client) -> None:
        """Reads the write whose commit a backup is the least likely to know."""
        if self.latest_hash_key:
            self.record_operation(client, self.latest_hash_key, is_log_only=client.random.random() < 0.5)

    def send_backup_read(self, client: Client) -> None:
        reads = {
            self.read_latest_write: 8,
            self.read_delayed_write: 3,
            self.send_small_request: 4,
            self.send_expiry_request: 3,
            self.read_changing_ttl: 2,
            self.read_constant: 1,
            self.send_large_request: 0.3,
        }
        client.random.choices(list(reads), list(reads.values()))[0](client)

    def send_shared_reads(self, client: Client) -> None:
        """Pipelines on one hash key from several connections. The proxy may share the reads that are identical."""
        hash_key, requests = self.choose_hash_key(client), []
        for index in range(SHARING_CONNECTION_COUNT):
            if (name := f"sharing-{index}") not in client.connections:
                client.connections[name] = Connection(client.addresses[0])
        pipelines = {connection: self.create_token() for connection in client.connections.values()}
        # The second round is sent while the proxy may be waiting for the first.
        for connection in [*pipelines, *pipelines]:
            is_write = client.random.random() < 0.15 and not hash_key.startswith("once")
            token = self.create_token() if is_write else ""
            commands = build_write(hash_key, token) if token else build_read(hash_key, True)
            requests.append((connection, token, len(commands), get_time()))
            connection.send_commands(commands)
        partition = self.get_partition(hash_key)
        for connection, token, command_count, start in requests:
            result = client.classify_replies(
                partition, [connection.read_reply() for _ in range(command_count)]
            )
            self.record_result(client, hash_key, token, start, result).pipeline = pipelines[connection]

    def send_large_request(self, client: Client) -> None:
        is_write = client.kind != "readonly" and client.random.random() < 0.5
        self.record_operation(
            client, client.random.choice(LARGE_HASH_KEYS), self.create_token() if is_write else ""
        )

    def send_bulk_writes(self, client: Client) -> None:
        """Rewrites the constants without a pause, so that the engines fall behind and limit the rate of writes."""
        while self.extra_load == "bulk":
            keys, start = client.random.sample(CONSTANT_KEYS, 64), get_time()
            results = client.execute_requests(0, [[("SET", key, build_constant_value(key))] for key in keys])
            # One operation stands for the pipeline: its first failure, or else its first write.
            key, (outcome, reply) = min(zip(keys, results, strict=True), key=lambda each: each[1][0] == "ok")
            operation = Operation(key, self.get_partition(key), client.kind, True, start, get_time(), outcome)
            operation.error = "" if outcome == "ok" else str(reply)
            self.history.bulk_writes.append(operation)

    def send_burst_requests(self, client: Client) -> None:
        """Writes large objects without a pause, so that faults interrupt them and checkpoints fall behind."""
        while self.extra_load == "burst":
            self.record_operation(client, client.random.choice(LARGE_HASH_KEYS), self.create_token())

    def send_queued_writes(self, client: Client) -> None:
        while self.extra_load == "queue":
            self.record_operation(client, QUEUE_HASH_KEY, self.create_token())

    def choose_hash_key_beside_queue(self, index: int) -> str:
        period, partition = int(get_time() - self.start_time) // 4, self.get_partition(QUEUE_HASH_KEY)
        return list_pipeline_hash_keys(period, partition, self.partition_count)[index]

    def send_request_beside_queue(self, client: Client) -> None:
        """Sends a small request, mostly for an uncached key, to the partition of the queued writes."""
        if self.extra_load == "queue":
            hash_key = self.choose_hash_key_beside_queue(client.random.randrange(PIPELINE_SLOT_COUNT))
            self.record_operation(client, hash_key, client.random.choice((self.create_token(), "")))

    def send_mixed_pipeline(self, client: Client) -> None:
        """Pipelines long and short requests to a server. Only those of other connections may be reordered."""
        if self.extra_load != "queue":
            return
        hash_key, pipeline = self.choose_hash_key_beside_queue(0), self.create_token()
        size_classes = client.random.choices(("read", "small", "bytes", "mutations"), (3, 3, 1, 1), k=8)
        tokens = ["" if each == "read" else self.create_token() for each in size_classes]
        requests = [
            build_padded_write(hash_key, token, size_class) if token else build_read(hash_key, True)
            for token, size_class in zip(tokens, size_classes, strict=True)
        ]
        partition, start = self.get_partition(hash_key), get_time()
        for token, result in zip(tokens, client.execute_requests(partition, requests), strict=True):
            self.record_result(client, hash_key, token, start, result).pipeline = pipeline

    def send_pipeline(self, client: Client) -> None:
        """Pipelines commands on many slots of one partition, so that the proxy fills a send window."""
        if self.extra_load != "pipelines":
            return
        period = int(get_time() - self.start_time) // 4
        hash_keys = list_pipeline_hash_keys(period, period % self.partition_count, self.partition_count)
        requests = [
            (hash_key, self.create_token() if client.random.random() < 0.7 else "")
            for hash_key in hash_keys + client.random.choices(hash_keys[-8:], k=32)
        ]
        commands: list[Command] = [
            ("APPEND", f"{{{hash_key}}}log", token) if token else ("GET", f"{{{hash_key}}}log")
            for hash_key, token in requests
        ]
        pipeline, start = self.create_token(), get_time()
        with contextlib.closing(Connection(client.addresses[0])) as connection:
            connection.send_commands(commands)
            for hash_key, token in requests:
                reply = connection.read_reply()
                operation = Operation(
                    hash_key, self.get_partition(hash_key), client.kind, bool(token), start, get_time(), "ok"
                )
                operation.token, operation.pipeline = token, pipeline
                if isinstance(reply, ErrorReply):
                    operation.outcome, operation.error = classify_error(reply), reply
                else:
                    (parse_write if token else parse_read)(operation, reply)
                self.history.operations.append(operation)

    def record_list_operation(self, client: Client, command: tuple[str, ...]) -> Operation:
        name, key, partition, start = *command[:2], self.get_partition(command[1]), get_time()
        outcome, reply = client.execute_request(partition, [command])
        operation = Operation(key, partition, client.kind, name == "RPUSH", start, get_time(), outcome)
        if operation.is_write:
            operation.token = command[2]
        elif outcome == "ok" and reply:
            operation.token = (reply[1] if name == "BLPOP" else reply).decode()
        self.history.list_operations.append(operation)
        return operation

    def push_jobs(self, client: Client) -> None:
        for key in JOB_LIST_KEYS:
            self.record_list_operation(client, ("RPUSH", key, self.create_token()))

    def pop_job(self, key: str, client: Client) -> None:
        """The short timeout often passes during a fault, while a pop is uncommitted."""
        self.record_list_operation(client, ("BLPOP", key, client.random.choice(("0.02", "2"))))

    def send_expiry_request(self, client: Client) -> None:
        if not self.expiring_keys or (client.kind != "readonly" and client.random.random() < 0.1):
            key, deadline = f"expiring:{self.create_token()}", get_time() + client.random.uniform(0.05, 3)
            command = ("SET", key, 1, "PXAT", int(deadline * 1000))
            if client.execute_request(self.get_partition(key), [command])[0] == "ok":
                self.expiring_keys.append((key, deadline))
            return
        (key, deadline), start = client.random.choice(self.expiring_keys[-60:]), get_time()
        outcome, reply = client.execute_request(self.get_partition(key), [("GET", key)])
        if outcome == "ok":
            self.history.expiry_reads.append(ExpiryRead(key, deadline, start, get_time(), reply is not None))

    def change_ttl(self, client: Client) -> None:
        """Sets and removes a short TTL, so that it passes during a fault while its removal is uncommitted."""
        key, partition, start = self.changing_ttl_key, self.get_partition(CHANGING_TTL_HASH_KEY), get_time()
        if not key:
            key = f"{{{CHANGING_TTL_HASH_KEY}}}{self.create_token()}"
            if client.execute_request(partition, [("SET", key, 1)])[0] == "ok":
                self.changing_ttl_key = key
            return
        outcome, reply = client.execute_request(partition, [("PEXPIRE", key, CHANGING_TTL_MILLISECONDS)])
        if outcome == "ok":
            self.history.expiry_reads.append(ExpiryRead(key, None, start, get_time(), reply == 1))
            self.changing_ttl_key = key if reply == 1 else ""
        client.execute_request(partition, [("PERSIST", key)])

    def read_changing_ttl(self, client: Client) -> None:
        if key := self.changing_ttl_key:
            start = get_time()
            outcome, reply = client.execute_request(
                self.get_partition(CHANGING_TTL_HASH_KEY), [("EXISTS", key)]
            )
            if outcome == "ok":
                self.history.expiry_reads.append(ExpiryRead(key, None, start, get_time(), reply == 1))

    def scan_changing_ttl(self, client: Client) -> None:
        key, partition, start = self.changing_ttl_key, self.get_partition(CHANGING_TTL_HASH_KEY), get_time()
        cursor = b"0"
        while key:
            command = ("RKV.PARTITION", partition, "SCAN", cursor, "MATCH", key, "COUNT", 10_000)
            outcome, reply = client.execute_request(partition, [command])
            if outcome != "ok":
                return
            cursor, keys = reply
            if keys or cursor == b"0":
                self.history.expiry_reads.append(ExpiryRead(key, None, start, get_time(), bool(keys)))
                return

    def read_constant(self, client: Client) -> None:
        key = client.random.choice(CONSTANT_KEYS)
        outcome, reply = client.execute_request(self.get_partition(key), [("GET", key)])
        assert outcome != "ok" or reply == build_constant_value(key), f"{key} has a wrong value"

    def scan_constants(self, client: Client) -> None:
        cursor, keys = b"0", set[str]()
        while True:
            outcome, reply = client.execute_request(
                0, [("SCAN", cursor, "MATCH", "constant:*", "COUNT", 100)]
            )
            if outcome != "ok":
                return
            cursor = reply[0]
            keys.update(key.decode() for key in reply[1])
            if cursor == b"0":
                break
        assert keys == set(CONSTANT_KEYS), f"SCAN differs in {sorted(keys ^ set(CONSTANT_KEYS))[:5]}"
        outcome, reply = client.execute_request(0, [("DBSIZE",)])
        assert outcome != "ok" or reply >= len(keys), f"DBSIZE is {reply} with {len(keys)} constant keys"
        self.scan_count += 1

    def start_client(
        self,
        send: Callable[[Client], None],
        pause_seconds: float,
        kind: str,
        addresses: list[str],
        timeout_seconds: float = 60,
    ) -> None:
        client = Client(kind, addresses, timeout_seconds, self.random.random())

        def run_client() -> None:
            while not self.is_stopping.wait(pause_seconds):
                self.is_running.wait()
                try:
                    send(client)
                except Exception as error:  # noqa: BLE001 - An unparsable reply is a violation.
                    self.violations.append(
                        f"reply: {error!r} in {traceback.extract_tb(error.__traceback__)[1].name} of a {kind} client "
                        f"at {get_time()}"
                    )

        self.threads.append(threading.Thread(target=run_client, daemon=True))
        self.threads[-1].start()

    def start_clients(self, servers: list[str], proxy: str) -> None:
        for timeout_seconds in (0.05, 0.3, 0.3, 1, 1, 1, 20, 20):
            self.start_client(self.send_small_request, 0.001, "cluster", servers, timeout_seconds)
            self.start_client(self.send_small_request, 0.001, "proxy", [proxy])
        for server in servers:
            self.start_client(self.send_small_request, 0.002, "fixed", [server])
            self.start_client(self.read_delayed_write, 0.01, "fixed", [server])
            # The short timeout keeps the reads coming while an earlier one waits for a confirmation.
            for timeout_seconds in (0.1, 20):
                self.start_client(self.send_backup_read, 0.002, "readonly", [server], timeout_seconds)
        for _ in range(2):
            self.start_client(self.read_latest_write, 0.002, "proxy", [proxy])
            self.start_client(self.send_shared_reads, 0.01, "proxy", [proxy])
        for kind, addresses, timeout_seconds in (("cluster", servers, 2), ("proxy", [proxy], 60)):
            self.start_client(self.send_large_request, 0.1, kind, addresses, timeout_seconds)
            self.start_client(self.send_expiry_request, 0.003, kind, addresses, timeout_seconds)
            self.start_client(self.read_constant, 0.005, kind, addresses, timeout_seconds)
        self.start_client(self.scan_constants, 0.2, "proxy", [proxy])
        self.start_client(self.change_ttl, 0.001, "cluster", servers, 2)
        self.start_client(self.scan_changing_ttl, 0.02, "cluster", servers, 2)
        self.start_client(self.push_jobs, 0.01, "proxy", [proxy])
        for key in JOB_LIST_KEYS * 2:
            self.start_client(functools.partial(self.pop_job, key), 0, "proxy", [proxy])
        for _ in range(QUEUE_WRITER_COUNT):
            self.start_client(self.send_queued_writes, 0.05, "cluster", servers, 20)
        for _ in range(8):
            self.start_client(self.send_pipeline, 0.3, "proxy", [proxy])
        for _ in range(2):
            self.start_client(self.send_burst_requests, 0.05, "cluster", servers, 2)
            self.start_client(self.send_burst_requests, 0.05, "proxy", [proxy])
            self.start_client(self.send_bulk_writes, 0.05, "proxy", [proxy])
            self.start_client(self.send_request_beside_queue, 0.02, "proxy", [proxy])
            self.start_client(self.send_mixed_pipeline, 0.05, "cluster", servers, 20)

    def stop_clients(self) -> None:
        self.extra_load = ""
        self.is_stopping.set()
        for thread in self.threads:
            thread.join()

    def print_summary(self) -> None:
        history, operations = self.history, self.history.operations
        outcome_counts = Counter(f"{each.client} {each.outcome}" for each in operations)
        print(f"operations: {len(operations)}", dict(sorted(outcome_counts.items())))
        print("errors:", dict(Counter(each.error.split()[0] for each in operations if each.error)))
        large_count = sum(each.outcome == "ok" and each.hash_key in LARGE_HASH_KEYS for each in operations)
        print(
            f"large operations: {large_count}, list operations: {len(history.list_operations)}, "
            f"expiry reads: {len(history.expiry_reads)}, scans: {self.scan_count}"
        )
        outages = (compute_outage(each, history) for each in operations if each.client == "proxy")
        print(f"longest outage: {max(outages, default=0):.2f} s")
