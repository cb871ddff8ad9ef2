"""How each system starts, and which systems run each job."""

import json
import socket
from collections.abc import Callable
from functools import partial
from pathlib import Path

from testbed import Testbed, list_descendants, wait_for_port, wait_until

Systems = dict[str, Callable[[Testbed], None]]

PORT, ORIGIN_PORT, BACKEND_PORT = 7000, 7001, 7010
BACKENDS = [f"127.0.0.1:{BACKEND_PORT + i}" for i in range(4)]
UDP = {"CAPSULE_TRANSPORT": "udp"}


def start_redis(program: str, testbed: Testbed) -> None:
    options = ["--bind", "127.0.0.1", "--port", PORT, "--save", "", "--appendonly", "no"]
    testbed.start(testbed.server_core, "server", program, *options)
    wait_for_port(PORT)
    testbed.client_options = {"protocol": "resp", "port": PORT}


def start_memcached(testbed: Testbed, port: int = PORT, core: int | None = None) -> None:
    options = ["-l", "127.0.0.1", "-p", port, "-t", 1, "-m", 256, "-R", 64, "-u", "nobody"]
    testbed.start(testbed.server_core if core is None else core, "server", "memcached", *options)
    wait_for_port(port)
    testbed.client_options = {"protocol": "memcached", "port": port}


def start_udp_backends(testbed: Testbed) -> None:
    command = [testbed.peer_load, "udp-backends", f"port={BACKEND_PORT}"]
    testbed.start(testbed.spare_core, "backend", *command, announces=True)
    testbed.client_options = {"protocol": "udp", "port": PORT}


def start_nginx(testbed: Testbed) -> None:
    start_udp_backends(testbed)
    servers = " ".join(f"server {backend};" for backend in BACKENDS)
    configuration = testbed.directory / "nginx.conf"
    configuration.write_text(f"""
        load_module modules/ngx_stream_module.so;
        daemon off; master_process off; pid {testbed.directory}/nginx.pid; error_log stderr;
        events {{ worker_connections 16384; multi_accept on; }}
        stream {{
          upstream pool {{ hash $remote_addr$remote_port consistent; {servers} }}
          server {{ listen 127.0.0.1:{PORT} udp; proxy_pass pool; proxy_timeout 60s; }}
        }}""")
    testbed.start(testbed.server_core, "server", "nginx", "-e", "stderr", "-c", configuration)
    wait_for_port(PORT, "udp")


def start_fleet(testbed: Testbed, udp: bool, polls: bool = True) -> None:
    """One switch on the server core, and one allocator with its store on the spare core."""
    state = testbed.directory / "fleet"
    options = ["--switches", 1, "--racks", 1, "--allocators", 1, "--state-directory", state]
    if not polls:
        options.append("--switch-argument=--busy-poll-us=0")
    testbed.start(testbed.server_core, "control", testbed.capsule, "up", "--foreground", *options)
    launcher = testbed.processes[-1].pid
    wait_until(lambda: "Dashboard" in (testbed.directory / "log").read_text(), "the fleet")
    profile = testbed.directory / "tenant.toml"
    limits = ["--max-rate", 1_000_000_000, "--output-profile", profile]
    testbed.call(
        testbed.capsule, "--profile", state / "profile.toml", "tenant", "create", "peer", *limits
    )
    testbed.environment |= {"CAPSULE_PROFILE": str(profile)} | (UDP if udp else {})
    for pid in list_descendants(launcher):
        is_switch = Path(f"/proc/{pid}/exe").resolve().name == "capsule-switch"
        testbed.pids["server" if is_switch else "control"].append(pid)
    for pid in testbed.pids["control"]:
        testbed.call("taskset", "-a", "-p", "-c", testbed.spare_core, pid)


def start_agent(testbed: Testbed) -> None:
    """On the server core. Every tenant that starts afterwards uses it, as on another host."""
    testbed.environment["CAPSULE_TRANSPORT"] = "agent"
    testbed.environment["CAPSULE_SOCKET_DIRECTORY"] = str(testbed.directory / "sockets")
    options = ["--switch-network=127.0.0.0/8", "--busy-poll-us=0"]
    program = testbed.capsule.with_name("capsule-agent")
    testbed.start(testbed.server_core, "server", program, *options)
    wait_until((testbed.directory / "sockets" / "agent").exists, "the agent")


def start_program(
    testbed: Testbed,
    udp: bool = False,
    polls: bool = True,
    resizes: bool = False,
    agent: bool = False,
) -> None:
    start_fleet(testbed, udp, polls)
    if agent:
        start_agent(testbed)
    output = testbed.call(testbed.capsule, "alloc", "create", "words", "--rows", 100_000, "--json")
    allocation = json.loads(output)["id"]
    if resizes:
        command = [testbed.peer_load, "resize", f"allocation={allocation}"]
        testbed.start(testbed.spare_core, "control", *command, announces=True)
    testbed.client_options = {"protocol": "capsule", "allocation": allocation}


