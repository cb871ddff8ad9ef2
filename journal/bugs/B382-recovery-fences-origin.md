# B382: a recovery fences an origin that was never replaced

**Found by** the independent reviewer of B343's fix, which caused it.

**Symptom.** A recovery waited 6 s for one switch. Afterwards the origin refused every read and write until it called `Serve` again.

**Cause.** The recovery raises `metadata_version`, which looks like a takeover, so the origin's lease ends before the new epoch serves.

**Still open.** The record of a takeover may be among the lost writes, and the recovery erases the switch's record too. An origin without a
lease therefore sees the same state whether it was replaced or not. Resuming, as it did before B343, can return overwritten values.

**Rejected.** Ignoring the jump under the lease: the restored ledger can have renewed that lease although a successor at the same address has served.

**Test.** `test_origin_without_a_lease_resumes_after_a_recovery` in `tests/faults/test_cache_availability.py` is an expected failure.

**Fixed part.** A tenant's updates looked like the record of a takeover too. With the [origin generation](../cache-origin-generation.md)
they do not, and the two tests `test_origin_without_its_switch_outlasts_updates_...` pass. A recovery now marks that generation as unknown.

**Considered again.** An origin that saw the unknown generation while its lease lasted could wait for the new epoch, because any later takeover changes the record.
But calls about allocations get `UNAVAILABLE` from the halt until the new epochs serve, so it sees nothing in that time. A successor whose record was lost could have
served in a lost epoch on another switch, so the origin's own switch is no witness either. A fix needs every switch to report its caches' owner words to the recovery before it empties itself.
