"""An allocator starts no voting member if the kernel cannot hold back a copy of the database."""

import pytest
from harness import Fleet, check_promise, wait_until
from harness.store import is_member_up

# Runs `program` under a filter that has a listener, as a supervisor has, or else fails an ioctl.
WRAPPER = """#!/usr/bin/python3
import ctypes, os, struct, sys
LOAD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
ALLOW, FAIL_WITH_EINVAL = 0x7FFF0000, 0x50016
SYS_SECCOMP, NOTIF_SEND = {{"x86_64": 317, "aarch64": 277}}[os.uname().machine], 0xC0182101
# Offset 24 has the second argument of the system call.
action = ALLOW if {has_listener} else FAIL_WITH_EINVAL
instructions = [(LOAD, 0, 0, 24), (JUMP_IF_EQUAL, 0, 1, NOTIF_SEND),
                (RETURN, 0, 0, action), (RETURN, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *one) for one in instructions))
libc = ctypes.CDLL(None)
libc.prctl(38, 1, 0, 0, 0)
program = struct.pack("HP", len(instructions), ctypes.addressof(code))
listener = libc.syscall(SYS_SECCOMP, 1, 8 if {has_listener} else 0, program)
assert listener >= 0
os.set_inheritable(listener, True)
os.execv({program!r}, [{program!r}, *sys.argv[1:]])
"""


def start_filtered_allocator(fleet, has_listener):
    """With `has_listener` no filter can be added. Otherwise no notification can be answered."""
    fleet.write_fleet_file()
    fleet.start(*fleet.allocators[1:], *fleet.switches)
    wrapper = fleet.directory / "capsule-allocator"
    program = str(fleet.binary_directory / wrapper.name)
    wrapper.write_text(WRAPPER.format(program=program, has_listener=has_listener))
    wrapper.chmod(0o755)
    binary_directory, fleet.binary_directory = fleet.binary_directory, fleet.directory
    fleet.start("a1")
    fleet.binary_directory = binary_directory


@pytest.mark.parametrize("has_listener", [True, False], ids=["supervised", "before_linux_5_5"])
def test_allocator_refuses_to_start(has_listener):
    fleet = Fleet(1)
    start_filtered_allocator(fleet, has_listener)

    process = fleet.processes["a1"]
    wait_until(lambda: process.poll() is not None or (fleet.directory / "a1/etcd.log").exists())

    check_promise(fleet.processes.pop("a1").poll() == 1, "the allocator has started its member")
    assert "seccomp" in fleet.read_log("a1") and "Linux 5.5" in fleet.read_log("a1")


def test_only_allocator_needs_no_filter():
    fleet = Fleet(1, allocator_count=1)
    start_filtered_allocator(fleet, has_listener=True)

    wait_until(lambda: is_member_up(fleet, "a1"))
    fleet.wait_until_ready()
    fleet.run_cli("alloc", "create")
