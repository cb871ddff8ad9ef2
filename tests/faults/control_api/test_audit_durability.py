"""No change is acknowledged before its audit record is on disk."""

import json

import pytest
from harness import make_request_id, make_spec, start_fleet, wait_until
from harness.processes import get_program_path

import capsule


@pytest.fixture
def fleet(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_program_path("audit_disk")))
        return start_fleet()


def inject_disk_fault(fleet, fault, nodes):
    """Returns the files whose removal ends the fault."""
    paths = [fleet.directory / node / f"audit.jsonl.{fault}" for node in nodes]
    for path in paths:
        path.touch()
    return paths


def list_audited_ids(fleet, node):
    lines = (fleet.directory / node / "audit.jsonl").read_text().split("\n")[:-1]
    return {int(json.loads(line).get("created_allocation_id", 0)) for line in lines}


def test_acknowledged_changes_have_records_after_a_crash():
    fleet = start_fleet()
    api = fleet.connect_api()
    for _ in range(30):
        assert api.create_allocation().id in list_audited_ids(fleet, "a1")
    calls = [api.start_call("CreateAllocation", spec=make_spec()) for _ in range(50)]
    ids = {call.wait_for_result().get_value().allocation.id for call in calls}
    fleet.kill("a1")
    assert ids <= list_audited_ids(fleet, "a1")


@pytest.mark.parametrize("fault", ["full", "stalled", "unsynced"])
def test_failed_disks_stop_changes_but_no_read_or_loss_notice(fleet, fault):
    api, client = fleet.connect_api(), fleet.connect_client()
    allocation = client.create_allocation([capsule.Table(16)])
    fault_paths = inject_disk_fault(fleet, fault, fleet.allocators)
    request = {"request_id": make_request_id(), "spec": make_spec()}
    for fields in request, {"spec": make_spec()}:
        result = api.try_call("CreateAllocation", **fields)
        assert result.code == "UNAVAILABLE" and "audit log" in result.message, result
    assert len(api.list_allocations()) == 2, "only the change that met the fault may be applied"
    client.take_snapshot(allocation)
    fleet.kill(f"s{allocation.info.switch_id}")
    wait_until(lambda: allocation.notice and allocation.notice.kind == "lost")

    for path in fault_paths:
        path.unlink()
    response = wait_until(lambda: api.try_call("CreateAllocation", **request).value)
    assert response.allocation.id in list_audited_ids(fleet, "a1")
    assert len(api.list_allocations()) == 2


def test_client_uses_the_replica_whose_disk_works(fleet):
    inject_disk_fault(fleet, "full", ["a1"])
    inject_disk_fault(fleet, "stalled", ["a2"])
    client = fleet.connect_client(timeout=30)
    for _ in range(5):
        assert client.create_allocation([capsule.Table(16)]).id in list_audited_ids(fleet, "a3")
