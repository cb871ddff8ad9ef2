"""Sends the same random commands to the front end and to plain memcached, and compares replies.

Usage: check_commands.py FRONT_END_ADDRESS REFERENCE_ADDRESS
"""

import random
import socket
import sys
import threading

from pymemcache.client.base import Client

KEYS = [b"a", b"b", b"noreply", b"k" * 16, b"k" * 17, b"l" * 250, "clé".encode()]
# The switch holds up to 108 bytes, and memcached 1 MiB.
VALUE_SIZES = [0, 1, 2, 7, 8, 30, 107, 108, 109, 300]
LARGE_VALUE_SIZES = [500_000, 1_500_000]
# The front end creates its lock item at the start and after each flush, which takes a cas value.
TAKE_CAS_VALUE = b"add lock 0 0 0 noreply\r\n\r\n"


def make_store_command(generator: random.Random, key: bytes, suffix: bytes) -> bytes:
    name = generator.choice([b"set", b"set", b"add", b"replace", b"append", b"prepend", b"cas"])
    sizes = LARGE_VALUE_SIZES if generator.random() < 0.005 else VALUE_SIZES
    value = generator.randbytes(generator.choice(sizes))
    if generator.random() < 0.4:
        value = b"%d" % generator.randrange(1000)
    flags = generator.choice([0, 5, 2**32 - 1])
    exptime = generator.choice([0, 0, 0, 1000, -1])
    # Both servers count the same cas values, so a small one sometimes matches.
    cas = b" %d" % generator.randrange(50) if name == b"cas" else b""
    fields = (name, key, flags, exptime, len(value), cas, suffix, value)
    return b"%s %s %d %d %d%s%s\r\n%s\r\n" % fields


def make_command(generator: random.Random) -> bytes:
    key = generator.choice(KEYS)
    keys = b" ".join(generator.choices(KEYS, k=generator.choice([1, 1, 1, 3, 9])))
    suffix = b" noreply" if generator.random() < 0.2 else b""
    draw = generator.random()
    if draw < 0.7:
        return generator.choice([b"get ", b"gets "]) + keys + b"\r\n"
    if draw < 0.88:
        return make_store_command(generator, key, suffix)
    if draw > 0.997:
        return b"flush_all" + suffix + b"\r\n"
    lines = [
        b"delete " + key + (suffix if key != b"noreply" else b""),
        b"incr " + key + b" 7" + suffix,
        b"decr " + key + b" 300" + suffix,
        b"incr " + key + b" x",
        b"touch " + key + generator.choice([b" 1000", b" -1"]) + suffix,
        b"gats 1000 " + keys,
        b"gat 0 " + keys,
        b"unknown",
    ]
    if key == b"noreply":
        lines.pop(0)
    return generator.choice(lines) + b"\r\n"


def open_connection(address: str) -> socket.socket:
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), timeout=20)


def receive_until(connection: socket.socket, ending: bytes) -> bytes:
    reply = bytearray()
    while not reply.endswith(ending):
        chunk = connection.recv(1 << 20)
        assert chunk, f"the connection was closed after {bytes(reply[-200:])!r}"
        reply += chunk
    return bytes(reply[: -len(ending)])


def run_pipelined(connection: socket.socket, commands: list[bytes]) -> bytes:
    request = b"".join(commands) + b"verbosity 0\r\nverbosity 0\r\nverbosity\r\n"
    sender = threading.Thread(target=connection.sendall, args=(request,))
    sender.start()
    reply = receive_until(connection, b"OK\r\nOK\r\nERROR\r\n")
    sender.join()
    return reply


def run_one_by_one(connection: socket.socket, commands: list[bytes]) -> bytes:
    """Whether memcached pads the result of decr depends on replies that it has not sent yet."""
    reply = b""
    for command in commands:
        suffix = TAKE_CAS_VALUE if command.startswith(b"flush_all") else b""
        connection.sendall(command + suffix + b"mn\r\n")
        reply += receive_until(connection, b"MN\r\n")
    return reply


def describe_difference(commands: list[bytes], actual: bytes, expected: bytes) -> str:
    pairs = enumerate(zip(actual, expected, strict=False))
    offset = next((index for index, (left, right) in pairs if left != right), 0)
    window = slice(max(offset - 100, 0), offset + 100)
    lines = [command.split(b"\r\n")[0].replace(KEYS[5], b"LONG")[:60] for command in commands]
    return f"{lines}\nactual: {actual[window]!r}\nexpected: {expected[window]!r}"


def compare_replies(front_end_address: str, reference_address: str) -> None:
    front_end = open_connection(front_end_address)
    reference = open_connection(reference_address)
    reference.sendall(TAKE_CAS_VALUE)
    generator = random.Random(1)
    for index in range(1500):
        commands = [make_command(generator) for _ in range(generator.choice([1, 1, 1, 4, 40]))]
        if index % 500 == 0:
            commands.append(b"get" + b" a missing" * 400 + b"\r\n")
        # A read directly after a write without a reply, in every batch.
        commands += [b"set end-of-batch 0 0 4 noreply\r\n%04d\r\n" % index, b"get end-of-batch\r\n"]
        actual, expected = run_pipelined(front_end, commands), run_one_by_one(reference, commands)
        assert actual == expected, describe_difference(commands, actual, expected)


def compare_rare_commands(front_end_address: str, reference_address: str) -> None:
    commands = [
        b"set rare 0 0 1\r\n7\r\n",
        b"incr rare noreply\r\n",
        b"touch rare noreply\r\n",
        b"set other 0 0 1 noreply\r\n8\r\n",
        b"incr other 1\r\n",
        b"gat 100" + b" rare missing" * 70 + b"\r\n",
        b"gat -1 rare\r\n",
        b"get rare other \r\n",
    ]
    front_end = open_connection(front_end_address)
    reference = open_connection(reference_address)
    actual, expected = run_pipelined(front_end, commands), run_one_by_one(reference, commands)
    assert actual == expected, describe_difference(commands, actual, expected)


def check_pymemcache(address: str) -> None:
    client = Client(address, default_noreply=False, timeout=20)
    assert client.set_many({"x": b"1", "y": b"2"}) == []
    for _ in range(5):
        value, cas = client.gets("x")
    assert value == b"1"
    assert client.cas("x", b"3", cas) is True
    assert client.cas("x", b"4", cas) is False
    assert client.incr("x", 2) == 5
    assert client.get_many(["x", "y", "z"]) == {"x": b"5", "y": b"2"}
    assert client.version().startswith(b"1.")
    assert client.stats()[b"curr_items"] >= 2
    assert client.stats("capsule")[b"switch_hits"] > 1000


if __name__ == "__main__":
    compare_replies(sys.argv[1], sys.argv[2])
    compare_rare_commands(sys.argv[1], sys.argv[2])
    check_pymemcache(sys.argv[1])
