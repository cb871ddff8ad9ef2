# Shared sockets, and a switch at its limit

All figures are from 12 cores of a busy machine, whose speed varied by a factor of 2 between runs. Times per capsule
compare variants that alternated every 40 ms within one run.

## Sockets of several tenants

`tollgate.toml` at a quarter of its size had a p99 of 230 ms with rings allowed, and 0.54 to 0.74 ms without. A shared
channel got a link whenever one datagram held one tenant, and then wrote every tenant's requests to it. Now a socket
closes its links at its second tenant and accepts no more: 0.52 to 0.61 ms, against 0.54 to 0.56 before rings existed.

## Collapse at the limit

`peak.toml` used to carry 5.4 to 6 M capsules/s on one switch. With retransmission, stored answers and the scheduler it
fell to between 2.5 and 3 M/s once a queue had formed, and stayed there. Channels held 125 ms of backlog. The cache's
invalidations waited in it, so writes were answered late, a fifth of all datagrams were needless retransmissions, reads
passed the 100 ms after which they also go to the origin, and the hit rate fell from 50 to 17%.

| Change | Gain by itself | Kept |
|---|---|---|
| An overloaded channel holds 16 ms of backlog instead of 125 | p99 from 0.8 s after an overload: 2 to 19 ms instead of 9 to 254. In `lossy_path_bench` p50 falls from 131 to 21 ms with the same goodput, but at exactly the capacity `Submit` refuses 0.9% | Yes |
| The window stays at 256 on a path with a queue | With the shorter backlog, the switch drops no datagram instead of 5,600 to 7,600 | Yes |
| That queue judged by the mean round trip | Deferred writes filled the window, and p99 stayed at 17 ms beside an idle switch. Now each delivery is judged by its own delay | No |
| A channel's datagrams all go to one tenant's queue, and so stay in order | 4 to 12% of the switch's time, 7 to 13% of the generator's | Yes |
| Slices continue for 150 us before their UDP sends | 217 ns for each capsule before; 197 with 100 us, 191 with 200, 197 with 400 | Yes |
| A datagram leaves the window when three quarters of it are answered | No clear change in latency | No |
| Eight free lists for stored answers, to overlap cache misses | 1% | No |
| Huge pages for stored answers | Within the noise | No |

**The earlier peak is not restored.** At 4 M/s the switch either has a p99 of 1 to 3 ms, or after a stall carries 3.1 to
3.8 M/s with a p99 of about 50 ms, often for seconds. The earlier version kept 0.6 to 0.9 ms in the same minutes.
Without a queue, storing answers takes 7 of 147 ns for each capsule. With one it takes 40 to 60 of 200 to 270, because a
channel acknowledges only a prefix: one deferred write keeps every later answer stored, up to 50 MB, outside the
processor's caches. Runs that stored no answers mostly recovered within 0.4 s. Selective acknowledgements would be the
next step.

## Tenants that wait in epoll

| Change | Gain by itself, on a quarter of `tenants.toml` |
|---|---|
| The benchmark gives such tenants 70% of the cores instead of half | Rings at 600,000/s: p99 5 ms instead of 305 |
| A `Poll` that sends a channel's only datagrams does not also receive | 3% of the tenants' time on rings, 4% on UDP |

An eventfd for each link would cost 0.7 us for a doorbell instead of 2.3. The reader can close its copy once an
edge-triggered epoll instance watches it, and the writer could signal by a read with `RWF_NOWAIT`, which no peer can
block. It was not built: an endpoint would hold a descriptor for each link, and the last `close` takes a lock of the
peer's epoll instance.

With a process for each of 175 tenants, rings gained nothing in runs of 3 s. At 48,000 capsules/s the tenants used 5.9
cores on rings and 5.2 on UDP, and at 120,000/s both had a p99 of 20 to 50 ms. At over 60 us for each capsule, a cheaper
doorbell would not change that. These runs were not profiled.
