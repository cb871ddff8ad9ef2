"""Routes keys to shards. See docs/shards.md."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Generic, TypeVar

from capsule._native import get_shard_index

_Shard = TypeVar("_Shard")


class Sharded(Generic[_Shard]):
    """One allocation or service for each shard, in the order of `Client.open_shards`."""

    def __init__(self, shards: Iterable[_Shard]) -> None:
        self.shards = tuple(shards)
        if not self.shards:
            raise ValueError("shards is empty")

    def get_shard(self, key: int | bytes | str) -> _Shard:
        return self.shards[get_shard_index(key, len(self.shards))]
