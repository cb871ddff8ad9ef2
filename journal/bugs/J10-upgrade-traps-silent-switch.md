# J10: an upgrade trapped the contents of a silent switch of 0.2.0

**Found by** a review of the journal. The tester of the operator's tools showed it: no release could drain the switch afterwards.

**Cause.** The upgrade of the store waited only until no node had been refused for 1 s, so silence counted as a good release.

**Fix.** `ReleaseGate` also needs a heartbeat from every switch that the old store has as up, whether or not the fleet file lists it.
`--upgrade-without-switches` names those to give up. The wait reads the store's version again, so one allocator's upgrade ends it for all.

**Test.** `test_allocators_wait_for_the_release_of_a_silent_switch` in `tests/faults/upgrade/test_upgrade.py`.

**Cost.** A switch that died after the old allocators stopped delays the upgrade until the operator names it.
