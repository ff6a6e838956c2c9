"""Prints one JSON line per second with this machine's CPU use and the events of its nodes.

Usage: sample.py PID_DIRECTORY NETWORK_INTERFACE [NAME=METRICS_PORT ...]

CPU use is in cores, and events are increments since the previous line, summed over the nodes. The manager leader
adds the cluster's total of each kind of change, and its pending moves.
"""

import json
import os
import re
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
COUNTER_PATTERN = re.compile(
    r'^rushkv_(?:events_total\{event="(\w+)"\}|(reads|writes|log_write|turn|pause)_(?:total|\w*seconds_count)) (\d+)',
    re.MULTILINE,
)
GAUGE_PATTERN = re.compile(
    r'^rushkv_cluster_(?:changes_total\{change="(\w+)"\}|(pending_moves)) (\d+)', re.MULTILINE
)


def read_machine_counters(interface: str) -> dict[str, int]:
    """Returns the busy clock ticks of all cores, the packets sent on `interface`, and the TCP retransmissions."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    counters = dict(zip(names[1:], map(int, values[1:]), strict=True))
    return {
        "packets": int(Path(f"/sys/class/net/{interface}/statistics/tx_packets").read_text()),
        "machine_ticks": sum(ticks) - ticks[3] - ticks[4],
        "retransmissions": counters["RetransSegs"],
    }


def read_node_metrics(pid: int, role: str, port: str) -> tuple[dict[str, int], dict[str, int]]:
    """Returns the clock ticks, requests and events of the process `pid` since its start, and its gauges."""
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=2) as response:
        text = response.read().decode()
    counters = {event or name: int(value) for event, name, value in COUNTER_PATTERN.findall(text)}
    gauges = {f"cluster_{change or name}": int(value) for change, name, value in GAUGE_PATTERN.findall(text)}
    return counters | {f"{role}_ticks": int(fields[13]) + int(fields[14])}, gauges


def print_samples(pid_directory: Path, interface: str, ports: dict[str, str]) -> None:
    """Samples the machine, and each node of `ports` that runs, until the process is killed."""
    previous = {0: read_machine_counters(interface)}
    while True:
        time.sleep(1 - time.time() % 1)
        sample_time = int(time.time())
        current = {0: read_machine_counters(interface)}
        gauges: dict[str, int] = {}
        for name, port in ports.items():
            try:
                pid = int((pid_directory / f"{name}.pid").read_text())
                current[pid], node_gauges = read_node_metrics(pid, name.split("-")[0], port)
                gauges |= node_gauges
            except (OSError, ValueError):
                continue
        increments: Counter[str] = Counter()
        for pid, counters in current.items():
            increments += Counter(counters) - Counter(previous.get(pid, {}))
        previous |= current
        sample = {
            name.replace("_ticks", "_cores"): count / TICKS_PER_SECOND if name.endswith("_ticks") else count
            for name, count in increments.items()
        }
        print(json.dumps({"time": sample_time} | sample | gauges, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    print_samples(Path(sys.argv[1]), sys.argv[2], dict(argument.split("=") for argument in sys.argv[3:]))
