"""Sends the same random commands to the front end and to plain memcached, and compares replies.

Usage: check_commands.py FRONT_END_ADDRESS REFERENCE_ADDRESS
"""

import base64
import random
import re
import socket
import struct
import sys
import threading

from pymemcache.client.base import Client

KEYS = [b"a", b"b", b"noreply", b"k" * 16, b"k" * 17, b"l" * 250, "clé".encode()]
# A row holds 108 bytes, the switch 1,024 and memcached 1 MiB.
VALUE_SIZES = [0, 1, 2, 7, 8, 30, 107, 108, 109, 300, 1024, 1025]
LARGE_VALUE_SIZES = [500_000, 1_500_000]
# Expired items are counted when the origin notices them, which a cached absence delays.
COUNTER_PATTERN = rb"STAT (cmd_\w+|\w+_hits|\w+_misses|cas_badval|store_\w+|total_items) (\d+)"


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
        b"mg " + key + b" v c f q",
        b"ms " + key + b" 4 q\r\nMN\r\n",
        b"md " + base64.b64encode(key) + b" b",
        b"ma " + key + b" N0 v",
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
    connection.sendall(b"version\r\n")
    version = receive_until(connection, b"\n") + b"\n"
    for command in commands:
        connection.sendall(command + b"version\r\n")
        reply += receive_until(connection, version)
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
        b"gat 5\r\ngat\r\nmn\r\nms\r\nms other\r\nms other 1 !\r\nx\r\n",
        b"set " + b"k" * 1100 + b" 0 0 1\r\nx\r\n",
        b"set other 0 0 3000000000\r\n",
        b"set other x 0 12\r\ndelete other\r\nget other\r\n",
        b"set other 0 0 1\r\nlong\r\n",
        b"set other 0 0 1 ignored\r\n9\r\ndelete other\0ignored\r\n",
        b"flush_all x\r\nlru_crawler sleep 100\r\nslabs x\r\nshutdown\r\n",
        b"watch x\r\n",
        b"set other 0 0 1\r\n9\r\nset other 0 0 70000000\r\n" + bytes(70_000_002),
        b"get other\r\n",
    ]
    front_end = open_connection(front_end_address)
    reference = open_connection(reference_address)
    actual, expected = run_pipelined(front_end, commands), run_one_by_one(reference, commands)
    assert actual == expected, describe_difference(commands, actual, expected)


def make_packet(opcode: int, key: bytes = b"", extras: bytes = b"", value: bytes = b"") -> bytes:
    body = extras + key + value
    return struct.pack("!BBHBxxxI12x", 0x80, opcode, len(key), len(extras), len(body)) + body


def run_binary_commands(address: str) -> list[bytes]:
    """Changes an item in the binary protocol, and reads it until it is cached in between."""
    text_connection = open_connection(address)
    replies = []
    quiet_set, append, get, flush, quit_opcode = 0x11, 0x0E, 0x00, 0x08, 0x07
    for packet in (
        make_packet(quiet_set, b"binary", bytes(8), b"1"),
        make_packet(append, b"binary", value=b"2"),
        make_packet(flush),
    ):
        connection = open_connection(address)
        connection.sendall(packet + make_packet(get, b"binary") + make_packet(quit_opcode))
        replies.append(connection.makefile("rb").read())
        replies.append(run_one_by_one(text_connection, [b"gets binary\r\n"] * 5))
    return replies


def get_counters(address: str, *commands: bytes) -> dict[bytes, bytes]:
    reply = run_one_by_one(open_connection(address), [*commands, b"stats\r\n"])
    return dict(re.findall(COUNTER_PATTERN, reply))


def compare_counters(front_end_address: str, reference_address: str) -> None:
    for commands in ([], [b"stats reset\r\n"] + [b"get a\r\n"] * 9):
        actual = get_counters(front_end_address, *commands)
        expected = get_counters(reference_address, *commands)
        assert actual == expected, set(actual.items()) ^ set(expected.items())
    assert actual[b"cmd_get"] == b"9"


def check_streams(address: str) -> None:
    watcher, connection = open_connection(address), open_connection(address)
    watcher.sendall(b"watch mutations\r\n")
    assert receive_until(watcher, b"\r\n") == b"OK"
    run_one_by_one(connection, [b"set watched 0 0 1\r\nx\r\n"])
    assert b"key=watched" in receive_until(watcher, b"\n")
    connection.sendall(b"lru_crawler metadump all\r\nmn\r\n")
    assert re.search(rb"key=watched |^BUSY", receive_until(connection, b"MN\r\n"))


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


if __name__ == "__main__":
    compare_replies(sys.argv[1], sys.argv[2])
    compare_rare_commands(sys.argv[1], sys.argv[2])
    assert run_binary_commands(sys.argv[1]) == run_binary_commands(sys.argv[2])
    assert Client(sys.argv[1], timeout=20).stats("capsule")[b"switch_hits"] > 1000
    compare_counters(sys.argv[1], sys.argv[2])
    check_streams(sys.argv[1])
    check_pymemcache(sys.argv[1])
