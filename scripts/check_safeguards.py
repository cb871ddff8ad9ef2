#!/usr/bin/python3
"""Shows that the checkers can fail: removes each safeguard in turn and expects a violation."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
CHECKER_TIMEOUT_S = 300


def list_ignored_names(parent: str, names: list[str]) -> list[str]:
    """Leaves the repository and the build directories out of the copy."""
    return [name for name in names if Path(parent) == ROOT and name.startswith((".", "build"))]


def find_violation(directory: Path, mutation: dict[str, Any]) -> str | None:
    """Builds and runs the mutant in `directory`. Returns the first line that reports it."""
    path = directory / mutation["file"]
    original = path.read_text()
    if original.count(mutation["old"]) != 1:
        sys.exit(f"{mutation['file']} must contain exactly once: {mutation['old']}")
    path.write_text(original.replace(mutation["old"], mutation["new"]))
    build = [directory / "scripts/build", "build", *mutation["targets"]]
    result = subprocess.run(build, capture_output=True, text=True)
    path.write_text(original)
    if result.returncode != 0:
        sys.exit(result.stdout + result.stderr)
    with subprocess.Popen(
        ["timeout", str(CHECKER_TIMEOUT_S), *mutation["command"].split()],
        cwd=directory / "build",
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as checker:
        assert checker.stdout
        violation = next((x for x in checker.stdout if re.search(mutation["expected"], x)), None)
        checker.terminate()
    return violation


def select_history_check(mutation: dict[str, Any]) -> dict[str, Any]:
    return mutation | {
        "targets": ["record_history"],
        "command": f"../tests/history/run {mutation['history']['scenario']}",
        "expected": f"VIOLATION {mutation['history']['violated']}",
    }


def main() -> None:
    mutations = tomllib.loads((ROOT / "tests/safeguards/mutations.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="default: all in tests/safeguards/mutations.toml")
    parser.add_argument("--history", action="store_true", help="check on real processes")
    arguments = parser.parse_args()
    if arguments.history:
        mutations = {
            name: select_history_check(mutation)
            for name, mutation in mutations.items()
            if "history" in mutation
        }
    names = arguments.names or list(mutations)
    if unknown_names := set(names) - set(mutations):
        sys.exit(f"unknown mutations {sorted(unknown_names)}; choose from {list(mutations)}")
    missed_count = 0
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory, "source")
        shutil.copytree(ROOT, directory, ignore=list_ignored_names)
        for name in names:
            violation = find_violation(directory, mutations[name])
            print(f"without {name}: {(violation or 'NOT DETECTED').strip()[:200]}", flush=True)
            missed_count += violation is None
    print(f"{len(names) - missed_count} passed, {missed_count} failed")
    sys.exit(missed_count > 0)


if __name__ == "__main__":
    main()
