# B984: Python's `load_memory` ran in a later epoch than its call

**Found** by the tester of the operations. While a generator produced the arrays, the switch crashed and `on_notice` adopted. The load then overwrote the new epoch.

**Cause.** The binding read the epoch after the arrays.

**Fix.** It reads the epoch first. Go's `TakeSnapshot` and `HeavyHitters.Read` fail if the epoch has changed while they waited for a thread.
An adoption in the few instructions between that check and the C function still moves them to the new epoch.

**Tests.** `test_load_stays_in_the_epoch_of_its_call_while_it_reads_its_arrays` and `TestOperationStaysInTheEpochOfItsCallAndHandle`.
