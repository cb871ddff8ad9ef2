"""The clients of a crashed switch get `lost` within 2 s."""

import time
from functools import partial

import pytest
from cli_runner import NOTICE_TIMEOUT_S
from harness import (
    check_promise,
    known_bug,
    make_spec,
    poll_until,
    run_in_background,
    start_fleet,
    wait_until,
)

import capsule

pytestmark = pytest.mark.own_cores


def check_notice_deadline(fleet, killed_nodes, profile=None, kill_nodes=None):
    """Creates an allocation on switch 1, which `killed_nodes` include, and waits for its loss."""
    notice_times = {}
    client = fleet.connect_client(
        profile or fleet.create_tenant("acme"),
        on_notice=lambda notice: notice_times.setdefault(notice.kind, time.monotonic()),
    )
    allocation = client.create_allocation([capsule.Table(1)], allowed_racks=[0])
    assert allocation.info.switch_id == 1

    kill_time = time.monotonic()
    (kill_nodes or fleet.kill)(*killed_nodes)

    check_promise(poll_until(lambda: "lost" in notice_times, 6), "no `lost` notice within 6 s")
    delay_s = notice_times["lost"] - kill_time
    check_promise(delay_s < NOTICE_TIMEOUT_S, f"`lost` arrived after {delay_s:.2f} s")


def kill_without_monitors(fleet, *nodes):
    """Sends SIGKILL to each node, but not to the child process of a switch."""
    for node in set(nodes) & set(fleet.switches):
        fleet.processes[node].kill()
        fleet.processes[node].wait()
    fleet.kill(*nodes)


@pytest.mark.parametrize(
    ("switch_count", "killed_nodes"),
    [
        (1, ["s1"]),
        (3, ["s1", "s2"]),
        (6, ["s1", "s2", "s3", "s4"]),
        pytest.param(4, ["s1", "a1", "a2"], marks=known_bug("K20")),
    ],
    ids=["only_switch", "two_of_three", "four_of_six", "no_quorum"],
)
def test_loss_is_reported_without_an_exit_report(switch_count, killed_nodes):
    fleet = start_fleet(switch_count)
    check_notice_deadline(fleet, killed_nodes, kill_nodes=partial(kill_without_monitors, fleet))


def test_loss_is_reported_after_sigterm():
    fleet = start_fleet(1)
    check_notice_deadline(fleet, ["s1"], kill_nodes=fleet.terminate)


def test_loss_of_most_switches_is_reported_across_a_failover():
    fleet = start_fleet(3)
    nodes = ["s1", "s2", fleet.wait_for_leader()]
    check_notice_deadline(fleet, nodes, kill_nodes=partial(kill_without_monitors, fleet))


@known_bug("K20")
@pytest.mark.parametrize(("switch_count", "killed_count"), [(1, 1), (3, 2), (6, 4)])
def test_loss_is_reported_although_most_switches_die_with_their_monitors(
    switch_count, killed_count
):
    killed_nodes = [f"s{index + 1}" for index in range(killed_count)]
    check_notice_deadline(start_fleet(switch_count), killed_nodes)


def fill_switch_with_long_records(fleet):
    """Fills the cell's limit of specs on switch 1, and returns the profile of one tenant."""
    racks = {"allowed_racks": [0, *range(2**31, 2**31 + 1023)]}

    def create_long_records(api):
        spec = make_spec(1, racks=racks, metadata=bytes(1024), name="n" * 128)
        while (result := api.try_call("CreateAllocation", spec=spec)).ok:
            pass
        assert "specs of all tenants" in result.message, result

    profiles = [fleet.create_tenant(f"t{index}") for index in range(4)]
    tenants = [fleet.connect_api(profile=profile) for profile in profiles]
    spare_allocation = tenants[0].create_allocation(1, racks=racks)
    for creator in [run_in_background(create_long_records, api) for api in tenants * 10]:
        creator.result()
    # Leaves room for the allocation whose notice is timed.
    tenants[0].call("DeleteAllocation", allocation_id=spare_allocation.id)
    return profiles[0]


@pytest.mark.long
def test_records_of_other_tenants_do_not_delay_the_notice():
    fleet = start_fleet()
    fill_switch_with_long_records(fleet)
    check_notice_deadline(fleet, ["s1"])


@pytest.mark.long
def test_records_of_the_same_tenant_do_not_delay_the_notice():
    fleet = start_fleet()
    check_notice_deadline(fleet, ["s1"], fill_switch_with_long_records(fleet))


def test_partition_of_the_watched_replica_does_not_delay_the_notice():
    fleet = start_fleet()
    follower = min(set(fleet.allocators) - {fleet.wait_for_leader()})
    client = fleet.connect_client(fleet.restrict_profile([follower]))
    allocation = client.open_allocation(fleet.connect_api().create_allocation(rack=0).id)
    time.sleep(0.5)

    kill_time = time.monotonic()
    fleet.kill("s1")
    time.sleep(0.95)
    fleet.partition([follower])

    wait_until(lambda: allocation.info.epoch == 2)
    delay_s = time.monotonic() - kill_time
    check_promise(delay_s < NOTICE_TIMEOUT_S, f"`lost` arrived after {delay_s:.2f} s")
