# B1165: a resumed etcd member served no read for 30 s

**Found** once in 20 runs of `tests/history/run --transport faulty_agent lossy_leader_pause`, at a load average over 85. 36 further runs passed.

**Symptom.** After a pause of 1.5 s at 4% packet loss, the former leader's member answered no linearizable read for 30 s. The other allocators kept working.

**Cause.** The scenario was repeated with 20 pauses a run and a dump after 4 s. One of 284 pauses left the member behind for 21 s. It knew the new leader, its commit index stood still,
and a new client got no read either, which ruled out the launcher's connection. One Raft stream had delivered 174 MB for a database of 1.5 MB.

Until an etcd leader has found where a follower's log matches its own, it sends the follower's backlog, up to 1 MiB, for every answered heartbeat. Each linearizable read adds a heartbeat,
and a resumed member answers all that have queued. A former leader also rejects one message for each of its uncommitted entries. The message with the next guess waits behind all copies of the last,
and is itself copied for as long as it waits. So the queue grows in each round if the copies exceed the path's rate, which was 5 MB/s.

| Option | Verdict |
|---|---|
| A smaller Raft message or queue | Both are constants of etcd |
| Restart the lagging member | Every start needs evidence and takes longer. The member may be needed meanwhile |
| Close the stream after a time without a commit | On a slow path no message might ever arrive whole |
| **Close a stream that has delivered 4 MiB since the member last wrote its log** | Chosen. etcd drops the queue and reconnects. Each stream delivers at least one message, so each makes progress |

**Fix.** `StreamLimiter` checks the log's modification time every 100 ms, and only while that is unchanged the byte counts of the member's outgoing connections. It needs no answer of the member, so it covers a start too.

**Measurement.** A leader with uncommitted entries is paused for 2 s at 4% loss, while the others commit 900 KB. Both versions ran 14 times, side by side.

| | Until the first read, in s | Traffic |
|---|---|---|
| Before | 0.3 seven times, 3.6, 3.6, 4.2, 7.9, 9.4, and twice over 40 | Up to 803 MiB |
| After | 0.3 seven times, and 0.5 to 0.8 | Up to 19 MiB |

**Tests.** `StreamLimiterTest`, on real sockets. The measurement depends on random loss and on time, so it is no test.

**Cost.** One thread. A member whose disk stalls while 4 MiB of new entries arrive loses its stream too, and the leader sends those again. Without `pidfd_getfd`, as in some containers, nothing changes.
