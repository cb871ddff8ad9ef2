"""A channel whose `max_pending` is below the capacity of one switch's window."""

from harness import check_promise, get_program_path, start_fleet, start_process

from capsule import Table


def test_burst_for_a_silent_switch_leaves_room_in_a_small_channel():
    fleet = start_fleet()
    client = fleet.connect_client()
    ids = [client.create_allocation([Table(1)], allowed_racks=[rack]).id for rack in (0, 1)]
    fleet.pause("s1")
    process = start_process(get_program_path("small_channel"), fleet.profile, *ids)
    output = process.communicate(timeout=60)[0]
    assert process.returncode == 0
    check_promise(output == "accepted\n", "the capsule for the healthy switch was refused")
