"""Calls that wait for a switch, or that were cancelled, cost other calls nothing."""

import time

import pytest
from harness import add_filter_rules, check_promise, make_spec, run_shell, start_fleet, wait_until

# Above 256 KiB.
LARGE_ROW_COUNT = 35_000
MAX_WAIT_S = 1


def start_snapshot(api, allocation, epoch=1):
    return api.start_call("AccessMemory", allocation_id=allocation.id, epoch=epoch, snapshot=True)


def check_snapshot_is_prompt(api, allocation):
    start_time = time.monotonic()
    result = start_snapshot(api, allocation).wait_for_result()
    duration = time.monotonic() - start_time
    check_promise(result.ok and duration < MAX_WAIT_S, f"it got {result} after {duration:.1f} s")


def test_reads_of_lost_allocations_delay_no_other_snapshot():
    fleet = start_fleet(4, rack_count=4, allocator_count=1)
    api = fleet.connect_api(profile=fleet.create_tenant("acme"))
    healthy = api.create_allocation(rack=1)
    confined = [api.create_allocation(rack=0) for _ in range(6)]
    fleet.kill(f"s{confined[0].switch_id}")
    wait_until(lambda: all(api.get_state(allocation.id) == "LOST" for allocation in confined))

    calls = [start_snapshot(api, allocation, epoch=2) for allocation in confined * 3]
    time.sleep(0.5)

    check_snapshot_is_prompt(api, healthy)
    assert not any(call.is_done() for call in calls)
    fleet.start(f"s{confined[0].switch_id}")
    assert all(call.wait_for_result().ok for call in calls)


@pytest.mark.own_cores
def test_switch_that_answers_no_command_delays_no_large_snapshot_of_another():
    fleet = start_fleet(4, rack_count=4, allocator_count=1)
    apis = [fleet.connect_api(profile=fleet.create_tenant(f"t{index}")) for index in range(16)]
    healthy = apis[0].create_allocation(LARGE_ROW_COUNT, rack=1)
    stalled = [api.create_allocation(LARGE_ROW_COUNT, rack=0) for api in apis]
    switch_ip = fleet.get_ip(f"s{stalled[0].switch_id}")
    add_filter_rules(f"ip daddr {switch_ip} meta l4proto tcp drop")

    calls = [start_snapshot(*pair) for pair in zip(apis, stalled, strict=True) for _ in range(4)]
    time.sleep(0.3)

    for _ in range(3):
        check_snapshot_is_prompt(apis[0], healthy)
    assert not any(call.is_done() for call in calls)


def test_client_keeps_its_connection_after_it_cancels_all_its_calls():
    fleet = start_fleet(2, allocator_count=1)
    api = fleet.connect_api(profile=fleet.create_tenant("acme"))
    allocation = api.create_allocation()

    def list_client_addresses():
        lines = run_shell("ss -tnH state established dport = :7400").splitlines()
        return {line.split()[2] for line in lines}

    addresses = list_client_addresses()
    # A running allocator would refuse some of the calls before they are cancelled.
    fleet.pause("a1")
    calls = [api.start_call("CreateAllocation", spec=make_spec(1)) for _ in range(2000)]
    time.sleep(0.3)
    assert all(call.future.cancel() for call in calls)
    fleet.resume("a1")

    wait_until(lambda: api.try_call("GetAllocation", allocation_id=allocation.id).ok)
    check_promise(list_client_addresses() <= addresses, "the client needed a new connection")
