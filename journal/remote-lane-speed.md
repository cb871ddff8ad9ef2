# The speed of lanes between hosts

**Problem.** `tenants.toml` with `hosts = 4` carried 4.8 M/s at a p99 of 7 to 11 ms, against a target of 1 ms, and 14.4 M/s had not been shown. Cache reads through an agent
were 1.75 times memcached for each CPU second, against a target of 3. [remote-lanes.md](remote-lanes.md) has the design.

Whole-machine figures are three runs of 4 or 5 s on 32 vCPUs that ran nothing else. "Half" is 24 switches and 350 tenants on 16 cores of a busy machine. No answer was wrong.

## The tails of 20 to 30 ms are not TCP

A million segments had 7 retransmissions, all of them loss probes. In both profiles with such a tail, one vCPU took no sample for 33 or 43 ms, so the hypervisor had stopped it.
Local lanes had a p99.9 of 38 ms on the same cores. On a quiet machine the p99.9 was 3 to 8 ms with the same cores for the switches.

## Dividing the cores

The generator gave each agent one thread and the tenants 12 cores, whatever the rate. With 4 control cores, at 4.8 M/s:

| Tenants, agents, switches | p50, ms | p99, ms |
|---|---|---|
| 12, 4, 12 | 1.4, 1.5, 1.8 | 4.8, 4.9, 5.3 |
| **8, 8, 12** | 0.80, 0.81, 1.1 | 2.3, 2.3, 6.4 (4% steal) |
| The same with `containers` | 0.92, 0.93, 0.95 | 2.8, 3.0, 3.7 |
| 8, 12, 8 | 1.5, 1.6, 2.1 | 23, 33, 322 |

The generator now chooses the second row by itself. On another machine that gave 2.7, 3.0 and 3.3 ms, and 3.0, 3.7 and 5.3 ms with `containers`, whose hosts track connections.
Three threads for each agent, which the earlier roofline asked for, take the cores that the switches need. The agent's own default is now one thread for every 8 cores, up to 4.

At 14.4 M/s offered, 12, 4, 12 verified 8.5 to 10.3 M/s, and 12, 8, 8 verified 6.9 to 8.4 M/s. Both were measured before the next change.

## The quantum limited busy tenants

At 7.2 M/s the p99 was over 400 ms, although the generator and the switches kept up. An agent thread's round then takes about 3 ms, and a link took one quantum of 32 KiB from each
tenant and 64 KiB in all for each round, however much room the connection had. So the busiest tenants fell behind. Deficit round robin now repeats until the send is full, and a link
with a backlog gets one full send for each 500 us since its last, up to four.

| Offered | Before: verified, p99 in ms | After |
|---|---|---|
| 4.8 M/s | 4.8 M/s at 2.7, 3.0, 3.3 | 4.8 M/s at 2.5, 2.5, 2.8. With `containers` 2.7, 3.3, 4.7 |
| 7.2 M/s, alternating runs | 7.2 M/s at 447, 616, 716 | 7.2 M/s at 7.7, 9.5, 12 |
| 9.1 M/s | 8.3 to 9.0 M/s at over 1,000 | 9.1 M/s at 15, 65, 75. The last run offered 99.5% |
| 14.4 M/s | 8.5 to 10.3 M/s | 11.4, 12.1, 12.4 M/s |

**Both targets are missed.** The other rows' "before" ran on another machine.

## The switch rang its own doorbells

A packet thread that went to sleep asked every lane for a doorbell, also those that its own gateway writes. With 64 channels it then spent a third of its time on eventfd writes and their events.
`bench/peers/run.py --modes connections` now has the system "Capsule, agent", in which switch, agent and origin share one core:

| Thousands of cache reads for each CPU second, three alternating runs on a busy machine | |
|---|---|
| Before | 228, 204, 228 |
| After | 257, 299, 339 |
| memcached | 81, 113, 104 |

That is 3.2, 2.6 and 3.3 times memcached. The client had no container, and the link used loopback. A shared core saves wake-ups, so these figures do not compare with the earlier 1.75.

## What failed

| Attempt | Result |
|---|---|
| The gateway peeks, sends its answers, and only then consumes the input, so that they carry TCP's acknowledgement. Its last commit is 36347c2f | On half of the fleet, pure acknowledgements fell from 19% to 5% of a packet thread, in profiles with different numbers of links. On the whole machine the p99 was 2.7, 3.0 and 3.3 ms, against 2.9, 3.2 and 34 (6% steal). TCP acknowledges a read of more than one segment at once anyway |
| Slices continue for three times the links' share of a turn | No gain in two pairs of runs on overloaded switch cores, and a worse p99 in a third |

## Roofline

**Latency.** A send costs its thread 5 to 7 us and a receive 3 to 5 us, and more when all vCPUs are busy. 192 links on 8 agent cores and 12 switch cores give rounds of about 350 us on each side,
with the frames. More than half of the capsules pass an endpoint, and so wait for each round twice and for a generator thread three times. That is about 2 ms at worst.
A p99 of 1 ms needs half as many links for each core. Switches of one host could share a link, but that gains nothing where each has a host of its own.

**Rate.** At 12 M/s a capsule has 1 us of a tenant's core, 1 us of a switch's and 0.33 us of an agent's, and the tenants are over 80% busy. 14.4 M/s would take more than the 28 cores that the control plane leaves.

## Plain UDP

Nothing was changed. Sleeping tenants with bursty arrivals carried 1.0 M/s without loss at a p99 of 20, 26 and 27 ms. A capsule cost them 18 us and its switch 8 us, so 26 cores
were full, and the target of 1 ms needs cheaper datagrams. K25 is open too: a detector acts only once the shared queue is deep, and a packet thread that waits for its core can lose the queue
before that. Only a queue for each tenant that exists before the flood would end it.
