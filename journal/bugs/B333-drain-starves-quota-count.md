# B333: a drain into another cell stalled the requests of a tenant with a quota

**Found by** the independent reviewer of the fix of [B290](B290-move-between-two-counts.md), which caused it.

**Symptom.** While 700 of the tenant's allocations were drained into another cell, its resizes took up to 6 s instead of 0.6 s.

**Cause.** The front end counted until no move began or ended between two rounds. The home cell also asked for a new count after each
move that it took part in. A drain does both all the time.

**Fix.** A forwarding record keeps the words that left. In the second round each cell adds those that have left it since its first
answer, which makes the sum an upper bound. The home cell adds what has left it since it asked for the count. It grants a request that
fits that bound, and otherwise asks for the exact count, so a bound causes no refusal.

Rejected: each cell's higher answer of two rounds misses an allocation if others move in the opposite direction, and the sum of both
rounds misses one that moves twice. Counters in memory would not survive a failover.

**Limit.** A request that is beyond the quota, or within the words that move during its count, still waits for two rounds without a
move. So does every request while a cell is led by release 0.2.0 and two other cells exchange allocations. The expected
failure is `test_create_beyond_the_quota_does_not_wait_for_the_end_of_drains`. A lower bound for refusals has not been tried.

**Test.** `test_create_within_the_quota_does_not_wait_for_the_end_of_drains` in `tests/faults/test_quota_between_cells.py` fails
without the fix. It puts a move between all rounds; continuous drains alone let the old code through now and then.
`test_quota_is_exact_during_drains` checks both sides of the quota.

**Cost.** One field in a forwarding record and five in messages. A cell scans its forwarding records if one of the tenant's is newer
than the count.
