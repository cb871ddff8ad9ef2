"""The classes that run threads. They are closed at exit, before the interpreter shuts down."""

from __future__ import annotations

import atexit
import functools
import os
import threading
import traceback
import weakref
from collections.abc import Callable, MutableMapping, Sequence
from typing import Self

from capsule import _native
from capsule._threads import start_daemon_thread
from capsule.errors import CapsuleError
from capsule.records import Notice

_open_objects: weakref.WeakSet[Client | CacheServer] = weakref.WeakSet()


@atexit.register
def _close_open_objects() -> None:
    for open_object in list(_open_objects):
        open_object.close()


class Client(_native.Client):
    """The control client. Thread-safe, and not usable after a fork."""

    def __init__(
        self,
        profile: str | os.PathLike[str] = "",
        *,
        timeout: float = 10.0,
        on_notice: Callable[[Notice], object] | None = None,
    ) -> None:
        """Reads `profile`: by default $CAPSULE_PROFILE, else ./.capsule/profile.toml.

        `timeout` limits one call with its retries, in seconds. `on_notice` receives every notice
        on a thread of the client; without it, notices are queued for `wait_for_notice`.
        """
        super().__init__(os.fspath(profile), timeout)
        self._notice_thread: threading.Thread | None = None
        _open_objects.add(self)
        if on_notice is not None:
            self._notice_thread = start_daemon_thread(
                functools.partial(self._deliver_notices, on_notice)
            )

    def close(self) -> None:
        """Stops the threads. Handles stay usable but receive no more updates or notices."""
        super().close()
        if self._notice_thread is not None and self._notice_thread != threading.current_thread():
            self._notice_thread.join()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _deliver_notices(self, on_notice: Callable[[Notice], object]) -> None:
        while True:
            try:
                notice = self.wait_for_notice(60)
            except CapsuleError:  # The client is closed.
                return
            try:
                if notice is not None:
                    with _native._ProgramSignalScope():
                        on_notice(notice)
            except Exception:  # A failing callback must not suppress later notices.
                traceback.print_exc()


class CacheServer(_native.CacheServer):
    """The origin of any number of caches, on threads of its own."""

    def __init__(self, address: str = "127.0.0.1:0") -> None:
        """Listens on `address`. Port 0 selects a free port."""
        super().__init__(address)
        # The served handles by ID, which keep their clients alive.
        self._allocations: dict[int, _native.Allocation] = {}
        _open_objects.add(self)

    def serve(
        self,
        allocation: _native.Allocation,
        store: MutableMapping[bytes, bytes] | None = None,
        *,
        max_age: float = 86_400.0,
        target_hit_ratio: float = 1.0,
    ) -> None:
        """Becomes the origin of `allocation`, whose endpoint 0 must be `address`.

        This replaces any earlier origin and discards what the switch holds. One thread
        reads and writes `store`; after any other change to it, call `Cache.invalidate`. The default
        is an empty store in C++, which does not need the global interpreter lock.

        A store whose keys expire also has `get_ttl(key)`, which returns the seconds that remain or
        None, and `set_with_ttl(key, value, seconds)`. The switch serves no value for longer than
        `max_age` seconds. An elastic cache asks for no more memory than `target_hit_ratio` needs.

        Keys that a killed origin was writing are not cached for 5.6 s, or until the optional
        `fence_earlier_origins()` returns True, which says that those writes cannot take effect.
        """
        self._serve([allocation], store, max_age, target_hit_ratio)
        self._keep_allocations([allocation])

    def serve_shards(
        self,
        shards: Sequence[_native.Allocation],
        store: MutableMapping[bytes, bytes] | None = None,
        *,
        max_age: float = 86_400.0,
        target_hit_ratio: float = 1.0,
    ) -> None:
        """`serve` for all `shards` at once. After an error the other shards are still served."""
        self._keep_allocations(shards)
        self._serve(shards, store, max_age, target_hit_ratio)

    def serve_concurrently(
        self,
        allocation: _native.Allocation,
        stores: Sequence[MutableMapping[bytes, bytes]],
        *,
        max_age: float = 86_400.0,
        target_hit_ratio: float = 1.0,
    ) -> None:
        """`serve` with a thread for each of `stores`, which are connections to the same data.

        A thread-safe store may be listed several times.
        """
        self._serve_concurrently(allocation, stores, max_age, target_hit_ratio)
        self._keep_allocations([allocation])

    def _keep_allocations(self, allocations: Sequence[_native.Allocation]) -> None:
        for kept in list(self._allocations.values()):
            if (notice := kept.notice) is not None and notice.kind == "deleted":
                self._allocations.pop(kept.id, None)
        self._allocations.update({allocation.id: allocation for allocation in allocations})

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
