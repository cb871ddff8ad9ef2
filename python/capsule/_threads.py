"""Starts the package's threads, in a process that may be at its limit of threads."""

from __future__ import annotations

import signal
import threading
from collections.abc import Callable

from capsule import _native
from capsule.errors import make_error


def start_daemon_thread(function: Callable[[], None]) -> threading.Thread:
    """Like the native threads, it blocks signals except in a `_ProgramSignalScope`."""
    inherited_mask = _native._get_inherited_signal_mask()

    def run_function() -> None:
        _native._set_inherited_signal_mask(inherited_mask)
        function()

    thread = threading.Thread(target=run_function, daemon=True)
    blocked_signals = signal.pthread_sigmask(signal.SIG_BLOCK, [])
    try:
        _native._block_asynchronous_signals()
        thread.start()
    except RuntimeError as error:
        raise make_error("resource_exhausted", f"cannot start a thread: {error}") from error
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, blocked_signals)
    return thread
