"""The client and channels, on a cluster."""

import os
import queue
import signal
import subprocess
import sys
import threading
from array import array
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from cli_runner import COUNTER_SOURCE, NOTICE_TIMEOUT_S, CliRunner

import capsule

COUNTER = capsule.Program(COUNTER_SOURCE)
TIMEOUT_S = 10


@pytest.fixture
def client(cluster: CliRunner) -> Iterator[capsule.Client]:
    with capsule.Client(cluster.profile_path) as connected:
        yield connected


def test_life_cycle(client: capsule.Client) -> None:
    tables = [capsule.Table(4, name="counts")]
    allocation = client.create_allocation(tables, name="hits")
    assert (allocation.info.tables, allocation.info.state) == (tables, "serving")
    channel = capsule.Channel(timeout=TIMEOUT_S)
    client.load_memory(allocation, [array("Q", [1, 2, 3, 2**64 - 1])])
    assert channel.call(allocation, COUNTER, [1, 5], trace=True).trace[0].new_value == 7
    with pytest.raises(capsule.FaultError, match="index_out_of_range"):
        channel.call(allocation, COUNTER, [4, 1])

    with pytest.raises(capsule.InvalidArgumentError, match="row_count is -1"):
        client.create_allocation([capsule.Table(-1)])

    client.resize_allocation(allocation, [5])
    assert client.move_allocation(allocation).moved
    client.rotate_token(allocation)
    assert client.take_snapshot(allocation).arrays == [array("Q", [1, 7, 3, 2**64 - 1, 0])]
    client.clear_memory(allocation)
    assert channel.call(client.open_allocation(allocation.id), COUNTER, [1, 1]).results == (1,)
    assert client.find_allocation("hits").id == allocation.id
    assert allocation.id in [info.id for info in client.list_allocations()]

    client.delete_allocation(allocation)
    assert allocation.notice and allocation.notice.kind == "deleted"
    with pytest.raises(capsule.AccessDeniedError):
        channel.call(allocation, COUNTER, [1, 1])
    client.close()
    with pytest.raises(capsule.CapsuleError, match="closed"):
        client.list_allocations()


def test_threads_share_a_channel_while_the_allocation_moves(client: capsule.Client) -> None:
    allocation = client.create_allocation([capsule.Table(100)])
    channel = capsule.Channel(timeout=TIMEOUT_S)
    arguments = [(index % 100, 1) for index in range(50_000)]
    with ThreadPoolExecutor() as pool:
        futures = [pool.submit(channel.call_many, allocation, COUNTER, arguments) for _ in range(3)]
        while not all(future.done() for future in futures):
            client.move_allocation(allocation)
    replies = [reply for future in futures for reply in future.result()]
    assert all(reply.ok for reply in replies)
    assert sorted(reply.results[0] for reply in replies[::100]) == list(range(1, 1501))
    assert set(client.take_snapshot(allocation).arrays[0]) == {1500}


def test_submit_keeps_its_program_and_handle_alive(client: capsule.Client) -> None:
    allocation_id = client.create_allocation([capsule.Table(10)]).id
    channel = capsule.Channel(timeout=TIMEOUT_S)
    for index in range(10):
        allocation = client.open_allocation(allocation_id)
        channel.submit(allocation, capsule.Program(COUNTER_SOURCE), [index, index], tag=100 + index)
    del allocation
    replies = []
    while channel.pending_count:
        replies += channel.poll(TIMEOUT_S)
    assert sorted((reply.tag, reply.results) for reply in replies) == [
        (100 + index, (index,)) for index in range(10)
    ]


def test_endpoint_answers_a_forward(client: capsule.Client) -> None:
    endpoint = capsule.Endpoint()
    allocation = client.create_allocation([capsule.Table(1)])
    client.set_endpoints(allocation, [endpoint.address])
    endpoint.accept(allocation)
    channel = capsule.Channel(timeout=TIMEOUT_S)
    channel.submit(allocation, capsule.Program(".argument key\nforward 0"), [8], payload="ping")
    channel.flush()
    (forward,) = endpoint.poll(TIMEOUT_S)
    assert (forward.arguments, forward.payload) == ((8,), b"ping")
    with pytest.raises(ValueError, match="at most 32 words"):
        endpoint.reply(forward, payload=bytes(2000))
    endpoint.reply(forward, [9], b"pong")
    endpoint.flush()
    (reply,) = channel.poll(TIMEOUT_S)
    assert (reply.outcome, reply.results, reply.payload) == ("endpoint_replied", (9,), b"pong")


