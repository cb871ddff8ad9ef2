"""Times the Python package and the command line on small and large inputs.

Usage, with a cluster from `capsule up` in the current directory:
    PYTHONPATH=build/python python3 bench/client/time_interfaces.py build/bin/capsule
"""

import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable

import capsule

COUNTER = capsule.Program(
    ".array counts\n.argument index, amount\n.result total\nadd_fetch total, counts[index], amount"
)
# High enough that the rate limit is not what is measured.
TENANT = "timing"
TENANT_RATE = 100_000_000
BATCH_SIZE = 200_000


def report(name: str, action: Callable[[], object], item_count: int = 1, repeats: int = 7) -> None:
    """Prints the median time of `action`, in total and for each item."""
    durations_s = []
    for _ in range(repeats):
        start = time.perf_counter()
        action()
        durations_s.append(time.perf_counter() - start)
    median_s = statistics.median(durations_s)
    print(f"{name:44} {median_s * 1e3:10.3f} ms {median_s / item_count * 1e9:12.0f} ns/item")


def time_capsules(client: capsule.Client) -> None:
    allocation = client.create_allocation([capsule.Table(1024)], tenant=TENANT)
    channel = capsule.Channel()
    arguments = [(index % 1024, 1) for index in range(BATCH_SIZE)]

    def submit_and_poll() -> None:
        for first in range(0, BATCH_SIZE, 256):
            for one in arguments[first : first + 256]:
                channel.submit(allocation, COUNTER, one)
            while channel.pending_count:
                channel.poll(1)

    report("Channel.call", lambda: channel.call(allocation, COUNTER, (0, 1)), repeats=5001)
    report(
        "Channel.call_many", lambda: channel.call_many(allocation, COUNTER, arguments), BATCH_SIZE
    )
    report("Channel.submit and poll", submit_and_poll, BATCH_SIZE)
    simulator = capsule.Simulator([capsule.Table(1024)])
    report("Simulator.run", lambda: simulator.run(COUNTER, (0, 1)), repeats=5001)
    client.delete_allocation(allocation)


def time_services(client: capsule.Client) -> None:
    allocation = client.create_allocation(capsule.HeavyHitters.make_tables(50_000), tenant=TENANT)
    hitters = capsule.HeavyHitters(allocation)
    report("HeavyHitters.add", lambda: hitters.add(1), repeats=5001)
    report("HeavyHitters.add_many", lambda: hitters.add_many(range(BATCH_SIZE)), BATCH_SIZE)
    client.delete_allocation(allocation)
    with capsule.CacheServer() as server:
        tables = capsule.Cache.make_tables(1_000_000)
        allocation = client.create_allocation(tables, endpoints=[server.address], tenant=TENANT)
        server.serve(allocation)
        cache = capsule.Cache(allocation, admission_probability=1)
        items = {f"key{index}": bytes(100) for index in range(1000)}
        keys = list(items) * (BATCH_SIZE // len(items))
        report("Cache.put", lambda: cache.put("key0", b"value"), repeats=5001)
        report("Cache.put_many", lambda: cache.put_many(items), len(items))
        report("Cache.get", lambda: cache.get("key0"), repeats=5001)
        report("Cache.get_many", lambda: cache.get_many(keys), len(keys))
        client.delete_allocation(allocation)


def time_memory(
    client: capsule.Client, run_cli: Callable[[str], None], table: capsule.Table
) -> None:
    allocation = client.create_allocation([table], tenant=TENANT)
    count = table.row_count * table.array_count
    client.load_memory(allocation, [range(2**63, 2**63 + table.row_count)] * table.array_count)
    arrays = client.take_snapshot(allocation).arrays
    report(f"take_snapshot, {count} words", lambda: client.take_snapshot(allocation), count)
    report(f"load_memory, {count} words", lambda: client.load_memory(allocation, arrays), count)
    with tempfile.TemporaryDirectory() as directory:
        save = f"alloc snapshot {allocation.id:016x} -o {directory}/snapshot.json"
        load = f"alloc load {allocation.id:016x} {directory}/snapshot.json"
        report(f"capsule alloc snapshot, {count} words", lambda: run_cli(save), count)
        report(f"capsule alloc load, {count} words", lambda: run_cli(load), count)
    client.delete_allocation(allocation)


def time_lists(client: capsule.Client, run_cli: Callable[[str], None], count: int) -> None:
    allocations = [
        client.create_allocation([capsule.Table(1)], name=f"item{index}", tenant=TENANT)
        for index in range(count)
    ]
    report(f"list_allocations, {count}", client.list_allocations, count)
    report(f"capsule alloc list --json, {count}", lambda: run_cli("alloc list --json"), count)
    report(f"capsule alloc show NAME, among {count}", lambda: run_cli("alloc show item0"))
    for allocation in allocations:
        client.delete_allocation(allocation)


def main() -> None:
    def run_cli(arguments: str) -> None:
        subprocess.run([sys.argv[1], *arguments.split()], stdout=subprocess.DEVNULL, check=True)

    run_cli(f"tenant create {TENANT} --max-rate {TENANT_RATE}")
    report("capsule --version", lambda: run_cli("--version"))
    with capsule.Client() as client:
        time_capsules(client)
        time_services(client)
        for table in (capsule.Table(16), capsule.Table(65536, 20)):
            time_memory(client, run_cli, table)
        for count in (1, 2000):
            time_lists(client, run_cli, count)
    run_cli(f"tenant delete {TENANT}")


if __name__ == "__main__":
    main()
