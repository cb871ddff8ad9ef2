# When an etcd member may start

## Problem

Members A and B commit a write while C lags. B's disk is wiped or rolled back and A stops. B and C are a
majority, elect C, and overwrite the write when A returns. B cannot tell an old directory from a current
one, so a normal restart needs the same evidence as a damaged one.

## Options

These were compared by reasoning. The last three are built, and tried in that order.

| Evidence | Verdict |
|---|---|
| A marker file, or inode numbers, in the directory | A volume snapshot rolls them back too |
| Start the member and ask it | It votes as it starts, and etcd 3.4 serves no client before it has a quorum |
| Start a copy with `--force-new-cluster` and read it | Sees only what the log marks as committed, which trails the last acknowledged write after a crash |
| **The others commit a write without it** | Exact, and the usual case. Useless when no quorum exists |
| **Every member reports the end of its log** | Exact. Needs a reader for etcd's write-ahead log, about 90 lines |
| **The switches report the sequences they have seen** | Lets two of three resume. Does not cover tenant records |

With the log positions known, the newest members start first and fewer than a majority of the others
follow, so every possible election includes a newest log. `start_policy_test` checks that on random fleets,
and `store_fault_test` runs the case above with real processes, for a wiped and for an old disk.

After a power loss the switches remember nothing. If one allocator then stays away, the other two wait,
because their directories cannot be told from old ones. We chose the outage over a possible loss, and
`--trust-data-directory` lets the operator choose otherwise.

## What went wrong

- **A first start took up to 2.7 s.** Each etcd asks its peers whether it has been bootstrapped, with a
  1 s timeout, before it answers that question itself. With one member started ahead of the others, a
  cluster of 8 switches was ready in 0.6 to 0.7 s.
- **A wiped member skipped the learner stage.** The barrier write's first timeout is 100 ms, because a
  member without a quorum accepts connections and never answers. On a busy machine a healthy quorum missed
  that, and the member joined by log position, which is safe but votes at once. A running majority now gets
  5 s to pass the barrier.
- **A member stayed out after its disk had room again.** The free-space check demanded two log segments,
  though one already existed.
- **A replica at a new address led a cell that the others could not reach**, until they had the new fleet
  file. They now take a replica's address from its authenticated messages.
- **Valid credentials were reported as revoked during a restore**, because the tenant's record was not
  written yet. No tenant is read before the store is marked complete.
