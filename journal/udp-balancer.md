# A balancer for unmodified UDP servers

The first design wrapped each datagram in a capsule, and an agent with one socket for each flow unwrapped
it. It went silent after 1,005 flows under a limit of 1,024 descriptors, dropped datagrams over 800 bytes,
and carried one reply for each request, within 900 ms.

## What goes through the switch

A 1,200-byte datagram and the balancer's program do not fit an MTU of 1,280 together. A server that sends
first has no capsule to answer. And an unmodified server tells clients apart by source address, so the
proxy needs state for each flow in any case. The proxy therefore asks the switch only for the decision:
the same program, ending in `reply`, for a flow's first datagram and once for each idle timeout. The switch is
what makes several proxies, or a restarted one, agree after pool changes. It carries none of the payload,
and a crash does not touch open flows.

## 100,000 flows

| Option | Limit |
|---|---|
| A socket for each flow | The descriptor limit, and 28,000 ephemeral ports |
| Several processes | Still the ephemeral ports |
| Raw sockets or transparent proxying | Need privileges |
| Wildcard sockets shared by servers and source IPs, through `IP_PKTINFO` | Ports x source IPs for each server. Chosen |

No unprivileged design gives one remote server more than 65,535 flows from one IP. The test keeps 100,000
flows open on 900 ports, and then has the servers send to each. Under a hard limit of 1,024 descriptors
that took the proxy 31 MB and 3.9 s of CPU, on a busy machine. The proxy has one thread and one system call
for each receive and send; its throughput has not been tuned.

Source addresses are drawn at random, which needs no free list for each server. When 256 draws fail, a
long-unused port is closed and reopened with another number. Handing its address to the new flow would have
been cheaper, but a late reply would then reach the wrong client.

## Health

An empty datagram and ICMP need no cooperation from the server. Linux limits ICMP errors to about one a
second for each destination, and client traffic to a dead server would use them up, so errors about that
traffic count too.
