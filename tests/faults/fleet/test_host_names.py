"""Host names in profiles and commands. A private mount namespace has the names."""

import re
import subprocess
from pathlib import Path

from harness.fleet import start_fleet
from harness.memcached import Connection, start_memcached
from harness.processes import start_process

HOSTS = """\
127.0.0.1 origin.test
127.0.0.5 server.test
127.77.1.200 allocators.test
127.77.1.1 allocators.test
"""
MOUNT_SCRIPT = 'for f in hosts nsswitch.conf host.conf; do mount --bind $f /etc/$f; done; exec "$@"'


def start_command(fleet, allocator_names, *arguments):
    Path("hosts").write_text(HOSTS)
    Path("nsswitch.conf").write_text("hosts: files\n")
    Path("host.conf").write_text("multi on\n")
    addresses = [f"{name}:7400" for name in allocator_names]
    profile = re.sub(
        "allocators = .*", f"allocators = {addresses}", Path(fleet.profile).read_text()
    )
    Path("names.toml").write_text(profile)
    command = [fleet.binary_directory / "capsule", "--profile", "names.toml", *arguments]
    wrapper = ["unshare", "--mount", "sh", "-ec", MOUNT_SCRIPT, "sh"]
    return start_process(*wrapper, *command, stderr=subprocess.STDOUT)


def run_command(fleet, allocator_names, *arguments):
    process = start_command(fleet, allocator_names, *arguments)
    return process.communicate(timeout=60)[0], process.returncode


def test_profile_needs_one_name_with_one_running_allocator():
    fleet = start_fleet(2, allocator_count=1)
    assert run_command(fleet, ["removed.test", "allocators.test"], "alloc", "list")[1] == 0
    output, exit_code = run_command(fleet, ["removed.test"], "alloc", "list")
    assert exit_code != 0 and "removed.test" in output


def test_balancer_server_is_a_name_with_one_address():
    fleet, names = start_fleet(2, allocator_count=1), ["allocators.test"]
    assert run_command(fleet, names, "balancer", "create", "game", "server.test:7001=2")[1] == 0
    assert "127.0.0.5:7001" in run_command(fleet, names, "balancer", "show", "game")[0]
    output, exit_code = run_command(fleet, names, "balancer", "add", "game", "allocators.test:1")
    assert exit_code != 0 and "has 2 addresses" in output


def test_memcached_origin_is_a_name():
    start_memcached()
    fleet = start_fleet(2, allocator_count=1)
    addresses = ["--origin", "origin.test:11211", "--listen", "origin.test:11212"]
    front_end = start_command(fleet, ["allocators.test"], "memcached", *addresses)
    assert any("11212" in line for line in front_end.stdout)
    client = Connection(timeout_s=60)
    client.set_value("page", "text")
    assert client.call("md page") == "HD"
