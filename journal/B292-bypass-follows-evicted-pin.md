# B292: a bypass followed a pin that a shrink had evicted

**Found by.** The independent tester of the clients.

**Symptom.** A shrink evicted pins of a drained backend, and the switch pinned those flows to another. In a pause of the switch they
went to the drained one again.

**Cause.** The history of pins ignored the row counts, so it took a scanned or known pin to be alive until its deadline. It also
preferred the scanned pin to a newer one from a reply.

**Fix.** While a record shows a shrink in progress, no pin counts as alive. At its end, or after a skipped version, the process discards
its known pins and the scanned deadlines, and scans again. A pin from a reply takes precedence over the scanned one.

**Limit.** A clear or a load changes no record. A process learns of the pins that follow from its own replies, or from the scan
after the next update of the pool. The case `unseen_clear` is an expected failure. A fix needs the allocators to commit a revision before each clear or load, which was not tried.

**Test.** `test_bypass_does_not_follow_an_evicted_pin` in `tests/faults/test_balancer_bypass.py`. Both cases fail without the fix.

**Cost.** A scan after each shrink, if there are pins of earlier pools. Until it ends, their flows wait for a silent switch.
