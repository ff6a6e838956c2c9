"""Records and checks the audit's clients against an existing, empty cluster. Exits 1 on a violation.

Inject faults by other means, such as cutting a machine's power, and end them before the duration is over.
Every fault counts as outage time.
"""

import argparse
import itertools
import sys
import time
from contextlib import closing
from pathlib import Path

import checker
from connection import Connection
from recorder import CONSTANT_KEYS, Recorder, get_time, load_constants, load_large_collections

EXTRA_LOAD_SECONDS = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address", required=True, help="the client addresses of all servers, with commas")
    parser.add_argument("--proxy", required=True, help="the address of a proxy")
    parser.add_argument("--partitions", type=int, required=True, help="the partition count of the cluster")
    parser.add_argument("--duration", type=float, required=True, help="seconds of load")
    parser.add_argument(
        "--password-file", type=Path, help="the password of the user default; TLS is unsupported"
    )
    parser.add_argument("--seed", type=int, default=1, help="determines the requests")
    parser.add_argument(
        "--expiry-tolerance", type=float, default=50, help="milliseconds by which the wall clocks may differ"
    )
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.password_file:
        Connection.password = arguments.password_file.read_text().strip()
    recorder = Recorder(arguments.partitions, arguments.seed)
    recorder.history.expiry_tolerance_seconds = arguments.expiry_tolerance / 1000
    with closing(Connection(arguments.proxy)) as proxy:
        load_constants(proxy, CONSTANT_KEYS)
        load_large_collections(proxy)
    recorder.start_clients(arguments.address.split(","), arguments.proxy)
    print(f"{get_time():.3f} phase: recording", flush=True)
    end_time = get_time() + arguments.duration
    extra_loads = itertools.cycle(("", "pipelines", "", "burst", "", "bulk"))
    while get_time() < end_time:
        recorder.extra_load = next(extra_loads)
        time.sleep(max(0, min(EXTRA_LOAD_SECONDS, end_time - get_time())))
    recorder.stop_clients()
    recorder.read_final_logs(arguments.proxy)
    recorder.print_summary()
    violations = recorder.violations + checker.check_history(recorder.history)
    checker.print_violations(violations)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
