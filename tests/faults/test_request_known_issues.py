"""Expected failures for the README's known issues of quotas, queued requests and placement."""

from harness import (
    check_promise,
    known_bug,
    poll_until,
    start_fleet,
    wait_until,
)


def connect_tenant_and_operator(fleet):
    """The tenant's home is cell 0."""
    return fleet.connect_api(profile=fleet.create_tenant("acme")), fleet.connect_api()


def set_quota(operator, quota_words):
    operator.call("UpdateTenant", name="acme", limits={"quota_words": quota_words})


@known_bug("B237")
def test_growth_without_memory_in_the_home_cell_does_not_move_its_allocation():
    tenant, operator = connect_tenant_and_operator(start_fleet(2, cell_count=2))
    for rack in range(2):
        operator.create_allocation(60_000, 20, rack=rack)
    fields = {"allocation_id": tenant.create_allocation(128, 20).id}
    tenant.call("MoveAllocation", switch_id=2, **fields)
    set_quota(operator, 1_000_000)

    result = tenant.try_call("ResizeAllocation", row_counts=[10_000], **fields)

    assert result.code == "RESOURCE_EXHAUSTED"
    check_promise(tenant.call("GetAllocation", **fields).switch_id == 2, "the allocation moved")


@known_bug("B239")
def test_allocations_of_two_crashed_switches_return_on_two_empty_switches():
    fleet = start_fleet(4)
    api = fleet.connect_api()
    for row_count, switch_id in [(27000, 1)] * 2 + [(20000, 2)] * 3:
        allocation = api.create_allocation(row_count, 20)
        api.call("MoveAllocation", allocation_id=allocation.id, switch_id=switch_id)

    fleet.kill("s1", "s2")
    for switch_id in (1, 2):
        options = ["--fleet", fleet.fleet_path, "--id", switch_id, "--report-exit"]
        assert fleet.run_program("capsule-switch", *options).returncode == 0

    def count_placed_allocations():
        return sum(entry.epoch > 1 and entry.switch_id != 0 for entry in api.list_allocations())

    wait_until(lambda: count_placed_allocations() >= 4)
    check_promise(poll_until(lambda: count_placed_allocations() == 5, 10), "one stays lost")
