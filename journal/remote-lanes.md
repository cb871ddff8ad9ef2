# Lanes between hosts

**Problem.** Tenants on other hosts went through the whole datagram stack and then through the agent's rings, and a container got neither.
A quarter of `tenants.toml` with `hosts = 2`, on 8 cores, saturated at 1.27 M/s, with all three of tenants, agents and switches at 1.6 us for each capsule.
The last commit with that agent is 1656e0c5, and [host-agent.md](host-agent.md) describes it.

## The design

The plan was a capsule frame with a sender ID and a number, replay windows in the switch, and a channel that repeats by UDP after the agent's death.
That puts a second kind of capsule into the hot paths of the library and the pipeline, and needs stored forwards and replay filters in endpoints again.

A lane already has all of that: the frame number is a sequence number, the ring is the store of answers, and the released count is the acknowledgement.
So the rings are copied line for line, and the released counts are passed from end to end. The agent then holds no state, never renumbers and never
acknowledges. Neither hot path changed.

| Question | Choice | Rejected |
|---|---|---|
| Transport | TCP, one connection for each agent and switch. The kernel retransmits, controls congestion, segments and coalesces, and each link has a queue of its own that no UDP flood reaches | An own protocol on UDP: the same kernel cost for each send, plus timers and windows to write and test. It would save TCP's pure acknowledgements, 14% of a switch's packet thread |
| Who carries a lane when the agent fails? | A thread in the tenant's process, with the agent's own class | Closing the lane and fetching its last frames by UDP: endpoints' replies would then go by UDP, where a loss or a NAT drops them |
| How is a paused agent fenced? | The tenant maps a copy of the memory at the same address, and the switch follows the highest generation | A lock word cannot stop a process that is paused in the middle of a frame. New memory at a new address would need hooks in every reader, poller and view |
| Who notices a pause? | A timerfd that the agent keeps restarting, in the tenant's epoll instance. It costs a healthy tenant nothing | A heartbeat word needs a timer in each tenant, and endpoints have none. A notice from the switch by UDP does not pass an idle NAT. One timer for all tenants could be stopped by any |
| The switch's side | A gateway on the packet thread is the tenant of an ordinary lane | Parsing frames straight from the stream saves a copy (7% of the thread), but needs its own queues for the scheduler |
| Whom does the agent trust? | Nobody: the switch's ticket proves address, tenant and token. The privileged port and `sock_diag` are gone | |
| Encryption | A link is a byte stream, so TLS can wrap it. The greeting reserves three bytes for that | |

Bundles were compressed, and frames are not. A capsule of the main job takes about 200 bytes on its links in all, or 60 MB/s for a switch at 300,000/s.

## What failed

- **One watchdog for each lane, all restarted at once.** With 500 lanes that took 6.7% of the agent, in one stall of over 1 ms every 20 ms. A tenant's lanes now share one, and a turn restarts at most eight.
- **A lost handshake.** With 4% loss and a faulty agent, a history run had one timeout. A lost SYN costs TCP 1 s, which is the likely cause. A relay now connects again after 25 ms, and three seeds passed.
- **`is_closing` cannot hold across a network.** An endpoint that saw it would reply by UDP. It is not passed to endpoints, and the switch waits 100 ms before the close frame instead.
- **Four descriptors for each lane.** The generator has all 700 tenants in one process, with a limit of 20,000. Lanes were refused from 15,000, the rest of the sockets stayed on UDP, and the only runs
  on the whole machine collapsed (below). A tenant now closes the memory file and the agent's watchdog, whose epoll registration survives. That still reached 15,000 at 3,600 lanes, so lanes now leave at most 2,048 descriptors spare.
- **At most eight restarts in a turn.** At 14.4 M/s the generator ran out of descriptors, probably because long turns let the watchdogs expire and every lane moved. Late ones are now restarted at once.

## Roofline

A send over veth costs about 10 us with the receiver's softirq, and a receive with its acknowledgement about 4 us. The kernel is 80% of a switch's packet thread at 100,000/s.
With `hosts = 4` an agent thread has 48 links, so a round takes about 670 us at any rate, and a core with five switches takes 280 us. A miss waits for each twice.
So the p99 should be near 2 ms with one thread for each agent, and 1 ms needs three. Frames add about 150 ns for each capsule to the agents, and 100 ns to a switch. These are estimates from profiles.

## Measurements

