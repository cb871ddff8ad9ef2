# B420: after a restore, the status denied that switches serve

**Found by** comparing `capsule status` with a tenant's answers between a restore and its recovery.

**Cause.** A cell that waits or is halted passed no heartbeat to its sessions, whose initial value is "no lease".

**Fix.** It records the lease of each heartbeat, of whichever incarnation. A halted cell shows a switch with a lease as up, because its ledger is outdated.

**Test.** `test_status_shows_the_leases_of_switches_after_a_restore`.
