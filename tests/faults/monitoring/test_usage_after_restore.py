"""Usage totals after the store has gone back in time."""

import time

from harness import INCREMENT, check_promise, start_fleet, wait_until
from harness.store import restore_backup, save_backup

import capsule

WORD_COUNT = 65536


def test_restore_bills_nothing_for_the_age_of_the_backup():
    fleet = start_fleet()
    client, start_time = fleet.connect_client(), time.monotonic()
    allocation = client.create_allocation([capsule.Table(WORD_COUNT)])
    tenant = allocation.info.tenant
    save_backup(fleet)
    client.delete_allocation(allocation)
    time.sleep(5)

    restore_backup(fleet)
    fleet.run_cli("recover")

    billed_s = fleet.connect_client().get_tenant(tenant).usage.word_hours * 3600 / WORD_COUNT
    assert 0 < billed_s <= time.monotonic() - start_time - 5


def test_restore_is_a_gap_for_a_tenant_whose_allocations_the_backup_lacks():
    fleet = start_fleet()
    profile = fleet.create_tenant("acme")
    save_backup(fleet)
    fleet.connect_api(profile=profile).create_allocation()

    restore_backup(fleet)
    fleet.run_cli("recover")
    fleet.create_tenant("later")

    client = fleet.connect_client()
    assert client.get_tenant("acme").usage == (0, 0, 0, 1)
    assert client.get_tenant("later").usage == (0, 0, 0, 0)
    wait_until(lambda: client.get_tenant("acme") in client.list_tenants())


def test_capsules_are_billed_once_if_a_restore_returns_a_switch_to_its_former_cell():
    fleet = start_fleet(8, cell_count=2)
    client, channel = fleet.connect_client(), capsule.Channel()
    allocation = client.create_allocation([capsule.Table(100)])
    tenant = allocation.info.tenant

    def send_capsules(count):
        if allocation.info.switch_id != 4:
            client.move_allocation(allocation, 4)
        assert all(reply.ok for reply in channel.call_many(allocation, INCREMENT, [[]] * count))

    def move_switch_to_cell_1():
        fleet.run_cli("switch", "drain", 4)
        fleet.run_cli("switch", "remove", 4)
        fleet.switches["s4"]["cell"] = 1
        fleet.write_fleet_file()
        fleet.run_cli("switch", "add", 4, "--fleet", fleet.fleet_path)
        fleet.wait_until_ready()

    def wait_for_capsule_count(minimum):
        wait_until(lambda: client.get_tenant(tenant).usage.capsule_count >= minimum)

    send_capsules(1000)
    wait_for_capsule_count(1000)
    save_backup(fleet)
    move_switch_to_cell_1()
    send_capsules(500)
    wait_for_capsule_count(1500)
    restore_backup(fleet)
    fleet.run_cli("recover")
    fleet.wait_until_ready()

    move_switch_to_cell_1()

    wait_for_capsule_count(1500)
    time.sleep(3)
    count = client.get_tenant(tenant).usage.capsule_count
    check_promise(count == 1500, f"{count} capsules are billed for 1500")
