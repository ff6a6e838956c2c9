#!/usr/bin/env python3
"""Prints the mean and p99 of each stage of the admitted requests in a `$RUSHKV_STAGES` file, between START and END (Unix seconds)."""
import sys
from collections import defaultdict

STAGES = ["read", "write", "submitted", "stock_sent", "proxy_read", "proxy_started", "native_sent", "server_read",
          "server_started", "logged", "server_answered", "native_received", "done"]
events = defaultdict(list)
start_time, end_time = (float(value) * 1e6 for value in sys.argv[2:4])
for line in open(sys.argv[1]):
    key, stage, time = line.split()
    if start_time - 3e6 < int(time) < end_time + 4e6:
        events[key].append((stage, int(time)))
for kind in ["read", "write"]:
    durations = defaultdict(list)
    for rows in events.values():
        times = dict(rows)
        if len(times) < len(rows) or not {"done", "server_answered"} <= set(times) or not start_time <= times.get(kind, 0) < end_time:
            continue
        stages = [stage for stage in STAGES if stage in times]
        for previous, stage in zip(stages, stages[1:]):
            durations[stage].append(times[stage] - times[previous])
        durations["total"].append(times["done"] - times[kind])
    count = len(durations["total"])
    print(f"  {kind} ({count}):", *(
        f"{stage} {sum(values) / count / 1e3:.1f}/{sorted(values)[len(values) * 99 // 100] / 1e3:.0f}"
        for stage in [*STAGES, "total"] if (values := durations[stage])))
