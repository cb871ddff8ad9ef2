"""The client, channels, endpoints and services for asyncio. See docs/python.md.

Each method has the arguments, result and errors of its namesake in `capsule`. A cancelled call may
still take effect.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Mapping
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from capsule import _lifecycle, _native
from capsule._event_loop import ChannelUser
from capsule._native import Allocation, Forward, HeavyHitterReport, Program
from capsule.errors import CapsuleError
from capsule.records import Notice, Reply, RoutedPacket

__all__ = ["Cache", "Channel", "Client", "Endpoint", "HeavyHitters", "LoadBalancer"]

_P = ParamSpec("_P")
_T = TypeVar("_T")

# The longest that the end of a loop waits for a thread that waits for a notice.
_NOTICE_WAIT_S = 0.2
# An endpoint repeats lost replies only while it is polled.
_ENDPOINT_POLL_INTERVAL_S = 0.05
# Of one batch, so that its last capsules do not spend their timeout in a queue.
_MAX_PENDING_COUNT = 256


def _run_in_thread(
    method: Callable[Concatenate[Any, _P], _T],
) -> Callable[Concatenate[Any, _P], Coroutine[Any, Any, _T]]:
    """Turns a method of `self.blocking` into one of `self`, on the loop's default executor."""

    async def call(self: Any, /, *arguments: _P.args, **options: _P.kwargs) -> _T:
        return await asyncio.to_thread(lambda: method(self.blocking, *arguments, **options))

    functools.update_wrapper(call, method)
    return call


async def _run_batch(start: Callable[[Any], Awaitable[_T]], items: Iterable[Any]) -> list[_T]:
    """Returns the results in the order of `items`, or raises the first error."""
    item_list, results = list(items), []
    for index in range(0, len(item_list), _MAX_PENDING_COUNT):
        results += await asyncio.gather(*map(start, item_list[index : index + _MAX_PENDING_COUNT]))
    return results


class Client:
    """The control client. `blocking` is the `capsule.Client` behind it."""

    def __init__(self, profile: str | os.PathLike[str] = "", *, timeout: float = 10.0) -> None:
        self.blocking = _lifecycle.Client(profile, timeout=timeout)
        self._notice_lock = asyncio.Lock()
        self._notice_wait: asyncio.Future[Notice | None] | None = None

    close = _run_in_thread(_lifecycle.Client.close)
    create_allocation = _run_in_thread(_native.Client.create_allocation)
    open_allocation = _run_in_thread(_native.Client.open_allocation)
    find_allocation = _run_in_thread(_native.Client.find_allocation)
    open_shards = _run_in_thread(_native.Client.open_shards)
    list_allocations = _run_in_thread(_native.Client.list_allocations)
    resize_allocation = _run_in_thread(_native.Client.resize_allocation)
    move_allocation = _run_in_thread(_native.Client.move_allocation)
    set_endpoints = _run_in_thread(_native.Client.set_endpoints)
    set_metadata = _run_in_thread(_native.Client.set_metadata)
    set_desired_word_count = _run_in_thread(_native.Client.set_desired_word_count)
    rotate_token = _run_in_thread(_native.Client.rotate_token)
    delete_allocation = _run_in_thread(_native.Client.delete_allocation)
    take_snapshot = _run_in_thread(_native.Client.take_snapshot)
    load_memory = _run_in_thread(_native.Client.load_memory)
    clear_memory = _run_in_thread(_native.Client.clear_memory)
    fetch_request_id = _run_in_thread(_native.Client.fetch_request_id)
    create_tenant = _run_in_thread(_native.Client.create_tenant)
    update_tenant = _run_in_thread(_native.Client.update_tenant)
    delete_tenant = _run_in_thread(_native.Client.delete_tenant)
    get_tenant = _run_in_thread(_native.Client.get_tenant)
    list_tenants = _run_in_thread(_native.Client.list_tenants)

    async def wait_for_notice(self) -> Notice:
        """Takes the oldest queued notice. A cancelled call loses none."""
        async with self._notice_lock:
            while True:
                self._notice_wait = self._notice_wait or asyncio.get_running_loop().run_in_executor(
                    None, self._take_notice
                )
                notice = await asyncio.shield(self._notice_wait)
                self._notice_wait = None
                if notice is not None:
                    return notice
                # Raises if the client is closed.
                if (notice := self.blocking.wait_for_notice(0)) is not None:
                    return notice

    async def iterate_notices(self) -> AsyncIterator[Notice]:
        while True:
            yield await self.wait_for_notice()

    def _take_notice(self) -> Notice | None:
        """Never raises, because nobody may be left to take the error."""
        with contextlib.suppress(CapsuleError):
            return self.blocking.wait_for_notice(_NOTICE_WAIT_S)
        return None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


