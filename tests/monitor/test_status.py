"""`capsule status` under faults, and its agreement with the dashboard and the metrics."""

import json
import os
import re
import shutil
import signal
import time

from cli_runner import CliRunner, wait_until
from monitor_client import fetch_path


def get_status(cluster):
    """Runs without the launcher's process list, as for a deployed fleet. Checks the exit code."""
    directory = cluster.directory / "remote"
    directory.mkdir(exist_ok=True)
    shutil.copy(cluster.profile_path, directory)
    with CliRunner(directory).start("status --events --json --profile profile.toml") as process:
        status = json.loads(process.communicate(timeout=60)[0])
    assert "processes" not in status
    assert process.returncode == any(alarm["is_fault"] for alarm in status["health"]["alarms"])
    return status


def get_alarms(cluster):
    alarms = get_status(cluster)["health"]["alarms"]
    return {alarm["kind"]: alarm["description"] for alarm in alarms}


def has_alarm(cluster, kind, expected):
    return (
        expected in get_alarms(cluster).get(kind, "")
        and expected in fetch_path(cluster, "/api/fleet")[1]
        and f'capsule_alarms{{kind="{kind}"' in fetch_path(cluster, "/metrics")[1]
    )


def wait_for_alarm(cluster, kind, expected):
    wait_until(lambda: has_alarm(cluster, kind, expected))


def test_drains_throttling_and_losses_raise_alarms(own_cluster):
    cli = own_cluster
    wait_until(lambda: get_alarms(cli) == {})
    cli.run("tenant create alpha --max-rate 10")
    created = cli.run_json("alloc create --tenant alpha --rack 0")

    def exceed_rate_and_check():
        # The command stops at the first throttled capsule.
        cli.run(f"run count.asm 0 1 --count 100000 --allocation {created['id']}", exit_code=1)
        return has_alarm(cli, "tenant_throttled", "tenant 'alpha'")

    wait_until(exceed_rate_and_check)

    cli.run("switch drain 2")
    cli.run("switch drain 1 --no-wait")
    wait_for_alarm(cli, "switch_drained", "switch 2 is drained")
    wait_for_alarm(cli, "drain_blocked", "switch 1 is unable to drain: allocation")
    assert re.search(r"\n1 .* drain_blocked .*\n2 .* drained ", cli.run("switch list")[0])
    metrics = fetch_path(cli, "/metrics")[1]
    expiries = re.findall(r"expiry_timestamp_seconds\{.*\} (.*)", metrics)
    assert [round((float(expiry) - time.time()) / 86400) for expiry in expiries] == [3653] * 7

    cli.run("fault kill switch:1")
    wait_for_alarm(cli, "switch_down", "switch 1 is down")
    wait_for_alarm(cli, "allocation_lost", "1 allocation lost and not serving: tenant 'alpha'")
    cli.run("fault pause switch:2 switch:3 switch:4")
    wait_until(lambda: get_status(cli)["health"]["switches"]["up_switch_count"] == 0)
    wait_for_alarm(cli, "switch_silent", "not answering")


def test_hung_store_member_raises_an_alarm(own_cluster):
    wait_until(lambda: get_alarms(own_cluster) == {})
    processes = own_cluster.run_json("status")["processes"]
    etcd_pid = next(entry["etcd_pid"] for entry in processes if entry["name"] == "allocator-3")
    os.kill(etcd_pid, signal.SIGSTOP)
    wait_for_alarm(own_cluster, "store_problem", "allocator 3: the etcd member does not answer")
    os.kill(etcd_pid, signal.SIGCONT)
    wait_until(lambda: get_alarms(own_cluster) == {})


def test_events_outlive_a_crash_of_every_allocator(own_cluster):
    cli = own_cluster
    cli.run("fault kill switch:4")
    wait_for_alarm(cli, "switch_down", "switch 4 is down")
    events = get_status(cli)["cells"][0]["events"]
    event = next(event for event in events if event["kind"] == "switch_down")

    def is_event_stored():
        paths = (cli.directory / ".capsule/data").glob("*/events.pb")
        return any(event["description"].encode() in path.read_bytes() for path in paths)

    wait_until(is_event_stored)
    cli.run("fault kill allocator:1 allocator:2 allocator:3")
    cli.run("fault recover allocator:1 allocator:2 allocator:3")
    wait_until(lambda: event in get_status(cli)["cells"][0]["events"])


def test_events_and_last_known_data_outlive_the_allocators(own_cluster):
    cli = own_cluster
    cli.run("alloc create --rack 0 --rows 65536 --arrays 6")
    cli.run("fault kill switch:4")
    wait_for_alarm(cli, "switch_down", "switch 4 is down")
    events = get_status(cli)["cells"][0]["events"]
    event = next(event for event in events if event["kind"] == "switch_down")

    def has_current_view(index):
        try:
            body = fetch_path(cli, "/api/fleet", allocator_index=index)[1]
        except ConnectionError:
            return False
        health = json.loads(body)["health"]
        is_current = not health["is_stale"] and health["switches"]["up_switch_count"] == 3
        return is_current and event["description"] in body

    for index in range(3):
        cli.run(f"fault kill allocator:{index + 1}")
        if index == 1:
            wait_for_alarm(cli, "allocator_down", "allocator 2 is down")
        cli.run(f"fault recover allocator:{index + 1}")
        wait_until(lambda index=index: has_current_view(index))

    wait_until(lambda: has_current_view(0))
    cli.run("fault kill allocator:2 allocator:3")
    wait_for_alarm(cli, "cell_without_leader", "cell 0 has no leader")
    status = get_status(cli)
    assert event in status["cells"][0]["events"]
    health = status["health"]
    assert health["is_stale"] and health["data_age_ms"] > 0 and health["allocation_count"] == 1
    assert round(health["switches"]["utilization"], 6) == 0.1
    assert health["switches"] == json.loads(fetch_path(cli, "/api/fleet")[1])["health"]["switches"]
    assert "STALE data from" in cli.run("status", exit_code=1)[0]
