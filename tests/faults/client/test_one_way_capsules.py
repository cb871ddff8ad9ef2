"""Capsules without replies, on a network that loses nothing."""

import time

import pytest
from harness import INCREMENT, check_promise, poll_until, start_fleet

import capsule

COUNT = capsule.Program(".array counts\nfetch_add _, counts[1], 1\ndrop")


def test_switch_executes_the_backlog_of_a_ring_that_has_overflowed():
    fleet = start_fleet()
    client, channel = fleet.connect_client(), capsule.Channel(max_batch=1, timeout=10)
    allocation = client.create_allocation([capsule.Table(2)])
    for _ in range(200):
        channel.submit(allocation, INCREMENT)
        assert channel.poll(10)[0].ok
    # Without allocators, a pause of any length keeps the epoch.
    fleet.kill(*fleet.allocators)
    switch = f"s{allocation.info.switch_id}"
    filler = capsule.Program("drop")

    fleet.pause(switch)
    # The ring holds these, and the fillers overflow.
    for _ in range(1000):
        channel.submit(allocation, COUNT, expect_reply=False)
    for _ in range(3000):
        channel.submit(allocation, filler, expect_reply=False)
    fleet.resume(switch)

    read = capsule.Program(".array counts\n.result total\nread total, counts[1]")
    is_complete = poll_until(lambda: channel.call(allocation, read).results[0] == 1000, 10)
    check_promise(is_complete, f"{channel.call(allocation, read).results[0]} were executed")


@pytest.mark.long
def test_channel_that_is_polled_once_a_minute_uses_no_expired_sender_id():
    fleet = start_fleet()
    client, channel = fleet.connect_client(), capsule.Channel()
    allocation = client.create_allocation([capsule.Table(2)])
    channel.submit(allocation, COUNT, expect_reply=False)
    replies = channel.poll(0)
    time.sleep(62)
    # New senders make the switch forget idle ones.
    for _ in range(8):
        capsule.Channel(timeout=10).call(allocation, INCREMENT)

    channel.submit(allocation, COUNT, expect_reply=False)
    while channel.pending_count:
        replies += channel.poll(0)

    sent_count = sum(reply.outcome == "sent" for reply in replies)
    is_executed = poll_until(
        lambda: client.take_snapshot(allocation).arrays[0][1] == sent_count, 10
    )
    check_promise(sent_count > 0 and is_executed, f"not all {sent_count} sent capsules executed")
