"""Runs the `capsule` command for the pytest suites."""

import contextlib
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

COUNTER_SOURCE = """\
.array counts
.argument index, amount
.result total
add_fetch total, counts[index], amount
"""
# Promise P5.
NOTICE_TIMEOUT_S = 2.0


def wait_until(predicate: Callable[[], object], timeout_s: float = 30) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        assert time.monotonic() < deadline, f"the condition did not hold within {timeout_s} s"
        time.sleep(0.02)


class CliRunner:
    """Runs `capsule` in `directory`, where it finds the default profile. Arguments are split."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.profile_path = directory / ".capsule" / "profile.toml"
        (directory / "count.asm").write_text(COUNTER_SOURCE)

    @contextlib.contextmanager
    def start(
        self, arguments: str, stdout: int = subprocess.PIPE
    ) -> Iterator[subprocess.Popen[str]]:
        """Runs a command in the background, and terminates it at the end of the block."""
        with subprocess.Popen(
            [Path(os.environ["CAPSULE_BINARY_DIRECTORY"], "capsule"), *arguments.split()],
            cwd=self.directory,
            env={key: value for key, value in os.environ.items() if key != "CAPSULE_PROFILE"},
            stdin=subprocess.DEVNULL,
            stdout=stdout,
            stderr=subprocess.PIPE,
            text=True,
        ) as process:
            try:
                yield process
            finally:
                process.terminate()

    def run(self, arguments: str, exit_code: int = 0) -> tuple[str, str]:
        """Returns standard output and standard error."""
        with self.start(arguments) as process:
            output, errors = process.communicate(timeout=120)
        assert process.returncode == exit_code, f"capsule {arguments}: {output}{errors}"
        return output, errors

    def run_on_full_disk(self, arguments: str) -> str:
        """Runs a command whose writes to standard output fail. Returns standard error."""
        with open("/dev/full", "wb") as output, self.start(arguments, output.fileno()) as process:
            errors = process.communicate(timeout=120)[1]
        assert process.returncode == 1 and "cannot write standard output" in errors, errors
        return errors

    def run_json(self, arguments: str) -> Any:
        return json.loads(self.run(f"{arguments} --json")[0])

    def run_failing(self, arguments: str, exit_code: int = 1) -> str:
        """Returns "code: message", and checks that both streams report the error."""
        output, errors = self.run(f"--json {arguments}", exit_code)
        error = json.loads(output)["error"]
        assert error["message"] in errors
        return f"{error['code']}: {error['message']}"

    @contextlib.contextmanager
    def start_cluster(self, options: str = "") -> Iterator[None]:
        with self.start(f"up --foreground --json {options}") as launcher:
            assert launcher.stdout and launcher.stderr
            # The launcher prints its result once the cluster is ready, or has failed to start.
            output = launcher.stdout.readline()
            if "partitions need a network namespace" in output:
                pytest.skip(output)
            assert output and "error" not in json.loads(output), launcher.stderr.read()
            yield
