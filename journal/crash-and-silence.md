# Telling a crash from silence

One timeout of 750 ms served both, and fitted neither. A crash was announced after 0.8 s and its allocations served
after 2.1 s. A crash of most of a cell was never announced. A pause of 700 ms lost state in a fifth to a third of the
trials, because the timeout counts from the last heartbeat, which can be 100 ms older than the pause.

All times below are from real processes on a busy machine (load average 40 to 80 on 32 cores), without traffic.

## Evidence of a crash

| Option | Verdict |
|---|---|
| A refused connection, or ICMP | A firewall rule produces both, and would erase the fleet |
| Only a restart | Nothing is said if the switch is stopped on purpose or cannot start |
| The supervisor names the incarnation that ended | It must learn the incarnation, and a wrong script could fence a live switch |
| **The supervisor binds the node address and answers probes** | Chosen. The kernel refuses while the switch lives, and the echoed probe makes a replay harmless |

Reports alone would wait up to 100 ms for a probe, and so would a restarted switch. Both therefore ask for one.

| SIGKILL to | Trials | `lost` | First answer of the next epoch |
|---|---|---|---|
| 1 of 48 | 2 | 14-17 ms | 25-29 ms |
| 2 of 3 | 4 | 16-29 ms | 27-48 ms |
| 25 of 48 | 3 | 24-70 ms | 62-114 ms |
| The only switch, then a restart | 20 | 7-29 ms | 51-148 ms in 19 trials. In one, the first call timed out (below) |

In 2 of 110 restarts the first call timed out, and the next succeeded at once. The first guess, a slow refusal of the
old sender ID, was wrong: ten retransmissions failed too. The switch counted the time in which it had executed nothing
from its first datagram or job. A capsule that overtook the install thus always seemed older than the process, and
its client could not rule out an execution. The time now counts from the bind. In a loop of instant restarts, 21 of 570
first calls timed out before, and none of 799 afterwards.

When 25 end together, an allocation can be placed on a switch whose report is still on its way, and then loses
that empty epoch too (epoch 3 or 4 above). A delay before each placement would avoid it, at a cost to every crash.

## The budget of 2 s for silence

The worst case is a leader that fails just before its declaration: the timeout, plus a failover of up to 0.7 s, plus
whatever the successor adds. With a timeout of 1.15 s, for a pause of 1 s, the old additions no longer fitted:

| Addition | Before | Now |
|---|---|---|
| The successor waits for the dead switch's first answer | 200 ms | None, once half of the cell has answered and most witnesses report 1.25 s of silence |
| A client leaves the dead replica's watch | 700-800 ms | 500-600 ms, during the failover |

Witnesses need 1.25 s because requests can be 220 ms apart. They leave out the time in which they were paused
themselves. Otherwise, after a pause of the whole fleet, the first switches to resume would report the last.

| The leader, 0 to 1.1 s after a switch falls silent | Trials | Latest `lost` |
|---|---|---|
| Stays | 3 | 1,134 ms |
| Is killed | 6 | 1,441 ms |
| Falls silent too | 6 | 1,539 ms |

The scripted fleet sweeps the offset in steps of 25 ms, for both the notice and a pause of exactly 1 s.

## The fence

The leader used to wait 1.34 s from the witnesses' confirmation, which would now end at 2.5 s. Each witness
now reports the age of its last grant to anything that is no longer its subject, and the wait counts from there.
The next epoch answered after 1,240 to 1,350 ms. It is one number and not a list of former subjects, because a
restarted witness knows none: it counts from its first membership.

The first version passed 400 simulator seeds and was wrong, as the Spin model showed: a switch keeps the lease from
a replaced witness set, of which the new set knows nothing. So the wait also counts from the retirement of the last
set. The ledger does not hold that time, and a new leader counts from its takeover.

The lease stays at 1.2 s, so silent witnesses are still replaced after 750 ms, before they are declared down.
A lease that ends during a pause costs one round trip and no state.
