# B422: reconnecting clients keep the control API down

**Problem.** After all allocators restarted, 2,800 idle clients were not served within 104 s. A client abandoned its handshake after 3 s and
dialed again within 100 ms. Replicas ran handshakes oldest first, so with a backlog over 3 s they worked only for clients that had left.

**Fix.**
- The control API and the bus skip the handshake of a peer that has closed its socket.
- After a failed attempt a client keeps its position for 10 s, and a handshake that has begun gets 3 s more at both ends.
- Redials back off with jitter: to 500 ms for tenants, 150 ms for etcd members and 100 ms on the bus, which used to dial for every message. The limits are low because a failover has 1 s and a loss notice 2 s.
- A watch uses the first replica whose handshake ends, and cancels the other dials. Periodic discovery starts no dial during another.
- A leader's queue of requests has a bound, and drops those whose timeout has passed.

**Results**, with three cores for the fleet and three for the clients, on a busy machine, one run each. The time is the length of the
sampling round in which calls still failed; the next round had no failure.

| Version | Time | Connections/s | Clients' CPU when idle |
|---|---|---|---|
| 4acd51a | No recovery in 104 s | 800 | |
| All but the change of discovery | 14 s; 19 s under `perf` | 570 | 77% |
| With it | 16 s | 440 | 63% |
| And a silence timer that wakes only at its deadline | 14 s | 550 | 40% |

After a restart of only the leader, none of 56 calls fails, instead of 7.

**Wrong guess.** Hedged discovery seemed to be why each client dials about 2.5 times. Removing it changed nothing measurable. More probably
watches try every replica because none serves until the store has started.

**Not reached: 60,000 clients in 10 s.** The clients' cores are saturated during recovery, and `libcrypto` takes 43% of all samples. Handshakes
run on one thread of each replica, which also accepts only 16,384 connections. That target needs front-end threads, and probably session resumption.

**Other queues and retries.**

| | Bound, and callers that have left |
|---|---|
| Call limiter and slots | Calls in progress for each credential. Closed and expired calls are dropped after the wait |
| Memory commands | Behind the slots. The deadline is checked after the wait. Retries now back off, as do orphan checks and new origins |
| Router | Deadlines, a retry budget and exponential delays, which now have jitter after a refusal |
| Bus connections | Bytes for each peer, and 1,024 inbound handshakes |
| Probes, lease requests and resends of the cores without I/O, crash probes, restarts of nodes | Fixed intervals remain. Their number does not grow with callers, and detection times depend on them |

**Tests.** `tests/rpc/reconnect_test.cc`, `BacksOffWhileAPeerRefusesConnections`, `BackoffTest`.
