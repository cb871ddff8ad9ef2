# B1063: after one pause, a switch with steady changes never caught up

**Found by** an independent tester of the limits. A switch with 600 changes/s paused for 0.7 s. Each change then took 2 to 10 s instead of 12 ms, for as long as the load lasted. Release 0.3.0 does the same.

**Cause.** Every `Configure` repeated all unconfirmed placements, so a change cost the switch time in proportion to its backlog, which therefore grew.

**Fix.** With over 16 unconfirmed changes, a delta has only the new ones, and the previous delta as its base. A switch ignores a delta whose base it lacks. A heartbeat after 50 ms without progress repeats all.
A short backlog is still repeated, because the next change then repairs a lost message at once. Switches need no change.

**Tests.** `SwitchSessionTest`, and the tester's script.
