"""Runs the blocking calls of asyncio tasks, without a thread of the application's executor."""

from __future__ import annotations

import asyncio
import collections
import contextlib
import functools
import os
import threading
from collections.abc import Callable
from typing import Any, TypeVar

from capsule._threads import start_daemon_thread

_T = TypeVar("_T")
# Returns the function that reports its result. The thread is idle by then, so that the task's next
# call needs no second one.
_Call = Callable[[], Callable[[], None]]

# Further calls wait for one of a pool's threads, so a burst stays within the allocators' limits.
_MAX_THREAD_COUNT = 256
_IDLE_TIMEOUT_S = 1.0


class _CallPool:
    def __init__(self) -> None:
        self.reset_state()

    def reset_state(self) -> None:
        self._condition = threading.Condition(threading.Lock())
        self._calls: collections.deque[_Call] = collections.deque()
        self._thread_count = 0
        self._busy_count = 0

    def submit_call(self, call: _Call) -> None:
        """If this raises, `call` never runs."""
        with self._condition:
            has_idle_thread = self._thread_count > self._busy_count + len(self._calls)
            if not has_idle_thread and self._thread_count < _MAX_THREAD_COUNT:
                start_daemon_thread(self._run_calls)
                self._thread_count += 1
            self._calls.append(call)
            self._condition.notify()

    def _run_calls(self) -> None:
        while (call := self._take_call()) is not None:
            report_result = call()
            with self._condition:
                self._busy_count -= 1
            report_result()
            del call, report_result

    def _take_call(self) -> _Call | None:
        with self._condition:
            if not self._condition.wait_for(lambda: self._calls, _IDLE_TIMEOUT_S):
                self._thread_count -= 1
                return None
            self._busy_count += 1
            return self._calls.popleft()


_pool = _CallPool()
# A call in the admission queue may wait for a later call, such as a delete, to free memory.
_queued_call_pool = _CallPool()
os.register_at_fork(after_in_child=_pool.reset_state)
os.register_at_fork(after_in_child=_queued_call_pool.reset_state)


async def run_in_pool(function: Callable[[], _T], *, has_queue_timeout: bool = False) -> _T:
    """A call that is cancelled before it has a thread never runs."""
    loop = asyncio.get_running_loop()
    future: asyncio.Future[_T] = loop.create_future()

    def resolve_future(setter: Callable[[Any], None], value: object) -> None:
        if not future.done():
            setter(value)

    def report_result(setter: Callable[[Any], None], value: object) -> None:
        with contextlib.suppress(RuntimeError):  # The loop is closed.
            loop.call_soon_threadsafe(resolve_future, setter, value)

    def run_call() -> Callable[[], None]:
        if future.done():
            return lambda: None
        try:
            return functools.partial(report_result, future.set_result, function())
        except BaseException as error:
            return functools.partial(report_result, future.set_exception, error)

    (_queued_call_pool if has_queue_timeout else _pool).submit_call(run_call)
    return await future
