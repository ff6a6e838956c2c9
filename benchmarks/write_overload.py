#!/usr/bin/env python3
"""Overloads the engines with a preload, and measures the small writes of another client meanwhile."""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor

from clusters import add_cluster_arguments, format_latency, run_bench, start_rushkv

PROBE_SERVICE = {
    "name": "probe",
    "type": "string",
    "share": 1,
    "key_count": 5_000,
    "zipf_theta": 0,
    "elements_per_key": 1,
    "value_bytes": [50, 50],
    "ttl_s": None,
    "batch_size": 1,
    "page_size": 1,
    "operations": {"write": 1},
}
PROBE_WORKLOAD = {"name": "probe", "seed": 1, "rate_ops_per_s": 2_000, "duration_s": 60}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--workload", required=True, help="its preload must outlast --delay and --duration")
    parser.add_argument("--dev-options", default="", help="more options for `rushkv dev`")
    parser.add_argument("--delay", type=int, default=20, help="seconds before the measurement")
    parser.add_argument("--duration", type=int, default=65, help="measured seconds")
    arguments = parser.parse_args()
    with start_rushkv(arguments, arguments.dev_options.split()) as cluster, ThreadPoolExecutor() as executor:
        probe_path = cluster.directory / "probe.json"
        probe_path.write_text(json.dumps({**PROBE_WORKLOAD, "services": [PROBE_SERVICE]}))
        start_time = time.monotonic()
        preload_options = ["--workload", arguments.workload, "--preload", "--duration", 0]
        preload = executor.submit(run_bench, arguments, cluster, preload_options)
        time.sleep(arguments.delay)
        result = run_bench(arguments, cluster, ["--workload", probe_path, "--duration", arguments.duration])
        print(f"small writes: {format_latency(result)}")
        print(f"longest stall of a partition: {result['writes']['longest_outage']['duration_ms']:.0f} ms")
        preload.result()
        print(f"preload: {time.monotonic() - start_time:.0f} s")


if __name__ == "__main__":
    main()
