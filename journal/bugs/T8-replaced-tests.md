# T8: tests that were weaker than the ones that they replaced

**Found by** independent reviewers, by reading.

| Test | What the replacement had lost | Now |
|---|---|---|
| `PartitionTest.UnreachableWitnesses...` | That a failover stores nothing but the new term. Capsules now cause writes of usage counts, so it compared only the switches' records | A second failover, without capsules, has the original assertion |
| `RollbackTest.TheLastVoter...` | The original required a wait, which was the bug B255, and thereby excluded a rollback with any set of switches. The replacement tried one set | `LastVoterTest` tries all 64 |
| `RedirectTest` | The original waited until the former switch had no bounds. The replacement trusted the field `forwarding_expiry` | `AtMostOnceTest.FormerSwitchRepeatsAndRelays...` checks that repeats and relays end at that time. A removal must also complete when its source returns after the lease |
| `test_late_write...` | After a kill it accepted a write that landed and one that did not, so no case needed a write to land without a running sender | A killed front end's write must be discarded. Two new cases pause the front end, and its write must land |
| The simulator's limit on silence | Each pause of a switch restarted it, so repeated pauses hid a silence of any length | Only an answer restarts it. The time outside pauses adds up, to at most 500 ms |
| `skipped_states.txt` | That a removal during a resize completes and frees its blocks without a wait | The original steps run once the leases of the previous epoch have ended. A second case has the new epoch: the blocks are free at once, and the removal takes 672 to 700 ms |
