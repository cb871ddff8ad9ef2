# B63: Forwards to hosts that are down stopped all replies

**Found** by the independent tester of the switch. One tenant's forwards to 64 dead hosts stopped the switch's UDP
replies to every tenant.

**Cause.** A datagram that waits for ARP counts against its socket's send buffer, up to 208 KiB for each host and for 3
s.

**Fix.** `SendAdmission` precedes each send of `UdpSocket` and of the message bus. It counts down a budget and then
reads the buffer's usage. Above a quarter, it asks the kernel for the next hop's ARP state and drops what would wait. A
host that the kernel has not tried is admitted up to half. For a refused host a temporary socket restarts ARP, so one
that returns is reached again. A larger buffer needs privileges and only raises the number of hosts.

**Test.** The four tests of `DeadPeerTest`, on a veth pair with the default buffer size of Debian. All failed without
the fix. The script `dead_endpoints_block_all_replies` exits with 0, and so does its control.

**Cost.** Nothing on loopback. Otherwise an atomic subtraction for each message, and one system call for each eighth of
the buffer or so. While the buffer is a quarter full, one more system call for each message and netlink queries every 20
ms for each destination. A refused host gets empty datagrams at UDP port 9. It needs Linux 5.0.
