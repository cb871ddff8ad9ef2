# K5: A clear whose answer was lost could lose its snapshot

**Found** by reading, and later reproduced on real processes. The retry got `UNKNOWN` after 60 s, or after later clears.

**Cause.** The switch dropped the only copy without evidence that the caller had it. By reading, the leader also answered
`UNKNOWN` once it had forgotten the request, although the switch had the snapshot.

**Fix.** The switch holds every snapshot of a clear or load, and never drops a held one. It refuses a clear that finds no
space, and names the request whose repeat makes room. The library releases its snapshot by a second request. For
any other caller the replica does, once the peer has acknowledged an HTTP/2 `PING` that follows the response, within the
deadline and without a cancellation. For a request that the leader has forgotten, the replica asks the switch for the stored
snapshot only.

Requiring every caller to release was built first, and rejected in review: programs of 0.2.0 would have been refused for good
after 1,024 clears.

**Test.** `test_plain_caller_gets_the_snapshot_whose_answer_it_missed` failed without the fix. It replaces a case that
discarded a delivered answer. The rest of `test_lost_answers.py`, `MemoryCommandTest` and `SnapshotStoreTest` cover the refusal,
the recovery and the limits. The replica's part in a forgotten request has no test.

**Cost.** A `PING` and a command for each such snapshot. Snapshots that nobody fetches can get their allocation's
next ones refused until a request is repeated (B251). A move is cancelled if the destination holds twice the limits.
