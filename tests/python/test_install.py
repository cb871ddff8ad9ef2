"""Installs the package outside the checkout, with no package index."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from cli_runner import CliRunner

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
# A build uses every core, and must not stall the clusters of concurrent tests.
LOW_PRIORITY = ("nice", "-n", "19")
CHECK_SCRIPT = """
import pathlib, sys, capsule
package = pathlib.Path(capsule.__file__).parent
assert package.is_relative_to(sys.prefix), package
assert (package / "py.typed").exists() and (package / "_native.pyi").exists()
with capsule.Client() as client:
    allocation = client.create_allocation(capsule.HeavyHitters.make_tables(5000))
    assert capsule.HeavyHitters(allocation, timeout=10).add(1, weight=3) == 3
"""


def run(directory: Path, *command: str | Path) -> None:
    excluded = ("PYTHONPATH", "CAPSULE_PROFILE")
    environment = {key: value for key, value in os.environ.items() if key not in excluded}
    subprocess.run(command, cwd=directory, env=environment, check=True)


@pytest.fixture
def source_copy(tmp_path: Path) -> Path:
    """The sources as they are now, committed or not."""
    ignore = shutil.ignore_patterns("build", "build-*", "dist", ".*")
    return shutil.copytree(SOURCE_DIRECTORY, tmp_path / "source", ignore=ignore)


def install_and_check(cli: CliRunner, requirement: str | Path, source: Path) -> None:
    # The system's packages provide pip, setuptools and wheel.
    run(
        cli.directory,
        sys.executable,
        "-m",
        "venv",
        "--system-site-packages",
        "--without-pip",
        "env",
    )
    python = cli.directory / "env" / "bin" / "python"
    options = ("--no-index", "--no-build-isolation", "--no-cache-dir")
    run(cli.directory, *LOW_PRIORITY, python, "-m", "pip", "install", *options, requirement)
    shutil.rmtree(source)
    with cli.start_cluster("--switches 1 --allocators 1"):
        run(cli.directory, python, "-c", CHECK_SCRIPT)


def test_install_from_a_wheel_built_from_the_sdist(cli: CliRunner, source_copy: Path) -> None:
    options = ("--no-isolation", "-o", "dist")
    run(cli.directory, *LOW_PRIORITY, sys.executable, "-m", "build", *options, source_copy)
    (wheel,) = (cli.directory / "dist").glob("*.whl")
    install_and_check(cli, wheel, source_copy)


def test_install_from_a_git_url(cli: CliRunner, source_copy: Path) -> None:
    identity = ("-c", "user.name=test", "-c", "user.email=test@example.invalid")
    run(source_copy, "git", "init", "--quiet")
    run(source_copy, "git", "add", "--all")
    run(source_copy, "git", *identity, "commit", "--quiet", "--message", "Import")
    install_and_check(cli, f"git+{source_copy.as_uri()}", source_copy)
