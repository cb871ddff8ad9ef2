# B440: a load brought counts of another fingerprint key

**Found** by a review of [U15](U15-chosen-string-key.md), which gave each `MakeTables` call its own key. `load_memory` of another allocation's snapshot succeeded, and
`add("key")` then returned 1 instead of 1,001. Only the command line compared the keys, because a load in the libraries has arrays and no tables.

| Option | Verdict |
|---|---|
| One public key | Every load works, but U15 returns: about 2^27 trials find a key that shares all counters at 544 rows |
| A salt in switch memory, which a snapshot carries | One more stage: shorter keys, a lower size limit, and no row is known before the first access |
| A load names its tables | Breaks the programs that load a snapshot into its own allocation, and misses a keyed snapshot in unkeyed tables unless every load names them |
| The contents show their key | Chosen |

A top-key row holds a string and its fingerprint, so it shows the key. The row of an integer key has a string of zeros, so a tag of the key is now XORed into every string.
Tagging only integer keys failed the test: the empty string of keyed tables looked like an integer key of unkeyed ones.
Contents with any count have such a row. The allocator checks the first one before it relays a load, so this covers the libraries, the command line and plain gRPC,
in both directions between releases. The checks in the command line and in reports are gone.

**Test.** `tests/faults/heavy_hitters/test_heavy_hitters_load.py`.
