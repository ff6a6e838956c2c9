"""Emulates faults of a node's machine through machine_faults.c."""

import contextlib
import ctypes
import mmap
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from dev_cluster import Node

CLOCK_IDS = {"monotonic": time.CLOCK_BOOTTIME, "wall": time.CLOCK_REALTIME}


class ClockError(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in ("origin_ns", "offset_ns", "drift_percent")]


class Control(ctypes.Structure):
    _fields_ = [
        ("sequence", ctypes.c_int64),
        ("are_imports_stalled", ctypes.c_int64),
        ("monotonic", ClockError),
        ("wall", ClockError),
    ]


def build_library(directory: Path) -> Path:
    library_path, source_path = directory / "machine_faults.so", Path(__file__).with_name("machine_faults.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", source_path, "-o", library_path], check=True)
    return library_path


class Machine:
    def __init__(self, node: Node) -> None:
        with open(f"{node.fault_path}.machine", "r+b") as file:
            self.control = Control.from_buffer(mmap.mmap(file.fileno(), 0))

    def set_imports_stalled(self, is_stalled: bool) -> None:
        """An urgent copy of over 8 MiB needs an import, so this emulates a partition of any size."""
        self.control.are_imports_stalled = is_stalled

    @contextlib.contextmanager
    def lock_clocks(self) -> Iterator[None]:
        """Makes the node's clock readings wait, so that none sees a partial change."""
        self.control.sequence += 1
        try:
            yield
        finally:
            self.control.sequence += 1

    def set_drift(self, clock_name: str, drift_percent: int) -> None:
        """Changes a clock's rate without a step. The caller holds `lock_clocks`."""
        error, now_ns = getattr(self.control, clock_name), time.clock_gettime_ns(CLOCK_IDS[clock_name])
        error.offset_ns += (now_ns - error.origin_ns) * error.drift_percent // 100 + 1
        error.origin_ns, error.drift_percent = now_ns, drift_percent

    @contextlib.contextmanager
    def drift_clocks(self, clock_names: tuple[str, ...], drift_percent: int) -> Iterator[None]:
        """A drift of -100 stops the clocks. The accumulated offset remains afterwards."""
        with self.lock_clocks():
            for name in clock_names:
                self.set_drift(name, drift_percent)
        try:
            yield
        finally:
            with self.lock_clocks():
                for name in clock_names:
                    self.set_drift(name, 0)

    def correct_wall_clock(self) -> None:
        with self.lock_clocks():
            self.control.wall = ClockError()
