#!/usr/bin/env python3
"""Fails if the files or the directories below a Rust crate's `src` import each other in a cycle."""

import graphlib
import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

Module = tuple[str, ...]


def iter_imported_paths(source: str) -> Iterator[list[str]]:
    """Yields the segments of each path in a top-level `use crate::` or `use super::`."""
    for prefix, names in re.findall(r"^use ((?:crate|super)[\w:]*)(?:\{([^;]*)\})?;", source, re.MULTILINE):
        for name in re.findall(r"[\w:]+", names) or [""]:
            yield (prefix + name).split("::")


def main() -> None:
    root = Path(sys.argv[1])
    sources = {
        tuple(
            part for part in path.relative_to(root).with_suffix("").parts if part != "mod"
        ): path.read_text()
        for path in root.rglob("*.rs")
    }
    exports = {
        name: path.split("::")
        for path, names in re.findall(r"^pub use ([\w:]+)::([^:;]+);", sources[("lib",)], re.MULTILINE)
        for name in re.findall(r"\w+", names)
    }
    files: dict[Module, set[Module]] = defaultdict(set)
    directories: dict[Module, set[Module]] = defaultdict(set)
    for module, source in sources.items():
        for origin, *segments in iter_imported_paths(source):
            path = [*module[:-1], *segments] if origin == "super" else exports.get(segments[0], segments)
            imported = max((other for other in sources if list(other) == path[: len(other)]), key=len)
            files[module].add(imported)
            directories[module[:1]] |= {imported[:1]} - {module[:1]}
    for graph in (files, directories):
        try:
            graphlib.TopologicalSorter(graph).prepare()
        except graphlib.CycleError as error:
            sys.exit(f"import cycle in {root}: {' <- '.join('::'.join(module) for module in error.args[1])}")


if __name__ == "__main__":
    main()
