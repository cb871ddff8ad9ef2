"""Usage and refusals of an allocation that has left its creating cell."""

from concurrent.futures import ThreadPoolExecutor

from harness import (
    add_filter_rules,
    check_promise,
    make_request_id,
    start_fleet,
    wait_until,
)


def test_creating_cell_refuses_a_change_while_it_still_forwards():
    fleet = start_fleet(6, 2)
    api = fleet.connect_api(profile=fleet.create_tenant("acme"))
    leaders = fleet.wait_for_distinct_leaders()
    allocation = api.create_allocation()
    api.call("MoveAllocation", allocation_id=allocation.id, switch_id=7 - allocation.switch_id)
    api = fleet.connect_api(next(node for node in fleet.allocators if node not in leaders))
    block_cell_messages(fleet, *leaders)
    api.call("DeleteAllocation", allocation_id=allocation.id)

    request_id = make_request_id()
    for _ in range(2):
        result = api.try_call(
            "DeleteAllocation", allocation_id=allocation.id, request_id=request_id
        )
        check_promise(result.code == "NOT_FOUND", f"the delete got {result}")
        assert api.try_call("CancelRequest", request_id=request_id).code == "FAILED_PRECONDITION"


def block_cell_messages(fleet, source, destination):
    addresses = f"ip saddr {fleet.get_ip(source)} ip daddr {fleet.get_ip(destination)}"
    add_filter_rules(f"{addresses} tcp dport 7401 drop", f"{addresses} tcp sport 7401 drop")


def test_usage_has_the_words_and_the_gap_of_an_allocation_between_cells():
    fleet = start_fleet(6, 2)
    api = fleet.connect_api(profile=fleet.create_tenant("acme"))
    target = {"allocation_id": api.create_allocation(12800).id}
    api.call("MoveAllocation", **target, switch_id=1)
    first = fleet.connect_api().call("GetTenant", name="acme").usage
    # The copy waits until the source cell lacks the quorum that it needs to announce its commit.
    fleet.partition(["s1"], ["s4"])
    move = api.start_call("MoveAllocation", timeout_s=100, **target, switch_id=4)
    wait_until(lambda: api.call("GetAllocation", **target).move_destination_switch_id == 4)
    fleet.pause("s2", "s3")
    fleet.heal_partitions()

    def is_committed():
        result = api.try_call("GetAllocation", **target)
        return result.ok and result.value.switch_id == 4

    wait_until(is_committed)
    usage = fleet.connect_api().call("GetTenant", name="acme").usage
    check_promise(usage.word_count == 12800, f"the usage has {usage.word_count} words")
    check_promise(usage.gap_count > first.gap_count, "no cell bills it, and there is no gap")
    assert not move.is_done()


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
