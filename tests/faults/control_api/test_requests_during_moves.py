"""Moves and drains change no result, deadline or expiry of the allocations that they concern."""

import re
import threading
import time

from harness import (
    add_filter_rules,
    check_promise,
    make_request_id,
    make_spec,
    poll_until,
    run_in_background,
    start_fleet,
    wait_until,
)


def start_two_cells(switch_count):
    """Also returns the control APIs of a tenant and of the operator."""
    fleet = start_fleet(switch_count, cell_count=2)
    return fleet, fleet.connect_api(profile=fleet.create_tenant("acme")), fleet.connect_api()


def start_drain(api, switch_id):
    api.call("ChangeSwitch", action="ACTION_DRAIN", spec={"id": switch_id})


def test_loss_of_a_source_is_declared_while_the_destination_gets_no_commands():
    fleet = start_fleet(8)
    api = fleet.connect_api()
    allocation_id = api.create_allocation().id
    api.call("MoveAllocation", allocation_id=allocation_id, switch_id=1)
    add_filter_rules(f"ip daddr {fleet.get_ip('s2')} ip protocol tcp drop")
    move = api.start_call("MoveAllocation", allocation_id=allocation_id, switch_id=2)
    wait_until(lambda: api.get_state(allocation_id) == "MOVING")

    fleet.kill("s1")

    is_lost = poll_until(lambda: api.get_allocation(allocation_id).epoch == 2, 3)
    check_promise(is_lost, "the loss was not declared")
    assert move.wait_for_result().code == "ABORTED"


def test_blocked_drain_does_not_restart_the_ttl():
    _, tenant, operator = start_two_cells(4)
    allocation = tenant.create_allocation(rack=0, ttl_s=9)
    start_drain(operator, allocation.switch_id)
    check_promise(poll_until(lambda: not tenant.list_allocations(), 15), "it did not expire")


def test_quota_counts_an_allocation_between_two_cells_once():
    fleet, tenant, operator = start_two_cells(2)
    allocation_id = tenant.create_allocation(51200, 10).id
    tenant.call("MoveAllocation", allocation_id=allocation_id, switch_id=2)
    operator.call("UpdateTenant", name="acme", limits={"quota_words": 1_000_000})
    fleet.partition(["s1"], ["s2"])
    start_drain(operator, 2)
    wait_until(lambda: tenant.get_allocation(allocation_id).move_destination_switch_id == 1)

    create = tenant.start_call("CreateAllocation", spec=make_spec())
    excessive_create = tenant.start_call("CreateAllocation", spec=make_spec(51200, 10))
    time.sleep(0.3)
    fleet.heal_partitions()

    result = create.wait_for_result()
    check_promise(result.ok, f"a create within the quota got {result}")
    assert excessive_create.wait_for_result().code == "RESOURCE_EXHAUSTED"


def test_quota_counts_an_allocation_that_leaves_the_home_cell_once():
    fleet, tenant, operator = start_two_cells(2)
    allocation_id = tenant.create_allocation(51200, 10).id
    operator.call("UpdateTenant", name="acme", limits={"quota_words": 1_000_000})
    fleet.partition(["s1"], ["s2"])
    start_drain(operator, 1)
    wait_until(lambda: tenant.get_allocation(allocation_id).move_destination_switch_id == 2)
    operator.call("ChangeSwitch", action="ACTION_ADD", spec={"id": 1}, skip_fill=True)

    result = tenant.try_call("CreateAllocation", spec=make_spec())

    check_promise(result.ok, f"a create within the quota got {result}")
    assert "quota" in tenant.try_call("CreateAllocation", spec=make_spec(51200, 10)).message
    fleet.heal_partitions()
    wait_until(lambda: tenant.get_state(allocation_id) == "SERVING")
    assert "quota" in tenant.try_call("CreateAllocation", spec=make_spec(51200, 10)).message


