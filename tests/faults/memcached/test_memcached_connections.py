"""The memcached front end releases and replaces its connections."""

import os
import signal
import socket
import struct
import time

from harness import (
    Host,
    add_filter_rules,
    check_promise,
    clear_filter_rules,
    create_lan,
    poll_until,
    run_in_background,
    run_shell,
    start_fleet,
    wait_until,
)
from harness.memcached import (
    ORIGIN_PORT,
    Connection,
    is_listening,
    start_front_end,
    start_memcached,
)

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


def test_half_closed_client_gets_its_reply_after_a_pause_of_the_origin():
    origin = start_memcached()
    start_front_end(start_fleet(2, allocator_count=1))
    Connection().set_value("key", "value")
    client = Connection(timeout_s=30)
    origin.send_signal(signal.SIGSTOP)
    os.waitpid(origin.pid, os.WUNTRACED)
    send_binary_request(client, GET_OPCODE)
    client.socket.shutdown(socket.SHUT_WR)
    time.sleep(2.5)
    origin.send_signal(signal.SIGCONT)
    check_promise(read_binary_value(client) == b"value", "the client got no reply")


def test_idle_connections_are_not_used_after_a_reboot_of_the_origin():
    def boot_origin():
        host = Host(2)
        host.start_process("memcached", "-u", "root", "-l", host.ip)
        run_shell("ip neighbor flush dev lan0")
        wait_until(lambda: is_listening(ORIGIN_PORT, host.ip))
        Connection(ORIGIN_PORT, ip=host.ip).set_value("key", "value")
        return host

    def read_in_both_protocols():
        client = Connection(timeout_s=30)
        send_binary_request(client, GET_OPCODE)
        return read_binary_value(client), Connection().call("mg key s")

    create_lan()
    host, fleet = boot_origin(), start_fleet(2, allocator_count=1)
    fleet.start_cli("memcached", "--origin", f"{host.ip}:{ORIGIN_PORT}", "--threads", 1)
    assert read_in_both_protocols() == (b"value", "HD s5")
    run_shell(f"ip link delete {host.link}")
    # Longer than the lock's lease.
    time.sleep(1.5)
    boot_origin()
    replies = read_in_both_protocols()
    check_promise(replies == (b"value", "HD s5"), f"the replies were {replies}")


def copy_stream(source, destination, delay_s):
    while source.recv(1, socket.MSG_PEEK):
        time.sleep(delay_s)
        destination.sendall(source.recv(1 << 20))
    destination.shutdown(socket.SHUT_WR)


def test_serves_with_a_distant_origin():
    start_memcached()
    listener = socket.create_server(("127.0.0.1", 0))

    def relay_connections():
        while True:
            client, origin = (
                listener.accept()[0],
                socket.create_connection(("127.0.0.1", ORIGIN_PORT)),
            )
            run_in_background(copy_stream, client, origin, 0)
            run_in_background(copy_stream, origin, client, 0.3)

    run_in_background(relay_connections)
    # The front end must check this connection with each renewal of its lock.
    monitor = Connection(ORIGIN_PORT)
    fleet, port = start_fleet(2, allocator_count=1), listener.getsockname()[1]
    start = run_in_background(start_front_end, fleet, origin_port=port)
    check_promise(poll_until(start.done, 60), "the front end did not get its lock")
    Connection(timeout_s=30).set_value("key", "value")
    assert monitor.get_value("key") == "value"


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
