# Replacing a leader that runs but cannot work

## Problem

A leader kept its role for as long as it sent heartbeats, in etcd and in the ledger. Behind a wrong MTU, a lossy link, a slow disk or a firewall, `lost` took 2 to 61 s although two allocators were healthy.
The opposite mistake had been made twice: in B651 and B652 one slow host kept moving the leadership.

## Options

| Option | Verdict |
|---|---|
| The leader steps down after 0.5 s without a commit | It cannot commit its successor, and etcd's leader stays. A store that is slow for all would cause an election each time |
| A shorter timeout for a switch that confirms no command | B652 again |
| **Relay that switch's commands through a follower** | Chosen. It costs no election, so it can start after 0.2 s. Switches need no change: they answer the sender |
| **A follower takes both leaderships, on a comparison that it wins by a wide margin** | Chosen: `LeaderJudge`. It also decides when etcd's leadership follows the ledger's |
| First replace only etcd's leader, and the ledger's if it still commits nothing | By estimate 0.3 s slower, and the old leader would pull etcd's leadership back |

## Evidence

Time alone cannot tell a fault from a busy host, so each rule needs something that starvation does not produce.

| Fault | Evidence | Rejected |
|---|---|---|
| etcd's leader commits nothing | The commit index stands while three linearizable reads succeed. Those need the Raft loops that a busy disk or core would block | The age of a write: a stall of a shared disk looks the same |
| The ledger's leader commits nothing | This replica's reads pass the log in three ticks while the leader's transaction waits, and its member answers that it has no leader | The wait alone: see below |
| Loss | 6 of the last 24 numbered datagrams are missing, and the successor's other link has lost none for 2 s | Late heartbeats, or TCP's retransmissions, which a busy host has too |
| A cut, or a wrong MTU | No heartbeat for 0.7 s. Each has 1,500 bytes of padding | Large datagrams: the bus limits them to 1,248 bytes |
| A slow disk | etcd's own sync times: 40 ms, and five times those of a majority, in two measurements | The latency of a write through each member: a slow leader delays all of them |

With eight fleets and 16 busy loops on two cores, a first version of the second rule fired four times in four fleets, where the former code had no election.
It lacked the member's answer, and the leader had only waited for a core. A follower whose own ticks come late now also waits ten times that delay longer, up to 5 s.

A fault that follows the leadership, such as its load, would still rotate it. A takeover soon after another therefore doubles a backoff, from 1 to 64 s.

## Mistakes on the way

- A deposed leader took the ledger back after 0.1 s ([B990](bugs/B990-deposed-leader-returns.md)).
- A new etcd leader answers no read before its first commit, so for it only time is evidence. The former leader, which lost half of its packets and got no entry, reported that as a stall and took over: 3 s without a working leader.
  A stall now counts only while the ledger's leader does not commit either, and only for a replica with working links to a majority.
- etcd's status has the term of the last applied entry, not Raft's. A leader that never committed therefore passed for one that had, and a campaign with that term would have been ignored.
- Under a lossy leader the successor's member had often timed out, and etcd lets no candidate be told to campaign. `lost` then took 2.2 s. The other follower now campaigns instead.
- A relay first replaced the direct path. After a failover on a busy machine, a switch that was merely slow got the dead leader as its relay, and its next change waited 0.2 s. Now the relay carries a second copy.
- The deposed replica could see the new term before the heartbeat that announced the takeover, and then had no backoff. The simulated judges showed that: 27 takeovers in 10 minutes instead of 10.

## Results

35 single faults of the leader, each with the power loss of a switch, on a shared machine at load averages of 30 to 200. Seconds until `lost`, and of the slowest change:

| Fault | Before, one run | After, three runs |
|---|---|---|
| Large packets dropped | 7.5 and 6.6, when the fault ended | 1.4 and 0.7 |
| No TCP to the switches | 5.5 and 5.5 | 1.4 and 0.2 |
| etcd's ports cut | 3.8 and 2.8 | 1.4 and 1.0 |
| Half of its packets lost | 3.7 and 0.6 | 1.4 to 2.6, and up to 2.0 |
| 80% lost, in either direction | Up to 1.9 and 1.7 | Up to 2.2 and 2.1 |
| The other 29 | Up to 1.7 and 2.0 | Up to 1.7 and 1.0 |
| Syncs of 150 ms, in a separate run | 2.8 to 3.0, by the tester | 1.3 |

Those runs preceded the campaign of the other follower. With it, 23 of 24 trials with 50% or 80% loss had `lost` within 1.8 s, and one took 3.2 s. That is [B991](bugs/B991-late-notice-under-a-lossy-leader.md).
The same 35 faults on a follower delayed no notice. Seven fleets with 14 busy loops on two cores had no takeover and no new ledger leader in 60 s, although changes took up to 3.9 s. An eighth did not start within 40 s.

## Cost

- Each allocator sends each other one 15 kB and 30 datagrams a second more, and asks its member for its status ten times a second.
- While commits take over 40 ms, or the two leaders differ, each member's metrics are read one to four times a second. That takes it 5 to 10 ms.
- The first command for a switch behind a broken connection waits 0.2 s, and again every 30 s. Memory commands are not relayed: clients repeat them on the other allocators.
- A path that drops only packets above 1,500 bytes is noticed only when a commit stalls.

The step-down for a stalled switch and `Replica::ColocateStoreLeader` are gone. Their last commit is e9a1a410.

## Not done

- The replacement of an etcd leader that has never committed has no test. One was dropped, because it reached that case in only a third of its runs. In those the takeover took 1.1 to 1.3 s.
- A leader whose member stops for 0.4 s of every 0.5 s still pulls etcd's leadership back, at intervals that double: a tester counted 9 and 11 etcd elections in 12 s.
