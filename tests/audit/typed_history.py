"""Records the state of keys of every type after each write, and compares restores and change feeds with that record.

Each hash key has one writer, which numbers its writes. A write is a script that applies its commands only if the key
`sequence` has the preceding number, so a retry is idempotent. The script returns the contents of the keys that it names.
"""

import base64
import json
import math
import random
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from connection import Command
from recorder import Client, get_time

KINDS = ("string", "bitmap", "counter", "hash", "set", "zset", "list", "stream")
FEATURES = {"string", "bitmap", "HyperLogLog", "hash", "set", "zset", "list", "stream"}
FEATURES |= {"key deadline", "field deadline", "pending entry"}
KEY_NAMES = [f"{kind}{index}" for kind in KINDS for index in range(2)]
# Writes of these sizes are long requests, and are logged in fragments.
LARGE_VALUE_BYTES = 400_000
LARGE_MEMBER_COUNT = 3000
LARGE_WRITE_SHARE = 0.002
MAX_SHORT_TTL_SECONDS = 3
LONG_TTL_SECONDS = 86_400
# A primary dates a write with its wall clock in milliseconds. All processes share that clock.
CLOCK_TOLERANCE_SECONDS = 0.002
# ARGV has the number of the write, or 0, and then commands, each of which follows its argument count.
SCRIPT = """
local number, index = tonumber(ARGV[1]), 2
if number > 0 and tonumber(redis.call('GET', KEYS[1]) or 0) == number - 1 then
    redis.call('SET', KEYS[1], number)
    while index <= #ARGV do
        local last_index = index + tonumber(ARGV[index])
        redis.pcall(unpack(ARGV, index + 1, last_index))
        index = last_index + 1
    end
end
local reads = {string = {'GET'}, hash = {'HGETALL'}, set = {'SMEMBERS'}, list = {'LRANGE', 0, -1},
    zset = {'ZRANGE', 0, -1, 'WITHSCORES'}}
local states = {}
for _, key in ipairs(KEYS) do
    local kind, contents, deadlines = redis.call('TYPE', key).ok, {}, {}
    if kind == 'stream' then
        contents = redis.call('XINFO', 'STREAM', key, 'FULL', 'COUNT', 0)
    elseif kind ~= 'none' then
        contents = redis.call(reads[kind][1], key, unpack(reads[kind], 2))
    end
    for field = 1, kind == 'hash' and #contents or 0, 2 do
        deadlines[#deadlines + 1] = redis.call('HPEXPIRETIME', key, 'FIELDS', 1, contents[field])[1]
    end
    states[#states + 1] = {kind, redis.call('PEXPIRETIME', key), contents, deadlines}
end
return states
"""


@dataclass
class KeyState:
    kind: str
    # Unix milliseconds, or -1.
    deadline: int
    # For a hash, the value and the deadline of each field.
    contents: Any


# By key name. An absent key has None.
KeyStates = dict[str, KeyState | None]


@dataclass
class Write:
    start: float
    end: float
    commands: list[Command]
    states: KeyStates


def pair_elements(elements: list[Any]) -> dict[Any, Any]:
    return dict(zip(elements[::2], elements[1::2], strict=True))


def parse_state(kind: bytes, deadline: int, contents: Any, field_deadlines: list[int]) -> KeyState | None:
    match kind:
        case b"none":
            return None
        case b"hash":
            fields = zip(pair_elements(contents).items(), field_deadlines, strict=True)
            contents = {name: (value, field_deadline) for (name, value), field_deadline in fields}
        case b"set":
            contents = set(contents)
        case b"zset":
            contents = {member: float(score) for member, score in pair_elements(contents).items()}
        case b"stream":
            contents = pair_elements(contents)
    return KeyState(kind.decode(), deadline, contents)


def remove_expired(states: KeyStates, now: float) -> KeyStates:
    """Returns the keys and fields that exist at the Unix time `now`."""
    result: KeyStates = {}
    for name, state in states.items():
        if state is None or 0 <= state.deadline <= now * 1000:
            continue
        if state.kind != "hash":
            result[name] = state
        elif fields := {key: each for key, each in state.contents.items() if not 0 <= each[1] <= now * 1000}:
            result[name] = KeyState("hash", state.deadline, fields)
    return result


