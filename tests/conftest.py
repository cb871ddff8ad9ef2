"""Fixtures of the pytest suites."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from cli_runner import CliRunner


@pytest.fixture
def cli(tmp_path: Path) -> CliRunner:
    """The command line without a cluster."""
    return CliRunner(tmp_path)


@pytest.fixture
def own_cluster(cli: CliRunner) -> Iterator[CliRunner]:
    """A cluster that the test may break."""
    with cli.start_cluster():
        yield cli


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[CliRunner]:
    """A healthy cluster that the tests of one file share."""
    runner = CliRunner(tmp_path_factory.mktemp("cluster"))
    with runner.start_cluster():
        yield runner
