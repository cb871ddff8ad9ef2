"""/readyz describes an allocator, and does not depend on the switches."""

import time

from harness import add_filter_rules, check_promise, poll_until, start_fleet, wait_until


def test_allocators_are_ready_while_a_cell_waits_for_its_switches():
    fleet = start_fleet(3)
    fleet.pause("s1", "s2")
    wait_until(lambda: any(cell["wait_reason"] for cell in fleet.list_cells()))
    # The leader steps down once, and each allocator's view is refreshed.
    time.sleep(5)

    for node in fleet.allocators:
        response = fleet.fetch_http(node, "/readyz")
        check_promise(response[0] == 200, f"{node} answered {response}")


def test_allocator_is_not_ready_while_its_external_etcd_is_unreachable():
    fleet = start_fleet(1)
    wait_until(lambda: all(fleet.fetch_http(n, "/readyz")[0] == 200 for n in fleet.allocators))
    # To a3, the members that the others run are an external etcd.
    fleet.terminate("a3")
    fleet.settings = f"""
        [external_etcd]
        endpoints = ["{fleet.get_ip("a1")}:7403", "{fleet.get_ip("a2")}:7403"]
        ca_certificate = "secrets/allocator/etcd-ca.pem"
        certificate = "secrets/allocator/etcd.pem"
        private_key = "secrets/allocator/etcd.key"
    """
    fleet.write_fleet_file()
    fleet.start("a3")
    wait_until(lambda: fleet.fetch_http("a3", "/readyz")[0] == 200)

    add_filter_rules(f"ip saddr {fleet.get_ip('a3')} tcp dport 7403 drop")

    wait_until(lambda: not fleet.connect_api("a3").try_call("ListTenants", timeout_s=2).ok)
    is_unready = poll_until(lambda: fleet.fetch_http("a3", "/readyz")[0] == 503, 12)
    check_promise(is_unready, "/readyz is 200 after 12 s without etcd")
    fleet.heal_partitions()
    wait_until(lambda: fleet.fetch_http("a3", "/readyz")[0] == 200)