def generate_command(generator: random.Random, kind: str, key: str, other_key: str, number: int) -> Command:
    """Returns a write for `key`. It may fail, for example because a rename has changed the type of `key`."""
    member, score = b"\xff%d" % generator.randrange(12), generator.uniform(-9, 9)
    value = generator.randbytes(generator.choice((0, 5, 5, 40, 300)))
    if kind in ("string", "hash", "list") and generator.random() < LARGE_WRITE_SHARE:
        value = generator.randbytes(LARGE_VALUE_BYTES)
    if kind in ("set", "list") and generator.random() < LARGE_WRITE_SHARE:
        return ("SADD" if kind == "set" else "RPUSH", key, *range(number, number + LARGE_MEMBER_COUNT))
    ttl_seconds = generator.choice((generator.uniform(0, MAX_SHORT_TTL_SECONDS), LONG_TTL_SECONDS))
    ttl_ms, index = 1 + int(ttl_seconds * 1000), generator.randrange(-3, 4)
    group, consumer = f"group{generator.randrange(2)}", f"consumer{generator.randrange(3)}"
    entry_id = f"{generator.randrange(1, 20)}-0"
    generic_commands: list[Command] = [
        ("DEL", key),
        ("PEXPIRE", key, ttl_ms),
        ("PERSIST", key),
        ("RENAME", key, other_key),
        ("COPY", key, other_key, "REPLACE"),
    ]
    commands: dict[str, list[Command]] = {
        "string": [("SET", key, value), ("SET", key, value, "PX", ttl_ms), ("APPEND", key, value)],
        "bitmap": [
            ("SETBIT", key, generator.randrange(9000), number % 2),
            ("BITFIELD", key, "INCRBY", "u7", generator.randrange(500), number),
            ("BITOP", "XOR", key, key, other_key),
        ],
        "counter": [("PFADD", key, *(f"{number}-{each}" for each in range(60))), ("PFMERGE", key, other_key)],
        "hash": [
            ("HSET", key, member, value, number % 20, value),
            ("HSETEX", key, "PX", ttl_ms, "FIELDS", 1, member, value),
            ("HSETEX", key, "KEEPTTL", "FIELDS", 1, member, value),
            ("HPEXPIRE", key, ttl_ms, "FIELDS", 2, member, number % 20),
            ("HPERSIST", key, "FIELDS", 1, member),
            ("HDEL", key, member),
        ],
        "set": [("SADD", key, member, number % 30), ("SPOP", key), ("SUNIONSTORE", key, key, other_key)],
        "zset": [
            ("ZADD", key, repr(score), member, "-inf", number % 30),
            ("ZINCRBY", key, repr(score), member),
            ("ZPOPMIN", key),
            ("ZUNIONSTORE", key, 2, key, other_key),
        ],
        "list": [
            ("RPUSH", key, member, value),
            ("LPUSH", key, member),
            ("LMOVE", key, other_key, "LEFT", "RIGHT"),
            ("LINSERT", key, "BEFORE", member, value),
            ("LSET", key, index, value),
            ("LREM", key, index, member),
            ("LTRIM", key, 1, 20),
        ],
        "stream": [
            *[("XADD", key, "MAXLEN", 12, f"{each}-0", member, value) for each in (number % 20, number % 7)],
            ("XADD", key, "MAXLEN", 12, "*", member, value, member, "repeated"),
            ("XDEL", key, entry_id),
            ("XTRIM", key, "MAXLEN", generator.choice((0, 8))),
            ("XGROUP", "CREATE", key, group, 0, "MKSTREAM"),
            ("XGROUP", generator.choice(("CREATECONSUMER", "DELCONSUMER")), key, group, consumer),
            generator.choice([("XGROUP", "DESTROY", key, group), ("XGROUP", "SETID", key, group, 0)]),
            *[("XREADGROUP", "GROUP", group, consumer, "COUNT", 3, "STREAMS", key, ">")] * 2,
            ("XAUTOCLAIM", key, group, consumer, 0, 0, "COUNT", 2),
            ("XACK", key, group, *(f"{each}-0" for each in range(number % 3, 20, 3))),
        ],
    }
    return generator.choice(generic_commands if generator.random() < 0.08 else commands[kind])


def execute_script(client: Client, hash_key: str, names: list[str], arguments: Command) -> KeyStates:
    """Repeats `SCRIPT` until it succeeds, and returns the states of `names`."""
    keys, deadline = [f"{{{hash_key}}}{name}" for name in names], get_time() + 60
    while (result := client.execute_request(0, [("EVAL", SCRIPT, len(keys), *keys, *arguments)]))[0] != "ok":
        assert get_time() < deadline, f"the script for {hash_key} has failed for 60 s: {result[1]}"
        time.sleep(0.01)
    return {name: parse_state(*each) for name, each in zip(names, result[1], strict=True)}