def start_cache(
    testbed: Testbed, udp: bool = False, cores: int = 1, narrow: bool = False, agent: bool = False
) -> None:
    start_fleet(testbed, udp, polls=cores == 2)
    if agent:
        start_agent(testbed)
    core = testbed.server_core if cores == 1 else testbed.spare_core
    command = [testbed.peer_load, "origin", f"narrow={narrow:d}"]
    allocation = testbed.start(core, "server", *command, announces=True)
    testbed.pids["backend"].append(testbed.processes[-1].pid)
    testbed.client_options = {"protocol": "capsule", "allocation": allocation}


def start_front_end(
    testbed: Testbed, udp: bool = False, cores: int = 1, narrow: bool = False
) -> None:
    start_fleet(testbed, udp, polls=False)
    start_memcached(testbed, ORIGIN_PORT)
    testbed.pids["backend"].append(testbed.processes[-1].pid)
    options: list[object] = [
        "--origin",
        f"127.0.0.1:{ORIGIN_PORT}",
        "--listen",
        f"127.0.0.1:{PORT}",
    ]
    options += ["--threads", 1, "--words", 128 + (14 if narrow else 19) * 65_536]
    options += ["--item-bytes", 64] if narrow else []
    options += ["--busy-poll-us", 0] if cores == 1 else []
    core = testbed.server_core if cores == 1 else testbed.spare_core
    testbed.start(core, "server", testbed.capsule, "memcached", *options)
    wait_for_port(PORT)
    testbed.client_options = {"protocol": "memcached", "port": PORT}


def read_front_end_counts() -> tuple[int, int]:
    with socket.create_connection(("127.0.0.1", PORT), timeout=10) as connection:
        connection.sendall(b"stats capsule\r\n")
        lines = iter(connection.makefile().readline, "END\n")
        stats = {line.split()[1]: line.split()[2] for line in lines}
    return int(stats["switch_hits"]), int(stats["switch_misses"])


def start_balancer(testbed: Testbed, udp: bool = False) -> None:
    start_fleet(testbed, udp)
    command = [testbed.peer_load, "capsule-backends"]
    allocation = testbed.start(testbed.spare_core, "backend", *command, announces=True)
    testbed.client_options = {"protocol": "capsule", "allocation": allocation}


def start_proxy(testbed: Testbed) -> None:
    start_fleet(testbed, udp=False)
    start_udp_backends(testbed)
    testbed.call(testbed.capsule, "balancer", "create", "pool", *BACKENDS)
    command = [testbed.capsule, "balancer", "serve", "pool", "--listen", f"127.0.0.1:{PORT}"]
    testbed.start(testbed.server_core, "server", *command)
    wait_for_port(PORT, "udp")


PROGRAMS = {
    "memcached": "memcached",
    "Redis": "redis-server",
    "Valkey": "valkey-server",
    "nginx": "nginx",
}
MEMCACHED: Systems = {"memcached": start_memcached}
RESP: Systems = {name: partial(start_redis, PROGRAMS[name]) for name in ("Redis", "Valkey")}


def add_transports(name: str, start: Callable[..., None], **options: object) -> Systems:
    return {
        f"{name}, lanes": partial(start, **options),
        f"{name}, UDP": partial(start, udp=True, **options),
    }


MAIN_CACHES: Systems = (
    MEMCACHED
    | {"Valkey": RESP["Valkey"]}
    | add_transports("Capsule", start_cache)
    | add_transports("Capsule with narrow rows", start_cache, narrow=True)
    | {"capsule memcached, lanes": start_front_end}
    | {"capsule memcached with narrow rows, lanes": partial(start_front_end, narrow=True)}
)

# The client's options, and the systems.
JOBS: dict[str, tuple[dict[str, object], Systems]] = {
    "counter": (
        {"job": "counter"},
        MEMCACHED
        | RESP
        | add_transports("Capsule", start_program)
        | {"Capsule, agent": partial(start_program, polls=False, agent=True)}
        | {"Capsule, UDP, no polling": partial(start_program, udp=True, polls=False)}
        | {"Capsule, UDP, 40 resizes/s": partial(start_program, udp=True, resizes=True)},
    ),
    "limiter": ({"job": "limiter"}, RESP | add_transports("Capsule", start_program)),
    "reads": (
        {"job": "cache"},
        MEMCACHED
        | RESP
        | add_transports("Capsule", start_cache)
        | {"Capsule, agent": partial(start_cache, agent=True)}
        | add_transports("Capsule on 2 cores", start_cache, cores=2)
        | add_transports("capsule memcached", start_front_end)
        | {"capsule memcached on 2 cores, lanes": partial(start_front_end, cores=2)},
    ),
    "multiget": ({"job": "cache", "multiget": 1}, MAIN_CACHES),
    "writes": ({"job": "cache", "writes": 0.3}, MAIN_CACHES),
    "balancer": (
        {"job": "balancer"},
        {"nginx": start_nginx, "capsule balancer": start_proxy}
        | add_transports("Capsule", start_balancer),
    ),
}
