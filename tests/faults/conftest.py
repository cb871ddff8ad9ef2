"""Gives each test a process, a network namespace and a working directory of its own."""

import contextlib
import faulthandler
import os
import sys
import tempfile

import pytest
from harness import PromiseViolation, enter_private_network, kill_started_processes
from harness.transports import NETWORK_TRANSPORTS, TRANSPORTS, use_transport

SKIP_EXIT_CODE = 77
TEST_TIMEOUT_S = 300


def pytest_runtest_setup(item):
    # This runs in the forked process. pytest-forked would accept a crash as the expected failure
    # of a test whose xfail marker the parent process can see.
    if marker := item.get_closest_marker("known_bug"):
        bug_id, is_deterministic = marker.args
        item.add_marker(
            pytest.mark.xfail(reason=bug_id, raises=PromiseViolation, strict=is_deterministic)
        )


def pytest_itemcollected(item):
    if os.geteuid() != 0 and not item.config.option.collectonly:
        pytest.exit("the fault tests need root", SKIP_EXIT_CODE)
    # A namespace applies to one thread and its descendants, and gRPC's threads outlive a test.
    item.add_marker(pytest.mark.forked)


@pytest.fixture(autouse=True)
def isolate_test():
    enter_private_network()
    faulthandler.dump_traceback_later(TEST_TIMEOUT_S, exit=True, file=sys.__stderr__)
    with tempfile.TemporaryDirectory(prefix="faults") as directory, contextlib.chdir(directory):
        yield
        kill_started_processes()


@pytest.fixture(params=TRANSPORTS)
def each_transport(isolate_test, request):
    use_transport(request.param)


@pytest.fixture(params=NETWORK_TRANSPORTS)
def each_network_transport(isolate_test, request):
    """For a test whose fault is a packet filter."""
    use_transport(request.param)
