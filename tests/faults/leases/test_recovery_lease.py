"""A fenced switch that still holds a lost epoch returns between a restore and its recovery."""

import time

import pytest
from harness import start_fleet
from harness.store import restore_backup, save_backup
from leases.test_readded_only_switch import (
    check_no_acknowledged_writes,
    lose_epoch_with_stopped_senders,
    resume_senders_and_heal,
)


@pytest.mark.parametrize("is_restored", [True, False])
@pytest.mark.usefixtures("each_transport")
def test_recovery_gives_a_fenced_switch_no_lease(is_restored):
    fleet = start_fleet(4)
    senders = lose_epoch_with_stopped_senders(fleet)
    if is_restored:
        save_backup(fleet)
        restore_backup(fleet)

    resume_senders_and_heal(fleet, senders)
    if is_restored:
        time.sleep(1)
        fleet.run_cli("recover", "--keep-credentials")

    check_no_acknowledged_writes(senders)
