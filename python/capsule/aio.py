"""The client, channels, endpoints and services for asyncio. See docs/python.md.

Each method has the arguments, result and errors of its namesake in `capsule`. A cancelled call may
still take effect. An operation runs in the epoch that its allocation has when the method is called.
"""

from __future__ import annotations

import asyncio
import collections
import functools
import os
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Mapping
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from capsule import _lifecycle, _native
from capsule._call_pool import run_in_pool
from capsule._event_loop import ChannelUser, InputWaiters
from capsule._native import Allocation, Forward, HeavyHitterReport, Program
from capsule.records import Notice, Reply, RoutedPacket

__all__ = ["Cache", "Channel", "Client", "Endpoint", "HeavyHitters", "LoadBalancer"]

_P = ParamSpec("_P")
_T = TypeVar("_T")
_Coroutine = Coroutine[Any, Any, _T]

# An endpoint repeats lost replies only while it is polled.
_ENDPOINT_POLL_INTERVAL_S = 0.05


def _run_in_thread(
    method: Callable[Concatenate[Any, _P], _T],
) -> Callable[Concatenate[Any, _P], _Coroutine[_T]]:
    """Turns a method of `self.blocking` into one of `self`, on a thread of the package."""

    async def call(self: Any, /, *arguments: _P.args, **options: _P.kwargs) -> _T:
        return await run_in_pool(
            lambda: method(self.blocking, *arguments, **options),
            has_queue_timeout=bool(options.get("queue_timeout")),
        )

    functools.update_wrapper(call, method)
    return call


def _access_memory_in_thread(
    method: Callable[Concatenate[Any, _P], _T],
) -> Callable[Concatenate[Any, _P], _Coroutine[_T]]:
    """`_run_in_thread` in the epoch that the allocation has at the call."""
    run: Callable[..., _Coroutine[_T]] = _run_in_thread(method)

    def detach_allocation(value: object) -> object:
        return value._detach() if isinstance(value, Allocation) else value

    def call(self: Any, /, *arguments: _P.args, **options: _P.kwargs) -> _Coroutine[_T]:
        detached_options = {name: detach_allocation(value) for name, value in options.items()}
        return run(self, *map(detach_allocation, arguments), **detached_options)

    functools.update_wrapper(call, method)
    return call


class Client:
    """The control client. `blocking` is the `capsule.Client` behind it."""

    def __init__(self, profile: str | os.PathLike[str] = "", *, timeout: float = 10.0) -> None:
        self.blocking = _lifecycle.Client(profile, timeout=timeout)
        self._notice_waiters = InputWaiters(self.blocking._open_notice_descriptor())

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
    take_snapshot = _access_memory_in_thread(_native.Client.take_snapshot)
    load_memory = _access_memory_in_thread(_native.Client.load_memory)
    clear_memory = _access_memory_in_thread(_native.Client.clear_memory)
    fetch_request_id = _run_in_thread(_native.Client.fetch_request_id)
    create_tenant = _run_in_thread(_native.Client.create_tenant)
    update_tenant = _run_in_thread(_native.Client.update_tenant)
    delete_tenant = _run_in_thread(_native.Client.delete_tenant)
    get_tenant = _run_in_thread(_native.Client.get_tenant)
    list_tenants = _run_in_thread(_native.Client.list_tenants)

    async def wait_for_notice(self) -> Notice:
        """Takes the oldest queued notice. A cancelled call loses none."""
        while (notice := self.blocking.wait_for_notice(0)) is None:
            await self._notice_waiters.wait_for_input()
        return notice

    async def iterate_notices(self) -> AsyncIterator[Notice]:
        while True:
            yield await self.wait_for_notice()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


