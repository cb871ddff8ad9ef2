"""A fenced switch that still holds a lost epoch returns between a restore and its recovery."""

import signal
import time

import pytest
from harness import INCREMENT, check_promise, start_fleet, start_python, wait_until
from harness.network import add_nft_rules
from harness.store import restore_backup, save_backup
from test_readded_only_switch import CLIENT_SOURCE

import capsule


@pytest.mark.parametrize("is_restored", [True, False])
def test_recovery_gives_a_fenced_switch_no_lease(monkeypatch, is_restored):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(4)
    api = fleet.connect_api()
    ids = sorted(api.create_allocation().id for _ in range(60))
    for allocation_id in ids:
        api.try_call("MoveAllocation", allocation_id=allocation_id, switch_id=1)
    senders = [start_python(CLIENT_SOURCE, fleet.profile, value) for value in ids[-2:]]
    for sender in senders:
        assert sender.stdout.readline()
        sender.send_signal(signal.SIGSTOP)
    # The senders reach no allocator from here on.
    add_nft_rules(
        "out", "type filter hook output priority 0", ["meta skgid 4242 tcp dport 7400 drop"]
    )
    add_nft_rules(
        "in", "type filter hook input priority 0", ["meta skgid 4242 tcp sport 7400 drop"]
    )
    fleet.partition(["s1"])
    wait_until(lambda: {(a.epoch, a.switch_id > 1) for a in api.list_allocations()} == {(2, True)})
    client, channel = fleet.connect_client(), capsule.Channel(timeout=5)
    for allocation_id in ids[-2:]:
        assert channel.call(client.open_allocation(allocation_id), INCREMENT).epoch == 2
    if is_restored:
        save_backup(fleet)
        restore_backup(fleet)

    for sender in senders:
        sender.send_signal(signal.SIGCONT)
        print(file=sender.stdin, flush=True)
    time.sleep(0.5)
    fleet.heal_partitions()
    if is_restored:
        time.sleep(1)
        fleet.run_cli("recover", "--keep-credentials")

    write_count = sum(int(sender.stdout.readline()) for sender in senders)
    check_promise(write_count == 0, f"{write_count} writes of epoch 1 were acknowledged")
