"""A request that waits in the queue for longer than the ledger keeps results."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import check_promise, make_request_id, make_spec, start_fleet, wait_until
from harness.store import restart_allocators_in_turn

# They make each result long, so that a few thousand fill the log.
ENDPOINTS = [f"127.100.100.100:{20000 + index}" for index in range(64)]


def create_fillers(api, rack_count):
    return [
        api.create_allocation(60000, 20, rack=rack, endpoints=ENDPOINTS)
        for rack in range(rack_count)
    ]


def drop_results(api, fillers):
    """Returns once the ledger has dropped the results from before the call."""
    probes = [{"allocation_id": filler.id, "request_id": make_request_id()} for filler in fillers]
    for probe in probes:
        api.call("UpdateAllocation", **probe, metadata=b"")

    def update_filler(filler):
        api.call("UpdateAllocation", allocation_id=filler.id, metadata=b"")

    def add_results_and_probe():
        with ThreadPoolExecutor(32) as executor:
            list(executor.map(update_filler, fillers * 50))
        results = [api.try_call("UpdateAllocation", **probe, metadata=b"") for probe in probes]
        return all(result.code == "UNKNOWN" for result in results)

    wait_until(add_results_and_probe, 120, 0.2)


@pytest.mark.parametrize("cell_count", [1, 2])
@pytest.mark.parametrize("method", ["CreateAllocation", "ResizeAllocation"])
@pytest.mark.long
def test_long_queued_request_is_granted_once_after_a_failover(method, cell_count):
    fleet = start_fleet(4, cell_count)
    api = fleet.connect_api()
    fillers = create_fillers(api, 4)
    request = {"spec": make_spec(20000, 20)}
    if method == "ResizeAllocation":
        request = {"allocation_id": api.create_allocation(128, 20).id, "row_counts": [20000]}
    request |= {"request_id": make_request_id(), "queue_timeout_ms": 600_000}
    first_call = api.start_call(method, **request)
    wait_until(lambda: first_call.is_done() or api.count_queued_requests() == 1)
    assert not first_call.is_done(), first_call.wait_for_result()
    drop_results(api, fillers)
    restart_allocators_in_turn(fleet)
    fleet.wait_until_ready()
    api = fleet.connect_api()

    repeat = api.start_call(method, **request)
    wait_until(lambda: repeat.is_done() or api.count_queued_requests() == 1)
    for filler in fillers:
        api.call("ResizeAllocation", allocation_id=filler.id, row_counts=[128])

    result = repeat.wait_for_result()
    check_promise(result.ok, f"the repeat got {result}")
    drop_results(api, fillers)
    check_promise(api.try_call(method, **request).code == "UNKNOWN", "a late copy has run")
