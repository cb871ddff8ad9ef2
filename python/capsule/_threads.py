"""Starts the package's threads, in a process that may be at its limit of threads."""

from __future__ import annotations

import signal
import threading
from collections.abc import Callable

from capsule.errors import make_error

_FAULT_SIGNALS = {
    signal.SIGBUS,
    signal.SIGFPE,
    signal.SIGILL,
    signal.SIGSEGV,
    signal.SIGSYS,
    signal.SIGTRAP,
}


def start_daemon_thread(function: Callable[[], None]) -> threading.Thread:
    """Like the native threads, it blocks every signal but those of its own faults."""
    thread = threading.Thread(target=function, daemon=True)
    blocked_signals = signal.pthread_sigmask(signal.SIG_BLOCK, [])
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals() - _FAULT_SIGNALS)
        thread.start()
    except RuntimeError as error:
        raise make_error("resource_exhausted", f"cannot start a thread: {error}") from error
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, blocked_signals)
    return thread
