# B191: a lost allocation expired although short-lived clients used it

Found by the independent reviewer of the fix for [B97](B97-lost-allocation-expiry.md), which caused it.

**Symptom.** A new client sent a capsule about once a second, and the allocation was deleted as idle.

**Cause.** Renewals ran on timers of 1 s, which such a client never reaches.

**Fix.** Opening a handle renews the TTL. So does the start of any watch, which covers clients of 0.2.0.

**Test.** `test_lost_allocation_of_short_lived_clients_does_not_expire` failed without the fix.

**First case.** `lost_allocation_expires_under_short_clients` and its control pass.

**Cost.** A tenant whose clients keep reconnecting keeps all of its lost allocations.
