"""Writes one machine's share of 1.5 GB to the partition of the key of large-partition.json.

Usage: PYTHONPATH=benchmarks fill_partition.py ADDRESS PASSWORD_FILE MACHINE_INDEX MACHINE_COUNT
"""

import os
import sys
from pathlib import Path

from raw_client import Connection

VALUE_BYTES, BATCH_SIZE, BATCH_COUNT = 100_000, 20, 750


def fill_partition(address: str, password: str, machine_index: int, machine_count: int) -> None:
    """Sends each batch to the primary, starting at `address`, until all of its writes succeed."""
    connection = Connection(address)
    for batch_index in range(machine_index, BATCH_COUNT, machine_count):
        keys = (f"{{rkv.bench:large:0}}:{batch_index}:{index}" for index in range(BATCH_SIZE))
        commands = [("AUTH", password), *(("SET", key, os.urandom(VALUE_BYTES)) for key in keys)]
        while errors := [line for line in connection.send_commands(commands).splitlines() if line != b"+OK"]:
            if errors[-1].startswith(b"-MOVED"):
                connection.socket.close()
                connection.open_socket(errors[-1].split()[2].decode())
            elif not errors[-1].startswith((b"-TRYAGAIN", b"-UNCERTAIN", b"-TIMEDOUT")):
                sys.exit(f"batch {batch_index} failed: {errors[-1].decode()}")


if __name__ == "__main__":
    fill_partition(sys.argv[1], Path(sys.argv[2]).read_text().strip(), int(sys.argv[3]), int(sys.argv[4]))
