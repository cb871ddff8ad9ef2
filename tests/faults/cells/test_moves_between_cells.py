"""The usage of allocations that move between cells."""

from concurrent.futures import ThreadPoolExecutor

from harness import (
    check_promise,
    start_fleet,
)


def test_usage_counts_allocations_once_while_they_change_cells():
    fleet = start_fleet(6, 2)
    profile = fleet.create_tenant("acme")
    apis = [fleet.connect_api(node, profile) for node in fleet.allocators]
    allocation_ids = [api.create_allocation(1280).id for api in apis]

    def move_repeatedly(api, allocation_id):
        for switch_id in [4, 1] * 30:
            api.try_call("MoveAllocation", allocation_id=allocation_id, switch_id=switch_id)

    operator = fleet.connect_api()
    word_hours = 0
    with ThreadPoolExecutor() as executor:
        tasks = [
            executor.submit(move_repeatedly, *pair)
            for pair in zip(apis, allocation_ids, strict=True)
        ]
        while not all(task.done() for task in tasks):
            usage = operator.call("GetTenant", name="acme").usage
            check_promise(usage.word_count == 3840, f"the usage has {usage.word_count} words")
            check_promise(usage.word_hours >= word_hours, "the word-hours decreased")
            word_hours = usage.word_hours
        for task in tasks:
            task.result()
    assert all(allocation.version > 30 for allocation in apis[0].list_allocations())
