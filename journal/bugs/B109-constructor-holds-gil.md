# B109: `LoadBalancer()` held the GIL

**Found by.** The independent tester of the services.

**Symptom.** While the switch was paused, the constructor stopped every Python thread.

**Cause.** `Open` makes a round trip, and was called with the GIL.

**Fix.** It is called without the GIL. `Channel.flush` had been fixed with the channel's bindings.

**Test.** `test_load_balancer_constructor_releases_the_gil` in `tests/faults/test_python_blocking_calls.py` was an
expected failure before. The reproduction script and its control exit with 0.

**Cost.** None.
