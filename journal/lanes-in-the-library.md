# Lanes: the tenant's side

**Problem.** The library spent 3,510 instructions on each capsule of the main job. It spread its costs over a socket's batch, which held 1.1
capsules, and treated a ring as a lossy network. A prototype without moves, refusals, bypasses or UDP needed 430, and the target was 600.
[lanes.md](lanes.md) has the format and the switch's side. The last commit with datagram rings between tenants and switches is ee664bdb.

## Decisions

The alternatives were rejected by reasoning, not built.

| Question | Choice | Alternatives |
|---|---|---|
| Who owns the slots? | Each channel | The thread, as in the prototype. Channels change threads, as Python's do with every call |
| How does a thread find its work? | A public `Poller` with a flat array of cursors | A hidden one for each thread has the same problem. Programs without a poller still get the lanes |
| Timeouts | One check every 10 ms. It visits the slots only if an attempt is older than the previous check | A queue of attempts costs a cache line for each capsule. Visiting always costs 2,800 channels their largest backlog, 100 times a second |
| When has a one-way capsule been sent? | At the flush that finds its lane open. Until then it keeps its slot | Completing it at once needs a second encoder, which rebuilds the capsule from a closed lane |
| A full ring | Capsules wait in the channel, and are parked after 50 ms without progress | Refusing them breaks programs that submit `max_pending` capsules before a `Poll` |
| Where do results point? | A channel copies each reply. An endpoint's forwards point into its ring | A `Call` keeps other completions for the next `Poll`, and a lane may close meanwhile |
| A reply that the switch returns | The endpoint writes it again, on a timer | UDP can lose it, and nothing would retransmit it |

## Results

Instructions for each capsule in `bench/instructions`. Callgrind's slowness makes every poll there run its timers, so both counts are too high.

| Step | Library |
|---|---|
| Datagram rings | 4,670 |
| Lanes, and the generator unchanged | 1,929 |
| With a poller, and a `Poll` that relies on its scan for the clock and the kernel | 1,814 |

The last row also has the generator's batching of forwards. With one capsule for each call and no timers, `Submit` takes 381 instructions, of which
about 40 are a clock reading that callgrind inflates, `Poll` 430, `Receive` 254 and `Reply` 144. Relying on the scan took `Poll` from 564 and `Receive` from 336.

**The target of 600 is missed by a factor of over two.** The profile is flat: a capsule still passes alone through its channel's admission, slot, lane,
arena and completion, and `Poll` has a fixed cost for 1.1 completions. What remains is a call that returns the completions of all of a
poller's channels in one pass. `Submit`'s time goes to two cache misses rather than to its instructions: the slot, and the ring's next line.

Three switches and three polling generator threads with 130 tenants on eight cores, alternating with release 0.2.1. The machine's other cores were
overloaded, so the tails say little. The generator's own gains are included.

| Offered | 0.2.1: verified, p50, p99 | Lanes: verified, p50, p99 |
|---|---|---|
| 1.8 M/s | All, 461 to 858 us, 3.3 to 5.0 ms | All, 27 to 117 us, 1.5 to 3.1 ms |
| 4.5 M/s | 3.3 to 3.6 M/s, 259 to 472 ms, 853 to 891 ms | Twice all, 141 and 257 us, 5.2 and 8.9 ms. Once 4.3 M/s, 87 ms, 363 ms |

The run that saturated spent 699 ns of the tenants' time on each capsule, against a target of 450.

## What went wrong

- An endpoint released its frames only in its next `Receive`. After one that had drained a full ring, a poller never returned it again, and the switch fell back to UDP.
- A capsule now executes before the next `Poll`. The fork test relied on the old order.
- The switch offered lanes to every endpoint of an allocation. The servers behind a UDP proxy are plain UDP servers, and took the offers for clients' datagrams.
