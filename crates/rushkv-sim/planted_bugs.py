#!/usr/bin/env python3
"""Proves that the swarm can fail: plants each bug of planted_bugs.toml and reports the seeds needed to catch it.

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
import tomllib
from pathlib import Path

CRATE_DIRECTORY = Path(__file__).resolve().parent
WORKSPACE_DIRECTORY = CRATE_DIRECTORY.parent.parent
COPY_DIRECTORY = WORKSPACE_DIRECTORY / "target" / "planted-bugs"
SELECTOR_SOURCE = """
/// Returns whether `name` is the selected bug.
pub fn is_bug_planted(name: &str) -> bool {
    static SELECTED: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("RUSHKV_PLANTED_BUG").unwrap_or_default());
    *SELECTED == name
}
"""


def apply_substitution(name, bug):
    """Replaces the only occurrence of bug["find"], ignoring differences in whitespace."""
    path = COPY_DIRECTORY / "crates" / bug["file"]
    source = path.read_text()
    matches = list(re.finditer(r"\s*".join(map(re.escape, re.findall(r"\w+|\S", bug["find"]))), source))
    if len(matches) != 1:
        sys.exit(f"{name}: `find` occurs {len(matches)} times in {bug['file']}; expected once")
    replacement = bug["replace"].replace("PLANTED", f'rushkv_types::is_bug_planted("{name}")')
    replacement = replacement.replace("ORIGINAL", matches[0].group())
    path.write_text(source[: matches[0].start()] + replacement + source[matches[0].end() :])


def build_simulator(bugs):
    """Returns the path of a simulator that contains all of `bugs`."""
    shutil.rmtree(COPY_DIRECTORY / "crates", ignore_errors=True)
    shutil.copytree(WORKSPACE_DIRECTORY / "crates", COPY_DIRECTORY / "crates", copy_function=shutil.copy)
    for name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(WORKSPACE_DIRECTORY / name, COPY_DIRECTORY)
    with open(COPY_DIRECTORY / "crates/rushkv-types/src/lib.rs", "a") as file:
        file.write(SELECTOR_SOURCE)
    for name, bug in bugs.items():
        apply_substitution(name, bug)
    command = ["cargo", "build", "--release", "-p", "rushkv-sim", "--target-dir", "target"]
    subprocess.run(command, cwd=COPY_DIRECTORY, check=True)
    return COPY_DIRECTORY / "target/release/rushkv-sim"


def run_swarm(simulator, name, arguments):
    """Runs seeds with the bug `name` until one fails, and returns the summary."""
    command = [simulator, "--json", "--max-failures=1", f"--seed={arguments.seed}", f"--seeds={arguments.seeds}"]
    command += [f"--jobs={arguments.jobs}"]
    environment = os.environ | {"RUSHKV_PLANTED_BUG": name}
    return json.loads(subprocess.run(command, env=environment, capture_output=True).stdout.splitlines()[-1])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant (default: all)")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=20_000, help="the most seeds per bug")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="the number of worker processes")
    arguments = parser.parse_args()
    bugs = tomllib.loads((CRATE_DIRECTORY / "planted_bugs.toml").read_text())
    if unknown_names := set(arguments.names) - set(bugs):
        parser.error(f"unknown bugs: {', '.join(sorted(unknown_names))}")
    simulator = build_simulator(bugs)
    missed_names = []
    print("| Planted bug | Seeds | Wall seconds | Violation |\n|---|---|---|---|")
    for name in arguments.names or bugs:
        summary = run_swarm(simulator, name, arguments)
        seed_count, kind = summary["seeds"], "MISSED"
        if summary["violations"]:
            violation = summary["violations"][0]
            seed_count, kind = violation["seed"] - arguments.seed + 1, violation["kind"]
            control = argparse.Namespace(seed=violation["seed"], seeds=1, jobs=1)
            if run_swarm(simulator, "", control)["violations"]:
                kind = "MISSED: the seed also fails without the bug"
        if kind.startswith("MISSED"):
            missed_names.append(name)
        print(f"| `{name}` | {seed_count} | {summary['wall_seconds']:.1f} | {kind} |", flush=True)
    if missed_names:
        sys.exit(f"the swarm missed: {', '.join(missed_names)}")


if __name__ == "__main__":
    main()
