# When an etcd member may start

[store-exact-start.md](store-exact-start.md) continues this entry, and removes the evidence of the switches.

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
| **Every member reports the end of its log** | Exact. Needs a reader for etcd's write-ahead log |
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

## Which heads in a log are evidence

The scan first took the highest sequence of any put of a cell's head. That lost an acknowledged create in
`StoreFaultTest.AFailedCampaignDoesNotMakeALaggingLogCurrent`: a campaign that loses to a renewal logs the
sequence of the leader's next change, so a log without that change passed the proof, and the cell halted.

| A head in the log that is no evidence | Excluded by |
|---|---|
| A failed campaign, a deposed cell leader's transactions, a second transaction that overtook the first | Replaying the comparisons |
| A transaction that a deposed Raft leader logged without its predecessor | The same |
| An entry that a later Raft leader overwrote | Applying entries only once committed, or at the end of the log |
| An uncommitted end of the log that holds in the replay, while the other members committed something else | Comparing ledger terms. In a later term the sequence must be higher, because a campaign takes one |

Only the first row was reproduced with processes. `raft_log_test` and `start_policy_test` cover the others.

Counting only the heads that transactions compare would need no replay, but the last change before a crash has no
successor, so two current members would wait for the third.

The scan does not know the head before its first segment or after a leader's snapshot. It first started at the first
transaction that compared the value of a committed one. Two delayed copies at that point, which both failed, then kept the
replay at an old head through 1,000 valid transactions of a synthetic log. It now follows every chain and reports the longest.

The first version of that kept the length that a value got first. A transaction that overtakes its predecessor gets length 0,
so its repetition restarted the real chain, and `TwoCurrentMembersResumeWithoutTheThird` found a log of sequence 53 reported as 20.

A randomized model then found an unsafe case. If a scan began with a transaction that had overtaken its predecessor, and
the next one overtook the repetition, the two formed a chain beyond the real head. A chain is now discarded when a later
transaction writes the value that its first compared. In 10 million scans from the middle of the model's logs none
was then beyond the real head, and all 4.4 million from the start were exact. The price: a delayed copy of the last
transaction before the scan discards the real chain too. Unless two more transactions follow, the members wait for the absent one.
