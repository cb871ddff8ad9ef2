"""An overloaded replica refuses new changes, and answers the repeats of earlier ones."""

import threading

from harness import run_in_background, start_fleet, try_call, wait_until

import capsule

# Three times the backlog at which a replica refuses changes.
BATCH_SIZE = 3000


def overload_until_set(fleet, is_finished):
    """The updates of one allocation wait for each other. Overload refuses none of them."""
    api = fleet.connect_api()
    allocation_id = api.create_allocation().id
    while not is_finished.is_set():
        fields = {"allocation_id": allocation_id, "rotate_token": True, "timeout_s": 2}
        calls = [api.start_call("UpdateAllocation", **fields) for _ in range(BATCH_SIZE)]
        for call in calls:
            call.wait_for_result()


def test_call_with_its_own_request_id_is_shed_unless_it_has_run():
    fleet = start_fleet(1, allocator_count=1)
    client = fleet.connect_client(fleet.create_tenant("acme"), timeout=60)
    tables = [capsule.Table(1)]
    first_id = client.fetch_request_id()
    first = client.create_allocation(tables, request_id=first_id)
    is_finished = threading.Event()
    load = run_in_background(overload_until_set, fleet, is_finished)

    def find_shed_request_id():
        assert client.create_allocation(tables, request_id=first_id).id == first.id
        request_id = client.fetch_request_id()
        _, error = try_call(client.create_allocation, tables, name="new", request_id=request_id)
        # An earlier call with that ID may still be on its way, so no refusal is definite.
        assert not isinstance(error, capsule.RefusedError), error
        return "overloaded" in str(error) and request_id

    try:
        shed_id = wait_until(find_shed_request_id, 120)
    finally:
        is_finished.set()
    load.result()

    count = len(client.list_allocations())
    wait_until(
        lambda: try_call(client.create_allocation, tables, name="new", request_id=shed_id)[0], 60
    )
    assert len(client.list_allocations()) == count + 1
