"""Connects native channels to an asyncio event loop."""

from __future__ import annotations

import asyncio
import weakref
from collections.abc import Callable, Sequence
from typing import Any, Concatenate, ParamSpec, TypeVar

from capsule import _native

_P = ParamSpec("_P")
_T = TypeVar("_T")
_StartFunction = Callable[Concatenate[_native._AsyncChannel, asyncio.Future[_T], int, _P], None]

# Of one batch, so that its last capsules do not spend their timeout in a queue.
_MAX_PENDING_COUNT = 256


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
        return await self._start(start_operation, epoch, *arguments, **options)

    async def _run_batch(
        self,
        start_operation: Callable[..., None],
        epoch: int,
        argument_lists: Sequence[tuple[Any, ...]],
    ) -> list[Any]:
        """Returns the results in order. Raises the first error once no operation is in progress."""
        results = []
        for index in range(0, len(argument_lists), _MAX_PENDING_COUNT):
            futures: list[asyncio.Future[Any]] = [
                self._start(start_operation, epoch, *arguments)
                for arguments in argument_lists[index : index + _MAX_PENDING_COUNT]
            ]
            await asyncio.gather(*futures, return_exceptions=True)
            results += [future.result() for future in futures]
        return results

    def _start(
        self,
        start_operation: _StartFunction[_T, _P],
        epoch: int,
        *arguments: _P.args,
        **options: _P.kwargs,
    ) -> asyncio.Future[_T]:
        loop, poller = asyncio.get_running_loop(), self._poller
        if poller is None or poller.loop is not loop:
            key = id(loop), self._timeout
            poller = _pollers.get(key) or _Poller(loop, self._timeout)
            self._poller = _pollers[key] = poller
        future: asyncio.Future[_T] = loop.create_future()
        start_operation(poller.channel, future, epoch, *arguments, **options)
        poller.schedule_poll()
        return future
