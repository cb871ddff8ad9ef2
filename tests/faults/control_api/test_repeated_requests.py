"""The repeat of a call that has run gets its first result or an unknown outcome, and never runs."""

import random
import time

from harness import (
    INCREMENT,
    check_promise,
    make_request_id,
    start_fleet,
    try_call,
    wait_until,
)
from harness.store import restore_backup, save_backup

import capsule

TABLES = [capsule.Table(1)]


def test_halt_gives_the_repeat_of_a_lost_change_an_unknown_outcome():
    fleet = start_fleet()
    profile = fleet.create_tenant("acme")
    clients = [fleet.connect_client(profile), fleet.connect_client()]
    allocation = clients[0].create_allocation(TABLES)
    save_backup(fleet)
    request_ids = [client.fetch_request_id() for client in clients]
    for client, request_id in zip(clients, request_ids, strict=True):
        client.resize_allocation(allocation, [2], request_id=request_id)
    restore_backup(fleet)

    for client, request_id in zip(clients, request_ids, strict=True):
        error = try_call(client.resize_allocation, allocation, [2], request_id=request_id)[1]
        check_promise(error.code == "unknown" and "halted" in str(error), f"it got {error!r}")
    result = fleet.connect_api().try_call("CancelRequest", request_id=request_ids[1])
    check_promise(not result.ok, "the cancellation says that the resize has not run")
    result = fleet.try_cli("alloc", "create", "first-attempt")
    assert result["error"]["code"] == "failed_precondition", result


def test_suspension_gives_the_repeat_of_a_create_an_unknown_outcome():
    fleet = start_fleet(2, allocator_count=1)
    client = fleet.connect_client(fleet.create_tenant("acme"))
    request_id = client.fetch_request_id()
    allocation = client.create_allocation(TABLES, request_id=request_id)
    api = fleet.connect_api()
    api.call("UpdateTenant", name="acme", suspended=True)

    error = try_call(client.create_allocation, TABLES, request_id=request_id)[1]

    check_promise(error.code == "unknown", f"it got {error!r}")
    assert try_call(client.create_allocation, TABLES)[1].code == "permission_denied"
    api.call("UpdateTenant", name="acme", suspended=False)
    assert client.create_allocation(TABLES, request_id=request_id).id == allocation.id


def test_overlapping_copies_of_a_managed_clear_get_one_result():
    fleet = start_fleet(3)
    apis = [fleet.connect_api(node) for node in fleet.allocators[:2]]
    allocation = fleet.connect_client().create_allocation(capsule.Cache.make_tables(20_000))
    for epoch in range(1, 301):
        clear = {"allocation_id": allocation.id, "epoch": epoch, "clear": True}
        request_id = make_request_id()
        first_copy = apis[0].start_call("AccessMemory", request_id=request_id, **clear)
        time.sleep(random.uniform(0, 0.004))
        results = [apis[1].try_call("AccessMemory", request_id=request_id, **clear)]
        results.append(first_copy.wait_for_result())

        check_promise(all(result.ok for result in results), f"the copies got {results}")
        assert [result.get_value().epoch for result in results] == [epoch + 1] * 2


def test_repeat_of_a_managed_clear_gets_its_result_after_a_deletion():
    fleet = start_fleet(2, allocator_count=1)
    api = fleet.connect_api()
    allocation = fleet.connect_client().create_allocation(capsule.Cache.make_tables(20_000))
    target = {"allocation_id": allocation.id}
    clear = {"request_id": make_request_id(), "epoch": 1, "clear": True, **target}
    first_result = api.call("AccessMemory", **clear)
    api.call("DeleteAllocation", **target)

    repeat = api.try_call("AccessMemory", **clear)

    check_promise(repeat.ok and repeat.get_value() == first_result, f"it got {repeat}")


def test_repeat_of_a_managed_clear_keeps_the_epoch_that_it_started():
    fleet = start_fleet(2, allocator_count=1)
    api = fleet.connect_api()
    allocation = fleet.connect_client().create_allocation(capsule.Cache.make_tables(20_000))
    clear = {"request_id": make_request_id(), "allocation_id": allocation.id, "clear": True}
    first_result = api.call("AccessMemory", epoch=1, **clear)

    repeat = api.try_call("AccessMemory", epoch=2, **clear)

    check_promise(repeat.ok and repeat.get_value() == first_result, f"it got {repeat}")
    assert api.get_allocation(allocation.id).epoch == 2


def test_repeat_of_a_clear_does_not_run_in_a_later_epoch_after_a_failover():
    fleet = start_fleet()
    client = fleet.connect_client()
    allocation = client.create_allocation(TABLES)
    clear = {"request_id": make_request_id(), "allocation_id": allocation.id, "clear": True}
    fleet.connect_api().call("AccessMemory", epoch=1, **clear)
    leader = fleet.wait_for_leader()
    fleet.kill(leader, f"s{allocation.info.switch_id}")
    wait_until(lambda: allocation.info.epoch == 2 and allocation.info.state == "serving")
    allocation.adopt_epoch(2)
    capsule.Channel(timeout=10).call(allocation, INCREMENT)

    api = fleet.connect_api(next(node for node in fleet.allocators if node != leader))
    repeat = api.try_call("AccessMemory", epoch=2, **clear)

    check_promise(repeat.code == "DATA_LOSS", f"it got {repeat}")
    assert list(client.take_snapshot(allocation).arrays[0]) == [1]


def test_repeat_of_a_create_may_have_another_fingerprint_key():
    client = start_fleet(2, allocator_count=1).connect_client()
    request_id = client.fetch_request_id()

    def create(word_count):
        tables = capsule.HeavyHitters.make_tables(word_count, key_bytes=32)
        return try_call(client.create_allocation, tables, request_id=request_id)

    first, _ = create(50_000)
    repeat, error = create(50_000)

    check_promise(error is None, f"it got {error!r}")
    assert (repeat.id, repeat.info.tables) == (first.id, first.info.tables)
    assert create(100_000)[1].code == "invalid_argument"


def test_repeated_command_does_not_deny_its_change_of_a_deleted_allocation():
    fleet = start_fleet(2, allocator_count=1)
    fleet.run_cli("alloc", "create", "flows")
    clear = ["alloc", "clear", "flows", "--request-id", make_request_id()]
    fleet.run_cli(*clear)
    fleet.run_cli("alloc", "delete", "flows")

    result = fleet.try_cli(*clear)

    check_promise(result["error"]["code"] == "unknown", f"it got {result}")
    assert fleet.try_cli(*clear[:3])["error"]["code"] == "not_found"
    fleet.run_cli("alloc", "create", "flows")
    check_promise("error" in fleet.try_cli(*clear), "it has cleared another allocation")
