# K7: a rollback is served while the only switch that knows is silent

**Open.** Known from reading, in rollback-and-recovery.md, and reproduced by the expected failure in
`tests/faults/test_switch_held_evidence.py`. It takes a rollback of a majority of the disks. The cell halts when that switch
returns.

**Cause.** One switch knows of a change before its acknowledgement, and any half of the switches confirms a cold start.
The two sets need not meet.

No fix was built. The sets meet only if one of them grows:

| Rule | Price |
|---|---|
| A cold start waits for every switch | One dead switch stops its cell after each power loss, against the promise that half suffice |
| More than half know before each acknowledgement | A command to 25 of 48 switches for each change. While half are silent, nothing is acknowledged, not even a revocation |
