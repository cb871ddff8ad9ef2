"""Which keys a report of heavy hitters lists."""

import itertools
import json

import pytest
from harness import add_filter_rules, check_promise, known_bug, start_fleet, try_call, wait_until

import capsule

STORED_SNAPSHOT_COUNT = 1024
HIGHEST_COUNT = 10_000
# Without the tables of the runner-up keys, as version 0.2.0 made them.
SINGLE_KEY_TABLE_COUNT = 4


def count_key_0_before_its_rivals(rival_count, table_count=None):
    """Returns the report. The rivals share the row of key 0, and are added after light keys."""
    client = start_fleet(1).connect_client()
    tables = capsule.HeavyHitters.make_tables(capsule.HeavyHitters.get_word_count(0.01))
    probe, counter = (
        capsule.HeavyHitters(client.create_allocation(tables[:count]), timeout=20)
        for count in (SINGLE_KEY_TABLE_COUNT, table_count)
    )

    def shares_row_with_key_0(key):
        probe.add_many([0, key], [2, 1])
        return key not in dict(probe.read(client, reset=True).get_top_keys(2))

    rival_keys = list(itertools.islice(filter(shares_row_with_key_0, range(1, 3000)), rival_count))
    assert len(rival_keys) == rival_count
    counter.add(0, HIGHEST_COUNT)
    counter.add_many(range(1_000_000, 1_025_000), 20)
    counter.add_many(rival_keys, 9_700)

    report = counter.read(client)
    assert all(report.get_estimate(0) > report.get_estimate(key) for key in rival_keys)
    return report


@pytest.mark.parametrize("rival_count", [1, pytest.param(2, marks=known_bug("B42"))])
def test_key_with_the_highest_count_and_estimate_is_listed(rival_count):
    report = count_key_0_before_its_rivals(rival_count)
    check_promise(0 in dict(report.get_top_keys(1000)), "the highest key is not listed")
    check_promise(report.omitted_count_bound <= HIGHEST_COUNT, "the bound is needlessly high")


@pytest.mark.parametrize(("rival_count", "table_count"), [(1, SINGLE_KEY_TABLE_COUNT), (2, None)])
def test_report_states_that_it_may_lack_the_highest_key(rival_count, table_count):
    report = count_key_0_before_its_rivals(rival_count, table_count)
    assert 0 not in dict(report.get_top_keys(1000))
    check_promise(report.omitted_count_bound >= HIGHEST_COUNT, "the bound is below the count")


def lose_answer_of_reset(fleet):
    """Returns a client, and a counter whose reset of 5000 additions has run and timed out."""
    profile = fleet.create_tenant("acme")
    client = fleet.connect_client(profile)
    allocation = client.create_allocation(capsule.HeavyHitters.make_tables(20_000))
    counter = capsule.HeavyHitters(allocation, timeout=20)
    counter.add_many(range(5000))
    add_filter_rules(f"ip saddr {fleet.ip_prefix}.2.0/24 ip protocol tcp ip length > 8000 drop")
    _, error = try_call(counter.read, fleet.connect_client(profile, timeout=3), reset=True)
    assert isinstance(error, capsule.UnavailableError)
    fleet.heal_partitions()
    wait_until(lambda: counter.read(client).total == 0)
    return client, counter


@pytest.mark.parametrize(
    ("is_repeat_denied", "paused_nodes"), [(False, []), (True, []), (True, ["a1", "a2", "a3"])]
)
def test_next_reset_reports_the_counts_of_one_that_timed_out(is_repeat_denied, paused_nodes):
    fleet = start_fleet(3)
    client, counter = lose_answer_of_reset(fleet)
    if is_repeat_denied:
        fleet.run_cli("tenant", "suspend", "acme")
        wait_until(lambda: try_call(counter.read, client)[1])
        assert try_call(counter.read, client, reset=True)[1]
        for node in paused_nodes:
            fleet.pause(node)
            assert try_call(counter.read, client, reset=True)[1]
            fleet.resume(node)
            fleet.wait_until_ready()
        fleet.run_cli("tenant", "resume", "acme")
        wait_until(lambda: try_call(counter.read, client)[0])
    counter.add(0, 7)

    totals = [counter.read(client, reset=True).total for _ in range(3)]
    check_promise(totals == [5000, 7, 0], f"the reports have the totals {totals}")


def list_audited_clears(fleet):
    audit_text = "".join(path.read_text() for path in fleet.directory.glob("a*/audit.jsonl"))
    return [json.loads(line) for line in audit_text.splitlines() if '"clear"' in line]


def test_reset_whose_snapshot_was_dropped_is_repeated_only_once():
    fleet = start_fleet(3)
    client, counter = lose_answer_of_reset(fleet)
    # The allocator's call, and so its audit record, can end after the client's timeout.
    wait_until(lambda: list_audited_clears(fleet))
    allocation = client.open_allocation(client.list_allocations()[0].id)
    for request_id in {record["request"]["request_id"] for record in list_audited_clears(fleet)}:
        options = ["--stored", "--request-id", request_id, "-o", "stored.snapshot"]
        fleet.run_cli("alloc", "snapshot", f"{allocation.id:016x}", *options)
    for _ in range(STORED_SNAPSHOT_COUNT):
        client.take_snapshot(allocation, clear=True)
    counter.add(0, 7)

    assert try_call(counter.read, client, reset=True)[1].code == "unknown"
    assert counter.read(client, reset=True).total == 7
