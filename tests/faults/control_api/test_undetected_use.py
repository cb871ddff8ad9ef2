"""Uses and replies that the product cannot observe."""

import time

import pytest
from harness import (
    INCREMENT,
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    start_fleet,
    try_call,
    wait_until,
)
from harness.fleet import API_PORT
from harness.memcached import Connection, start_front_end, start_memcached

import capsule


def test_lost_allocation_does_not_expire_while_a_cut_off_client_sends_capsules():
    fleet = start_fleet()
    client, channel = fleet.connect_client(), capsule.Channel(timeout=0.1)
    allocation = client.create_allocation([capsule.Table(1)], allowed_racks=[0], ttl_s=6)
    fleet.kill("s1")
    wait_until(lambda: allocation.info.epoch == 2)
    allocation.adopt_epoch(2)
    add_filter_rules(f"tcp dport {API_PORT} drop")
    end_time = time.monotonic() + 15
    while time.monotonic() < end_time:
        try_call(channel.call, allocation, INCREMENT)
        time.sleep(0.1)
    clear_filter_rules()

    ids = [record.id for record in fleet.connect_api().list_allocations()]
    check_promise(ids == [allocation.id], "the allocation expired under a client's capsules")


@pytest.mark.parametrize("trigger", [None, "malformed_set", "restart"])
def test_plain_get_keeps_the_cas_value_of_a_stale_item_after_an_unseen_reply(trigger):
    start_memcached()
    fleet, options = start_fleet(2, allocator_count=1), ["--admission-probability", 1]
    front_end, client = start_front_end(fleet, *options), Connection(timeout_s=60)
    client.set_value("page", "old")
    assert client.call("md page I") == "HD"
    if trigger == "restart":
        front_end.kill()
        start_front_end(fleet, *options)
        client = Connection(timeout_s=60)
    client.set_value("fresh", "new")
    wait_until(
        lambda: client.get_value("fresh") and int(client.get_stats("capsule")["switch_fills"]) > 0
    )
    if trigger == "malformed_set":
        assert client.call("set page 0 0 1 noreply\r\nxyzmn") == "MN"

    assert [client.get_value("page") for _ in range(5)] == ["old"] * 5
    reply = client.call("mg page c")
    assert reply.endswith(" X W")
    check_promise(reply == "HD c2 X W", f"the meta get returned {reply}")
