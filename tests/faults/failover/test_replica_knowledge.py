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

import capsule


def start_two_cells():
    """Returns the fleet, a tenant's profile, the leaders of the cells, and the third replica."""
    fleet = start_fleet(6, 2)
    profile = fleet.create_tenant("acme")
    leaders = fleet.wait_for_distinct_leaders()
    return fleet, profile, leaders, next(node for node in fleet.allocators if node not in leaders)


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
    fleet, profile, leaders, follower = start_two_cells()
    tenant = fleet.connect_api(leaders[0], profile)
    allocation = tenant.create_allocation()
    tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=1)
    # The copy waits until the first leader can no longer tell the second of the commit.
    # No switch is declared down while its whole cell is silent.
    fleet.pause("s1", "s2", "s3")
    move = tenant.start_call("MoveAllocation", allocation_id=allocation.id, switch_id=4)
    wait_until(lambda: tenant.get_allocation(allocation.id).move_destination_switch_id == 4)
    addresses = f"ip saddr {fleet.get_ip(leaders[0])} ip daddr {fleet.get_ip(leaders[1])}"
    add_filter_rules(f"{addresses} tcp dport 7401 drop", f"{addresses} tcp sport 7401 drop")
    fleet.resume("s1", "s2", "s3")
    wait_until(
        lambda: not tenant.try_call("GetAllocation", timeout_s=1, allocation_id=allocation.id).ok
    )
    assert not move.is_done()
    fleet.kill(follower)
    fleet.start(follower)

    watched_ids = list_watched_ids(fleet.connect_api(follower, profile))
    check_promise(watched_ids == [allocation.id], f"the complete list is {watched_ids}")
    deletion = fleet.connect_api(follower).try_call("DeleteTenant", name="acme")
    check_promise(deletion.code == "FAILED_PRECONDITION", f"DeleteTenant returned {deletion}")


def test_replica_learns_of_a_deletion_in_a_cell_that_it_did_not_hear():
    fleet, profile, leaders, follower = start_two_cells()
    tenant = fleet.connect_api(leaders[0], profile)
    allocation = tenant.create_allocation()
    tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=1)
    fleet.partition([follower], [leaders[1]])
    time.sleep(1)
    tenant.call("MoveAllocation", allocation_id=allocation.id, switch_id=4)
    tenant.call("DeleteAllocation", allocation_id=allocation.id)
    time.sleep(2)
    fleet.heal_partitions()

    watched_ids = list_watched_ids(fleet.connect_api(follower, profile))
    check_promise(watched_ids == [], f"the complete list is {watched_ids}")
    fleet.connect_api(follower).call("DeleteTenant", name="acme")


def add_cell_on_one_allocator():
    """Returns the fleet, a tenant's profile, and its allocation in the cell that only a1 has."""
    fleet = start_fleet(3)
    profile = fleet.create_tenant("acme")
    fleet.switches |= {f"s{rack + 1}": {"rack": rack, "cell": 1} for rack in (3, 4, 5)}
    fleet.write_fleet_file()
    fleet.terminate("a1")
    fleet.start("a1", "s4", "s5", "s6")
    tenant, spec = fleet.connect_api("a1", profile), make_spec(racks={"allowed_racks": [4]})
    allocation = wait_until(lambda: tenant.try_call("CreateAllocation", spec=spec).value).allocation
    return fleet, profile, allocation


def test_replicas_that_lack_an_added_cell_still_report_losses():
    fleet, profile, _ = add_cell_on_one_allocator()
    wait_until(lambda: fleet.fetch_http("a1", "/readyz")[0] == 200)
    fleet.kill("a1")
    client = fleet.connect_client(profile)
    allocation, error = try_call(client.create_allocation, [capsule.Table(1)])
    check_promise(not error, f"a majority of the allocators answers: {error}")
    fleet.kill(f"s{allocation.info.switch_id}")
    has_notice = poll_until(lambda: allocation.notice and allocation.notice.kind == "lost", 10)
    check_promise(has_notice, f"the notice is {allocation.notice}")
    assert not next(fleet.connect_api("a2", profile).open_watch()).complete


def test_replica_that_lacks_an_added_cell_omits_nothing():
    fleet, _, allocation = add_cell_on_one_allocator()
    operator = fleet.connect_api("a2")
    for result in (
        operator.try_call("ListAllocations"),
        operator.try_call("GetAllocation", allocation_id=allocation.id),
        operator.try_call("UpdateTenant", name="acme", suspended=True),
        operator.try_call("DeleteTenant", name="acme"),
        operator.try_call("VerifyFleet"),
    ):
        check_promise("new fleet file" in result.message, f"allocator 2 answered {result}")
    for node in ("a2", "a3"):
        fleet.terminate(node)
        fleet.start(node)
        fleet.wait_until_ready()
    assert allocation.id in [info.id for info in fleet.connect_client().list_allocations()]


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
