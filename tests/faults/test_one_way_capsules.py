"""Capsules without replies, on a network that loses nothing."""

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
