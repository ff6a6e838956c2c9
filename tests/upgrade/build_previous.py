#!/usr/bin/env python3
"""Builds the previous release from the git history, unless that has been done, and prints the path of its executable.

Usage: build_previous.py [COMMIT], where COMMIT selects another release.

If it uses the workspace's version of RocksDB, it links the library that `cargo build --release` has compiled.
"""

import fcntl
import json
import os
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

PREVIOUS_COMMIT = sys.argv[1] if len(sys.argv) > 1 else "b4d11203"
ROCKSDB_PACKAGE = "rust-librocksdb-sys"
WORKSPACE = Path(__file__).resolve().parents[2]
TARGET_DIRECTORY = WORKSPACE / os.environ.get("CARGO_TARGET_DIR", "target")


def read_rocksdb_version(workspace: Path) -> str:
    packages = tomllib.loads((workspace / "Cargo.lock").read_text())["package"]
    return str(next(package["version"] for package in packages if package["name"] == ROCKSDB_PACKAGE))


def build_rocksdb_environment(source_directory: Path) -> dict[str, str]:
    """Returns the variables that select the workspace's RocksDB, if `source_directory` can use it."""
    libraries = list(TARGET_DIRECTORY.glob(f"release/build/{ROCKSDB_PACKAGE}-*/out/librocksdb.a"))
    if not libraries or read_rocksdb_version(source_directory) != read_rocksdb_version(WORKSPACE):
        return {}
    command = ["cargo", "metadata", "--locked", "--format-version=1", "--filter-platform=host-tuple"]
    packages = json.loads(subprocess.check_output(command, cwd=source_directory))["packages"]
    manifest_path = next(each["manifest_path"] for each in packages if each["name"] == ROCKSDB_PACKAGE)
    return {
        "ROCKSDB_LIB_DIR": str(max(libraries, key=lambda path: path.stat().st_mtime).parent),
        "ROCKSDB_INCLUDE_DIR": str(Path(manifest_path).with_name("rocksdb") / "include"),
        "ROCKSDB_STATIC": "1",
    }


def build_executable(source_directory: Path, executable: Path) -> None:
    archive = subprocess.run(
        ["git", "archive", PREVIOUS_COMMIT], cwd=WORKSPACE, capture_output=True, check=False
    )
    if archive.returncode != 0:
        sys.exit(
            f"cannot read commit {PREVIOUS_COMMIT}: {archive.stderr.decode().strip()}. Run `git fetch --unshallow`, "
            "or set RUSHKV_PREVIOUS to an executable of that commit"
        )
    source_directory.mkdir(exist_ok=True)
    subprocess.run(["tar", "--extract"], input=archive.stdout, cwd=source_directory, check=True)
    # The workspace's .cargo/config.toml applies too, because it is in a parent directory.
    environment = os.environ | build_rocksdb_environment(source_directory) | {"CARGO_INCREMENTAL": "0"}
    command = [
        "nice",
        "cargo",
        "build",
        "--quiet",
        "--release",
        "--locked",
        "--bin=rushkv",
        "--target-dir=target",
    ]
    subprocess.run(command, cwd=source_directory, env=environment, stdout=sys.stderr, check=True)
    (source_directory / "target/release/rushkv").rename(executable)
    shutil.rmtree(source_directory)


def main() -> None:
    directory = TARGET_DIRECTORY / "previous-release"
    directory.mkdir(parents=True, exist_ok=True)
    executable = directory / f"rushkv-{PREVIOUS_COMMIT}"
    # Concurrent runs share one build.
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not executable.exists():
            build_executable(directory / "source", executable)
    print(executable)


if __name__ == "__main__":
    main()
