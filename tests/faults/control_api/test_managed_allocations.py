"""The memory of a cache or load balancer cannot be rewritten within an epoch."""

import pytest
from harness import make_request_id, start_fleet, try_call, wait_until

import capsule


@pytest.mark.parametrize("service", [capsule.Cache, capsule.LoadBalancer])
def test_service_refuses_loads_from_its_creation(service):
    client = start_fleet(2, allocator_count=1).connect_client()
    allocation = client.create_allocation(service.make_tables(5000))
    arrays = [
        [1] * table.row_count if table.policy == "direct" else []
        for table in allocation.info.tables
        for _ in range(table.array_count)
    ]

    assert "cannot be loaded" in str(try_call(client.load_memory, allocation, arrays)[1])


def test_marked_allocation_keeps_its_contents_and_refuses_loads_after_a_move():
    api = start_fleet(2, allocator_count=1).connect_api()
    allocation_id = api.create_allocation(1, 1).id
    target = {"allocation_id": allocation_id, "epoch": 1}
    first_load = {"request_id": make_request_id(), "load": [{"words": [7]}], **target}
    first_answer = api.call("AccessMemory", **first_load)

    change = api.call("UpdateAllocation", allocation_id=allocation_id, marks_managed=True)
    api.call("MoveAllocation", allocation_id=allocation_id)

    assert change.allocation.spec.is_managed
    assert api.call("AccessMemory", **first_load) == first_answer
    reset = {"snapshot": True, "clear": True, "hold_snapshot": True}
    for fields in [{"load": [{"words": [8]}]}, reset]:
        assert api.try_call("AccessMemory", **fields, **target).code == "FAILED_PRECONDITION"
    assert api.call("AccessMemory", snapshot=True, **target).arrays[0].words == [7]


def test_clear_starts_one_new_epoch_with_a_loss_notice():
    fleet = start_fleet(2, allocator_count=1)
    api, notices = fleet.connect_api(), []
    client = capsule.Client(fleet.profile, on_notice=notices.append)
    allocation = client.create_allocation([capsule.Table(1)])
    api.call("UpdateAllocation", allocation_id=allocation.id, marks_managed=True)
    program = capsule.Program(".array counter\nwrite counter[0], 7")
    capsule.Channel(timeout=10).call(allocation, program)
    clear = {"allocation_id": allocation.id, "epoch": 1, "clear": True}
    request_id = make_request_id()

    answer = api.call("AccessMemory", request_id=request_id, **clear)

    assert answer.epoch == 2
    assert api.call("AccessMemory", request_id=request_id, **clear) == answer
    assert api.try_call("AccessMemory", **clear).code == "DATA_LOSS"
    snapshot = api.call("AccessMemory", allocation_id=allocation.id, epoch=2, snapshot=True)
    assert snapshot.arrays[0].words == [0]
    wait_until(lambda: ("lost", 2) in [(notice.kind, notice.epoch) for notice in notices])
    assert not api.call("VerifyFleet").problems
