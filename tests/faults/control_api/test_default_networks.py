"""`default_allowed_networks` applies to every tenant that has no networks of its own."""

from harness import INCREMENT, check_promise, known_bug, poll_until, start_fleet, try_call

import capsule


# A refusal is a timeout, which a stalled switch would also cause.
@known_bug("B833", is_deterministic=False)
def test_narrowed_default_networks_restrict_an_existing_tenant():
    fleet = start_fleet(1, allocator_count=1)
    profile = fleet.create_tenant("acme")

    fleet.settings = 'default_allowed_networks = ["10.1.0.0/16"]'
    fleet.write_fleet_file()
    fleet.terminate("a1")
    fleet.start("a1")
    fleet.wait_until_ready()

    client, channel = fleet.connect_client(profile, timeout=60), capsule.Channel(timeout=5)
    allocation = client.create_allocation([capsule.Table(1)], queue_timeout=30)

    error = poll_until(lambda: try_call(channel.call, allocation, INCREMENT)[1], 3)
    check_promise(error, "a capsule from outside 10.1.0.0/16 is not refused")