class Channel(ChannelUser):
    def __init__(self, *, timeout: float = 1.0) -> None:
        super().__init__(timeout)

    async def call(
        self,
        allocation: Allocation,
        program: Program,
        arguments: Mapping[str, int | Iterable[int]] | Iterable[int] = (),
        *,
        payload: bytes | str = b"",
        idempotent: bool = False,
        trace: bool = False,
    ) -> Reply:
        return await self._start(
            _native._start_call, allocation, program, arguments, payload, idempotent, trace
        )


class Endpoint(_native.Endpoint):
    async def receive(self) -> list[Forward]:
        """Sends queued replies, and waits for at least one forward. For one task at a time."""
        loop, has_input = asyncio.get_running_loop(), asyncio.Event()
        # Under load there is always a forward, and other tasks need their turn.
        await asyncio.sleep(0)
        while not (forwards := self.poll()):
            has_input.clear()
            timer = loop.call_later(_ENDPOINT_POLL_INTERVAL_S, has_input.set)
            loop.add_reader(self.fileno(), has_input.set)
            try:
                await has_input.wait()
            finally:
                loop.remove_reader(self.fileno())
                timer.cancel()
        return forwards


class Cache(ChannelUser):
    def __init__(
        self,
        allocation: Allocation,
        *,
        admission_probability: float = 0.0,
        sample_reads: bool = False,
        timeout: float = 1.0,
    ) -> None:
        super().__init__(timeout)
        self._cache = _native.Cache(
            allocation,
            admission_probability=admission_probability,
            sample_reads=sample_reads,
            timeout=timeout,
        )

    @property
    def hit_count(self) -> int:
        return self._cache.hit_count

    @property
    def miss_count(self) -> int:
        return self._cache.miss_count

    async def get(self, key: bytes | str) -> bytes | None:
        return await self._start(self._cache._start_read, key)

    async def put(self, key: bytes | str, value: bytes | str, *, ttl: float | None = None) -> None:
        if value is None:
            raise TypeError("value must be bytes or str")
        await self._start(self._cache._start_write, key, value, ttl)

    async def delete(self, key: bytes | str) -> None:
        await self._start(self._cache._start_write, key, None, None)

    async def invalidate(self, key: bytes | str) -> None:
        await self._start(self._cache._start_invalidation, key)

    async def get_many(self, keys: Iterable[bytes | str]) -> list[bytes | None]:
        return await _run_batch(lambda key: self._start(self._cache._start_read, key), keys)

    async def put_many(
        self,
        items: Mapping[bytes, bytes | str] | Mapping[str, bytes | str],
        *,
        ttl: float | None = None,
    ) -> None:
        await _run_batch(lambda item: self.put(*item, ttl=ttl), items.items())

    async def invalidate_many(self, keys: Iterable[bytes | str]) -> None:
        await _run_batch(self.invalidate, keys)


class HeavyHitters(ChannelUser):
    def __init__(self, allocation: Allocation, *, timeout: float = 1.0) -> None:
        super().__init__(timeout)
        self._counter = _native.HeavyHitters(allocation, timeout=timeout)

    async def add(self, key: int | bytes | str, weight: int = 1) -> int:
        return await self._start(self._counter._start_add, key, weight)

    async def read(self, client: Client, *, reset: bool = False) -> HeavyHitterReport:
        """With `reset`, a cancelled call loses its report."""
        return await asyncio.to_thread(self._counter.read, client.blocking, reset=reset)


class LoadBalancer(ChannelUser):
    """Made by `open`. `blocking` is the `capsule.LoadBalancer` behind it."""

    def __init__(self, blocking: _native.LoadBalancer, timeout: float) -> None:
        super().__init__(timeout)
        self.blocking = blocking

    @classmethod
    async def open(
        cls, allocation: Allocation, *, idle_timeout: float | None = None, timeout: float = 1.0
    ) -> Self:
        blocking = await asyncio.to_thread(
            _native.LoadBalancer, allocation, idle_timeout=idle_timeout, timeout=timeout
        )
        return cls(blocking, timeout)

    set_pool = _run_in_thread(_native.LoadBalancer.set_pool)
    set_backend = _run_in_thread(_native.LoadBalancer.set_backend)
    remove_backend = _run_in_thread(_native.LoadBalancer.remove_backend)

    def list_backends(self) -> dict[str, int]:
        return self.blocking.list_backends()

    async def route(self, flow: int, payload: bytes | str = b"") -> RoutedPacket:
        return await self._start(self.blocking._start_route, flow, payload)
