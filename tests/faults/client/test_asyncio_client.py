"""The asyncio package in a busy loop, beside slow calls, and at the limits of its process."""

import asyncio
import gc
import os
import select
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import (
    INCREMENT,
    STAGE_COUNT,
    STAGE_WORDS,
    Fleet,
    check_promise,
    start_fleet,
    start_process,
    start_python,
    wait_until,
)

import capsule
from capsule import aio

NOTICE_DEADLINE_S = 2
MOUNT_SCRIPT = 'for f in resolv.conf nsswitch.conf; do mount --bind $f /etc/$f; done; exec "$@"'

# The loop echoes one line while another thread evaluates argv[1].
LOOKUP_SOURCE = """
import asyncio, capsule, sys

async def main():
    loop = asyncio.get_running_loop()
    loop.add_reader(0, lambda: print(input()))
    await asyncio.to_thread(eval, sys.argv[1], {"capsule": capsule, "profile": sys.argv[2]})

asyncio.run(main())
"""

SLOW_ENDPOINT_SOURCE = """
import capsule, sys, time
client, endpoint = capsule.Client(sys.argv[1], timeout=60), capsule.Endpoint()
options = {"name": "slow", "endpoints": [endpoint.address], "allowed_racks": [0]}
endpoint.accept(client.create_allocation([capsule.Table(16)], **options))
print("ready")
while True:
    for forward in endpoint.poll(1):
        time.sleep(0.002)
        endpoint.reply(forward)
        endpoint.flush()
"""

BALANCER_SOURCE = """
import asyncio, capsule, os, resource, sys
from capsule import aio

async def answer_packets(backend, payloads):
    while True:
        for forward in await backend.receive():
            payloads.append(capsule.LoadBalancer.parse_forward(forward).payload)
            capsule.LoadBalancer.reply(backend, forward, payloads[-1])

async def route_packet(balancer, flow):
    await asyncio.sleep(flow * 0.01)
    try:
        return (await balancer.route(flow, b"%d" % flow)).payload == b"%d" % flow
    except capsule.CapsuleError:
        return True

async def main():
    client, backend, payloads = aio.Client(sys.argv[1], timeout=60), aio.Endpoint(), []
    tables = capsule.LoadBalancer.make_tables(50_000)
    allocation = await client.create_allocation(tables, endpoints=[backend.address])
    backend.accept(allocation)
    backend_task = asyncio.create_task(answer_packets(backend, payloads))
    balancer = await aio.LoadBalancer.open(allocation, timeout=8)
    await balancer.set_backend(backend.address)
    print(allocation.info.switch_id)
    while (notice := await client.wait_for_notice()).kind != "lost":
        pass
    await asyncio.sleep(0.5)
    # The limit of threads does not apply to root.
    os.setuid(100000 + os.getpid())
    resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
    allocation.adopt_epoch(notice.epoch)
    print("limited")
    async with asyncio.timeout(10):
        results = await asyncio.gather(*(route_packet(balancer, flow) for flow in range(20)))
    print("correct" if all(results) and len(set(payloads)) == len(payloads) else payloads)
    os._exit(0)

asyncio.new_event_loop().run_until_complete(main())
"""


def run_in_new_loop(coroutine):
    """Unlike asyncio.run, leaves the remaining tasks pending."""
    loop = asyncio.new_event_loop()
    try:
        return loop.run_until_complete(coroutine)
    finally:
        loop.close()


def crash_switch(fleet, allocations):
    """Kills the switch of `allocations`, and returns once the library has their loss notices."""
    fleet.kill(f"s{allocations[0].info.switch_id}")
    wait_until(lambda: all(a.notice and a.notice.kind == "lost" for a in allocations), 60)


async def check_loss_notices(client, expected_count):
    notice_count = 0
    try:
        async with asyncio.timeout(NOTICE_DEADLINE_S):
            while notice_count < expected_count:
                notice_count += (await client.wait_for_notice()).kind == "lost"
    except (TimeoutError, RuntimeError) as error:
        check_promise(False, f"{error!r} after {notice_count} of {expected_count} loss notices")


def test_loss_notice_does_not_wait_for_queued_creates():
    fleet = start_fleet(3, allocator_count=1)
    client = aio.Client(fleet.create_tenant("tenant", "--quota-words", 0), timeout=60)
    tables = [capsule.Table(STAGE_WORDS, STAGE_COUNT)]
    allocations = [client.blocking.create_allocation(tables) for _ in fleet.switches]

    async def run_scenario():
        # The default executor has at most 32 threads.
        creates = [client.create_allocation(tables, queue_timeout=120) for _ in range(40)]
        tasks = list(map(asyncio.create_task, creates))
        await asyncio.sleep(0.5)
        crash_switch(fleet, allocations[:1])
        await asyncio.sleep(0.1)
        assert not any(task.done() for task in tasks)
        await check_loss_notices(client, 1)

    run_in_new_loop(run_scenario())


def test_busy_loop_gets_queued_loss_notices_in_time():
    fleet = start_fleet(3, allocator_count=1)
    client = aio.Client(fleet.profile, timeout=60)
    allocations = [
        client.blocking.create_allocation([capsule.Table(16)], allowed_racks=[0]) for _ in range(50)
    ]
    crash_switch(fleet, allocations)

    def block_each_turn():
        time.sleep(0.03)
        asyncio.get_running_loop().call_soon(block_each_turn)

    async def run_scenario():
        block_each_turn()
        await check_loss_notices(client, len(allocations))

    run_in_new_loop(run_scenario())


