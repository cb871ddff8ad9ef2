"""A path with a long round trip or a small MTU between a Host and the bridge."""

import fcntl
import os
import struct

import pytest

from harness.processes import run_shell, start_python

TUNSETIFF = 0x400454CA
IFF_TAP_NO_PI = 0x1002

# Copies Ethernet frames between two TAP devices.
FORWARDER_SOURCE = """
import collections, contextlib, os, select, sys, time
first, second, max_frame_bytes = map(int, sys.argv[1:4])
delay_s = float(sys.argv[4])
queue = collections.deque()
print("ready")
while True:
    timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
    for source in select.select([first, second], [], [], timeout_s)[0]:
        frame = os.read(source, 2048)
        if len(frame) <= max_frame_bytes:
            queue.append((time.monotonic() + delay_s, first + second - source, frame))
    while queue and queue[0][0] <= time.monotonic():
        with contextlib.suppress(OSError):
            os.write(*queue.popleft()[1:])
"""


def insert_delay_line(host, round_trip_s=0.0, path_mtu=1500):
    """Replaces the link of `host`. Packets above `path_mtu` are dropped without an ICMP error."""
    if not os.access("/dev/net/tun", os.R_OK | os.W_OK):
        pytest.skip("the test needs /dev/net/tun")
    run_shell(f"ip link delete {host.link}")
    descriptors = []
    for name in (host.link, "eth0"):
        descriptors.append(os.open("/dev/net/tun", os.O_RDWR))
        fcntl.ioctl(
            descriptors[-1], TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP_NO_PI)
        )
    run_shell(
        f"ip link set {host.link} txqueuelen 10000 master lan0 up && "
        f"ip link set eth0 txqueuelen 10000 netns {host.namespace_path}"
    )
    host.run_shell(f"ip address add {host.ip}/24 dev eth0")
    host.power_on()
    arguments = [*descriptors, path_mtu + 14, round_trip_s / 2]
    assert start_python(FORWARDER_SOURCE, *arguments, pass_fds=descriptors).stdout.readline()
    for descriptor in descriptors:
        os.close(descriptor)
