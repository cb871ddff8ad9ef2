"""Calls whose results a restore has lost, and of which no switch knows, are repeated."""

from harness import check_promise, make_request_id, start_fleet, wait_until
from harness.store import is_ready, restore_backup, save_backup


def restore_and_recover(fleet):
    """Returns a new connection."""
    restore_backup(fleet)
    fleet.run_cli("recover")
    wait_until(lambda: is_ready(fleet, "a1"))
    return fleet.connect_api()


def test_refusal_after_the_last_change_of_a_tenant_is_final():
    fleet = start_fleet()
    save_backup(fleet)
    deletion = {"request_id": make_request_id(), "name": "acme"}
    assert fleet.connect_api().try_call("DeleteTenant", **deletion).code == "NOT_FOUND"
    api = restore_and_recover(fleet)
    fleet.create_tenant("acme")

    check_promise(not api.try_call("DeleteTenant", **deletion).ok, "the refused call has run")


def test_resize_does_not_run_again():
    fleet = start_fleet()
    api = fleet.connect_api()
    allocation_id = api.create_allocation().id
    save_backup(fleet)
    shrink = {"request_id": make_request_id(), "allocation_id": allocation_id, "row_counts": [10]}
    api.call("ResizeAllocation", **shrink)
    api = restore_and_recover(fleet)
    wait_until(lambda: api.get_state(allocation_id) == "SERVING")
    api.call("ResizeAllocation", allocation_id=allocation_id, row_counts=[2000])

    api.try_call("ResizeAllocation", **shrink)

    row_count = api.get_allocation(allocation_id).spec.tables[0].row_count
    check_promise(row_count == 2000, "the shrink has run again")


def test_request_id_without_a_time_is_refused():
    fleet = start_fleet()
    api = fleet.connect_api()
    allocation = api.create_allocation()
    target = {"allocation_id": allocation.id}
    calls = {
        "ResizeAllocation": target | {"row_counts": [10]},
        "DeleteAllocation": target,
        "AccessMemory": target | {"epoch": 1, "clear": True},
        "CancelRequest": {},
        "CreateTenant": {"name": "acme"},
        "ChangeSwitch": {"action": "ACTION_DRAIN", "spec": {"id": allocation.switch_id}},
    }
    for request_id in ("r1", "", "00000001-00ab-4cc3-98c4-dc0c0c07398f"):
        for method, fields in calls.items():
            result = api.try_call(method, request_id=request_id, **fields)
            assert result.code == "INVALID_ARGUMENT" and "version 7 UUID" in result.message, result
    assert api.get_allocation(allocation.id).revision == allocation.revision


def test_change_that_a_halt_discards_has_an_unknown_outcome():
    fleet = start_fleet()
    fleet.create_tenant("acme")
    save_backup(fleet)
    restore_backup(fleet)
    api = fleet.connect_api()
    wait_until(lambda: api.try_call("GetTenant", name="acme").code == "FAILED_PRECONDITION")

    result = api.try_call("UpdateTenant", name="acme", suspended=True)

    check_promise(result.code == "UNAVAILABLE" and "halted" in result.message, f"it got {result}")
