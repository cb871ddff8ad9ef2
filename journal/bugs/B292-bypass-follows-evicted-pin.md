# B292: a bypass followed a pin that a shrink had evicted

**Found by.** The independent tester of the clients.

**Symptom.** A shrink evicted pins of a drained backend, and the switch pinned those flows to another. In a pause of the switch they
went to the drained one again.

**Cause.** The history of pins ignored the row counts, so it took a scanned or known pin to be alive until its deadline. It also
preferred the scanned pin to a newer one from a reply.

**Fix.** While a record shows a shrink in progress, no pin counts as alive. At its end, or after a skipped version, the process discards
its known pins and the scanned deadlines, and scans again. A pin from a reply takes precedence over the scanned one.

**Second fix.** A clear or a load changed no record, so a sender kept bypassing by its earlier pins. For an allocation with several
endpoints, the replica now raises `memory_change_count` with an ordinary update, and a process that sees a new count discards all that it knows. It does
so twice. Only an update after the command makes a scan that preceded the command obsolete, and only one before it survives a crash of the replica.

**Rejected.** Raising `metadata_version`: it would fail the tenant's compare-and-set. Counting for every allocation: each reset of
heavy hitters would write to the store twice.

**Limits.** If the replica and the caller both die and the command runs over 0.5 s after the first update, a scan can precede it.
An allocator of 0.2.0 does not count. `tests/faults/test_balancer_delayed_clear.py` is the expected failure for the first.

**Test.** In `tests/faults/test_balancer_bypass.py`, `test_bypass_does_not_follow_an_evicted_pin` fails without the first fix. Its case
`unseen_clear` and `test_bypass_follows_loaded_pins` fail without the second.

**Cost.** A scan after each clear or load, and after a shrink if there are pins of earlier pools. Until it ends, flows wait for a silent switch.
A clear or load with several endpoints takes two store writes.

**Final fix.** [Only the switch decides](U1-switch-decides-flows.md) now, and a clear starts a new epoch. 4acd51a is the last commit with the bypass,
`memory_change_count` and the tests above. `tests/faults/balancer/test_balancer_pins.py` replaces them.
