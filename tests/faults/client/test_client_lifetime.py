"""The client library at the exit of a thread or a process, and after a fork."""

import pytest
from harness import check_promise, get_program_path, start_fleet, start_process, start_python

from capsule import Table

DAEMON_SOURCE = """
import capsule, os, sys, time

def send_capsules():
    program = capsule.Program("reply")
    with capsule.Client(sys.argv[1]) as client:
        allocation, channel = client.open_allocation(int(sys.argv[2])), capsule.Channel()
        for index in range(100):
            channel.submit(allocation, program)
            while not channel.poll():
                time.sleep(0.001)
            time.sleep(0.1 if index == 98 else 0)

descriptors = os.listdir("/proc/self/fd")
send_capsules()
remaining_descriptors = os.listdir("/proc/self/fd")
if os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
os.closerange(3, 1024)
files = [os.open("/dev/null", os.O_WRONLY) for _ in range(30)]
send_capsules()
assert {os.readlink(f"/proc/self/fd/{file}") for file in files} == {"/dev/null"}
assert remaining_descriptors == descriptors
"""

# OpenSSL is initialized before the library is loaded, so it has its exit handler.
CONNECTING_SOURCE = """
import contextlib, ssl, sys, threading, time
ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
import capsule

def connect_repeatedly():
    while True:
        with contextlib.suppress(capsule.CapsuleError):
            capsule.Client(sys.argv[1]).list_allocations()

for _ in range(8):
    threading.Thread(target=connect_repeatedly, daemon=True).start()
time.sleep(0.03)
"""

# Stands for a C++ program, so it does not import the module. Its last exit handler takes 50 ms.
DLOPEN_SOURCE = """
import ctypes, sys
libc = ctypes.CDLL(None)
libc.__cxa_atexit(libc.usleep, ctypes.c_void_p(50_000), None)
ctypes.CDLL("libssl.so.3").OPENSSL_init_ssl(ctypes.c_uint64(0), None)
ctypes.CDLL(sys.argv[1]).StartClients(sys.argv[2].encode(), ctypes.c_uint64(int(sys.argv[3])))
"""


@pytest.mark.parametrize(
    ("mode", "expected_output"), [("global", "20\n"), ("thread_local", "20\n"), ("exit", "")]
)
def test_library_works_during_exit(mode, expected_output):
    fleet = start_fleet()
    allocation = fleet.connect_client().create_allocation([Table(16)])
    process = start_process(get_program_path("exiting_client"), fleet.profile, allocation.id, mode)
    output = process.communicate(timeout=120)[0]
    check_promise(
        (process.returncode, output) == (0, expected_output),
        f"the exit status is {process.returncode}, and the output {output!r}",
    )


def test_library_keeps_no_descriptor_after_its_objects_are_closed():
    fleet = start_fleet()
    allocation = fleet.connect_client().create_allocation([Table(16)])
    process = start_python(DAEMON_SOURCE, fleet.profile, allocation.id)
    check_promise(process.wait(120) == 0, "the library kept or closed a descriptor")


def test_python_exits_while_daemon_threads_connect():
    fleet = start_fleet()
    for _ in range(100):
        status = start_python(CONNECTING_SOURCE, fleet.profile, stdin=None, stdout=None).wait(60)
        check_promise(status == 0, f"the exit status is {status}")


def test_program_that_loads_the_library_after_openssl_exits_during_calls():
    fleet = start_fleet()
    allocation = fleet.connect_client().create_allocation([Table(16)])
    arguments = [get_program_path("busy_client"), fleet.profile, allocation.id]
    for _ in range(30):
        status = start_python(DLOPEN_SOURCE, *arguments, stdin=None, stdout=None).wait(60)
        check_promise(status == 0, f"the exit status is {status}")
