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
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Substitution = dict[str, str]
Violation = dict[str, Any]

CRATE_DIRECTORY = Path(__file__).resolve().parent
WORKSPACE_DIRECTORY = CRATE_DIRECTORY.parents[2]
COPY_DIRECTORY = WORKSPACE_DIRECTORY / "target" / "planted-bugs"
# A link to the executable of the selected profile.
SIMULATOR_PATH = COPY_DIRECTORY / "target/rushkv-sim"
SOURCE_PATTERNS = ["Cargo.toml", "Cargo.lock", "crates/**/*", "workloads/**/*"]
# Most bugs are caught within this many seeds, so more than one worker per bug would only run needless seeds.
SINGLE_WORKER_SEED_COUNT = 32
# Every planted bug breaks safety, so a missed deadline does not count as catching it.
LIVENESS_KINDS = {"availability", "convergence"}
BUGS: dict[str, list[Substitution]] = tomllib.loads((CRATE_DIRECTORY / "planted_bugs.toml").read_text())
SELECTOR_SOURCE = """
extern crate self as rushkv_types;

/// Returns whether `name` is the selected bug.
pub fn is_bug_planted(name: &str) -> bool {
    static SELECTED: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("RUSHKV_PLANTED_BUG").unwrap_or_default());
    *SELECTED == name
}
"""


def apply_substitution(source: str, name: str, substitution: Substitution) -> str:
    """Replaces the only occurrence of substitution["find"] in `source`, ignoring differences in whitespace."""
    matches = list(
        re.finditer(r"\s*".join(map(re.escape, re.findall(r"\w+|\S", substitution["find"]))), source)
    )
    if len(matches) != 1:
        sys.exit(f"{name}: `find` occurs {len(matches)} times in {substitution['file']}; expected once")
    replacement = substitution["replace"].replace("PLANTED", f'rushkv_types::is_bug_planted("{name}")')
    replacement = replacement.replace("ORIGINAL", matches[0].group())
    return source[: matches[0].start()] + replacement + source[matches[0].end() :]


def read_workspace(directory: Path) -> dict[Path, bytes]:
    """Returns the files in `directory` that the build needs, by relative path."""
    paths = [path for pattern in SOURCE_PATTERNS for path in directory.glob(pattern) if path.is_file()]
    return {path.relative_to(directory): path.read_bytes() for path in paths}


def plant_bugs(bugs: dict[str, list[Substitution]]) -> None:
    """Makes COPY_DIRECTORY a copy of the workspace with all of `bugs`.

    It writes only the files that differ, so cargo rebuilds only the changed crates.
    """
    files, old_files = read_workspace(WORKSPACE_DIRECTORY), read_workspace(COPY_DIRECTORY)
    files[Path("crates/base/rushkv-types/src/lib.rs")] += SELECTOR_SOURCE.encode()
    for name, substitutions in bugs.items():
        for substitution in substitutions:
            path = Path("crates", substitution["file"])
            files[path] = apply_substitution(files[path].decode(), name, substitution).encode()
    for path in old_files.keys() - files.keys():
        (COPY_DIRECTORY / path).unlink()
    for path, content in files.items() - old_files.items():
        (COPY_DIRECTORY / path).parent.mkdir(parents=True, exist_ok=True)
        (COPY_DIRECTORY / path).write_bytes(content)


def run_cargo(subcommand: str, profile: str) -> None:
    """Runs `subcommand`, which is "build" or "check", for the simulator in COPY_DIRECTORY."""
    command = ["cargo", subcommand, f"--profile={profile}", "-p", "rushkv-sim", "--target-dir", "target"]
    subprocess.run(command, cwd=COPY_DIRECTORY, check=True)


def run_swarm(name: str, scenario: str, seeds: range, job_count: int) -> Violation | None:
    """Runs the range `seeds` with the bug `name` until one fails, and returns its violation or None."""
    command = [
        str(SIMULATOR_PATH),
        "--json",
        "--max-failures=1",
        f"--scenario={scenario}",
        f"--seed={seeds.start}",
        f"--seeds={len(seeds)}",
    ]
    environment = os.environ | {"RUSHKV_PLANTED_BUG": name}
    command.append(f"--jobs={job_count}")
    output = subprocess.run(command, env=environment, capture_output=True, check=False).stdout
    return next(iter(json.loads(output.splitlines()[-1])["violations"]), None)


def find_violation(name: str, seeds: range, job_count: int) -> Violation | None:
    """Returns the first safety violation in `seeds` that occurs only with the bug `name`, or None."""
    scenario = BUGS[name][0].get("scenario", "swarm")
    while seeds and (violation := run_swarm(name, scenario, seeds, job_count)):
        seed = violation["seed"]
        if violation["kind"] not in LIVENESS_KINDS and not run_swarm("", scenario, range(seed, seed + 1), 1):
            return violation
        seeds = range(seed + 1, seeds.stop)
    return None


def find_violations(names: list[str], seeds: range, job_count: int) -> dict[str, Violation | None]:
    """Returns the result of `find_violation` for each of `names`."""
    first_seeds, later_seeds = seeds[:SINGLE_WORKER_SEED_COUNT], seeds[SINGLE_WORKER_SEED_COUNT:]
    with ThreadPoolExecutor(job_count) as executor:
        violations = dict(
            zip(names, executor.map(lambda name: find_violation(name, first_seeds, 1), names), strict=True)
        )
    names = [name for name in names if not violations[name]]
    # A second bug uses the cores while the last seeds of the first one finish.
    with ThreadPoolExecutor(2) as executor:
        results = executor.map(lambda name: find_violation(name, later_seeds, job_count), names)
        return violations | dict(zip(names, results, strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant (default: all)")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=20_000, help="the most seeds per bug")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="the number of worker processes")
    parser.add_argument(
        "--profile", choices=["release", "simulator"], default="release", help="the cargo profile"
    )
    parser.add_argument("--apply", action="store_true", help="only verify that all bugs apply")
    parser.add_argument("--build", action="store_true", help="only build the simulator with all bugs")
    parser.add_argument("--check", action="store_true", help="only verify that all bugs apply and compile")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(BUGS):
        parser.error(f"unknown bugs: {', '.join(sorted(unknown_names))}")
    plant_bugs(BUGS)
    if arguments.apply:
        return
    run_cargo("check" if arguments.check else "build", arguments.profile)
    if arguments.check:
        return
    SIMULATOR_PATH.unlink(missing_ok=True)
    SIMULATOR_PATH.symlink_to(f"{arguments.profile}/rushkv-sim")
    if arguments.build:
        return
    seeds = range(arguments.seed, arguments.seed + arguments.seeds)
    violations = find_violations(arguments.names or list(BUGS), seeds, arguments.jobs)
    print("| Planted bug | Seeds | Violation |\n|---|---|---|")
    for name, violation in violations.items():
        seed_count = violation["seed"] - seeds.start + 1 if violation else len(seeds)
        print(f"| `{name}` | {seed_count} | {violation['kind'] if violation else 'missed'} |")
    if missed_names := [name for name, violation in violations.items() if not violation]:
        sys.exit(f"the swarm missed: {', '.join(missed_names)}")


if __name__ == "__main__":
    main()