def test_quota_counts_an_allocation_between_two_other_cells_once():
    fleet = start_fleet(3, cell_count=3)
    tenant, operator = fleet.connect_api(profile=fleet.create_tenant("acme")), fleet.connect_api()
    allocation_id = tenant.create_allocation(51200, 10, racks={"allowed_racks": [1, 2]}).id
    operator.call("UpdateTenant", name="acme", limits={"quota_words": 1_000_000})
    fleet.partition(["s2"], ["s3"])
    start_drain(operator, 2)
    wait_until(lambda: tenant.get_allocation(allocation_id).move_destination_switch_id == 3)

    create = tenant.start_call("CreateAllocation", spec=make_spec())
    poll_until(create.is_done, 3)
    fleet.heal_partitions()

    result = create.wait_for_result()
    check_promise(result.code != "RESOURCE_EXHAUSTED", f"a create within the quota got {result}")
    assert result.ok


def test_quota_counts_the_padding_of_an_allocation_between_two_other_cells_once():
    fleet = start_fleet(3, cell_count=3)
    tenant, operator = fleet.connect_api(profile=fleet.create_tenant("acme")), fleet.connect_api()
    # Their padding exceeds the 65,536 words that a quota ignores in each cell.
    for rack in [1, 2] * 30:
        tenant.create_allocation(1, 20, rack=rack)
    allocation_id = tenant.create_allocation(51201, 10, racks={"allowed_racks": [1, 2]}).id
    tenant.call("MoveAllocation", allocation_id=allocation_id, switch_id=2)
    operator.call("UpdateTenant", name="acme", limits={"quota_words": 1})
    refusal = tenant.try_call("CreateAllocation", spec=make_spec(128))
    quota_words = int(re.search(r"uses (\d+)", refusal.message)[1]) + 128
    operator.call("UpdateTenant", name="acme", limits={"quota_words": quota_words})
    tenant.call("DeleteAllocation", allocation_id=tenant.create_allocation(128).id)
    fleet.partition(["s2"], ["s3"])
    operator.call("ChangeSwitch", action="ACTION_DRAIN", spec={"id": 2})
    wait_until(lambda: tenant.get_allocation(allocation_id).move_destination_switch_id == 3)

    create = tenant.start_call("CreateAllocation", spec=make_spec(128))
    excessive_create = tenant.start_call("CreateAllocation", spec=make_spec(129))
    poll_until(create.is_done, 3)
    fleet.heal_partitions()

    result = create.wait_for_result()
    check_promise(result.code != "RESOURCE_EXHAUSTED", f"a create within the quota got {result}")
    assert result.ok
    assert excessive_create.wait_for_result().code == "RESOURCE_EXHAUSTED"


def check_refused_growth_does_not_move(row_count):
    _, tenant, operator = start_two_cells(2)
    tenant.create_allocation(800)
    fields = {"allocation_id": tenant.create_allocation(100).id}
    tenant.call("MoveAllocation", switch_id=2, **fields)
    operator.call("UpdateTenant", name="acme", limits={"quota_words": 1000})
    result = tenant.try_call("ResizeAllocation", row_counts=[row_count], **fields)
    assert result.code == "RESOURCE_EXHAUSTED"
    check_promise(tenant.call("GetAllocation", **fields).switch_id == 2, "the allocation moved")


def test_growth_beyond_the_quota_does_not_move_its_allocation():
    check_refused_growth_does_not_move(50_000)


def test_growth_that_only_the_home_cell_can_refuse_does_not_move_its_allocation():
    check_refused_growth_does_not_move(500)


