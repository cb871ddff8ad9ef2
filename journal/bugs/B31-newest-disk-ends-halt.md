# B31: the newest disk could not end a halt

**Found.** The independent tester of the operator's tools. The allocator with the newest disk returned as the runbook
says, set its data aside, and copied the halted store.

**Cause.** A quorum always outranked a returning member, and the halted store kept writing, so that its log also looked
newer in a restart of all.

**Fix.** A stopped member reports the highest confirmed renewal count in its log. It keeps a log that is ahead of an
unconfirmed store. The members of a store that has been halted ever since its cold start, and so has acknowledged
nothing, set their data aside for it. Their allocators execute themselves again, so that they remember nothing of that
store. If a cell has been confirmed meanwhile, both sides may have acknowledged changes, and docs/store.md gives the
operator the steps.

**Test.** `test_newest_disk_ends_a_halt` and `test_newest_disk_ends_the_halt_of_an_empty_store` in
`tests/faults/test_store_members.py`. All three cases fail on f9d3b18. The tester's script and its control exit with 0.

**Cost.** Each supervisor reads the cells' heads from its own member once a second.
