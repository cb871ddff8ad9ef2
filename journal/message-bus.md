# The node message bus

## Problem

A move's pause is one message from the source to the destination, and a resize waits for one round trip
between the leader and a switch. Heartbeats must not queue behind a transfer of megabytes, and all node
traffic must be authenticated. A switch must stay small enough for 1,000 on one machine, and free of
gRPC so that ThreadSanitizer works on it.

## Design

- Heartbeats and leases are UDP datagrams with a keyed BLAKE2b tag over the recipient's address and the
  message. A replay is harmless, because each answer echoes the counter or the time of its request.
- Everything else goes over mutual TLS on Asio, on the node's control thread, with no hand-off.
- Each direction has its own connection. Replying on an accepted connection would halve their number,
  but needs a tie-break for simultaneous dials and trusts the dialer's claim about its address.
- TCP's retransmission timer doubles, so after a long partition a connection can stay silent for many
  seconds. The bus gives up instead (300 ms to connect, 1 s for an acknowledgement) and dials again with
  the next message. The protocol above resends from state, so dropping the queue is safe.
- Certificates name a role, not a node, so adding a switch needs no CA key. The cost is that one switch
  can pose as another. etcd accepts any certificate of its trusted CA, so it has a CA of its own.

## Latency

`build/bin/message_bus_bench`: round trips on loopback between two threads that sleep in `epoll`, on a
32-vCPU EPYC VM shared with builds (load average about 9). The answer is always small.

| Request | p50 | p99 |
|---|---|---|
| Datagram | 96 us | 184 us |
| TLS, 64 B | 110 us | 234 us |
| TLS, 4 KiB | 115 us | 335 us |
| TLS, 64 KiB | 227 us | 396 us |
| TLS, 1 MiB | 3.4 ms | 4.9 ms |
| TLS, 10 MiB | 40 ms | 49 ms |
| TLS, 64 B, new connections both ways, P-384 key exchange | 22.7 ms | 25.4 ms |
| The same with X25519 | 4.9 ms | 7.9 ms |

TLS adds 14 us to a round trip, so an unencrypted path for loopback would gain little. A final delta of
up to 64 KiB fits well within a 1 ms pause, and one of 1 MiB does not.

The surprise was the cold connection: half of the 50 ms allowed for a resize with a move. `perf` put 47%
of the samples in `EC_POINT_mul` with generic Montgomery arithmetic. This machine's OpenSSL
configuration lists P-384 first, which OpenSSL 3.0 runs at 1,269 key exchanges a second against 23,764
for X25519 (`openssl speed`). The bus now names X25519 itself, which alone gave the last row. A host
whose configuration already prefers X25519 gains nothing from this. A handshake still takes
milliseconds, so a move seals only after chunks have been acknowledged over both connections.

## Handshakes between switches

In a large fleet nearly every move needs two new connections. OpenSSL took 18% of the control threads' time with
250 switches, at 25 moves/s. Session tickets would not help, because a pair of switches rarely meets twice.

All switches hold the same private key, so a TLS 1.3 pre-shared key derived from it proves what the certificate
proves. X25519 still provides forward secrecy. Nodes with different certificates, and older builds, ignore the
offer and use certificates. A round trip over new connections fell from 8.3 ms to 2.9 ms (p50, one run each on a
shared machine).

## Throughput on a busy event loop

The first version used `asio::ssl::stream` and one `async_receive` for each datagram. It looked fine on
an idle loop. With 1,008 switches ([multi-host.md](multi-host.md)) leaders stepped down 199 times with
"most of its switches are silent", although no switch had failed. Both calls move one unit, a datagram
or a 16 KiB record, in each turn of the loop. A turn that serves hundreds of ready sockets takes many
milliseconds, while an allocator gets 3,400 heartbeats a second.

Now one turn drains up to 1,024 datagrams. OpenSSL works on memory buffers, so a connection moves up to
256 KiB in a turn, and it yields after 2 ms of delivering messages.

| | One unit in a turn | Batched |
|---|---|---|
| 1,008 switches: step-downs for silent switches | 199 | 0 |
| Turns for 100 datagrams and 2 MiB (`NeedsFewTurnsOfABusyEventLoop`) | 130 | Under 50, the test's limit |
| Round trip p50, 64 B | 45 us | 43 us |
| 64 KiB | 361 us | 183 us |
| 1 MiB | 4.8 ms | 2.6 ms |
| 10 MiB | 41 ms | 22 ms |

The round trips were measured back to back at a load average of 90. Small messages are faster than in
the first table, probably because no processor was idle and had to wake up. The two runs of the first
row differ in length and by a few unrelated commits.
