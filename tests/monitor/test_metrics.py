"""Metrics, alert rules and health checks."""

import base64
import json
import os
import re
import subprocess
from pathlib import Path

from cli_runner import wait_until
from monitor_client import MARKUP_NAME, fetch_path, get_http_address

DIRECTORY = Path(__file__).parent
RULES_PATH = DIRECTORY / "../../packaging/prometheus/alerts.yml"


def test_alert_rules_fire_only_for_unhealthy_series():
    assert subprocess.call(["promtool", "check", "rules", RULES_PATH]) == 0
    assert subprocess.call(["promtool", "test", "rules", DIRECTORY / "alert_cases.yml"]) == 0


def test_metrics_count_capsules_and_pass_promtool(cluster):
    cluster.run(f"tenant create {MARKUP_NAME}")
    created = cluster.run_json(f"alloc create --tenant {MARKUP_NAME} --rows 300")
    cluster.run(f"run count.asm 0 1 --count 7 --allocation {created['id']}")
    labels = f'tenant={json.dumps(MARKUP_NAME)},allocation="{created["id"]}"'
    counted = f'capsule_allocation_capsules_total{{{labels},outcome="executed"}} 7\n'
    wait_until(lambda: counted in fetch_path(cluster, "/metrics")[1])
    assert cluster.run_json(f"tenant show {MARKUP_NAME}")["usage"]["capsule_count"] == 7
    total = f"capsule_tenant_capsules_total{{tenant={json.dumps(MARKUP_NAME)}}} 7\n"
    wait_until(lambda: total in fetch_path(cluster, "/metrics")[1])

    # capsule_alarms has a series only during an alarm.
    drained_id = created["switch_id"] % 4 + 1
    cluster.run(f"switch drain {drained_id}")
    wait_until(lambda: "switch_drained" in fetch_path(cluster, "/metrics")[1])
    metrics = fetch_path(cluster, "/metrics")[1]
    cluster.run(f"switch add {drained_id}")
    assert f"capsule_allocation_words{{{labels}}} 300\n" in metrics
    assert len(re.findall(r"^capsule_switch_up\{.*\} 1$", metrics, re.MULTILINE)) == 4
    assert subprocess.run(["promtool", "check", "metrics"], input=metrics.encode()).returncode == 0
    for name in re.findall(r"capsule_\w+", RULES_PATH.read_text()):
        assert f"# TYPE {name} " in metrics


def test_interface_is_read_only_and_hides_tokens(cluster):
    created = cluster.run_json("alloc create hidden")
    token = bytes.fromhex(cluster.run_json("alloc show hidden --show-token")["token"])
    assert len(token) == 16
    paths = ["/api/allocations", f"/api/switches/{created['switch_id']}"]
    for path in paths:
        wait_until(lambda path=path: '"hidden"' in fetch_path(cluster, path)[1])
    for path in [*paths, "/api/fleet", "/metrics"]:
        body = fetch_path(cluster, path)[1]
        assert set(re.findall(r'"token":"(.*?)"', body)) <= {""}
        assert token.hex() not in body and base64.b64encode(token).decode() not in body
    assert fetch_path(cluster, "/api/fleet", method="POST")[0] >= 400
    assert fetch_path(cluster, "/api/fleet", {"Host": "capsule.example"})[0] == 403


def test_layouts_of_a_switch_with_few_or_most_allocations(own_cluster):
    for rack, count in [(0, 1), (1, 20)]:
        for _ in range(count):
            own_cluster.run(f"alloc create --rack {rack}")

    def get_layouts(switch_id):
        return json.loads(fetch_path(own_cluster, f"/api/switches/{switch_id}")[1])["allocations"]

    wait_until(lambda: [len(get_layouts(1)), len(get_layouts(2))] == [1, 20])
    for allocation in get_layouts(1) + get_layouts(2):
        assert allocation["layout"]["arrays"][0]["blocks"] and not allocation["token"]


def test_health_follows_faults(own_cluster):
    def get_status_code(path):
        return fetch_path(own_cluster, path)[0]

    wait_until(lambda: get_status_code("/readyz") == 200)
    assert get_status_code("/switches/2/healthz") == 200
    assert get_status_code("/switches/99/healthz") == 404
    own_cluster.run("fault kill switch:2")
    wait_until(lambda: get_status_code("/switches/2/healthz") == 503)
    own_cluster.run("fault kill allocator:2 allocator:3")
    wait_until(lambda: get_status_code("/readyz") == 503)
    wait_until(lambda: 'has_leader{cell="0"} 0' in fetch_path(own_cluster, "/metrics")[1])
    assert get_status_code("/healthz") == 200


def test_other_addresses_need_tls_and_the_password(cli):
    # The allocators of a partitionable cluster are off loopback, in the cluster's own network.
    with cli.start_cluster("--partitionable"):
        address = get_http_address(cli)
        program = Path(os.environ["CAPSULE_BINARY_DIRECTORY"], "capsule-allocator")
        fleet_path = cli.profile_path.with_name("fleet.toml")
        command = [program, "--fleet", fleet_path, "--print-monitor-password"]
        password = subprocess.check_output(command, text=True).strip()
        curl = (
            "exec -- curl --silent --noproxy * --output /dev/null --write-out %{http_code} "
            "--cacert .capsule/secrets/allocator/node-ca.pem"
        )
        assert cli.run(f"{curl} https://{address}/healthz")[0] == "200"
        assert cli.run(f"{curl} https://{address}/metrics")[0] == "401"
        assert cli.run(f"{curl} --user monitor:wrong https://{address}/api/fleet")[0] == "401"
        assert cli.run(f"{curl} --user monitor:{password} https://{address}/metrics")[0] == "200"