def get_sequence_number(states: KeyStates) -> int:
    return int(state.contents) if (state := states.get("sequence")) else 0


def list_features(name: str, state: KeyState | None) -> list[str]:
    """Returns the elements of `FEATURES` that a key has."""
    assert state is not None
    features = {state.kind: True, "key deadline": state.deadline >= 0}
    if state.kind == "string":
        features |= {"HyperLogLog": state.contents.startswith(b"HYLL"), "bitmap": name.startswith("bitmap")}
    elif state.kind == "hash":
        features["field deadline"] = any(deadline >= 0 for _, deadline in state.contents.values())
    elif state.kind == "stream":
        features["pending entry"] = any(pair_elements(each)[b"pending"] for each in state.contents[b"groups"])
    return [feature for feature, is_present in features.items() if is_present]


class TypedHistory:
    def __init__(self, hash_keys: Iterable[str]) -> None:
        self.writes: dict[str, list[Write]] = {hash_key: [] for hash_key in hash_keys}
        # The number of compared keys with each result of `list_features`.
        self.feature_counts = Counter[str]()

    def record_write(self, client: Client, hash_key: str) -> None:
        generator, number = client.random, len(self.writes[hash_key]) + 1
        kind = generator.choice((*KINDS, "hash", "stream", "stream"))
        other_kind = generator.choice(KINDS) if generator.random() < 0.03 else kind
        index = generator.randrange(2)
        names = [f"{kind}{index}", f"{other_kind}{1 - index}"]
        key, other_key = (f"{{{hash_key}}}{name}" for name in names)
        command_count = generator.randint(1, 4)
        commands = [generate_command(generator, kind, key, other_key, number) for _ in range(command_count)]
        arguments = [number, *(each for command in commands for each in (len(command), *command))]
        start = get_time()
        states = execute_script(client, hash_key, ["sequence", *names], arguments)
        assert get_sequence_number(states) == number, f"write {number} of {hash_key} has read {states}"
        self.writes[hash_key].append(Write(start, get_time(), commands, states))

    def check_restore(self, client: Client, hash_key: str, restore_time: float = math.inf) -> Iterator[str]:
        """Compares the keys of `hash_key` with the record at `restore_time`. All short TTLs must have expired."""
        actual = remove_expired(execute_script(client, hash_key, ["sequence", *KEY_NAMES], [0]), 0)
        writes, number = self.writes[hash_key], get_sequence_number(actual)
        min_number = sum(write.end < restore_time - CLOCK_TOLERANCE_SECONDS for write in writes)
        max_number = sum(write.start < restore_time + CLOCK_TOLERANCE_SECONDS for write in writes)
        if not min_number <= number <= max_number:
            yield f"restore time: {hash_key} has {number} writes at {restore_time}, not {min_number} to {max_number}"
        recorded = {name: state for write in writes[:number] for name, state in write.states.items()}
        expected = remove_expired(recorded, get_time())
        self.feature_counts.update(each for name in expected for each in list_features(name, expected[name]))
        for name in sorted(actual.keys() | expected.keys()):
            if actual.get(name) != expected.get(name):
                yield f"restore contents: {hash_key} {name} is {actual.get(name)}, not {expected.get(name)}"

    def check_feed(self, lines: Iterable[str], has_been_standby: bool) -> Iterator[str]:
        """Requires each write once and in order, with events from which the recorded states can be rebuilt."""
        batches: defaultdict[str, list[list[Any]]] = defaultdict(list)
        versions: dict[int, int] = {}
        for event in map(json.loads, lines):
            if event["version"] < versions.get(event["partition"], 0):
                yield f"feed order: {event} follows version {versions[event['partition']]}"
            versions[event["partition"]] = event["version"]
            hash_key, _, event["name"] = event["key"][1:].partition("}")
            previous = batches[hash_key][-1][-1] if batches[hash_key] else None
            # The writes that a standby copies together share a version. The events of each are sorted by key.
            is_same_write = previous and previous["version"] == event["version"]
            if previous and is_same_write and has_been_standby:
                is_same_write = previous["time_ms"] == event["time_ms"] and previous["key"] < event["key"]
            if not is_same_write:
                batches[hash_key].append([])
            batches[hash_key][-1].append(event)
        for hash_key, writes in self.writes.items():
            yield from check_events(hash_key, writes, batches[hash_key])


def decode_bytes(value: Any) -> bytes:
    return value.encode() if isinstance(value, str) else base64.b64decode(value["base64"])


