"""Updates that were prepared before a restore, and arrive after its recovery."""

from cache.test_cache_origin import create_cache, start_origin
from harness import (
    check_promise,
    make_request_id,
    make_spec,
    poll_until,
    start_fleet,
    try_call,
    wait_until,
)
from harness.store import restore_backup, save_backup

import capsule


def recover_allocation(fleet, allocation_id):
    restore_backup(fleet)
    fleet.run_cli("recover")
    fleet.wait_until_ready()
    api = fleet.connect_api()
    wait_until(lambda: api.get_state(allocation_id) == "SERVING")
    return api


def test_metadata_version_is_not_reused():
    fleet = start_fleet()
    api = fleet.connect_api()
    allocation_id = api.create_allocation().id
    save_backup(fleet)
    update = {"allocation_id": allocation_id, "metadata": b"value"}
    version = api.call("UpdateAllocation", **update).allocation.spec.metadata_version

    for _ in range(2):
        api = recover_allocation(fleet, allocation_id)
        next_version = api.call("UpdateAllocation", **update).allocation.spec.metadata_version
        result = api.try_call("UpdateAllocation", **update, expected_metadata_version=version)
        check_promise(result.code == "ABORTED", f"version {next_version} follows {version}")
        version = next_version


def test_lost_requests_do_not_run_again():
    fleet = start_fleet(4, 2)
    api = fleet.connect_api()
    allocation_id = api.create_allocation().id
    save_backup(fleet)
    update = {"allocation_id": allocation_id, "metadata": b"old", "request_id": make_request_id()}
    api.call("UpdateAllocation", **update)
    cancelled_id = make_request_id()
    api.call("CancelRequest", request_id=cancelled_id)
    api = recover_allocation(fleet, allocation_id)
    api.call("UpdateAllocation", allocation_id=allocation_id, metadata=b"new")

    result = api.try_call("UpdateAllocation", **update)

    check_promise(api.get_allocation(allocation_id).spec.metadata == b"new", "it has run twice")
    assert result.code == "UNKNOWN"
    result = api.try_call("CreateAllocation", spec=make_spec(), request_id=cancelled_id)
    check_promise(result.code == "UNKNOWN", f"the cancelled create got {result.code}")


def test_cache_origin_with_a_lease_resumes_after_the_version_jump():
    fleet = start_fleet(4)
    allocation_id = (allocation := create_cache(fleet.connect_client())).id
    start_origin(fleet, allocation)
    capsule.Cache(allocation, timeout=5).put("key", "old")
    save_backup(fleet)

    recover_allocation(fleet, allocation_id)

    cache = capsule.Cache(fleet.connect_client().open_allocation(allocation_id), timeout=5)
    check_promise(poll_until(lambda: try_call(cache.get, "key")[0] == b"old", 15), "no read")
    check_promise(poll_until(lambda: try_call(cache.put, "key", "x")[1] is None, 15), "no write")