def test_drain_moves_allocations_that_are_always_busy():
    api = start_fleet().connect_api()
    allocation_ids = [api.create_allocation().id for _ in range(5)]
    for allocation_id in allocation_ids:
        api.call("MoveAllocation", allocation_id=allocation_id, switch_id=1)
    stop_event = threading.Event()

    def run_updates(allocation_id):
        endpoints = {"addresses": ["127.0.0.1:9000"]}
        calls = []
        while not stop_event.is_set():
            calls.append(
                api.start_call("UpdateAllocation", allocation_id=allocation_id, endpoints=endpoints)
            )
            if len(calls) == 100:
                assert calls.pop(0).wait_for_result().ok

    updaters = [run_in_background(run_updates, allocation_id) for allocation_id in allocation_ids]
    time.sleep(0.5)
    start_drain(api, 1)
    is_drained = poll_until(lambda: all(a.switch_id != 1 for a in api.list_allocations()), 10)
    stop_event.set()
    for updater in updaters:
        updater.result()
    check_promise(is_drained, "the drain did not finish beside three empty switches")


def test_repeated_move_gets_its_first_result_after_a_quota_change():
    _, tenant, operator = start_two_cells(2)
    for quota_words, code in [(100_000, "OK"), (0, "OK")]:
        move = {"request_id": make_request_id(), "allocation_id": tenant.create_allocation().id}
        assert tenant.try_call("MoveAllocation", switch_id=2, **move).code == code
        operator.call("UpdateTenant", name="acme", limits={"quota_words": quota_words})
        repeat = tenant.try_call("MoveAllocation", switch_id=2, **move)
        check_promise(repeat.code == code, f"{code} is repeated as {repeat}")


def test_queued_growth_follows_an_allocation_with_many_later_results():
    _, tenant, operator = start_two_cells(2)
    fillers = [operator.create_allocation(40_000, 20) for _ in range(2)]
    fields = {"allocation_id": tenant.create_allocation(128, 20).id}
    growth = {"request_id": make_request_id(), "row_counts": [40_000], "queue_timeout_ms": 25_000}
    call = tenant.start_call("ResizeAllocation", **growth, **fields)
    wait_until(lambda: operator.count_queued_requests() == 1)

    def move_after_updates(switch_id):
        for _ in range(300):
            tenant.call("UpdateAllocation", metadata=b"pool", **fields)
        operator.call("MoveAllocation", switch_id=switch_id, **fields)

    move_after_updates(2)
    for filler in fillers:
        operator.call("DeleteAllocation", allocation_id=filler.id)
    result = call.wait_for_result()
    check_promise(result.ok, f"the growth got {result}")

    # Its result stays behind, and a late copy must not run again.
    tenant.call("ResizeAllocation", row_counts=[128], **fields)
    move_after_updates(1)
    assert tenant.try_call("ResizeAllocation", **growth, **fields).code in ("OK", "UNKNOWN")
    assert tenant.get_allocation(fields["allocation_id"]).spec.tables[0].row_count == 128


def test_queued_growth_follows_an_allocation_that_moves_between_a_failover_and_the_retry():
    fleet = start_fleet(2, cell_count=2)
    leader = fleet.wait_for_leader()
    api = fleet.connect_api(min(set(fleet.allocators) - {leader}))
    fillers = [api.create_allocation(40_000, 20, rack=rack) for rack in range(2)]
    fields = {"allocation_id": api.create_allocation(128, 20).id}
    api.call("MoveAllocation", switch_id=1, **fields)
    growth = {"request_id": make_request_id(), "row_counts": [40_000], "queue_timeout_ms": 60_000}
    call = fleet.connect_api(leader).start_call("ResizeAllocation", **growth, **fields)
    wait_until(lambda: api.count_queued_requests() == 1)
    for _ in range(300):
        api.call("UpdateAllocation", metadata=b"pool", **fields)

    fleet.kill(leader)
    assert call.wait_for_result().code == "UNAVAILABLE"
    wait_until(lambda: api.try_call("MoveAllocation", switch_id=2, **fields).ok)
    api.call("DeleteAllocation", allocation_id=fillers[1].id)

    result = api.try_call("ResizeAllocation", **growth, **fields)
    check_promise(result.code != "UNKNOWN", f"the growth has never run, but got {result}")
    assert result.ok
