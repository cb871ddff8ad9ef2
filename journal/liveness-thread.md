# Liveness on a thread of its own

## Problem

One tenant could get a healthy switch declared dead, which costs every neighbor its contents.

| The tenant sent | What delayed the heartbeat past 750 ms |
|---|---|
| A load of 7.5 million empty arrays (15 MB) | The control thread, which also answered probes, parsed it |
| Forwards to 128 endpoints, and 500 concurrent resizes | A heartbeat waited for an empty job, which took its turn behind 500 others |

Refusing the first request ([tenant-limits.md](tenant-limits.md)) removes one case. The cause is that
liveness shared two queues with tenants' work.

## Options

| Option | Verdict |
|---|---|
| Give the empty job priority | Leaves the control thread's queue. Not built |
| Slice all work of the control thread | Parsing or serializing a 10 MB message cannot be sliced, and each new kind of work would have to keep the rule. Not built |
| A thread for the bus's datagrams and `Liveness` | Chosen. Only nodes send those datagrams. It shares two mutexes with the control thread, neither held during tenants' work |

The thread reads the time of the packet thread's last turn. If that is old, it submits one empty job to
wake the thread and looks again every 2 ms; it never waits for the job. A hung control thread used to
silence the switch by itself, so the new thread posts it a handler once a second, and falls silent if
that has not run after 5 s. Capsules are still served correctly in that time.

A wrong first version let the control thread mark the wake-up job as done. The test that blocks the
control thread showed that an idle packet thread was then woken only once, and looked hung 450 ms later.

## Result

With both this and the request limits, neither case above loses a switch or a capsule (one run each, on a
machine with a load average over 100). By itself, the thread keeps a switch's lease while the control
threads of the switch and of its witness are blocked; `switch_node_test` checks that. The cost of the
extra thread, one more wake-up of the control thread each second, was not measured at 1,000 switches.
