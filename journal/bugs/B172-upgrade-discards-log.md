# B172: a rolling upgrade discarded a healthy log

**Found.** The independent reviewer of the store's fixes. The first upgraded allocator rejoined as a learner, and one
more failed host then ended the quorum.

**Cause.** The fix of B21 demanded a common checkpoint, and peers of 0.2.0 report none. That copy had been accepted as a
cost, which overlooked the time with two voters.

**Fix.** Among such peers a log is checked against the store's ledger: in one history the renewal count rises by at most
one with each Raft entry, and a recovery makes it jump. With two f9d3b18 peers, a disk from before their restore is
still set aside, whether its term is higher or lower than theirs. A rolling upgrade of allocators and switches under
creates kept every log and all contents, and no call failed.

**Test.** `StoreClientTest.AMemberKeepsItsLogAmongPeersThatReportNoCheckpoints`, which fails with the fix taken out. The
tester's script and its control exit with 0.

**Cost.** Until a second allocator is upgraded, the check is weaker: it can miss a shorter log of another store if
neither has had a recovery.
