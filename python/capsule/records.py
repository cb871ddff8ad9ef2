"""The immutable values of the package. The extension module fills their fields in this order."""

from __future__ import annotations

from array import array
from typing import Literal, NamedTuple

Policy = Literal["direct", "sketch", "keyed", "or", "sum"]
Outcome = Literal[
    "replied",
    "endpoint_replied",
    "faulted",
    "sent",
    "timeout",
    "cancelled",
    "lost",
    "throttled",
    "unavailable",
    "rejected",
    "invalid",
    "inherited",
]


class Table(NamedTuple):
    """Arrays of equal row count. `policy` says what a resize does to the rows."""

    row_count: int
    array_count: int = 1
    policy: Policy = "direct"
    name: str = ""


class ManagedTable(Table):
    """Of a cache or load balancer. Its allocation refuses loads, and a clear starts a new epoch."""

    __slots__ = ()


class AllocationInfo(NamedTuple):
    """The allocator's record. The switch fields are None while the allocation has no switch."""

    id: int
    name: str
    tenant: str
    state: Literal["installing", "serving", "resizing", "moving", "lost", "deleted"]
    epoch: int
    version: int
    switch_id: int | None
    switch_address: str | None
    tables: list[Table]
    endpoints: list[str]
    # NaN for about 2 s after an allocator failover or the start of the switch.
    packets_per_s: float
    # Up to 1,024 bytes of the tenant's own, which outlast a loss. A load balancer uses them itself.
    metadata: bytes
    # Rises with each change of the metadata or the endpoints.
    metadata_version: int
    # Both are 0 unless the allocation is a shard.
    shard_count: int
    shard_index: int
    # Both are 0 unless the allocation is elastic.
    max_word_count: int
    desired_word_count: int


class Change(NamedTuple):
    """The result of a resize, move or update that the switch already serves."""

    info: AllocationInfo
    moved: bool
    move_pause_us: int
    evicted_row_count: int
    evicted_key_hashes: list[int]


class Notice(NamedTuple):
    """For "lost", `epoch` is the new epoch. "unreachable" contents may still be intact."""

    kind: Literal["lost", "unreachable", "reachable", "deleted"]
    allocation_id: int
    epoch: int
    reason: str


class Snapshot(NamedTuple):
    """The contents of an allocation at one point of its capsule order."""

    epoch: int
    version: int
    tables: list[Table]
    arrays: list[array[int]]


class TenantUsage(NamedTuple):
    """Totals since the tenant's creation, and the memory that it holds now.

    The totals are lower bounds. `gap_count` counts the events that may have left use uncounted,
    such as crashes, failovers and restores.
    """

    capsule_count: int
    word_hours: float
    word_count: int
    gap_count: int = 0


class Tenant(NamedTuple):
    """`usage` comes from `get_tenant`, and from `list_tenants` while every cell has a leader."""

    name: str
    id: int
    quota_words: int
    max_packets_per_s: int
    allowed_networks: list[str]
    suspended: bool
    usage: TenantUsage | None


class TenantCredential(NamedTuple):
    """A tenant and the `credential` of its profile."""

    tenant: Tenant
    credential: str


class TraceStep(NamedTuple):
    """The memory access of one stage."""

    stage: int
    instruction_index: int
    array_index: int
    row: int
    old_value: int
    new_value: int


class Reply(NamedTuple):
    """The completion of one capsule. `status` is the last answer of the switch."""

    tag: int
    outcome: Outcome
    results: tuple[int, ...]
    payload: bytes
    epoch: int
    version: int
    status: str
    trace: tuple[TraceStep, ...]

    @property
    def ok(self) -> bool:
        """Whether the switch or an endpoint replied."""
        return self.outcome in ("replied", "endpoint_replied")


class SimulationResult(NamedTuple):
    """`status` is "ok", "forwarded", "dropped", "unknown_array" or the name of a fault."""

    status: str
    results: tuple[int, ...]
    endpoint_index: int | None
    instruction_index: int
    trace: tuple[TraceStep, ...]


class RoutedPacket(NamedTuple):
    """A packet of a load balancer. `backend` is an index into the endpoints."""

    flow: int
    backend: int
    state: Literal["pinned", "new", "unpinned"]
    payload: bytes
