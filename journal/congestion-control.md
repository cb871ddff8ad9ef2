# Retransmission timers and congestion control

## Problem

At 1% loss, 1% of the capsules went unanswered, and idempotent ones waited 50 ms for a resend. A sender above a path's
capacity lost the excess and learned of it a second later. The targets were a p99.9 below ten round trips at 1% loss,
and at three times the capacity a goodput above 90%, with backpressure instead of timeouts. The two pull apart:
halving the window for each loss, as TCP does, would queue the capsules of the first case in the client.

## Results

`build/bin/lossy_path_bench` runs real channels, pipelines and an endpoint over an emulated network with a round trip of
1 ms, for 3 s each. The figures are from one run on a busy machine. Every capsule that `Submit` accepted was answered,
and executed once.

| Half of the capsules forwarded | Capsules | p99, p99.9 in round trips | Retransmitted datagrams, and those needed |
|---|---|---|---|
| No loss | 15,000 | 1.6, 1.7 | 0 |
| The switch stalls for 10 ms in every 50 | 60,000 | 12.5, 13.4 | 7, 0 |
| 1% loss, duplication and reordering on each hop | 15,000 | 4.0, 6.0 | 417, 385 |
| The same at four times the rate | 60,000 | 4.0, 5.8 | 1,626, 1,511 |
| The same with ten moves a second | 15,000 | 4.0, 6.3 | 416, 382 |

Over about 20 lossy runs p99.9 was 5.8 to 7.5, and once 10.8 while the benchmark's own thread was descheduled.

| 600,000 capsules/s offered to a link for 200,000 | Goodput | p50 latency |
|---|---|---|
| Queue of 5 ms | 99.8% | 131 ms |
| Queue of 0.5 ms | 99.5% | 127 ms |
| Queue of 5 s | 97.6% | 240 ms |
| Queue of 5 ms, and 1% loss | 97.4% | 129 ms |
| Queue of 5 ms, 16 channels | 99.5% | 131 ms |

The latency is the backlog that a channel accepted in these runs, an eighth of its timeout
([since shortened](udp-overload.md)). With the 0.5 ms queue, runs whose thread
was descheduled for 8 ms at a time fell as low as 89%. Sixteen channels, with room for 25 datagrams in all, share the link
unevenly: their p99 is 0.5 to 2.4 s.

## Design

| Question | Choice |
|---|---|
| Was a retransmission needed? | Replies echo a flag of the copy that caused them. Only a flagged reply counts as a loss, and only an unflagged one as a round trip |
| A descheduled peer | A switch that answers nothing gets one datagram at a time. A needless retransmission doubles a floor under the timeout, up to 50 ms, and a confirmed loss removes it |
| Response to a loss | One datagram less, as in Relentless TCP. At 3% random loss that leaves about 33 |
| Queues too long to overflow | A delay above a tenth of the timeout halves the window in each round trip, down to 16. An endpoint flags the replies that it held back itself |
| A dead or slow endpoint | The switch answers a copy with `duplicate`, which frees its part of the window, so cache hits do not wait behind misses |
| Backpressure | A bound in time. One in windows would refuse a client that submits 60,000 capsules and then polls |

Capsules that expect no reply wait behind the window, but give no feedback and are not limited by themselves.

## What failed

| Version | Result | Change |
|---|---|---|
| Only one datagram less for each loss; at least 2 | The queue stayed full, and a third of the retransmissions were lost. 17 capsules failed with one channel, and 126,003 with 16 | A loss also drains a quarter of the channel's share of the queue. The minimum is 1, small windows grow more slowly, and a switch counts as silent only after 40 round trips. Together: none failed in one run |
| Doubling again after four clean round trips | The drained queue looked like spare capacity: 9% loss | Doubling only above the size of the last loss: 2% |
| That rule | In some runs the window cycled between overshoot and collapse, with 68% goodput | No doubling after the first loss: 99.7% in all of 12 runs |
| The probe timer of a silent switch survived its next answer | With a window of 1, each loss inherited the last one's backoff, and a test stalled for 15 s | An answer resets it |
| Intervals that grow fourfold, on every path | A full queue drops most retransmissions, because acknowledged senders refill it first. With 16 channels, capsules failed in 3 of 4 runs | On a path that has lost datagrams, growth by a quarter: 4 of 8 runs. Not counting an earlier silence against unsent capsules: 3 of 16. Growth by a sixteenth: 0 of 30 |

## Stalls of the reply path

With backends on other hosts, 98% of the fleet's loss was capsules that `Submit` refused. A trace of the blocked channels showed
bursts of 150 to 260 losses while only relayed replies arrived: the endpoint's direct path had stalled, and each
retransmission's reply overtook the first copy's. The window fell from 210 to 1, and needed seconds to recover at a round trip of 30 ms.

| Option | Assessment |
|---|---|
| Count no loss once the switch has answered `duplicate` | Not built. A congested path to or from an endpoint would get no backpressure |
| The losses of one round trip take at most half of the window | Kept |
| Restore the window if the first copy's reply still arrives | Kept |

The two were measured only together, and with the cache's shared slots. The smallest window in the sampled traces rose from 1
to 16. Loss was 0.56 and 0.80% before and 0.38 to 0.70% after, which these few runs do not separate, because
[congested tunnels](host-agent.md#backends-on-other-hosts) cause the rest. `lossy_path_bench` keeps its goodput within a
point, and the p99.9 of 16 channels was 1.4 s instead of 2.1 s.
