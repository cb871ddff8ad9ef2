"""A cell that waits for its switches after a cold start does not block the other cells."""

from harness import check_promise, known_bug, start_fleet, wait_until


@known_bug("B146")
def test_tenant_of_a_healthy_cell_lists_its_allocations():
    fleet = start_fleet(6, cell_count=2)
    api = fleet.connect_api(profile=fleet.create_tenant("acme"))
    allocation = api.create_allocation()
    own_cell = fleet.switches[f"s{allocation.switch_id}"]["cell"]
    others = [node for node, switch in fleet.switches.items() if switch["cell"] != own_cell]
    fleet.kill(*fleet.allocators, *others)
    fleet.start(*fleet.allocators)
    wait_until(lambda: api.try_call("GetAllocation", allocation_id=allocation.id, timeout_s=2).ok)

    result = api.try_call("ListAllocations", timeout_s=5)

    check_promise(result.ok, f"the list got {result}")
    assert [entry.id for entry in result.value.allocations] == [allocation.id]