All but the whole-machine runs had 8 or 16 cores of a machine whose other cores were overloaded, so their tails are noisy. No answer was wrong.

| A quarter of `tenants.toml`, `hosts = 2` | Before | After |
|---|---|---|
| Saturated, one run each | 1.27 M/s | 2.48 M/s, limited by two generator threads |
| p99 at 1.2 M/s | 2.3 ms, one run | 1.2 to 1.9 ms in seven runs, and 18 ms in two |
| The same with `containers` | Plain UDP | 1.7 ms, against 1.9 ms without in the same series |
| An agent is killed, at 0.6 M/s | | No capsule lost. The generator lagged by 0.23 s while 500 lanes moved |
| An agent is paused for 1 s | | No timeout. 1,240 of 5.4 million capsules bypassed their switch |

| `tenants.toml`, `hosts = 4`, 32 cores, three runs | Before | After, with four descriptors for each lane |
|---|---|---|
| 4.8 M/s offered | 3.5 to 3.9 M/s, p99 3.3 to 3.7 s | 3.4 M/s, p99 1.5 to 2.8 s. With `containers` 2.5 to 2.9 M/s |
| 14.4 M/s offered | 4.0 to 5.9 M/s | 5.4 to 5.5 M/s, until the generator ran out of descriptors |

**The whole machine has not been measured since the descriptors were fixed, so neither target is shown.** The whole fleet with `hosts = 4` on 16 cores, with four generator threads, one run each:

| Offered | Before | After |
|---|---|---|
| 2.4 M/s | 0.88 M/s | 2.4 M/s without loss, with all 3,850 lanes. The p50 was 2.4 ms. The p99 was 110 ms, of which the generator's lag 108 |
| 4.8 M/s | | 3.7 M/s, limited by the generator |

| 64 unpipelined connections over loopback, two runs: requests for each CPU second of switch, agent and origin | Agent | Without polling | memcached |
|---|---|---|---|
| Counter | 407,000 | 255,000 | 111,000 |
| Cache reads | 191,000 | 158,000 | 109,000 |

The target of three times is met for counters only. The client had no container.

**Batching policies**, on bursty arrivals with a tenant skew of 1.0, at 0.9 M/s. Three alternating runs.

| Mean interval between a link's sends, after a burst of four | p50, us | p99, ms |
|---|---|---|
| None: send whenever the loop comes by | 424, 497, 557 | 1.2, 2.6, 33 |
| 50 us | 558, 562, 571 | 2.5, 22, 24 |
| 250 us | 498, 544, 672 | 1.9, 3.0, 28 |

The runs cannot tell them apart: with many links a round is longer than the interval anyway. 50 us was kept because it bounds the sends of a single busy link, whose gain was not measured by itself.
The tails of 20 to 30 ms came with every policy and are unexplained. They are as long as TCP's minimum timeout, so count retransmissions first.
Reno (p99 1.2, 1.4, 1.8, 18 ms) and BBR (1.6, 1.9, 9.8, 320 ms) are within that noise too. Reno was kept because it neither paces nor pauses to probe.

## Histories through agents

Ten runs of each, on 16 cores with a load of 150 to 200. No answer was wrong. The first two are in ctest.

| Scenario | Agent | Passed | Failure |
|---|---|---|---|
| `lossy_network` | Healthy | 10 | |
| `duplicates` | Faulty | 10 | |
| `lossy_leader_pause` | Faulty | 9 | A failover took 1.6 s, while the allocators waited 0.7 s for a CPU |
| 4% loss of all packets and frequent moves, as a trial | Faulty | 9 | Two timeouts. The recorder blocked all clients for 1.8 s to reallocate its list at capsule 131,073, and now reserves it |

[B571](bugs/B571-lane-closes-while-a-reply-is-owed.md) has the closing of lanes, and [B572](bugs/B572-tcp-blocked-in-mid-flight.md) the tunnels.

## Not done

- Plain UDP is unchanged: sleeping tenants, and floods that displace other plain UDP tenants (K25).
- Separate machines. Start an agent on each load host, open TCP to the data ports, and run the command in [performance.md](../docs/performance.md#a-whole-site) with 12 shards.
- The old agent left a host under 40,000 datagrams/s on plain UDP. Lanes have no such rule, so a quiet tenant pays for two more wake-ups.
- With 4% loss and a faulty agent, on overloaded cores, a later history run had four timeouts. Their cause is not established. Three seeds passed on cores of their own.
