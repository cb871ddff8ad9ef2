"""Usage totals after the store has gone back in time."""

import time

from harness import start_fleet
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