class Channel(ChannelUser):
    def __init__(self, *, timeout: float = 1.0) -> None:
        super().__init__(timeout)

    def call(
        self,
        allocation: Allocation,
        program: Program,
        arguments: Mapping[str, int | Iterable[int]] | Iterable[int] = (),
        *,
        payload: bytes | str = b"",
        idempotent: bool = False,
        trace: bool = False,
    ) -> _Coroutine[Reply]:
        return self._run(
            _native._start_call,
            allocation.epoch,
            allocation,
            program,
            arguments,
            payload,
            idempotent,
            trace,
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
        self._allocation = allocation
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

    def get(self, key: bytes | str) -> _Coroutine[bytes | None]:
        return self._run(self._cache._start_get, self._allocation.epoch, key)

    def put(
        self, key: bytes | str, value: bytes | str, *, ttl: float | None = None
    ) -> _Coroutine[None]:
        if value is None:
            raise TypeError("value must be bytes or str")
        return self._run(self._cache._start_put, self._allocation.epoch, key, value, ttl=ttl)

    def delete(self, key: bytes | str) -> _Coroutine[None]:
        return self._run(self._cache._start_delete, self._allocation.epoch, key)

    def invalidate(self, key: bytes | str) -> _Coroutine[None]:
        return self._run(self._cache._start_invalidate, self._allocation.epoch, key)

    def get_many(self, keys: Iterable[bytes | str]) -> _Coroutine[list[bytes | None]]:
        return self._run(self._cache._start_get_many, self._allocation.epoch, keys)

    def put_many(
        self,
        items: Mapping[bytes, bytes | str] | Mapping[str, bytes | str],
        *,
        ttl: float | None = None,
    ) -> _Coroutine[None]:
        return self._run(self._cache._start_put_many, self._allocation.epoch, items, ttl=ttl)

    def invalidate_many(self, keys: Iterable[bytes | str]) -> _Coroutine[None]:
        return self._run(self._cache._start_invalidate_many, self._allocation.epoch, keys)


class HeavyHitters(ChannelUser):
    def __init__(self, allocation: Allocation, *, timeout: float = 1.0) -> None:
        super().__init__(timeout)
        self._allocation = allocation
        self._counter = _native.HeavyHitters(allocation, timeout=timeout)
        # Of resets, until a call has returned them.
        self._reports: collections.deque[HeavyHitterReport] = collections.deque()

    def add(self, key: int | bytes | str, weight: int = 1) -> _Coroutine[int]:
        return self._run(self._counter._start_add, self._allocation.epoch, key, weight)

    def read(self, client: Client, *, reset: bool = False) -> _Coroutine[HeavyHitterReport]:
        """The report of a cancelled call with `reset` is returned by a later one."""
        if reset:
            return self._reset(client, self._allocation.epoch)
        return run_in_pool(
            functools.partial(self._counter._read, client.blocking, reset, self._allocation.epoch)
        )

    async def _reset(self, client: Client, epoch: int) -> HeavyHitterReport:
        def store_report() -> None:
            self._reports.append(self._counter._read(client.blocking, True, epoch))

        while not self._reports:
            await run_in_pool(store_report)
        return self._reports.popleft()


class LoadBalancer(ChannelUser):
    """Made by `open`. `blocking` is the `capsule.LoadBalancer` behind it."""

    def __init__(self, blocking: _native.LoadBalancer, timeout: float) -> None:
        super().__init__(timeout)
        self.blocking = blocking

    @classmethod
    async def open(
        cls, allocation: Allocation, *, idle_timeout: float | None = None, timeout: float = 1.0
    ) -> Self:
        blocking = await run_in_pool(
            lambda: _native.LoadBalancer(allocation, idle_timeout=idle_timeout, timeout=timeout)
        )
        return cls(blocking, timeout)

    set_pool = _run_in_thread(_native.LoadBalancer.set_pool)
    set_backend = _run_in_thread(_native.LoadBalancer.set_backend)
    remove_backend = _run_in_thread(_native.LoadBalancer.remove_backend)

    def list_backends(self) -> dict[str, int]:
        return self.blocking.list_backends()

    def route(self, flow: int, payload: bytes | str = b"") -> _Coroutine[RoutedPacket]:
        return self._run(self.blocking._start_route, self.blocking._get_epoch(), flow, payload)
