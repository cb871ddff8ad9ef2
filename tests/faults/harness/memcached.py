"""memcached, `capsule memcached`, and a client of the text protocol."""

import socket

from harness.processes import start_process, wait_until

ORIGIN_PORT = 11211
FRONT_END_PORT = 11212
# For LD_PRELOAD. The `faketime` command fails if a killed user of it has had the same process ID.
FAKETIME_LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1"


class Connection:
    def __init__(self, port=FRONT_END_PORT, timeout_s=10, ip="127.0.0.1"):
        self.socket = socket.create_connection((ip, port), timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")

    def close(self):
        self.input.close()
        self.socket.close()

    def send_request(self, request):
        self.socket.sendall(request.encode("latin-1") + b"\r\n")

    def read_line(self):
        line = self.input.readline()
        if not line:
            raise ConnectionError("the server closed the connection")
        return line[:-2].decode("latin-1")

    def call(self, request):
        """Returns the first line of the reply."""
        self.send_request(request)
        return self.read_line()

    def set_value(self, key, value, exptime=0):
        reply = self.call(f"set {key} 0 {exptime} {len(value)}\r\n{value}")
        assert reply == "STORED", f"set {key} returned {reply}"

    def read_values(self):
        """Returns the (key, value) pairs of one reply to `get`, and its last line."""
        pairs = []
        while (line := self.read_line()).startswith("VALUE "):
            _, key, _, size, *_ = line.split()
            pairs.append((key, self.input.read(int(size) + 2)[:-2].decode("latin-1")))
        return pairs, line

    def get_value(self, key):
        self.send_request(f"get {key}")
        pairs, last_line = self.read_values()
        assert last_line == "END", f"get {key} returned {last_line}"
        return pairs[0][1] if pairs else None

    def get_stats(self, group=""):
        self.send_request(f"stats {group}")
        return dict(line.split(" ", 2)[1:] for line in iter(self.read_line, "END"))


def is_listening(port, ip="127.0.0.1"):
    with socket.socket() as probe:
        return probe.connect_ex((ip, port)) == 0


def start_memcached(*arguments, port=ORIGIN_PORT, **options):
    command = ["memcached", "-u", "root", "-l", "127.0.0.1", "-p", port, *arguments]
    process = start_process(*command, **options)
    wait_until(lambda: is_listening(port))
    return process


def start_front_end(fleet, *arguments, origin_port=ORIGIN_PORT, port=FRONT_END_PORT):
    """Returns the process, once it has a cache in a switch."""
    addresses = ["--origin", f"127.0.0.1:{origin_port}", "--listen", f"127.0.0.1:{port}"]
    process = fleet.start_cli("memcached", *addresses, *arguments)
    connection = Connection(port, timeout_s=30)
    wait_until(lambda: connection.get_stats("capsule")["allocation"] != "none")
    connection.close()
    return process
