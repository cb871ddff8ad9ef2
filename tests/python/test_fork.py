"""Objects that a forked process inherits, and those that it opens."""

import subprocess
import sys

from cli_runner import CliRunner

# It runs as a program of its own, so that the children end through the interpreter's normal exit.
PROGRAM = """
import os, sys, threading
import capsule

client = capsule.Client(sys.argv[1], on_notice=print)
server = capsule.CacheServer()
allocation = client.create_allocation(capsule.Cache.make_tables(50_000), endpoints=[server.address])
server.serve(allocation, {b"parent": b"1", b"child": b"2"})
cache = capsule.Cache(allocation, timeout=10)
channel = capsule.Channel()
endpoint = capsule.Endpoint()
program = capsule.Program("reply")
stop = threading.Event()
values = {cache.get("parent")}

def hold_locks():
    while not stop.is_set():
        values.add(cache.get("parent"))
        endpoint.poll(0.0001)

def check_child():
    for call in (
        lambda: cache.get("child"),
        lambda: cache.put("child", "3"),
        lambda: channel.call(allocation, program, []),
        lambda: channel.submit(allocation, program, []),
        lambda: capsule.Channel().call(allocation, program, []),
        lambda: capsule.Cache(allocation).get("child"),
        lambda: capsule.Endpoint().accept(allocation),
        lambda: capsule.CacheServer().serve(allocation),
        lambda: endpoint.accept(allocation),
        lambda: server.serve(allocation),
        lambda: client.wait_for_notice(60),
        client.list_allocations,
        channel.poll,
        channel.fileno,
        endpoint.poll,
        endpoint.fileno,
    ):
        try:
            call()
        except capsule.CapsuleError as error:
            assert "inherited through fork" in str(error)
        else:
            raise AssertionError(call)
    own_allocation = capsule.Client(sys.argv[1]).open_allocation(allocation.id)
    assert capsule.Cache(own_allocation, timeout=10).get("child") == b"2"

thread = threading.Thread(target=hold_locks, daemon=True)
thread.start()
for _ in range(8):
    child = os.fork()
    if child == 0:
        check_child()
        sys.exit()
    assert os.waitpid(child, 0)[1] == 0
assert thread.is_alive()
stop.set()
thread.join()
assert values == {b"1"}
assert len(client.list_allocations()) == 1
"""


def test_inherited_objects_raise_and_new_ones_work(cluster: CliRunner) -> None:
    subprocess.run([sys.executable, "-c", PROGRAM, cluster.profile_path], check=True, timeout=60)
