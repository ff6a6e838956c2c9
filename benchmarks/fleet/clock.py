"""Measures this machine's wall clock against that of a reference machine, for fleets without NTP.

Usage: clock.py serve | measure HOST | step HOST

`measure` prints the offset and its error bound in milliseconds, and `step` also corrects the clock. A merged
history can only be checked with a `--clock-error` above the largest difference between two load machines.
"""

import socket
import struct
import sys
import time

PORT = 6998
SAMPLE_COUNT = 25
TIMEOUT_SECONDS = 8


def serve_time(udp_socket: socket.socket) -> None:
    """Returns each request with the wall time appended, until the process is killed."""
    udp_socket.bind(("0.0.0.0", PORT))
    while True:
        request, address = udp_socket.recvfrom(8)
        udp_socket.sendto(request + struct.pack("d", time.time()), address)


def measure_offset(udp_socket: socket.socket, host: str) -> tuple[float, float]:
    """Returns the shortest round trip to `host`, and how far its clock is ahead, in seconds."""
    udp_socket.settimeout(0.2)
    samples: list[tuple[float, float]] = []
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while len(samples) < SAMPLE_COUNT and time.monotonic() < deadline:
        udp_socket.sendto(struct.pack("d", time.time()), (host, PORT))
        try:
            send_time, remote_time = struct.unpack("dd", udp_socket.recv(16))
        except TimeoutError:
            continue
        receive_time = time.time()
        samples.append((receive_time - send_time, remote_time - (send_time + receive_time) / 2))
        time.sleep(0.01)
    if not samples:
        raise TimeoutError(f"{host}:{PORT} did not answer within {TIMEOUT_SECONDS} s")
    return min(samples)


def run_command(arguments: list[str]) -> None:
    """Runs the command line."""
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    match arguments:
        case ["serve"]:
            serve_time(udp_socket)
        case ["measure" | "step" as command, host]:
            round_trip, offset = measure_offset(udp_socket, host)
            if command == "step":
                time.clock_settime(time.CLOCK_REALTIME, time.time() + offset)
            print(f"{command} at {time.time():.0f}: {offset * 1000:.1f} +- {round_trip * 500:.1f} ms")
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    run_command(sys.argv[1:])
