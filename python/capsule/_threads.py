"""Runs the package's work on other threads, in a process that may be at its limit of threads."""

from __future__ import annotations

import asyncio
import concurrent.futures
import signal
import threading
from collections.abc import Callable
from typing import TypeVar

from capsule.errors import make_error

_T = TypeVar("_T")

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


def start_in_executor(function: Callable[[], _T]) -> asyncio.Future[_T]:
    """Calls `function` on the loop's default executor. If this raises, it is never called."""
    result: concurrent.futures.Future[_T] = concurrent.futures.Future()

    def run_unless_cancelled() -> None:
        if result.set_running_or_notify_cancel():
            try:
                result.set_result(function())
            except BaseException as error:
                result.set_exception(error)

    try:
        task = asyncio.get_running_loop().run_in_executor(None, run_unless_cancelled)
    except RuntimeError as error:
        # An executor that fails to start a thread keeps the call in its queue.
        if result.cancel():
            raise make_error(
                "resource_exhausted", f"cannot use the loop's executor: {error}"
            ) from error
        return asyncio.wrap_future(result)
    future = asyncio.wrap_future(result)
    # The executor's shutdown can drop the call.
    task.add_done_callback(lambda _: result.cancel())
    # Otherwise the end of an abandoned call would use the loop, which may be closed.
    future.add_done_callback(lambda _: task.cancel())
    return future


async def run_in_executor(function: Callable[[], _T]) -> _T:
    return await start_in_executor(function)
