"""Prints one JSON line per second with the metrics, the resident size, the I/O and the CPU time of one server.

Usage: sample_server.py PID_FILE METRICS_PORT
"""

import json
import re
import sys
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

BUCKET_PATTERN = re.compile(r'request_latency_seconds_bucket\{.*kind="(\w+)",le="(.*)"\}')
METRIC_PREFIXES = ("engine_", "disk_free", "keys", "swept_", "slow_", "events_", "refusals", "background_")


def read_sample(pid: str, port: str) -> dict[str, float]:
    """Returns the gauges and the cumulative counters of the server with process id `pid`."""
    sample: defaultdict[str, float] = defaultdict(float)
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=2) as response:
        for line in response.read().decode().splitlines():
            name, value = line.removeprefix("rushkv_").rsplit(" ", 1)
            if bucket := BUCKET_PATTERN.fullmatch(name):
                sample[f"{bucket[1]}:{bucket[2]}"] += float(value)
            elif name.startswith(METRIC_PREFIXES):
                sample[name] = float(value)
    process = Path("/proc", pid)
    sample["resident_bytes"] = int((process / "statm").read_text().split()[1]) << 12
    sample["written_bytes"] = int((process / "io").read_text().split("\nwrite_bytes:")[1].split()[0])
    for task in (process / "task").iterdir():
        thread_name = (task / "comm").read_text().strip().rstrip("0123456789-")
        sample[f"cpu:{thread_name}"] += int((task / "schedstat").read_text().split()[0]) / 1e9
    # This total includes the threads that have ended.
    sample["cpu"] = sum(map(int, (process / "stat").read_text().split()[13:15])) / 100
    return sample


if __name__ == "__main__":
    pid_path, metrics_port = sys.argv[1:]
    while True:
        time.sleep(1 - time.time() % 1)
        try:
            print(
                json.dumps(
                    {"time": int(time.time())} | read_sample(Path(pid_path).read_text().strip(), metrics_port)
                ),
                flush=True,
            )
        except OSError:
            continue
