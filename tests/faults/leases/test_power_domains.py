"""A quarter of the racks loses power, or is cut off from every node but not from clients."""

import time

import pytest
from cli_runner import NOTICE_TIMEOUT_S
from harness import INCREMENT, check_promise, poll_until, start_fleet, try_call, wait_until

import capsule

pytestmark = pytest.mark.own_cores

SERVICE_TIMEOUT_S = 4


def create_on_switches(client, switch_ids):
    allocations = [client.create_allocation([capsule.Table(1)]) for _ in switch_ids]
    for allocation, switch_id in zip(allocations, switch_ids, strict=True):
        client.move_allocation(allocation, switch_id)
    return allocations


def test_adjacent_racks_lose_power_together_with_the_leader():
    fleet = start_fleet(48, rack_count=12)
    notice_times = {}

    def record_notice(notice):
        if notice.kind == "lost":
            notice_times[notice.allocation_id] = time.monotonic()

    switch_ids = range(13, 25)
    allocations = create_on_switches(fleet.connect_client(on_notice=record_notice), switch_ids)
    leader = fleet.wait_for_leader()

    kill_time = time.monotonic()
    fleet.kill(leader, *(f"s{switch_id}" for switch_id in switch_ids))

    def are_all_serving():
        return all((a.info.epoch, a.info.state) == (2, "serving") for a in allocations)

    check_promise(poll_until(are_all_serving, 10), "some allocations have no switch")
    service_delay_s = time.monotonic() - kill_time
    wait_until(lambda: len(notice_times) == len(allocations))
    notice_delay_s = max(notice_times.values()) - kill_time
    check_promise(notice_delay_s < NOTICE_TIMEOUT_S, f"`lost` took {notice_delay_s:.2f} s")
    check_promise(service_delay_s < SERVICE_TIMEOUT_S, f"service took {service_delay_s:.2f} s")


def test_racks_that_only_clients_reach_answer_nothing_after_their_notices():
    fleet = start_fleet(16, rack_count=4)
    # Without their client, the handles learn of no loss.
    with fleet.connect_client() as client:
        allocations = create_on_switches(client, range(1, 5))
    api, channel = fleet.connect_api(), capsule.Channel(timeout=0.3)

    fleet.partition([f"s{switch_id}" for switch_id in range(1, 5)])

    for allocation in allocations:
        wait_until(lambda id=allocation.id: api.get_allocation(id).epoch == 2)
        result, _ = try_call(channel.call, allocation, INCREMENT)
        check_promise(result is None, "a lost epoch acknowledged a write")
    wait_until(lambda: all(api.get_state(a.id) == "SERVING" for a in allocations))
