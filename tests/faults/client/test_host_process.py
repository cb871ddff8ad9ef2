"""The libraries beside a program's signals, children, other libraries and resource limits."""

import os
import queue
import signal
import subprocess
import sys
import time

import pytest
from harness import BINARY_DIRECTORY, Fleet, check_promise, known_bug, start_fleet, start_python
from harness.go_programs import build_go_program

import capsule

C_LIBRARY = BINARY_DIRECTORY.parent / "lib/libcapsule-c.so"

SIGNAL_SOURCE = """
import capsule, os, signal, sys, time
client = capsule.Client(sys.argv[1], timeout=60, on_notice=print)
server = capsule.CacheServer()
tables = capsule.Cache.make_tables(20_000)
server.serve(client.create_allocation(tables, endpoints=[server.address]), {})
signal.signal(signal.SIGTERM, signal.SIG_DFL)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
os.kill(os.getpid(), signal.SIGTERM)
time.sleep(0.5)
assert signal.sigtimedwait([signal.SIGTERM], 0)
"""

# A store's call and a notice callback are in progress while SIGTERM is blocked. The further
# arguments are the steps after which the program blocks it and sends it.
BUSY_CALLBACK_SOURCE = """
import capsule, os, signal, sys, threading, time
has_begun, may_end = threading.Semaphore(0), threading.Event()

def finish_step(name):
    if name == sys.argv[2]:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    if name == sys.argv[3]:
        os.kill(os.getpid(), signal.SIGTERM)

def wait_in_callback(_):
    has_begun.release()
    may_end.wait()

class Store(dict):
    get = staticmethod(wait_in_callback)

finish_step("import")
client = capsule.Client(sys.argv[1], timeout=60, on_notice=wait_in_callback)
server = capsule.CacheServer()
cached = client.create_allocation(capsule.Cache.make_tables(20_000), endpoints=[server.address])
server.serve(cached, Store())
deleted = client.create_allocation([capsule.Table(16)])
finish_step("serve")
operator = capsule.Client(sys.argv[1], timeout=60)
operator.delete_allocation(operator.open_allocation(deleted.id))
threading.Thread(target=capsule.Cache(cached, timeout=60).get, args=["key"], daemon=True).start()
assert has_begun.acquire(timeout=60) and has_begun.acquire(timeout=60)
finish_step("callbacks")
time.sleep(0.1)
assert signal.sigtimedwait([signal.SIGTERM], 0)
os._exit(0)
"""

CHILD_MASK_SOURCE = "import signal; print(sorted(signal.pthread_sigmask(signal.SIG_BLOCK, [])))"

EXEC_SOURCE = """
import capsule, os, sys
client = capsule.Client(sys.argv[1], timeout=60)
client.list_allocations()
os.execvp("ls", ["ls", "-l", "/proc/self/fd/"])
"""

# Arguments: the library, the profile, the function, the resource and its limit.
LIMITED_SOURCE = """
import ctypes, os, resource, sys
path, profile, function, resource_name, limit = sys.argv[1:]
library, handle = ctypes.CDLL(path), ctypes.c_void_p()
# The limit of threads does not apply to root.
user_id = 100000 + os.getpid()
os.chown(profile, user_id, 0)
os.chdir(os.path.dirname(profile))
os.chmod(".", 0o755)
os.setuid(user_id)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(getattr(resource, resource_name), (int(limit), int(limit)))
print("limited")
if function == "cache_server_start":
    library.capsule_cache_server_start(b"127.0.0.1:0", ctypes.byref(handle))
else:
    library.capsule_client_connect.restype = ctypes.c_void_p
    name = os.path.basename(profile).encode()
    if not library.capsule_client_connect(name, ctypes.c_int64(1000), ctypes.byref(handle)):
        library.capsule_client_fetch_request_id(handle, ctypes.create_string_buffer(256))
os._exit(0)
"""

LANES_SOURCE = """
import capsule, os, resource, sys, time
client = capsule.Client(sys.argv[1], timeout=60)
allocations = [
    client.create_allocation([capsule.Table(16)], allowed_racks=[rack]) for rack in range(3)
]
hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (256, hard_limit))
program, channels = capsule.Program("reply"), [capsule.Channel(timeout=60) for _ in range(30)]
assert len(os.listdir("/proc/self/fd")) < 150
for _ in range(40):
    for channel in channels:
        channel.poll()
        for allocation in allocations:
            channel.submit(allocation, program)
    time.sleep(0.05)
resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
print(256 - len(os.listdir("/proc/self/fd")))
"""

FORKING_SOURCE = """
import capsule, os, signal, sys, threading
client = capsule.Client(sys.argv[1], timeout=60)
allocation = client.find_allocation("balancer")
thread = threading.Thread(target=lambda: capsule.LoadBalancer(allocation, timeout=60))
read_end, write_end = os.pipe()
signal.alarm(30)
thread.start()
worker_pids = []
for _ in range(8):
    if (pid := os.fork()) == 0:
        os.dup2(2, 1)
        os.close(write_end)
        os.read(read_end, 1)
        signal.alarm(8)
        client = capsule.Client(sys.argv[1], timeout=60)
        capsule.LoadBalancer(client.find_allocation("balancer"), timeout=60)
        os._exit(0)
    worker_pids.append(pid)
os.close(write_end)
print(*(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in worker_pids))
"""

# No allocator runs, so each call outlasts its context. Go aborts at 10,000 threads.
GO_SOURCE = """
package main

import (
    "capsule"
    "context"
    "fmt"
    "runtime/pprof"
    "time"
)

func main() {
    client, err := capsule.Connect(capsule.ClientOptions{})
    if err != nil {
        panic(err)
    }
    for index := 0; index < 600; index++ {
        ctx, cancel := context.WithTimeout(context.Background(), 2*time.Millisecond)
        client.FindAllocation(ctx, "counts")
        cancel()
    }
    fmt.Println(pprof.Lookup("threadcreate").Count())
}
"""


