"""A replica that has missed something does not answer, or delete, as if it had not."""

import contextlib
import time

import grpc
from harness import (
    add_filter_rules,
    check_promise,
    make_spec,
    poll_until,
    start_fleet,
    try_call,
    wait_until,
)
from harness.store import wait_for_etcd_leader

import capsule


def start_two_cells():
    """Returns the fleet, a tenant's profile, the leader, and a follower of it and of etcd."""
    fleet = start_fleet(6, 2)
    profile = fleet.create_tenant("acme")
    leader = fleet.wait_for_leader()
    followers = set(fleet.allocators) - {leader, wait_for_etcd_leader(fleet)}
    return fleet, profile, leader, min(followers)


def list_watched_ids(api):
    def read_first_list():
        with contextlib.suppress(grpc.RpcError):
            return next(api.open_watch())

    first_list = wait_until(read_first_list)
    assert first_list.complete
    return [allocation.id for allocation in first_list.allocations]


def test_watch_starts_with_the_change_that_was_just_acknowledged():
    fleet = start_fleet(1)
    api = fleet.connect_api(fleet.wait_for_leader())
    allocation_id = api.create_allocation().id
    for row_count in range(200, 260):
        change = api.call("ResizeAllocation", allocation_id=allocation_id, row_counts=[row_count])
        revision = next(api.open_watch()).allocations[0].revision
        check_promise(revision >= change.allocation.revision, f"the watch has revision {revision}")


def test_restarted_replica_knows_an_allocation_between_cells():
    fleet, profile, leader, follower = start_two_cells()
    tenant = fleet.connect_api(leader, profile)
    allocation = tenant.create_allocation()
    tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=1)
    add_filter_rules(
        f"ip saddr {fleet.get_ip('s1')} ip daddr {fleet.get_ip('s4')} ip protocol tcp drop"
    )
    tenant.start_call("MoveAllocation", allocation_id=allocation.id, switch_id=4)
    wait_until(lambda: tenant.get_allocation(allocation.id).move_destination_switch_id == 4)
    fleet.kill(follower)
    fleet.start(follower)

    watched_ids = list_watched_ids(fleet.connect_api(follower, profile))
    check_promise(watched_ids == [allocation.id], f"the complete list is {watched_ids}")
    deletion = fleet.connect_api(follower).try_call("DeleteTenant", name="acme")
    check_promise(deletion.code == "FAILED_PRECONDITION", f"DeleteTenant returned {deletion}")


def test_replica_learns_of_a_deletion_that_it_did_not_hear():
    fleet, profile, leader, follower = start_two_cells()
    tenant = fleet.connect_api(leader, profile)
    allocation = tenant.create_allocation()
    tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=1)
    # An allocator that still reached both would take over, and tell the follower.
    fleet.partition([follower], [node for node in fleet.allocators if node != follower])
    time.sleep(1)
    tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=4)
    tenant.call("DeleteAllocation", allocation_id=allocation.id)
    time.sleep(2)
    fleet.heal_partitions()

    watched_ids = list_watched_ids(fleet.connect_api(follower, profile))
    check_promise(watched_ids == [], f"the complete list is {watched_ids}")
    fleet.connect_api(follower).call("DeleteTenant", name="acme")


def add_cell():
    """Returns the fleet, a tenant's profile, and its allocation in a newly added cell."""
    fleet = start_fleet(3)
    profile = fleet.create_tenant("acme")
    fleet.switches |= {f"s{rack + 1}": {"rack": rack, "cell": 1} for rack in (3, 4, 5)}
    fleet.write_fleet_file()
    fleet.start("s4", "s5", "s6")
    fleet.run_cli("rack", "add", 4, "--fleet", fleet.fleet_path, "--no-fill")
    tenant, spec = fleet.connect_api("a1", profile), make_spec(racks={"allowed_racks": [4]})
    allocation = wait_until(lambda: tenant.try_call("CreateAllocation", spec=spec).value).allocation
    return fleet, profile, allocation


def test_replicas_that_lack_an_added_cell_still_report_losses():
    fleet, profile, _ = add_cell()
    wait_until(lambda: fleet.fetch_http("a1", "/readyz")[0] == 200)
    fleet.kill("a1")
    client = fleet.connect_client(profile)
    allocation, error = try_call(client.create_allocation, [capsule.Table(1)])
    check_promise(not error, f"a majority of the allocators answers: {error}")
    fleet.kill(f"s{allocation.info.switch_id}")
    has_notice = poll_until(lambda: allocation.notice and allocation.notice.kind == "lost", 10)
    check_promise(has_notice, f"the notice is {allocation.notice}")
    assert next(fleet.connect_api("a2", profile).open_watch()).complete


def test_replica_that_lacks_an_added_cell_omits_nothing():
    fleet, _, allocation = add_cell()
    operator = fleet.connect_api("a2")
    cells = operator.call("GetFleetStatus").cells
    check_promise([len(cell.switches) for cell in cells] == [3, 1], f"the cells are {cells}")
    assert operator.try_call("DeleteTenant", name="acme").code == "FAILED_PRECONDITION"
    assert operator.call("VerifyFleet").allocation_count == 1
    assert allocation.id in [info.id for info in operator.list_allocations()]


def test_create_and_deletion_of_its_tenant_never_both_succeed():
    fleet = start_fleet(3)
    operator = fleet.connect_api("a1")
    trials = []
    # The deletion has steps at its start and after one lease of the tenant cache.
    for delay_s in [base + 0.002 * step for base in (0, 0.275) for step in range(12)]:
        name = f"tenant{len(trials)}"
        tenant = fleet.connect_api("a2", fleet.create_tenant(name))
        tenant.list_allocations()
        deletion = operator.start_call("DeleteTenant", name=name)
        time.sleep(delay_s)
        trials.append((tenant.try_call("CreateAllocation", spec=make_spec()), deletion))
    for creation, deletion in trials:
        result = deletion.wait_for_result()
        check_promise(creation.ok != result.ok, f"the create got {creation}, the deletion {result}")
    expected_ids = sorted(creation.value.allocation.id for creation, _ in trials if creation.ok)
    assert poll_until(lambda: [a.id for a in operator.list_allocations()] == expected_ids, 30)
