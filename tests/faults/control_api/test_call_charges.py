"""A call counts toward its tenant's limits (docs/limits.md) although it returns nothing."""

import time

from harness import check_promise, start_fleet


def test_calls_of_a_deleted_tenant_are_paced():
    fleet = start_fleet(1)
    tenant = fleet.connect_api("a1", fleet.create_tenant("acme"))
    fleet.run_cli("tenant", "delete", "acme")
    start_time = time.monotonic()
    calls = [tenant.start_call("GetAllocation", timeout_s=60) for _ in range(4000)]
    assert {call.wait_for_result().code for call in calls} == {"UNAUTHENTICATED"}
    # 1,000 calls per second after a burst of 1,000.
    duration_s = time.monotonic() - start_time
    check_promise(duration_s >= 2.99, f"4,000 calls took {duration_s:.2f} s")


def test_watch_is_charged_for_the_records_that_its_filter_omits():
    fleet = start_fleet(1)
    tenant = fleet.connect_api("a1", fleet.create_tenant("acme"))
    record_bytes = sum(
        tenant.create_allocation(1, metadata=bytes(1024)).ByteSize() for _ in range(300)
    )
    start_time = time.monotonic()
    watches = [tenant.open_watch(tokens=b"\1" * 16) for _ in range(300)]
    assert not any(next(watch).allocations for watch in watches)
    bytes_per_s = len(watches) * record_bytes / (time.monotonic() - start_time)
    check_promise(bytes_per_s < 33e6, f"the watches read {bytes_per_s:.0f} bytes/s")


def test_change_is_charged_although_its_deadline_has_passed():
    fleet = start_fleet(1)
    tenant = fleet.connect_api("a1", fleet.create_tenant("acme"))
    racks = {"allowed_racks": [0, *range(2**31, 2**31 + 1023)]}
    allocations = [tenant.create_allocation(1, racks=racks) for _ in range(60)]

    def sum_revisions():
        return sum(record.revision for record in fleet.connect_api().list_allocations())

    initial_revisions, start_time, calls = sum_revisions(), time.monotonic(), []
    while time.monotonic() < start_time + 4:
        fields = {"allocation_id": allocations[len(calls) % 60].id, "rotate_token": True}
        calls.append(tenant.start_call("UpdateAllocation", timeout_s=0.002, **fields))
        time.sleep(0.0005)
    # A rotation takes two revisions.
    change_count = (sum_revisions() - initial_revisions) / 2
    bytes_per_s = change_count * allocations[0].ByteSize() / (time.monotonic() - start_time)
    check_promise(bytes_per_s < 650e3, f"{change_count} changes wrote {bytes_per_s:.0f} bytes/s")
