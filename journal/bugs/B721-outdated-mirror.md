# B721, B725: a replica's watches missed a change, or kept an allocation, for good

**Found** by the tester of the ledger. A follower missed one batch before a failover (B721), or kept running while the store was rolled back and recovered (B725).
Its `complete` lists were then wrong. A lead of that report was a third case: the loss of the first part of a batch above 4 MiB showed no gap.

**Cause.** The mirror inferred continuity. It excused one sequence number in a new term, and took any base behind its own sequence as adjoining.

**Fix.** `ChangeFeed` continues only at exactly the last term, sequence and offset within a transaction. Each batch has a digest of all IDs and revisions. After
any other batch the mirror is complete again only once the digests are equal, or after a list that started later. A mirror that has missed nothing lists
after 2 s of different digests, so an unknown cause heals too. A sequence cannot be compared across terms, because a rollback reuses it.

**Tests.** `test_replica_copies.py` and `change_feed_test`. The simulator's `MirrorChecker` loses batches in every run, and compares the mirror with the digests and the store.

**Cost.** About 20 bytes for each allocation in each replica. A failover causes no list if the mirror is current. Under a leader of release 0.3.0, which sends no
digest, each failover causes one.
