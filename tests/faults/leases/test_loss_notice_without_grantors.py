"""A loss is reported although some of the switches that grant its lease are gone."""

import time

import pytest
from harness import check_promise, poll_until, start_fleet

import capsule


def test_loss_is_reported_if_another_switch_is_removed_just_after_the_crash():
    fleet = start_fleet(3, allocator_count=1)
    api = fleet.connect_api()
    notice_kinds = []
    client = fleet.connect_client(on_notice=lambda notice: notice_kinds.append(notice.kind))
    fleet.run_cli("switch", "drain", 3)
    allocation = client.create_allocation([capsule.Table(1)], allowed_racks=[1])
    assert allocation.info.switch_id == 2
    api.call("GetAllocators")

    fleet.kill("s2")
    time.sleep(0.5)
    # The removal may also wait, or be refused.
    api.start_call("ChangeSwitch", action="ACTION_REMOVE", spec={"id": 3})

    has_notice = poll_until(lambda: "lost" in notice_kinds, 8)
    check_promise(has_notice, f"the notices after 8 s are {notice_kinds}")


@pytest.mark.own_cores
def test_loss_of_a_third_of_96_switches_is_reported():
    fleet = start_fleet(96, rack_count=32, allocator_count=1)
    notice_kinds = []
    client = fleet.connect_client(on_notice=lambda notice: notice_kinds.append(notice.kind))
    allocation = client.create_allocation([capsule.Table(1)], allowed_racks=[0])
    assert allocation.info.switch_id <= 3
    switches = list(fleet.switches)

    # The first switch of each rack, and the rest of rack 0.
    fleet.kill(*switches[::3], *switches[1:3])

    has_notice = poll_until(lambda: "lost" in notice_kinds, 5)
    check_promise(has_notice, f"the notices after 5 s are {notice_kinds}")
