"""Programs serve and exit although their output is stalled or their file size is limited."""

import fcntl
import os
import resource

import pytest
from harness import (
    BINARY_DIRECTORY,
    INCREMENT,
    Fleet,
    start_fleet,
    start_process,
    start_python,
    wait_until,
)
from harness.memcached import FRONT_END_PORT, ORIGIN_PORT, Connection, is_listening, start_memcached
from harness.udp_proxy import (
    PROXY_ADDRESS,
    UdpServer,
    create_balancer,
    create_clients,
    query_servers,
)

import capsule

# Less than the memory file of a link.
FILE_SIZE_LIMIT = 65536
EXIT_TIMEOUT_S = 30
LIMITED_CLIENT_SOURCE = f"""
import resource, signal, sys, capsule
signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
resource.setrlimit(resource.RLIMIT_FSIZE, ({FILE_SIZE_LIMIT}, {FILE_SIZE_LIMIT}))
allocation = capsule.Client(sys.argv[1]).create_allocation([capsule.Table(16)])
channel = capsule.Channel()
program = capsule.Program(".array counts\\n.result total\\nadd_fetch total, counts[0], 1")
for _ in range(200):
    channel.call(allocation, program)
"""


def start_with_stalled_output(program, *arguments):
    """Standard output and standard error are a full pipe that stays open."""
    _, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    return start_process(BINARY_DIRECTORY / program, *arguments, stdout=writer, stderr=writer)


def check_clean_exits(*processes):
    for process in processes:
        process.terminate()
    assert {process.wait(EXIT_TIMEOUT_S) for process in processes} == {0}


def test_nodes_with_stalled_logs_report_a_loss_and_take_changes():
    fleet = Fleet(allocator_count=1)
    fleet.write_fleet_file()
    for node in [*fleet.allocators, *fleet.switches]:
        command = ["capsule-switch"]
        if node in fleet.allocators:
            command = ["capsule-allocator", "--data-directory", fleet.directory / node]
        command += ["--fleet", fleet.fleet_path, "--id", node[1:]]
        fleet.processes[node] = start_with_stalled_output(*command)
    fleet.wait_until_ready()
    client = fleet.connect_client()
    allocation = client.create_allocation([capsule.Table(16)])
    fleet.kill(f"s{allocation.info.switch_id}")
    wait_until(lambda: allocation.notice and allocation.notice.kind == "lost")
    capsule.Channel().call(client.create_allocation([capsule.Table(16)]), INCREMENT)
    check_clean_exits(*fleet.processes.values())


@pytest.mark.parametrize(
    "command", [["capsule-switch"], ["capsule-allocator", "--data-directory", "data"]]
)
def test_fatal_error_ends_a_node_with_a_stalled_log(command):
    process = start_with_stalled_output(*command, "--fleet", "missing.toml", "--id", 1)
    assert process.wait(EXIT_TIMEOUT_S) == 1


def test_fleet_run_and_its_agent_serve_with_stalled_output(monkeypatch):
    monkeypatch.setenv("CAPSULE_SOCKET_DIRECTORY", "lanes")
    fleet = Fleet(2, allocator_count=1)
    fleet.write_fleet_file()
    hosts = [f"--host={fleet.get_ip(node)}" for node in [*fleet.allocators, *fleet.switches]]
    process = start_with_stalled_output(
        "capsule", "fleet", "run", fleet.fleet_path, "--agent", "--state-directory=state", *hosts
    )
    fleet.wait_until_ready()
    check_clean_exits(process)


def test_udp_proxy_serves_with_stalled_output():
    server = UdpServer("first", 9001)
    options = ["--profile", create_balancer([server]).profile, "--listen", PROXY_ADDRESS]
    process = start_with_stalled_output("capsule", "balancer", "serve", "game", *options)
    clients = create_clients(1)
    wait_until(lambda: query_servers(clients, timeout_s=0.2) == ["first"])
    check_clean_exits(process)


def test_memcached_front_end_serves_with_stalled_output():
    fleet = start_fleet(2, allocator_count=1)
    start_memcached()
    options = ["--origin", f"127.0.0.1:{ORIGIN_PORT}", "--listen", f"127.0.0.1:{FRONT_END_PORT}"]
    process = start_with_stalled_output(
        "capsule", "memcached", "--profile", fleet.profile, *options
    )
    wait_until(lambda: is_listening(FRONT_END_PORT))
    connection = Connection()
    connection.set_value("key", "value")
    assert connection.get_value("key") == "value"
    check_clean_exits(process)


def test_switches_and_clients_use_udp_under_a_file_size_limit():
    fleet = start_fleet(2, allocator_count=1)
    switches = [fleet.processes[node] for node in fleet.switches]
    for process in switches:
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (FILE_SIZE_LIMIT, FILE_SIZE_LIMIT))
    assert start_python(LIMITED_CLIENT_SOURCE, fleet.profile).wait(EXIT_TIMEOUT_S) == 0
    assert [process.poll() for process in switches] == [None, None]
