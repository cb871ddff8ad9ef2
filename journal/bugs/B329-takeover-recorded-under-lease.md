# B329: after a clear, a takeover was recorded too early

**Found by** the independent reviewer of B304's fix, which was incomplete.

**Symptom.** An origin behind a NAT was cut off from the switch, the cache was cleared, and a successor served at the same
address. After the successor and the switch crashed, the first origin resumed and returned an overwritten value.

**Cause.** The successor made its two updates before it waited for the lease, and took them for the record of its takeover.
An origin ignores updates that it sees under its lease.

**Fix.** The successor records the takeover again after the wait, as in every other case.

**Test.** `test_origin_that_was_replaced_behind_a_nat_after_a_clear_does_not_resume` in `tests/faults/test_cache_clear.py` fails
without the fix.

**Cost.** Two more control calls in the first `Serve` after a clear.
