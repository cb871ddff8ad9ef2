"""Calls whose results a restore has lost, and of which no switch knows, are repeated."""

import pytest
from harness import check_promise, known_bug, make_request_id, start_fleet, wait_until
from harness.store import is_ready, restore_backup, save_backup


def restore_and_recover(fleet):
    """Returns a new connection."""
    restore_backup(fleet)
    fleet.run_cli("recover")
    wait_until(lambda: is_ready(fleet, "a1"))
    return fleet.connect_api()


@pytest.mark.parametrize(
    "is_custom_id", [False, pytest.param(True, marks=known_bug("B340"))], ids=["uuid", "custom"]
)
def test_refusal_after_the_last_change_of_a_tenant_is_final(is_custom_id):
    fleet = start_fleet()
    save_backup(fleet)
    deletion = {"request_id": "delete-acme" if is_custom_id else make_request_id(), "name": "acme"}
    assert fleet.connect_api().try_call("DeleteTenant", **deletion).code == "NOT_FOUND"
    api = restore_and_recover(fleet)
    fleet.create_tenant("acme")

    check_promise(not api.try_call("DeleteTenant", **deletion).ok, "the refused call has run")


@known_bug("B345")
def test_resize_with_a_custom_id_does_not_run_again():
    fleet = start_fleet()
    api = fleet.connect_api()
    allocation_id = api.create_allocation().id
    save_backup(fleet)
    shrink = {"request_id": "shrink", "allocation_id": allocation_id, "row_counts": [10]}
    api.call("ResizeAllocation", **shrink)
    api = restore_and_recover(fleet)
    wait_until(lambda: api.get_state(allocation_id) == "SERVING")
    api.call("ResizeAllocation", allocation_id=allocation_id, row_counts=[2000])

    api.try_call("ResizeAllocation", **shrink)

    row_count = api.get_allocation(allocation_id).spec.tables[0].row_count
    check_promise(row_count == 2000, "the shrink has run again")