def test_interrupt_ends_a_batch_and_leaves_the_channel_usable(client: capsule.Client) -> None:
    allocation = client.create_allocation([capsule.Table(1)])
    channel = capsule.Channel(timeout=0.5)
    threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
    with pytest.raises(KeyboardInterrupt):
        channel.call_many(allocation, capsule.Program("drop"), [()] * 100_000)
    assert channel.call_many(allocation, COUNTER, [(0, 3)])[0].results == (3,)


def test_loss_is_pushed_and_never_adopted_silently(own_cluster: CliRunner) -> None:
    losses: queue.Queue[capsule.Notice] = queue.Queue()

    def on_notice(notice: capsule.Notice) -> None:
        if notice.kind == "lost":
            losses.put(notice)

    with capsule.Client(own_cluster.profile_path, on_notice=on_notice) as client:
        allocation = client.create_allocation([capsule.Table(1)])
        channel = capsule.Channel(timeout=TIMEOUT_S)
        channel.call(allocation, COUNTER, [0, 5])
        own_cluster.run(f"fault kill switch:{allocation.info.switch_id}")
        notice = losses.get(timeout=NOTICE_TIMEOUT_S)
        assert allocation.notice == notice
        with pytest.raises(capsule.StateLostError):
            channel.call(allocation, COUNTER, [0, 1])
        allocation.adopt_epoch(notice.epoch)
        assert channel.call(allocation, COUNTER, [0, 1]).results == (1,)


def test_interpreter_exits_cleanly_with_open_objects(cluster: CliRunner) -> None:
    script = f"""
import capsule
client = capsule.Client({str(cluster.profile_path)!r}, on_notice=print)
server = capsule.CacheServer()
allocation = client.create_allocation(capsule.Cache.make_tables(1000), endpoints=[server.address])
server.serve(allocation, {{b"key": b"value"}})
print(capsule.Cache(allocation, timeout=10).get("key"))
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=60)
    assert (result.returncode, result.stdout, result.stderr) == (0, b"b'value'\n", b"")


def test_tenant_calls(client: capsule.Client) -> None:
    created = client.create_tenant("metered", quota_words=4096)
    request_id = client.fetch_request_id()
    allocation, repeated = (
        client.create_allocation([capsule.Table(128)], tenant="metered", request_id=request_id)
        for _ in range(2)
    )
    assert repeated.id == allocation.id
    assert client.get_tenant("metered").usage.word_count == 128
    updated = client.update_tenant("metered", suspended=True)
    assert updated == (created.tenant._replace(suspended=True), created.credential)
    client.delete_allocation(allocation)
    client.delete_tenant("metered")
    assert "metered" not in [tenant.name for tenant in client.list_tenants()]


@pytest.mark.parametrize("is_operator", [False, True])
def test_name_that_could_be_an_id(cluster: CliRunner, is_operator) -> None:
    profile_path = cluster.profile_path
    if not is_operator:
        profile_path = cluster.directory / "named.toml"
        cluster.run(f"tenant create named --output-profile {profile_path}")
    with capsule.Client(profile_path) as owner:
        tables = [capsule.Table(16)]
        traced = owner.create_allocation(tables, name="01f3a9c2d47be805")
        assert owner.find_allocation("01f3a9c2d47be805").id == traced.id

        id_text = f"{traced.id:016x}"
        assert owner.find_allocation(id_text).id == traced.id
        numbered = owner.create_allocation(tables, name=id_text)
        with pytest.raises(capsule.InvalidArgumentError, match=f"0x{id_text} for the first"):
            owner.find_allocation(id_text)
        assert owner.find_allocation(f"0x{id_text}").id == traced.id
        owner.delete_allocation(traced)
        assert owner.find_allocation(id_text).id == numbered.id
        owner.delete_allocation(numbered)
