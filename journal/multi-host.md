# Running the fleet on separate machines

## Setup

63 virtual machines from one fleet file: 3 allocator hosts (4 or 8 vCPUs), 48 switch hosts (2 vCPUs) and
12 load hosts (4 or 8 vCPUs), at MTU 1500. Each node ran under `capsule fleet run`, and each load host ran
`capsule bench FILE --profile P --shard I/12 --start-at T`. The workload was `tollgate.toml`'s 700 tenants
and 40 changes/s with `max_fill_us = 1000`, at the rates below.

The network was made of user-space tunnels that use the hosts' own processors and carry a few hundred
Mbit/s for each host. A lightly loaded capsule took about 2 ms, and processor speed varies by up to a
factor of 2 between hosts. Latency and throughput here describe that network more than the switch. Its
value was that it is slow: every defect below had passed the tests on loopback.

## Defects that loopback hid

| Symptom | Cause | Change | Result |
|---|---|---|---|
| 51 balancer packets reached a backend outside the pool, at a round trip of about 1 s | A pool update took its generation with an `add_fetch` on slot 0. A resent copy raised the slot above the update's own write | The counter has a row of its own | 0 wrong answers at the same overload |
| 4 healthy switches were declared down and 54 allocations lost | 12 concurrent `verify` calls each asked all switches for their bounds and asked again every 500 ms. The answers filled the leader's link, and heartbeats queued behind them | One verification at a time, on 4 switches at a time. Witnesses must confirm a silence | No false loss in any later run. The two changes were not measured apart |
| Move pauses of up to 127 ms | The source resent its 512 KiB window after 20 ms while the first copy was still in the TCP stream, and the last delta queued behind the duplicates | Trial: only that timeout raised to 300 ms | Worst pause 10.6 ms, on the same 622 moves |
| | | Kept: after 20 ms the source sends a small query instead | Worst pause 11.7 ms in 584 moves |
| A create that was retried across an upgrade failed and leaked its allocation | The two builds computed the stored digest of a request differently | A test pins the digest | Not measured again |
| With 1,008 switches, leaders stepped down 199 times for silent switches | The message bus read one datagram in each turn of a busy event loop | See [message-bus.md](message-bus.md) | 0 |
| An allocator stayed at 100% minutes after the last client had left | A replica resent each call every 300 ms, and the leader ran every copy of a list | Resends back off, late copies are ignored, lists are shared | With the previous row: resize p99 from 24 s to between 0.35 and 1.6 s |

Three of these are one mistake: a fixed resend timer above a reliable stream. When the stream is merely
slow, each resend makes it slower.

## Rolling upgrade

Between two builds, under 480,000 capsules/s from 4 load hosts: the allocators 5 s apart, then a switch
every 2.5 s (drain, restart, add). All 69.6 M capsules got a correct answer and no tenant got a loss notice. A drain
took 0.3 to 3.8 s, about 0.6 s at the median. 47 of 48 switches were upgraded. One drain stalled on an
allocation that fitted on none of the 11 other switches that its rack constraint allowed, so that switch
was not restarted. Two of 5,889 changes failed: the create in the table above, and one move that timed out
and changed nothing.

A first attempt used 12 load hosts, which confines each tenant to 4 switches, and overlapping drains. It
lost nothing either, but 8 drains stalled.

## Faults

`docs/performance.md` has the last of three runs of the same faults. None had a wrong answer, and only
switches with a fault lost their contents. When the leader was cut off together with a switch, the
notice took 1.49 s in the first run and 0.99 s in the last, in which a new leader uses the silence that
the witnesses have already measured.

## Throughput

The first sweep, on load hosts with 4 vCPUs and the default thread count, queued for hundreds of
milliseconds at 4.8 M capsules/s, yet delivered 10.8 M/s when offered 14.4 M/s. So the limit was the
generator, not the switches. With 8 vCPUs and 3 threads, p99 at 4.8 M/s was 12 ms.

## 1,008 switches

21 switch processes on each host, 16 cells, 20,000 tenants and 2,000 changes/s from 12 load hosts. Each
load host watches all 20,000 tenants, which a real client would not. Resize p99 is the range over hosts.

| Build | Resize p99 without faults | After one allocator is killed |
|---|---|---|
| First | 22 to 27 s, and the fleet did not recover | Not tried |
| Batched message bus | No report: deleting the tenants outlasted the run's time limit | Not tried |
| Also backoff and shared lists | 0.35 to 1.6 s (6 hosts read) | 29 to 39 s, or no resize completed |
| Also gRPC sends and the audit log off the event loop | 0.36 to 2.2 s | 6 to 29 s |
| Also jemalloc, and calls admitted in slices of 3 ms | 0.35 to 3.0 s | 11 to 15 s. The only run whose final `verify` passed |

Each row is one run, on different hosts, and includes the other commits of its time. From the third row
on, 21 switches were killed 10 s before the allocator, and the load generator was changed to skip
deleting its tenants. No run that gave a report had a wrong answer, and none declared a healthy switch down.

The target of 50 ms is missed. All three event loops stayed at 100% in every run, and a profile shows no
single cause: before the last two rows, starting gRPC operations took 20%, `malloc` 11%, and the cells'
ticks 7%. One load host alone did worse, about 400 changes/s, because all of its calls went to one
replica. The client has since learned to spread them, which was not measured here. What remains to try is
an event loop for each cell, or five allocators.
