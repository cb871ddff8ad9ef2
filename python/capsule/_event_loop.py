"""Connects native channels to an asyncio event loop."""

from __future__ import annotations

import asyncio
import weakref
from collections.abc import Callable
from typing import Concatenate, ParamSpec, TypeVar

from capsule import _native

_P = ParamSpec("_P")
_T = TypeVar("_T")


class _Poller:
    """Polls one channel. The loop's reader keeps it alive until the loop is closed."""

    def __init__(self, loop: asyncio.AbstractEventLoop, timeout: float) -> None:
        self.loop = loop
        self.channel = _native._AsyncChannel(timeout)
        self._is_scheduled = False
        self._timer: asyncio.TimerHandle | None = None
        loop.add_reader(self.channel.fileno(), self._poll)

    def schedule_poll(self) -> None:
        """The capsules of one turn of the loop leave together."""
        if not self._is_scheduled:
            self._is_scheduled = True
            self.loop.call_soon(self._poll_as_scheduled)

    def _poll_as_scheduled(self) -> None:
        self._is_scheduled = False
        self._poll()

    def _poll_at_deadline(self) -> None:
        self._timer = None
        self._poll()

    def _poll(self) -> None:
        delay = self.channel.poll()
        if delay is None:
            return
        if delay == 0:
            self.schedule_poll()
            return
        deadline = self.loop.time() + delay
        if self._timer is None or deadline < self._timer.when():
            if self._timer is not None:
                self._timer.cancel()
            self._timer = self.loop.call_at(deadline, self._poll_at_deadline)


# By the ID of the loop, and the timeout.
_pollers: weakref.WeakValueDictionary[tuple[int, float], _Poller] = weakref.WeakValueDictionary()


class ChannelUser:
    """All objects with one timeout share a channel in each event loop."""

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._poller: _Poller | None = None

    def _start(
        self,
        start_operation: Callable[Concatenate[_native._AsyncChannel, asyncio.Future[_T], _P], None],
        *arguments: _P.args,
        **options: _P.kwargs,
    ) -> asyncio.Future[_T]:
        loop, poller = asyncio.get_running_loop(), self._poller
        if poller is None or poller.loop is not loop:
            key = id(loop), self._timeout
            poller = _pollers.get(key) or _Poller(loop, self._timeout)
            self._poller = _pollers[key] = poller
        future: asyncio.Future[_T] = loop.create_future()
        start_operation(poller.channel, future, *arguments, **options)
        poller.schedule_poll()
        return future
