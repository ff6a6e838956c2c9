"""Prints one JSON line per second with this machine's use of time, and the events and waits of its nodes.

Usage: sample.py PID_DIRECTORY NETWORK_INTERFACE [NAME=METRICS_PORT ...]

CPU use is in cores, and all other values are increments since the previous line, summed over the nodes. The manager
leader adds the cluster's total of each kind of change, and its pending moves.
"""

import json
import os
import re
import sys
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

Counters = dict[str, float]

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
STALL_PROBE_SECONDS, MIN_STALL_SECONDS = 0.01, 0.02
COUNTER_PATTERN = re.compile(
    r'^rushkv_(?:events_total\{event="(\w+)"\}|(reads|writes|log_write|turn|pause)_(?:total|\w*seconds_count)) (\d+)',
    re.MULTILINE,
)
DURATION_PATTERN = re.compile(r"^rushkv_((?:log_write|turn_duration|pause)_seconds)_sum (\S+)", re.MULTILINE)
WAIT_PATTERN = re.compile(
    r"^rushkv_(?:request_wait_seconds|timed_requests)_total\{(.*)\} (\S+)", re.MULTILINE
)
GAUGE_PATTERN = re.compile(
    r'^rushkv_(?:cluster_changes_total\{change="(\w+)"\}|cluster_(pending_moves)) (\d+)', re.MULTILINE
)


class StallProbe(threading.Thread):
    """Sums the time by which a sleeping thread wakes up late, which is the time for which the machine stalls."""

    stall_seconds = 0.0

    def run(self) -> None:
        while True:
            wake_time = time.monotonic() + STALL_PROBE_SECONDS
            time.sleep(STALL_PROBE_SECONDS)
            if (delay := time.monotonic() - wake_time) > MIN_STALL_SECONDS:
                self.stall_seconds += delay


def read_machine_counters(interface: str) -> Counters:
    """Returns the time of all cores by state, the traffic on `interface`, and the TCP retransmissions."""
    seconds = [int(field) / TICKS_PER_SECOND for field in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, idle, iowait, interrupt, soft_interrupt, steal = seconds
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    statistics = Path(f"/sys/class/net/{interface}/statistics")
    return {
        "packets": int((statistics / "tx_packets").read_text()),
        "received_packets": int((statistics / "rx_packets").read_text()),
        "sent_bytes": int((statistics / "tx_bytes").read_text()),
        "machine_cores": user + nice + system + interrupt + soft_interrupt + steal,
        "idle_cores": idle,
        "iowait_cores": iowait,
        "steal_cores": steal,
        "retransmissions": int(values[names.index("RetransSegs")]),
    }


def read_process_counters(pid: int, role: str) -> Counters:
    """Returns the CPU time of the process `pid`, and the time for which its main thread has waited for a core."""
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    user, system = (int(field) / TICKS_PER_SECOND for field in fields[13:15])
    runnable_ns = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1])
    return {
        f"{role}_cores": user + system,
        f"{role}_kernel_cores": system,
        "runnable_seconds": runnable_ns / 1e9,
    }


def read_node_metrics(port: str) -> tuple[Counters, Counters]:
    """Returns the requests, events and waits of a node since its start, and its gauges."""
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=2) as response:
        text = response.read().decode()
    counters = {event or name: float(value) for event, name, value in COUNTER_PATTERN.findall(text)}
    counters |= {name: float(value) for name, value in DURATION_PATTERN.findall(text)}
    for label_text, value in WAIT_PATTERN.findall(text):
        labels = dict(re.findall(r'(\w+)="(\w+)"', label_text))
        counters[f"{labels['kind']}:{labels['latency']}:{labels.get('cause', 'count')}"] = float(value)
    gauges = {
        f"cluster_{change or name}": float(value) for change, name, value in GAUGE_PATTERN.findall(text)
    }
    return counters, gauges


def print_samples(pid_directory: Path, interface: str, ports: dict[str, str]) -> None:
    """Samples the machine, and each process of `ports` that runs, until this process is killed.

    A process with an empty port has no metrics.
    """
    probe = StallProbe(daemon=True)
    probe.start()
    previous = {0: read_machine_counters(interface)}
    while True:
        time.sleep(1 - time.time() % 1)
        sample_time = int(time.time())
        current = {0: read_machine_counters(interface) | {"stall_seconds": probe.stall_seconds}}
        gauges: Counters = {}
        for name, port in ports.items():
            try:
                pid = int((pid_directory / f"{name}.pid").read_text())
                counters, node_gauges = read_node_metrics(port) if port else ({}, {})
                current[pid] = counters | read_process_counters(pid, name.split("-")[0])
                gauges |= node_gauges
            except (OSError, ValueError):
                continue
        increments: Counter[str] = Counter()
        for pid, counters in current.items():
            increments += Counter(counters) - Counter(previous.get(pid, {}))
        previous |= current
        sample = {name: round(value, 4) for name, value in increments.items()}
        print(json.dumps({"time": sample_time} | sample | gauges, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    print_samples(Path(sys.argv[1]), sys.argv[2], dict(argument.split("=") for argument in sys.argv[3:]))
