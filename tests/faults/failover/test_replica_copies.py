"""What a replica keeps of the allocations and tenants is never shown once it is outdated."""

import time

import grpc
import pytest
from harness import check_promise, start_fleet, wait_until
from harness.store import copy_disk, list_halt_reasons, roll_back_members


def read_watched_metadata(api):
    """Returns the metadata by allocation ID from the first complete list of a new watch."""

    def read_first_list():
        stream = api.open_watch(timeout_s=5)
        try:
            first_list = next(stream)
        except grpc.RpcError:
            return None
        stream.cancel()
        return [first_list] if first_list.complete else None

    return {entry.id: entry.spec.metadata for entry in wait_until(read_first_list)[0].allocations}


@pytest.mark.parametrize("is_deletion", [False, True])
def test_watch_has_a_change_that_its_replica_missed_before_a_failover(is_deletion):
    fleet = start_fleet(3)
    leader = fleet.wait_for_leader()
    follower = [node for node in fleet.allocators if node != leader][-1]
    api, follower_api = fleet.connect_api(leader), fleet.connect_api(follower)
    allocation_id = api.create_allocation(metadata=b"old").id
    assert read_watched_metadata(follower_api) == {allocation_id: b"old"}
    # The usage totals are written 5 s after a change, and would be a second missed transaction.
    time.sleep(6.5)

    fleet.partition([leader], [follower])
    if is_deletion:
        api.call("DeleteAllocation", allocation_id=allocation_id)
    else:
        api.call("UpdateAllocation", allocation_id=allocation_id, metadata=b"new")
    # Longer than the next leader remembers changes.
    time.sleep(0.9)
    fleet.kill(leader)
    fleet.heal_partitions()

    watched = read_watched_metadata(follower_api)
    expected = {} if is_deletion else {allocation_id: b"new"}
    check_promise(watched == expected, f"the watch has {watched}")


def test_watch_lacks_an_allocation_that_a_recovery_has_removed():
    fleet = start_fleet(3)
    api = fleet.connect_api()
    earlier_id = api.create_allocation().id
    for node in fleet.allocators:
        copy_disk(fleet, node, f"{node}.old")
    fleet.wait_until_steady()
    later_id = api.create_allocation().id
    for _ in range(50):
        api.call("UpdateAllocation", allocation_id=later_id, metadata=b"x")

    roll_back_members(fleet)
    wait_until(lambda: any(list_halt_reasons(fleet)), 60)
    fleet.run_cli("recover")
    wait_until(lambda: api.try_call("ListAllocations").ok)

    for node in fleet.allocators:
        watched = read_watched_metadata(fleet.connect_api(node))
        check_promise(list(watched) == [earlier_id], f"the watch on {node} has {watched}")


def test_reads_of_a_tenant_never_go_back_during_an_update():
    fleet = start_fleet(3)
    apis = [fleet.connect_api(node) for node in fleet.allocators]
    apis[0].call("CreateTenant", name="acme", limits={"quota_words": 1000})
    for quota in range(1001, 1011):
        update = apis[0].start_call("UpdateTenant", name="acme", limits={"quota_words": quota})
        quotas = []
        while not quotas or not update.is_done():
            quotas += [api.call("GetTenant", name="acme").quota_words for api in apis]

        assert update.wait_for_result().ok
        check_promise(quotas == sorted(quotas), f"the reads returned {quotas}")
