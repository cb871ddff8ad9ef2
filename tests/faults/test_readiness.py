"""/readyz describes an allocator, and does not depend on the switches."""

import time

from harness import check_promise, start_fleet, wait_until


def test_allocators_are_ready_while_a_cell_waits_for_its_switches():
    fleet = start_fleet(3)
    fleet.pause("s1", "s2")
    wait_until(lambda: any(cell["wait_reason"] for cell in fleet.list_cells()))
    # The leader steps down once, and each allocator's view is refreshed.
    time.sleep(5)

    for node in fleet.allocators:
        response = fleet.fetch_http(node, "/readyz")
        check_promise(response[0] == 200, f"{node} answered {response}")
