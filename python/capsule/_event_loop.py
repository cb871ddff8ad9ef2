"""Connects native channels to an asyncio event loop."""

from __future__ import annotations

import asyncio
import weakref
from collections.abc import Callable
from typing import Concatenate, ParamSpec, TypeVar

from capsule import _native

_P = ParamSpec("_P")
_T = TypeVar("_T")
_StartFunction = Callable[Concatenate[_native._AsyncChannel, asyncio.Future[_T], int, _P], None]

# Of one loop, for the objects that are made for a single call.
_MAX_IDLE_POLLER_COUNT = 8


class InputWaiters:
    """The tasks that wait for one descriptor. A loop watches it only while it has such a task."""

    def __init__(self, descriptor: _native._NoticeDescriptor) -> None:
        self._descriptor = descriptor
        self._futures: list[asyncio.Future[None]] = []

    async def wait_for_input(self) -> None:
        loop = asyncio.get_running_loop()
        future: asyncio.Future[None] = loop.create_future()
        loop.add_reader(self._descriptor.fileno(), self._wake_tasks, loop)
        self._futures.append(future)
        try:
            await future
        finally:
            self._futures.remove(future)
            if not any(other.get_loop() is loop for other in self._futures):
                loop.remove_reader(self._descriptor.fileno())

    def _wake_tasks(self, loop: asyncio.AbstractEventLoop) -> None:
        for future in self._futures:
            if future.get_loop() is loop and not future.done():
                future.set_result(None)


class _PollerSet:
    """The pollers of one loop."""

    def __init__(self) -> None:
        self.by_timeout: weakref.WeakValueDictionary[float, _Poller] = weakref.WeakValueDictionary()
        # The timeouts of those that have a reader but no operation, in the order of their last use.
        self.idle_timeouts: dict[float, None] = {}


class _Poller:
    """Polls one channel. The loop's reader keeps it alive while it is busy or recently used."""

    def __init__(
        self, loop: asyncio.AbstractEventLoop, pollers: _PollerSet, timeout: float
    ) -> None:
        self.loop = loop
        self.channel = _native._AsyncChannel(timeout)
        self._pollers = pollers
        self._timeout = timeout
        self._has_reader = False
        self._is_scheduled = False
        self._timer: asyncio.TimerHandle | None = None

    def schedule_poll(self) -> None:
        """The capsules of one turn of the loop leave together."""
        if not self._is_scheduled:
            self._pollers.idle_timeouts.pop(self._timeout, None)
            if not self._has_reader:
                self.loop.add_reader(self.channel.fileno(), self._poll)
                self._has_reader = True
            self._is_scheduled = True
            self.loop.call_soon(self._poll_as_scheduled)

    def _mark_idle(self) -> None:
        timeouts = self._pollers.idle_timeouts
        timeouts[self._timeout] = None
        if len(timeouts) > _MAX_IDLE_POLLER_COUNT:
            self._pollers.by_timeout[next(iter(timeouts))]._remove_reader()

    def _remove_reader(self) -> None:
        del self._pollers.idle_timeouts[self._timeout]
        self.loop.remove_reader(self.channel.fileno())
        self._has_reader = False
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _poll_as_scheduled(self) -> None:
        self._is_scheduled = False
        self._poll()

    def _poll_at_deadline(self) -> None:
        self._timer = None
        self._poll()

    def _poll(self) -> None:
        delay = self.channel.poll()
        if delay is None:
            if not self._is_scheduled:
                self._mark_idle()
            return
        if delay == 0:
            self.schedule_poll()
            return
        deadline = self.loop.time() + delay
        if self._timer is None or deadline < self._timer.when():
            if self._timer is not None:
                self._timer.cancel()
            self._timer = self.loop.call_at(deadline, self._poll_at_deadline)


# By the ID of the loop.
_poller_sets: weakref.WeakValueDictionary[int, _PollerSet] = weakref.WeakValueDictionary()


class ChannelUser:
    """All objects with one timeout share a channel in each event loop.

    A coroutine starts later than its function is called, so the public methods are plain functions
    that read the epoch and pass it on.
    """

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._poller: _Poller | None = None

    async def _run(
        self,
        start_operation: _StartFunction[_T, _P],
        epoch: int,
        *arguments: _P.args,
        **options: _P.kwargs,
    ) -> _T:
        loop, poller = asyncio.get_running_loop(), self._poller
        if poller is None or poller.loop is not loop:
            pollers = _poller_sets.setdefault(id(loop), _PollerSet())
            poller = pollers.by_timeout.get(self._timeout) or _Poller(loop, pollers, self._timeout)
            self._poller = pollers.by_timeout[self._timeout] = poller
        future: asyncio.Future[_T] = loop.create_future()
        start_operation(poller.channel, future, epoch, *arguments, **options)
        poller.schedule_poll()
        return await future
