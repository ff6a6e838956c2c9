"""Changes the files of a node."""

import contextlib
import os
import random
import shutil
from pathlib import Path

from dev_cluster import Node


def get_old_directory(node: Node) -> Path:
    return node.directory.with_suffix(".old")


def damage_tables(node: Node) -> None:
    """Overwrites a part of every table of a running server, which may delete them meanwhile."""
    for path in node.directory.glob("engine/*.sst"):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as table:
            for offset in range(1 << 10, os.fstat(table.fileno()).st_size // 2, 256 << 10):
                os.pwrite(table.fileno(), b"\xa5" * 64, offset)


def change_disk(node: Node, fault: str) -> None:
    """Applies a disk fault to a stopped node. Other faults keep a copy for a later roll-back."""
    old_directory = get_old_directory(node)
    if fault == "wipe":
        shutil.rmtree(node.directory)
    elif fault == "damage-log":
        for path in node.directory.rglob("log-*"):
            if content := bytearray(path.read_bytes()):
                content[random.Random(path.name).randrange(min(len(content), 1 << 18))] ^= 0xFF
                path.write_bytes(content)
    elif fault == "roll-back" and old_directory.exists():
        shutil.rmtree(node.directory)
        old_directory.rename(node.directory)
    elif not old_directory.exists():
        shutil.copytree(node.directory, old_directory)
