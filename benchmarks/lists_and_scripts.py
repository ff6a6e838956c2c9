#!/usr/bin/env python3
"""Measures the CPU time of list commands and scripts, on RushKV and on Valkey with `appendfsync always`.

One connection sends pipelines to the primary of one slot, which has two replicas. A figure is the CPU time of all
threads of that primary per command, so a busy machine changes it little.
"""

import argparse
import hashlib
import statistics
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from clusters import add_cluster_arguments, read_thread_seconds, start_rushkv, start_valkey
from dev_cluster import Cluster
from raw_client import Command, connect_to_primary, encode_pipeline

SMALL, LARGE, OTHER = "{t}small", "{t}large", "{t}other"
LARGE_LENGTH = 1_000_000
CHECKPOINT_INTERVAL_S = 25
ITEM = "x" * 50
SCRIPTS = {
    "constant": "return 1",
    "lock": "if redis.call('SET', KEYS[1], ARGV[1], 'NX', 'PX', 9999) then return 0 end"
    " if redis.call('GET', KEYS[1]) == ARGV[1] then return redis.call('DEL', KEYS[1]) end",
    "calls": "for i = 1, ARGV[1] do redis.call('HINCRBY', KEYS[1], i % 100, 1) end",
    "loop": "local sum = 0 for i = 1, ARGV[1] do sum = sum + i % 7 end return sum",
    "json": "local items = {} for i = 1, ARGV[1] do items[i] = {id = i, name = 'user'} end"
    " return #cjson.decode(cjson.encode(items))",
    "patterns": "local count = 0 for _ = 1, ARGV[1] do count = count + #('user:1234:inbox'):match(':(%d+):') end",
    "range": "return #redis.call('LRANGE', KEYS[1], 1, ARGV[1])",
}


@dataclass
class Case:
    """`commands` are repeated `repeat_count` times, in pipelines of `pipeline_length` repetitions."""

    name: str
    commands: Sequence[Command]
    repeat_count: int
    pipeline_length: int = 50
    delay_s: float = 0


def build_script_command(name: str, key: str, argument: object) -> Command:
    return ["EVALSHA", hashlib.sha1(SCRIPTS[name].encode()).hexdigest(), 1, key, argument]


def list_cases() -> list[Case]:
    middle = LARGE_LENGTH // 2
    return [
        Case("RANDOMKEY, after writing a million items", [["RANDOMKEY"]], 100),
        Case("RANDOMKEY, after a checkpoint", [["RANDOMKEY"]], 500, delay_s=CHECKPOINT_INTERVAL_S),
        Case("RPUSH and LPOP, 100 items", [["RPUSH", SMALL, ITEM], ["LPOP", SMALL]], 20_000),
        Case("RPUSH and LPOP, a million items", [["RPUSH", LARGE, ITEM], ["LPOP", LARGE]], 20_000),
        Case("RPUSH and BLPOP", [["RPUSH", SMALL, ITEM], ["BLPOP", SMALL, 0]], 20_000),
        Case("LPUSH and LTRIM, 100 items", [["LPUSH", SMALL, ITEM], ["LTRIM", SMALL, 0, 99]], 20_000),
        Case("LRANGE of 100 items", [["LRANGE", SMALL, 0, -1]], 10_000),
        Case("LINDEX, middle of a million", [["LINDEX", LARGE, middle]], 10_000),
        Case("LREM without a match, a million items", [["LREM", LARGE, 0, "absent"]], 5, 1),
        Case("COPY of 100 items", [["COPY", SMALL, OTHER, "REPLACE"]], 2000, 10),
        Case("Script that returns a constant", [build_script_command("constant", SMALL, 0)], 40_000),
        Case("Script that takes or releases a lock", [build_script_command("lock", "{t}lock", 1)], 40_000),
        Case("Script with 100 writes", [build_script_command("calls", "{t}hash", 100)], 1000, 5),
        Case("Script with 10,000 writes", [build_script_command("calls", "{t}hash", 10_000)], 10, 1),
        Case("Script that reads 1,000 items", [build_script_command("range", LARGE, 1000)], 500, 5),
        Case("Script with 1,000 iterations", [build_script_command("loop", SMALL, 1000)], 5000),
        Case("Script with a million iterations", [build_script_command("loop", SMALL, 10**6)], 10, 1),
        Case("Script with JSON of 10 objects", [build_script_command("json", SMALL, 10)], 5000),
        Case("Script with JSON of 10,000 objects", [build_script_command("json", SMALL, 10_000)], 10, 1),
        Case("Script with 100 pattern matches", [build_script_command("patterns", SMALL, 100)], 2000),
    ]


def measure_cases(cluster: Cluster, cases: Sequence[Case], run_count: int) -> list[list[float]]:
    """Returns the microseconds per command of each run of each case."""
    connection = connect_to_primary(cluster.address, SMALL)
    primary = [cluster.find_node(connection.address)]
    connection.send_commands(["SCRIPT", "LOAD", source] for source in SCRIPTS.values())
    for key, length in [(SMALL, 100), *[(LARGE, 500)] * (LARGE_LENGTH // 500)]:
        connection.send_commands([["RPUSH", key, *[ITEM] * length]])

    def measure_case(case: Case) -> float:
        pipeline = encode_pipeline([*case.commands] * case.pipeline_length)
        start_seconds = sum(read_thread_seconds(primary).values())
        for _ in range(case.repeat_count // case.pipeline_length):
            replies = connection.send_pipeline(pipeline)
            assert not replies.startswith(b"-") and b"\n-" not in replies, replies[:200]
        seconds = sum(read_thread_seconds(primary).values()) - start_seconds
        return seconds * 1e6 / case.repeat_count / len(case.commands)

    results = []
    for case in cases:
        time.sleep(case.delay_s)
        results.append([measure_case(case) for _ in range(run_count)])
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--filter", default="", help="run only the cases whose names contain this text")
    arguments = parser.parse_args(namespace=argparse.Namespace(tuning="none"))
    cases = [case for case in list_cases() if arguments.filter in case.name]
    with start_rushkv(arguments, ["--servers", 3, "--partitions", 1]) as cluster:
        rushkv_results = measure_cases(cluster, cases, arguments.runs)
    with start_valkey(arguments, 3, is_durable=True) as cluster:
        valkey_results = measure_cases(cluster, cases, arguments.runs)
    print("| Case | RushKV, median µs | Worst run | Valkey, median µs | Worst run |\n|---|---|---|---|---|")
    summaries: list[Callable[[list[float]], float]] = [statistics.median, max]
    for case, *results in zip(cases, rushkv_results, valkey_results, strict=True):
        figures = [summarize(runs) for runs in results for summarize in summaries]
        print(f"| {case.name} |", *(f"{figure:,.{int(figure < 100)}f} |" for figure in figures))


if __name__ == "__main__":
    main()
