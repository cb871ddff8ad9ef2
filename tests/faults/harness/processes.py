"""Child processes that end with the test, background calls, and polling."""

import contextlib
import os
import re
import select
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import capsule

BINARY_DIRECTORY = Path(os.environ["CAPSULE_BINARY_DIRECTORY"])
LOG_TAIL_LINE_COUNT = 15

_started_processes = []
# Its threads last as long as the test, so the processes that they start get no early death signal.
_executor = ThreadPoolExecutor(max_workers=256)


def run_in_background(function, *arguments, **options):
    """Calls `function` in another thread. Returns a future."""
    return _executor.submit(function, *arguments, **options)


def poll_until(predicate, timeout_s, interval_s=0.05):
    """Returns the first true value of `predicate`, or its last value after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return value


def wait_until(predicate, timeout_s=30, interval_s=0.05):
    """Returns the first true value of `predicate`. A timeout fails the test."""
    value = poll_until(predicate, timeout_s, interval_s)
    assert value, f"the condition did not hold within {timeout_s} s"
    return value


def try_call(function, *arguments, **options):
    """Returns (value, None), or (None, error) if `function` raises a CapsuleError."""
    try:
        return function(*arguments, **options), None
    except capsule.CapsuleError as error:
        return None, error


def run_shell(command):
    return subprocess.check_output(command, shell=True, text=True)


def get_program_path(name):
    """Returns the executable of programs/`name`.cc."""
    return Path(os.environ["CAPSULE_TEST_BINARY_DIRECTORY"], f"fault_{name}")


class ChildProcess(subprocess.Popen):
    def kill(self):
        """Returns after the exit, when the process no longer holds its ports."""
        super().kill()
        self.wait()


def start_process(*command, group=None, **options):
    """Returns a Popen, by default with text pipes as standard input and output."""
    defaults = dict(
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True
    )
    # Popen's own `group` replaces vfork by fork, whose gRPC handler can wait forever.
    group_options = [] if group is None else ["--regid", group, "--keep-groups"]
    command = ["setpriv", *group_options, "--pdeathsig", "KILL", *command]
    process = ChildProcess(list(map(str, command)), **(defaults | options))
    _started_processes.append(process)
    return process


def start_python(source, *arguments, **options):
    return start_process(sys.executable, "-u", "-c", source, *arguments, **options)


def list_process_tree(pid):
    pids = [pid]
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for child_pid in (thread / "children").read_text().split():
                    pids += list_process_tree(int(child_pid))
    return pids


def signal_processes(processes, signal_number):
    """Signals `processes` and their descendants. After SIGKILL, waits until all have exited."""
    running = [process for process in processes if process.poll() is None]
    descriptors = []
    for pid in [pid for process in running for pid in list_process_tree(process.pid)]:
        # The process may have exited since the listing.
        with contextlib.suppress(OSError):
            descriptors.append(os.pidfd_open(pid))
            signal.pidfd_send_signal(descriptors[-1], signal_number)
    for descriptor in descriptors:
        if signal_number == signal.SIGKILL:
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            poller.poll()
        os.close(descriptor)


def is_stopped(process):
    """Whether SIGSTOP has stopped every thread. One that is in a system call finishes it first."""
    return os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT) is not None


def kill_started_processes():
    """Also prints the end of each log in the working directory, which pytest shows on failure."""
    signal_processes(_started_processes, signal.SIGKILL)
    for process in _started_processes:
        process.wait()
    for path in sorted(Path().glob("*/*.log")):
        lines = path.read_text(errors="replace").splitlines()
        print(f"--- {path}", *lines[-LOG_TAIL_LINE_COUNT:], sep="\n")


def get_memory_mib(pid, field="VmRSS"):
    """Returns the resident size, or with "VmHWM" its peak."""
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10
