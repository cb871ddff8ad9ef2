# B260: a lagging member was held back for ever beside a damaged one

**Found.** The independent reviewer of B126's fix, which caused it. One member had a damaged head key, and another
returned after 4,200 entries. The store stayed down with two intact disks.

**Cause.** The returning member waited for the others to agree. The damaged one needed two contradictions, because a
cell's head is always newer than its checksums.

**Fix.** A member whose revision one other contradicts checks its whole database against its checksums and its Raft log
(see B264), and is replaced if a record has changed. Raising the limit of 4,000 entries would only have moved the bug.

**Test.** `test_lagging_member_returns_beside_one_with_a_damaged_head` in `tests/faults/test_store_divergence.py`.

**Cost.** While two revisions differ, both members read their database and their log once a second.