def apply_group_change(groups: dict[bytes, Any], change: Any) -> None:
    group = groups.setdefault(name := change["group"].encode(), {"consumers": set(), "pending": {}})
    match change["change"]:
        case "position":
            group["last_id"] = change["last_id"].encode()
        case "destroyed":
            group.pop("last_id", None)
        case "consumer":
            group["consumers"].add(change["consumer"].encode())
        case "consumer_deleted":
            group["consumers"].discard(change["consumer"].encode())
        case "pending":
            group["pending"][change["id"].encode()] = (change["consumer"].encode(), change["delivery_count"])
        case "acknowledged":
            group["pending"].pop(change["id"].encode(), None)
    if not any(group.values()):
        del groups[name]


def apply_event(state: KeyState | None, event: Any) -> KeyState | None:
    """Follows docs/guide/change-feed.md. A list has its items by position, and a stream the form of `reduce_stream`."""
    if event["op"] == "delete":
        return None
    kind, deadline = event["type"], event["expires_at_ms"] or -1
    if kind == "string":
        return KeyState(kind, deadline, decode_bytes(event["value"]))
    is_new = state is None or state.kind != kind or event["is_replaced"]
    members = contents = {} if state is None or is_new else state.contents
    if kind == "stream":
        members, contents["last_id"] = contents.setdefault("entries", {}), event["last_id"].encode()
        contents.setdefault("groups", {})
        for change in event.get("groups", []):
            apply_group_change(contents["groups"], change)
    for removed in event["removed"]:
        members.pop(removed if kind == "list" else decode_bytes(removed), None)
    for written in event["written"]:
        name, value = (written, written) if kind == "set" else written
        name = name if kind == "list" else decode_bytes(name)
        match kind:
            case "hash":
                value = (decode_bytes(value), members.get(name, (b"", -1))[1])
            case "zset":
                value = float(value)
            case "list":
                value = decode_bytes(value)
            case "stream":
                value = list(map(decode_bytes, value))
        members[name] = value
    for field, field_deadline in event.get("deadlines", []):
        if (name := decode_bytes(field)) in members:
            members[name] = (members[name][0], field_deadline or -1)
    assert len(members) == event["length"], f"the key has {len(members)} members after {event}"
    return KeyState(kind, deadline, contents)


def reduce_stream(state: KeyState | None) -> KeyState | None:
    """Keeps the parts of a reply to `XINFO STREAM FULL` that the feed reports."""
    if state is None or state.kind != "stream":
        return state
    groups = {
        group[b"name"]: {
            "last_id": group[b"last-delivered-id"],
            "consumers": {pair_elements(each)[b"name"] for each in group[b"consumers"]},
            "pending": {entry_id: (consumer, count) for entry_id, consumer, _, count in group[b"pending"]},
        }
        for group in map(pair_elements, state.contents[b"groups"])
    }
    entries, last_id = dict(state.contents[b"entries"]), state.contents[b"last-generated-id"]
    return KeyState("stream", state.deadline, {"entries": entries, "last_id": last_id, "groups": groups})


def remove_positions(state: KeyState | None) -> KeyState | None:
    """Converts a list or a set of `apply_event` to the form of `parse_state`."""
    if state is None or state.kind not in ("list", "set"):
        return state
    items = (
        set(state.contents) if state.kind == "set" else [item for _, item in sorted(state.contents.items())]
    )
    return KeyState(state.kind, state.deadline, items)


def check_events(hash_key: str, writes: list[Write], batches: Iterable[list[Any]]) -> Iterator[str]:
    """`batches` has the events of each write. A write without the key `sequence` deletes expired data."""
    states: KeyStates = {}
    write_count = 0
    for events in batches:
        if len({event["name"] for event in events}) < len(events):
            yield f"feed repetition: one write has several events of a key: {events}"
        for event in events:
            states[event["name"]] = apply_event(states.get(event["name"]), event)
        if all(event["name"] != "sequence" for event in events):
            continue
        write_count += 1
        if get_sequence_number(states) != write_count:
            yield f"feed sequence: write {get_sequence_number(states)} of {hash_key} has the index {write_count}"
            return
        write = writes[write_count - 1]
        # A retry can have read the keys later than the write, so both sides omit what has expired at its end.
        now = write.end + CLOCK_TOLERANCE_SECONDS
        actual = remove_expired({name: remove_positions(states.get(name)) for name in write.states}, now)
        expected = remove_expired({name: reduce_stream(state) for name, state in write.states.items()}, now)
        if actual != expected:
            yield f"feed contents: {write.commands} gives {actual}, not {expected}; the events are {events}"
            return
    if write_count != len(writes):
        yield f"feed completeness: {hash_key} has {write_count} of {len(writes)} writes"
