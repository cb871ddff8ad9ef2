# The DPDK port

## Problem

A switch core serves about 0.13 M unbatched capsules/s from other hosts, because the kernel costs 7 us for each
([unbatched-traffic.md](unbatched-traffic.md)). The targets were 3 M/s on one core over memif, and twice the rate of
a DPDK SWX pipeline that runs the same sketch.

## Who does ARP, routing and fragments

| Option | Assessment |
|---|---|
| A small IP stack in the port | Not built. It needs ARP with timers and queues, routes, ICMP, and fragmentation and reassembly for 32 KiB handover datagrams. Rings, agents and overflow threads all assume a kernel socket on the data address, so each would need a second path |
| Reply to the request's source MAC address | Not built. Endpoints and other switches have sent nothing yet, and one forged frame would redirect a host's traffic |
| Bridge other frames to a TAP interface | Chosen. The socket stays. The port learns next hops from the frames that the kernel sends, so it has no ARP code and no gateway option. It costs two system calls a turn: the kernel has 4 to 5% of the samples |

The port is the `DevicePort` interface. It copies each payload, because that starts at offset 42 and records need
8-byte alignment. Datagrams from a device always pass the fair scheduler: the exemption for lone requests relies on
the kernel's flood queues.

Bypassing the kernel also bypasses its source checks. The default allowed network is 127.0.0.0/8, so the parser
refuses loopback sources.

## Testing over veth

- The test of a 32 KiB datagram failed with `net_af_packet`. The namespace counted 23 reassembled fragments, but the
  TAP interface got about 1,900 bytes: that driver's socket reassembles, and the frame is then truncated. The test
  uses `net_pcap`.
- The kernel of the switch's namespace sees a veth's frames too, and could serve them itself. A bridge that is
  down hides them, and the test counts the TAP interface's frames.

## Speed

All numbers are from a shared virtual machine with a load average of 43 to 63 on 32 cores. One binary runs at about
1.8 or about 3.1 M/s, with the same profile, and SWX and testpmd alternate likewise. The likely cause is a busy
sibling hyperthread on the host. So variants ran alternately, eight times for 1 s each. The second-lowest rate
compares them in the slow state. Differences below 3% are noise.

| Change | M/s, second-lowest | Highest | Gain by itself | Kept |
|---|---|---|---|---|
| First version, with DPDK's checksum functions | 1.53 | 2.77 | | |
| Checksums over wide words, and of headers by field | 1.74 | 3.15 | 14% | Yes |
| `[[unlikely]]` in the parser, whose valid path GCC had compiled for size with `div`, and a vectorized sum | 1.79 | 3.09 | 3% | Yes |
| Return the replay cache's verdict in registers (half of that function's samples were one stall) | 1.80 | 3.41 | None | No |
| Inline the parser and the writer | 1.78 | 2.95 | None | No |
| Allocate output buffers in bulk | 1.79 | 2.70 | None | No |
| Bursts of 128 frames instead of 32 | 1.87 | 3.25 | 4% | Yes |
| Turns of 128 frames, to stay in the level 1 cache | 1.78 | 3.01 | None | No |
| Fill the parser's result in place | 1.85 | 3.38 | 3% | Yes |

The last three rows each start from 1.79. memif buffers of 256 bytes instead of 2,048 changed nothing.

No part dominates: memif has 23% of the samples, framing and checksums 18%, and the pipeline about 35%, of which the
ingress checks and the at-most-once record are over half.

Two changes to the pipeline were measured with `pipeline_bench --benchmark_filter=unbatched`, also alternately.

| Change | Median ns per capsule | Kept |
|---|---|---|
| One multiplication instead of four and a modulo to find a program in the validation cache | 264 to 258 | Yes |
| Skip the search for repeated capsules at the end of a datagram | No difference | No |

## Result

Every complete run of `bench/dpdk/run` with the final port, in M verified replies/s. None had a wrong or lost reply.
The first preceded the change to the validation cache.

| testpmd | SWX | Capsule | Capsule / SWX |
|---|---|---|---|
| 4.14 | 1.37 | 1.92 | 1.4 |
| 4.11 | 1.44 | 1.86 | 1.3 |
| 4.06 | 2.07 | 2.90 | 1.4 |
| 5.74 | 1.96 | 2.29 | 1.2 |

Both targets are missed. The rate exceeds 3 M/s only while the core is in its fast state. The comparison favors SWX
in that its frames are a quarter of the size and it has no checksums, scheduler or at-most-once record. It favors
Capsule in that SWX is interpreted: its compiled mode needs a header that Debian's package does not install.

## On an idle virtual machine

The guess that our own other work caused the miss was wrong. In an idle guest, six runs had these medians: testpmd 4.67,
SWX 2.31 and Capsule 2.06 M/s. Capsule had 0.75 to 1.08 times the rate of SWX in the same run, so the earlier lead is gone;
whether the machine or the pipeline's changes took it was not established. Each server still alternates between rates up to
a factor of 2 apart, so that comes from the host. One second on another host gave 4.07 M/s, and 28 of the other 29 gave 1.5 to 2.4.

The profile is flat: the pipeline has a third of the samples, memif a fifth or more, and framing, checksums and buffers a
fifth. The echo alone takes 214 ns, and twice the rate of SWX would allow 216.

| Further attempt | Result | Kept |
|---|---|---|
| Sum by shifts and masks in vectors, and fold by rotation | Samples outside memif for each sample in the pipeline: 2.16, from 2.18, with a spread of 0.3 | No |
| Also prefetch the next frames, and output buffers allocated in bulk | 2.10. Alternating in the idle guest: 2.10 against 2.06 M/s, well inside the range | No |
| Also bursts of 32 frames, or turns of 256 | No difference | No |

Not measured: a physical NIC, latency, and a tenant's share while another floods the device.
