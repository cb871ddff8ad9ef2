"""The memcached front end releases and replaces its connections."""

import signal
import socket
import struct
import time

from harness import (
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    poll_until,
    run_shell,
    start_fleet,
)
from harness.memcached import ORIGIN_PORT, Connection, start_front_end, start_memcached

GET_OPCODE = 0x00
UNKNOWN_OPCODE = 0x1F


def send_binary_request(client, opcode):
    client.socket.sendall(struct.pack("!BBH4xI12x", 0x80, opcode, 3, 3) + b"key")


def read_binary_value(client):
    """Returns the 5 bytes that follow the header and the flags."""
    return client.input.read(33)[28:]


def test_serves_more_binary_clients_than_the_origin_accepts_across_a_pause():
    origin = start_memcached("-c", 64, "-t", 1)
    start_front_end(start_fleet(2, allocator_count=1))
    Connection().set_value("key", "value")
    clients = [Connection(timeout_s=30) for _ in range(200)]
    for pause_s in [0, 3]:
        origin.send_signal(signal.SIGSTOP)
        for client in clients:
            send_binary_request(client, GET_OPCODE)
        clients[-1].socket.shutdown(socket.SHUT_WR)
        time.sleep(pause_s)
        origin.send_signal(signal.SIGCONT)
        values = {read_binary_value(client) for client in clients}
        check_promise(values == {b"value"}, f"the clients got {values}")
        clients.pop()


def test_releases_a_client_that_closes_during_an_unanswered_request():
    start_memcached()
    start_front_end(start_fleet(2, allocator_count=1))
    for _ in range(20):
        client = Connection()
        send_binary_request(client, UNKNOWN_OPCODE)
        client.close()
    observer = Connection()
    check_promise(
        poll_until(lambda: observer.get_stats()["curr_connections"] == "1", 8),
        "the closed clients still count as connections",
    )


def test_replaces_a_connection_whose_packets_are_lost():
    start_memcached()
    start_front_end(start_fleet(2, allocator_count=1), "--threads", 1)
    Connection().set_value("key", "old")
    sockets = run_shell(f"ss --tcp --numeric --no-header state established dport {ORIGIN_PORT}")
    ports = [line.split()[2].split(":")[1] for line in sockets.splitlines()]
    # To the front end, this is a healed partition whose connections have not retransmitted yet.
    add_filter_rules(f"tcp sport {{{','.join(ports)}}} tcp dport {ORIGIN_PORT} drop")

    def try_write():
        try:
            return Connection(timeout_s=1).call("set key 0 0 3\r\nnew") == "STORED"
        except OSError:
            return False

    check_promise(poll_until(try_write, 30), "no write succeeded within 30 s")
    clear_filter_rules()
    assert Connection().get_value("key") == "new"
