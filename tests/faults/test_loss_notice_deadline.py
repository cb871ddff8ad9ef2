"""The clients of a crashed switch get `lost` within 2 s."""

import time

import pytest
from cli_runner import NOTICE_TIMEOUT_S
from harness import check_promise, known_bug, poll_until, run_in_background, start_fleet

import capsule


def check_notice_deadline(fleet, killed_nodes):
    """Creates an allocation on switch 1, which `killed_nodes` include, and waits for its loss."""
    notice_times = {}
    client = fleet.connect_client(
        fleet.create_tenant("acme"),
        on_notice=lambda notice: notice_times.setdefault(notice.kind, time.monotonic()),
    )
    allocation = client.create_allocation([capsule.Table(1)], allowed_racks=[0])
    assert allocation.info.switch_id == 1

    kill_time = time.monotonic()
    fleet.kill(*killed_nodes)

    check_promise(poll_until(lambda: "lost" in notice_times, 6), "no `lost` notice within 6 s")
    delay_s = notice_times["lost"] - kill_time
    check_promise(delay_s < NOTICE_TIMEOUT_S, f"`lost` arrived after {delay_s:.2f} s")


@known_bug("K20")
@pytest.mark.parametrize(
    ("switch_count", "killed_nodes"),
    [(1, ["s1"]), (3, ["s1", "s2"]), (6, ["s1", "s2", "s3", "s4"]), (4, ["s1", "a1", "a2"])],
    ids=["only_switch", "two_of_three", "four_of_six", "no_quorum"],
)
def test_loss_is_reported_without_an_exit_report(switch_count, killed_nodes):
    check_notice_deadline(start_fleet(switch_count), killed_nodes)


@known_bug("B84", is_deterministic=False)
def test_records_of_other_tenants_do_not_delay_the_notice():
    fleet = start_fleet()
    racks = {"allowed_racks": [0, *range(2**31, 2**31 + 1023)]}

    def create_long_records(api):
        for _ in range(250):
            api.create_allocation(1, racks=racks, metadata=bytes(1024), name="n" * 128)

    tenants = [fleet.connect_api(profile=fleet.create_tenant(f"t{index}")) for index in range(4)]
    for creator in [run_in_background(create_long_records, api) for api in tenants * 10]:
        creator.result()

    check_notice_deadline(fleet, ["s1"])
