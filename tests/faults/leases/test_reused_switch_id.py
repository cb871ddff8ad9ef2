"""Only the process at a switch's registered node address speaks for that switch."""

import pytest
from harness import INCREMENT, check_promise, poll_until, start_fleet, start_process, wait_until

import capsule


def register_switch(fleet, switch_id):
    fleet.write_fleet_file()
    fleet.run_cli("switch", "add", "--fleet", fleet.fleet_path, switch_id)


def list_mismatch_alarms(fleet):
    alarms = fleet.try_cli("status")["health"]["alarms"]
    return [alarm["description"] for alarm in alarms if alarm["kind"] == "switch_id_mismatch"]


def replace_host_of_switch_4(fleet):
    """Returns the former process, which keeps running, and the path of its fleet file."""
    former_fleet_path = fleet.fleet_path.with_name("former.toml")
    former_fleet_path.write_text(fleet.fleet_path.read_text())
    fleet.run_cli("switch", "drain", 4)
    fleet.run_cli("switch", "remove", 4)
    former_process = fleet.processes.pop("s4")
    fleet.ips["s4"] = "127.77.2.44"
    fleet.write_fleet_file()
    fleet.start("s4")
    register_switch(fleet, 4)
    fleet.wait_until_ready()
    return former_process, former_fleet_path


@pytest.mark.parametrize("sender", ["former_process", "fresh_process", "exit_report"])
def test_former_host_with_the_reused_id_costs_no_contents(sender):
    fleet = start_fleet(4)
    former_ip = fleet.get_ip("s4")
    process, former_fleet_path = replace_host_of_switch_4(fleet)
    notices = []
    client = fleet.connect_client(on_notice=notices.append)
    allocation = client.create_allocation([capsule.Table(1)], allowed_racks=[3])
    channel = capsule.Channel()
    channel.call(allocation, INCREMENT)
    if sender != "former_process":
        process.kill()
        process.wait()

    fleet.ips["s5"], fleet.switches["s5"] = former_ip, {"rack": 4, "cell": 0}
    register_switch(fleet, 5)
    if sender != "former_process":
        command = [fleet.binary_directory / "capsule-switch", "--fleet", former_fleet_path]
        command += ["--id", 4, *(["--report-exit"] if sender == "exit_report" else [])]
        process = start_process(*command, cwd=fleet.directory)

    is_lost = poll_until(lambda: any(notice.kind == "lost" for notice in notices), 2)
    check_promise(not is_lost, f"the healthy switch 4 lost its contents: {notices}")
    assert channel.call(allocation, INCREMENT).results[0] == 2
    if sender != "former_process":
        return

    (description,) = wait_until(lambda: list_mismatch_alarms(fleet))
    assert f"{former_ip}:" in description and "as switch 4 instead of 5" in description
    assert "restart it with --id 5" in fleet.read_log("s4")
    process.kill()
    process.wait()
    fleet.start("s5")
    fleet.wait_until_ready()
    wait_until(lambda: not list_mismatch_alarms(fleet))
    assert channel.call(allocation, INCREMENT).results[0] == 3