def test_next_loop_gets_notice_after_cancelled_wait():
    fleet = start_fleet(3, allocator_count=1)
    client = aio.Client(fleet.profile, timeout=60)
    allocation = client.blocking.create_allocation([capsule.Table(16)], allowed_racks=[0])

    async def cancel_wait():
        task = asyncio.create_task(client.wait_for_notice())
        await asyncio.sleep(0.01)
        task.cancel()
        await asyncio.wait([task])

    run_in_new_loop(cancel_wait())
    crash_switch(fleet, [allocation])
    run_in_new_loop(check_loss_notices(client, 1))


def test_calls_to_slow_endpoint_do_not_delay_other_switch():
    fleet = start_fleet(2, allocator_count=1)
    assert start_python(SLOW_ENDPOINT_SOURCE, fleet.profile).stdout.readline()
    client, forward = fleet.connect_client(timeout=60), capsule.Program("forward 0")
    congested = client.find_allocation("slow")
    idle = client.create_allocation([capsule.Table(16)], allowed_racks=[1])

    async def run_scenario():
        channel, tasks = aio.Channel(timeout=30), []
        # The endpoint needs 20 s for these.
        for _ in range(20):
            tasks += [asyncio.create_task(channel.call(congested, forward)) for _ in range(500)]
            await asyncio.sleep(0.1)
        tasks.append(asyncio.create_task(channel.call(idle, INCREMENT)))
        await asyncio.wait(tasks[-1:], timeout=4)
        check_promise(tasks[-1].done(), "the call to the idle switch waited for over 4 s")
        tasks[-1].result()

    run_in_new_loop(run_scenario())


def test_discarded_channels_with_distinct_timeouts_release_descriptors():
    client = start_fleet(1, allocator_count=1).connect_client(timeout=60)
    allocation = client.create_allocation([capsule.Table(16)])

    async def run_scenario():
        initial_count = len(os.listdir("/proc/self/fd"))
        for index in range(100):
            await aio.Channel(timeout=60 + index / 100).call(allocation, INCREMENT)
        await asyncio.sleep(1)
        gc.collect()
        added_count = len(os.listdir("/proc/self/fd")) - initial_count
        check_promise(added_count < 50, f"100 discarded channels hold {added_count} descriptors")

    run_in_new_loop(run_scenario())


@pytest.mark.parametrize(
    "expression",
    ["capsule.Client(profile)", "capsule.Endpoint('slow.test:0')"],
    ids=["client", "endpoint"],
)
def test_loop_runs_during_host_name_lookup(expression):
    fleet = Fleet(1, allocator_count=1)
    fleet.write_fleet_file()
    profile = fleet.restrict_profile(["slow.test:7400"])
    Path("resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")
    Path("nsswitch.conf").write_text("hosts: dns\n")
    with socket.socket(type=socket.SOCK_DGRAM) as name_server:
        name_server.bind(("127.0.0.1", 53))
        name_server.settimeout(60)
        wrapper = ["unshare", "--mount", "sh", "-ec", MOUNT_SCRIPT, "sh"]
        process = start_process(*wrapper, sys.executable, "-uc", LOOKUP_SOURCE, expression, profile)
        while b"slow" not in name_server.recv(512):
            pass
        print("echo", file=process.stdin, flush=True)
        has_output = select.select([process.stdout], [], [], 3)[0]
        check_promise(has_output, "the event loop stopped for 3 s during the lookup")
        assert process.stdout.readline() == "echo\n"


def test_balancer_routes_in_new_epoch_at_thread_limit():
    fleet = start_fleet(3, allocator_count=1)
    process = start_python(BALANCER_SOURCE, fleet.profile)
    fleet.kill(f"s{int(process.stdout.readline())}")
    assert process.stdout.readline() == "limited\n"
    output = process.stdout.readline()
    check_promise(output == "correct\n", f"the output is {output!r}")


def test_call_that_the_executor_refuses_never_runs(monkeypatch):
    def refuse_thread(_):
        raise RuntimeError("can't start new thread")

    async def create_and_list(profile):
        client = aio.Client(profile, timeout=60)
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(max_workers=1))
        with monkeypatch.context() as patch, pytest.raises(capsule.RefusedError):
            patch.setattr(threading.Thread, "start", refuse_thread)
            await client.create_allocation([capsule.Table(16)])
        return await client.list_allocations()

    assert asyncio.run(create_and_list(start_fleet(1, allocator_count=1).profile)) == []


# 256 is the size of a tenant's admission queue, and of a pool of the package's threads.
@pytest.mark.parametrize("create_count", [4, 256])
def test_queued_creates_delay_neither_the_executor_nor_other_calls(create_count):
    fleet = start_fleet(1, allocator_count=1)
    client = aio.Client(fleet.create_tenant("tenant", "--quota-words", 0), timeout=60)
    tables = [capsule.Table(STAGE_WORDS, STAGE_COUNT)]
    allocation = client.blocking.create_allocation(tables)

    async def run_scenario():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(max_workers=1))
        creates = [client.create_allocation(tables, queue_timeout=120) for _ in range(create_count)]
        tasks = list(map(asyncio.create_task, creates))
        await asyncio.sleep(0)
        async with asyncio.timeout(30):
            await asyncio.to_thread(int)
            await client.delete_allocation(allocation)
            finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finished_tasks.pop().result()

    run_in_new_loop(run_scenario())


def test_close_ends_every_wait_for_a_notice():
    client = aio.Client(start_fleet(1, allocator_count=1).profile, timeout=60)

    async def run_scenario():
        tasks = [asyncio.create_task(client.wait_for_notice()) for _ in range(3)]
        await asyncio.sleep(0)
        tasks.pop().cancel()
        await client.close()
        for task in tasks:
            with pytest.raises(capsule.CapsuleError, match="closed"):
                await asyncio.wait_for(task, 60)

    asyncio.run(run_scenario())
