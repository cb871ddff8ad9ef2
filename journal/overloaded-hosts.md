# A switch on an overloaded host

## Problem

700 tenant processes that overloaded a machine made healthy switches lose their state, on both transports. A first
fix let a finished wake-up job stand for a recent turn of the packet thread. The violations of
`bench/separate_tenants processes:12500:10` fell from 100 and 128 to 12 and 0, and the rest was unexplained.

## Where the time went

A real-time process sampled each node thread's state and CPU time every 40 ms. The runs had 20 cores of a machine
that others used too, and 2,200 to 3,500 runnable threads. Longest time runnable without running, one run each:

| Case | Packet thread | Liveness thread | Control thread | An allocator's threads |
|---|---|---|---|---|
| `processes:12500:6` | 1.12 s | 0.17 s | 0.17 s | 0.69 s |
| `processes:25000` | 1.14 s | 0.30 s | 0.47 s | 0.51 s |
| `processes-udp:25000` | 3.0 s | 0.82 s | 0.64 s | 1.67 s |

Those runs had 7, 22 and 83 expired leases. They lost no state, but only because most switches were silent at once.

| Suspect | Finding |
|---|---|
| A starved packet thread is taken for a hung one | The main cause: 61 to 108 waits of over 0.5 s in each run |
| The liveness thread is starved | The second cause: up to 1.5 s between heartbeats in later UDP runs |
| 48 liveness threads share one core with `--switch-cores` | Wrong guess: that case had the shortest waits |
| The loopback's backlog drops heartbeats | No drop in any run |
| The liveness thread waits for a mutex that a starved thread holds | No poll that blocked took over 50 ms in eight runs |
| A starved leader takes its own stall for silence | Not seen. It counts probes, and needs a witness |

## Starved or hung

| Option | Verdict |
|---|---|
| A longer timeout | P5 leaves no time, and a wait for a core has no bound |
| Subtract the run-queue wait in `schedstat` | The kernel adds a wait only when it ends |
| Alive while runnable | So is a thread in an endless loop |
| Alive while it uses no CPU time | So is a deadlocked thread |
| **Alive if two checks find it runnable with the same CPU time** | Chosen. It cannot have run or blocked in between |

An endless loop on a busy core is preempted too, so the rule ends once one turn has used 50 ms of CPU time. The
control thread has the same rule with 5 s. The state is read only while the last turn is old, so a busy switch pays nothing.

The wake-up job of the first fix counted whenever it had run, even 100 ms before the probe, which could delay the
detection of a hang by one heartbeat. A turn now counts only if it follows the first check for that heartbeat.

## The liveness thread's share

An idle switch needs 0.25% of a core, and with 175 runnable threads on a core a fair share is 0.57%.
Longest gap between heartbeats over UDP, one run each:

| Liveness thread | 14 switches and 210 tenants on 6 cores | 48 and 700 on 20 cores |
|---|---|---|
| Default | 344 ms | 1,482 ms |
| Time slice of 100 us | 391 ms | Polls up to 909 ms late |
| Time slice of 700 us | Under 300 ms | 1,491 ms |
| Nice -20 | Under 300 ms | |

A short slice was the wrong guess: it moves a thread forward in the queue, but gives it no larger share, and it is
then preempted in the middle of a poll.

So the thread needs weight. It asks for nice -20, which the systemd unit allows. Without privileges the kernel's
autogroups give it: sessions share a core equally. `capsule up` always had its own session, but the benchmark ran the
nodes and all 700 tenants in one. With the tenants in another, the starvation rule, and no right to change a nice value:

| Case, on 20 busy cores | Switches declared down | Expired leases |
|---|---|---|
| `processes-udp:25000` | 0 | 0, was 83. The rule by itself left 14 |
| `processes:12500:10` | 0 | 0 |

In the second run the leader once suspected most switches, which declares nothing. Its own threads were probably starved.
K3-starved-switch.md covers an unprivileged switch that shares one session with over a hundred busy threads for each core.

## A flood of the node port

Four processes sent 3 M forged datagrams a second to one switch's node port for 10 s. Then 16 did for 15 s, with the
liveness thread at the default priority. Neither cost a lease or a declaration, so a kernel filter was not built.
