#!/usr/bin/env python3
"""Plants each bug of planted_bugs.toml, and reports the seeds that the swarm needs to catch it.

The bugs never enter the product's source. This script copies the workspace, applies all substitutions to the
copy and builds it once. Each substitution is guarded by a check of an environment variable, which selects one
bug per run.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import time
import tomllib
from pathlib import Path
from typing import Any

Substitution = dict[str, str]
Violation = dict[str, Any]

CRATE_DIRECTORY = Path(__file__).resolve().parent
WORKSPACE_DIRECTORY = CRATE_DIRECTORY.parent.parent
COPY_DIRECTORY = WORKSPACE_DIRECTORY / "target" / "planted-bugs"
# Every planted bug breaks safety, so a missed deadline does not count as catching it.
LIVENESS_KINDS = {"availability", "convergence"}
SELECTOR_SOURCE = """
extern crate self as rushkv_types;

/// Returns whether `name` is the selected bug.
pub fn is_bug_planted(name: &str) -> bool {
    static SELECTED: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("RUSHKV_PLANTED_BUG").unwrap_or_default());
    *SELECTED == name
}
"""


def apply_substitution(name: str, substitution: Substitution) -> None:
    """Replaces the only occurrence of substitution["find"], ignoring differences in whitespace."""
    path = COPY_DIRECTORY / "crates" / substitution["file"]
    source = path.read_text()
    matches = list(
        re.finditer(r"\s*".join(map(re.escape, re.findall(r"\w+|\S", substitution["find"]))), source)
    )
    if len(matches) != 1:
        sys.exit(f"{name}: `find` occurs {len(matches)} times in {substitution['file']}; expected once")
    replacement = substitution["replace"].replace("PLANTED", f'rushkv_types::is_bug_planted("{name}")')
    replacement = replacement.replace("ORIGINAL", matches[0].group())
    path.write_text(source[: matches[0].start()] + replacement + source[matches[0].end() :])


def plant_bugs(bugs: dict[str, list[Substitution]]) -> None:
    """Copies the workspace to COPY_DIRECTORY, and applies all of `bugs` to the copy."""
    for name in ["crates", "workloads"]:
        shutil.rmtree(COPY_DIRECTORY / name, ignore_errors=True)
        shutil.copytree(WORKSPACE_DIRECTORY / name, COPY_DIRECTORY / name, copy_function=shutil.copy)
    for name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(WORKSPACE_DIRECTORY / name, COPY_DIRECTORY)
    with open(COPY_DIRECTORY / "crates/rushkv-types/src/lib.rs", "a") as file:
        file.write(SELECTOR_SOURCE)
    for name, substitutions in bugs.items():
        for substitution in substitutions:
            apply_substitution(name, substitution)


def run_cargo(subcommand: str) -> None:
    """Runs `subcommand`, which is "build" or "check", for the simulator in COPY_DIRECTORY."""
    command = ["cargo", subcommand, "--release", "-p", "rushkv-sim", "--target-dir", "target"]
    subprocess.run(command, cwd=COPY_DIRECTORY, check=True)


def run_swarm(simulator: Path, name: str, seeds: range, job_count: int) -> Violation | None:
    """Runs the range `seeds` with the bug `name` until one fails, and returns its violation or None."""
    command = [str(simulator), "--json", "--max-failures=1", f"--seed={seeds.start}", f"--seeds={len(seeds)}"]
    environment = os.environ | {"RUSHKV_PLANTED_BUG": name}
    command.append(f"--jobs={job_count}")
    output = subprocess.run(command, env=environment, capture_output=True, check=False).stdout
    return next(iter(json.loads(output.splitlines()[-1])["violations"]), None)


def find_violation(simulator: Path, name: str, seeds: range, job_count: int) -> Violation | None:
    """Returns the first safety violation in `seeds` that occurs only with the bug `name`, or None."""
    while seeds and (violation := run_swarm(simulator, name, seeds, job_count)):
        seed = violation["seed"]
        if violation["kind"] not in LIVENESS_KINDS and not run_swarm(simulator, "", range(seed, seed + 1), 1):
            return violation
        seeds = range(seed + 1, seeds.stop)
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant (default: all)")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=20_000, help="the most seeds per bug")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="the number of worker processes")
    parser.add_argument("--check", action="store_true", help="only verify that all bugs apply and compile")
    arguments = parser.parse_args()
    bugs = tomllib.loads((CRATE_DIRECTORY / "planted_bugs.toml").read_text())
    if unknown_names := set(arguments.names) - set(bugs):
        parser.error(f"unknown bugs: {', '.join(sorted(unknown_names))}")
    plant_bugs(bugs)
    if arguments.check:
        run_cargo("check")
        return
    run_cargo("build")
    simulator = COPY_DIRECTORY / "target/release/rushkv-sim"
    missed_names = []
    print("| Planted bug | Seeds | Wall seconds | Violation |\n|---|---|---|---|")
    for name in arguments.names or bugs:
        start_time = time.monotonic()
        seeds = range(arguments.seed, arguments.seed + arguments.seeds)
        if violation := find_violation(simulator, name, seeds, arguments.jobs):
            seed_count, kind = violation["seed"] - seeds.start + 1, violation["kind"]
        else:
            seed_count, kind = len(seeds), "missed"
            missed_names.append(name)
        print(f"| `{name}` | {seed_count} | {time.monotonic() - start_time:.1f} | {kind} |", flush=True)
    if missed_names:
        sys.exit(f"the swarm missed: {', '.join(missed_names)}")


if __name__ == "__main__":
    main()
