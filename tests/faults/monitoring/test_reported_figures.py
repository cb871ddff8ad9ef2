"""Alarms, metrics and the dashboard report true figures, and no secret."""

import json
import re
import time

import pytest
from harness import (
    STAGE_WORDS,
    check_promise,
    make_spec,
    poll_until,
    start_fleet,
    try_call,
    wait_until,
)
from harness.processes import get_program_path
from harness.store import restore_backup, save_backup

import capsule

# The threshold of the alert CapsuleFrequentElections.
MAX_ELECTION_COUNT = 10


def fetch_text(fleet, path, node="a1"):
    """Returns the body, or "" unless the status is 200."""
    status, body = fleet.fetch_http(node, path)
    return body if status == 200 else ""


def fetch_tenant_panel(fleet, name, node="a1"):
    return json.loads(wait_until(lambda: fetch_text(fleet, f"/api/tenant?name={name}", node), 60))


def test_status_reports_an_audit_log_that_refuses_changes(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_program_path("audit_disk")))
        fleet = start_fleet(1, allocator_count=1)
    api = fleet.connect_api()

    (fleet.directory / "a1/audit.jsonl.full").touch()
    wait_until(lambda: "audit log" in api.try_call("CreateAllocation", spec=make_spec()).message)

    def has_audit_alarm():
        status = api.try_call("GetFleetStatus", include_health=True).value
        return status and any("audit" in alarm.description for alarm in status.health.alarms)

    check_promise(poll_until(has_audit_alarm, 6, 0.5), "no alarm names the audit log after 6 s")
    (fleet.directory / "a1/audit.jsonl.full").unlink()
    wait_until(lambda: not has_audit_alarm(), 60)


@pytest.mark.parametrize("source", ["command", "dashboard"])
def test_reported_default_quota_covers_the_granted_words(source):
    fleet = start_fleet(3, 3, allocator_count=1)
    api = fleet.connect_api(profile=fleet.create_tenant("acme"))
    spec = make_spec(STAGE_WORDS, 16)
    for _ in range(2):
        api.call("CreateAllocation", spec=spec, queue_timeout_ms=60_000, timeout_s=90)
    granted_word_count = 2 * 16 * STAGE_WORDS

    if source == "command":
        quota_words = fleet.run_cli("tenant", "show", "acme")["quota_words"]
    else:
        quota_words = fetch_tenant_panel(fleet, "acme")["quota_words"]

    check_promise(
        quota_words >= granted_word_count,
        f"quota_words is {quota_words}, but {granted_word_count} words were granted",
    )


def test_recovery_counts_as_few_elections():
    fleet = start_fleet(1, allocator_count=1)

    def read_counter(name):
        pattern = re.compile(rf"(?m)^capsule_cell_{name}_total\S* (\S+)")
        return float(wait_until(lambda: pattern.search(fetch_text(fleet, "/metrics")), 60)[1])

    initial_count = read_counter("terms")
    save_backup(fleet)
    restore_backup(fleet)
    fleet.run_cli("recover", timeout_s=60)
    fleet.wait_until_ready()

    # Only a view from after the recovery has this event.
    wait_until(lambda: "every allocation has a new epoch" in fetch_text(fleet, "/api/fleet"), 60)
    max_count = initial_count + MAX_ELECTION_COUNT
    is_excessive = poll_until(lambda: read_counter("terms") > max_count, 15, 0.2)
    check_promise(not is_excessive, f"the count is {read_counter('terms'):.0f}")
    assert read_counter("commits") < 1_000_000


@pytest.mark.parametrize("source", ["audit_log", "monitoring_api"])
def test_hash_secret_of_heavy_hitters_is_not_published(source):
    fleet = start_fleet(1, allocator_count=1)
    tables = capsule.HeavyHitters.make_tables(5000, key_bytes=16)
    fleet.connect_client(timeout=60).create_allocation(tables)

    def read_description():
        if source == "audit_log":
            text = (fleet.directory / "a1/audit.jsonl").read_text()
        else:
            text = fetch_text(fleet, "/api/switches/1")
        return text if tables[-1].name[:6] in text else None

    # The secret has 128 bits, and nothing else in either text has 32 hexadecimal digits.
    secret = re.search("[0-9a-f]{32}", wait_until(read_description, 60))
    check_promise(not secret, f"the {source} has the secret of the hash")


def test_history_shows_no_capsule_of_a_quorum_loss_in_a_later_interval():
    fleet = start_fleet(3)
    client = fleet.connect_client(fleet.create_tenant("acme"), timeout=60)
    allocation = client.create_allocation([capsule.Table(1)])
    channel, program = capsule.Channel(timeout=2), capsule.Program("reply")
    observer = fleet.wait_for_leader()
    others = [node for node in fleet.allocators if node != observer]

    def list_intervals():
        return fetch_tenant_panel(fleet, "acme", observer)["intervals"]

    wait_until(list_intervals, 60, 0.2)
    fleet.kill(*others)
    time.sleep(2)
    try_call(channel.call, allocation, program)
    # The margin of 2 s covers the age of the switch's counters.
    idle_start_ms = (time.time() + 2) * 1000
    # An interval of the history lasts at least 10 s.
    time.sleep(7)
    fleet.start(*others)
    fleet.wait_until_ready()

    def count_late_capsules():
        intervals = list_intervals()
        return sum(
            one["executed"] or 0 for one in intervals if one["start_unix_ms"] > idle_start_ms
        )

    late_count = poll_until(count_late_capsules, 4, 0.2)
    check_promise(not late_count, f"the history has {late_count} capsules after the last was sent")