def run_python(source, *arguments):
    """Returns the exit code and the output."""
    process = start_python(source, *arguments)
    output = process.communicate(timeout=120)[0]
    return process.returncode, output


def test_c_library_loads_beside_python_package():
    source = "import capsule, ctypes, sys; ctypes.CDLL(sys.argv[1])"
    exit_code, _ = run_python(source, C_LIBRARY)
    assert exit_code <= 0
    check_promise(exit_code == 0, f"the exit code is {exit_code}")


def test_signal_blocked_after_connect_stays_pending():
    exit_code, _ = run_python(SIGNAL_SOURCE, start_fleet(1, allocator_count=1).profile)
    assert exit_code in (0, -signal.SIGTERM)
    check_promise(exit_code == 0, "a thread of the library took SIGTERM")


@pytest.mark.parametrize(
    ("blocking_step", "sending_step"),
    [
        ("import", "callbacks"),
        ("serve", "serve"),
        pytest.param("serve", "callbacks", marks=known_bug("B870")),
    ],
)
def test_blocked_signal_stays_pending_during_callbacks(blocking_step, sending_step):
    profile = start_fleet(1, allocator_count=1).profile
    exit_code, _ = run_python(BUSY_CALLBACK_SOURCE, profile, blocking_step, sending_step)
    assert exit_code in (0, -signal.SIGTERM)
    check_promise(exit_code == 0, "the thread of a callback took SIGTERM")


def test_executed_program_inherits_no_socket():
    exit_code, output = run_python(EXEC_SOURCE, start_fleet(1, allocator_count=1).profile)
    assert exit_code == 0 and "pipe:" in output
    check_promise("socket:" not in output, f"the descriptors after exec are:\n{output}")


@pytest.mark.parametrize(
    ("function", "resource_name", "limits"),
    [
        ("client_connect", "RLIMIT_NPROC", range(1, 4)),
        ("client_connect", "RLIMIT_NOFILE", range(4, 10)),
        ("cache_server_start", "RLIMIT_NPROC", range(1, 4)),
    ],
    ids=["client_threads", "client_descriptors", "server_threads"],
)
def test_c_library_returns_at_resource_limit(function, resource_name, limits):
    profile = start_fleet(1, allocator_count=1).create_tenant("tenant")
    for limit in limits:
        arguments = [C_LIBRARY, profile, function, resource_name, limit]
        exit_code, output = run_python(LIMITED_SOURCE, *arguments)
        assert exit_code <= 0 and output == "limited\n"
        check_promise(exit_code == 0, f"the exit code is {exit_code} with {resource_name}={limit}")


def test_concurrent_lane_setups_leave_quarter_of_descriptors_free():
    exit_code, output = run_python(LANES_SOURCE, start_fleet(3, allocator_count=1).profile)
    assert exit_code == 0
    # The lanes of one channel may pass the threshold.
    check_promise(int(output) >= 256 // 4 - 8, f"{int(output)} of 256 descriptors are free")


def test_worker_forked_during_first_balancer_call_opens_its_own():
    fleet = start_fleet(1, allocator_count=1)
    tables = capsule.LoadBalancer.make_tables(50_000)
    allocation = fleet.connect_client(timeout=60).create_allocation(tables, name="balancer")
    capsule.LoadBalancer(allocation, timeout=60).set_backend("127.0.0.1:9000")
    deadline = time.monotonic() + 4
    while time.monotonic() < deadline:
        output = start_python(FORKING_SOURCE, fleet.profile).stdout.readline()
        check_promise(set(output.split()) == {"0"}, f"the workers' exit codes are {output}")


def test_expired_go_calls_hold_bounded_thread_count():
    fleet = Fleet(1, allocator_count=1)
    fleet.write_fleet_file()
    environment = os.environ | {"CAPSULE_PROFILE": fleet.profile}
    thread_count = int(subprocess.check_output([build_go_program(GO_SOURCE)], env=environment))
    check_promise(thread_count < 500, f"600 expired calls hold {thread_count} threads")


def test_child_of_notice_callback_has_sigterm_unblocked():
    source = "import signal; print(signal.SIGTERM in signal.pthread_sigmask(signal.SIG_BLOCK, []))"
    fleet, outputs = start_fleet(1, allocator_count=1), queue.Queue()

    def run_child(_notice):
        outputs.put(subprocess.check_output([sys.executable, "-c", source], text=True))

    with capsule.Client(fleet.profile, timeout=60, on_notice=run_child) as client:
        allocation = client.create_allocation([capsule.Table(row_count=16)])
        operator = fleet.connect_client(timeout=60)
        operator.delete_allocation(operator.open_allocation(allocation.id))
        output = outputs.get(timeout=60)
    check_promise(output == "False\n", "the child has SIGTERM blocked")


def test_children_of_store_method_and_destructor_have_mask_of_program():
    outputs = queue.Queue()

    def run_child():
        return subprocess.check_output([sys.executable, "-c", CHILD_MASK_SOURCE], text=True)

    class Store(dict):
        def get(self, _key):
            return run_child().encode()

        def __del__(self):
            outputs.put(run_child())

    expected_output = run_child()
    client = start_fleet(1, allocator_count=1).connect_client(timeout=60)
    with capsule.CacheServer() as server:
        tables = capsule.Cache.make_tables(20_000)
        allocation = client.create_allocation(tables, endpoints=[server.address])
        server.serve(allocation, Store())
        assert capsule.Cache(allocation, timeout=60).get("key").decode() == expected_output
        client.delete_allocation(allocation)
        assert outputs.get(timeout=60) == expected_output
