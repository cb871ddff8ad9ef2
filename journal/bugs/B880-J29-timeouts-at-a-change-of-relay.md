# B880, J29: capsules timed out while their lanes changed relays (open, not reproduced)

**Seen** when an agent ended under hundreds of busy lanes (B880), and when TCP was blocked just as a lane returned to its agent (J29). No cause was established.

**Attempts to write a test.** Python tenants with the default timeout ran behind an agent, on four cores that they shared with the fleet.

| Fault | Load | Busy loops on those cores | Faults | Timeouts |
|---|---|---|---|---|
| The agent is killed, and starts again | 450 channels | 0 and 16 | 20 | 0 of 25 million capsules |
| The same | 225 channels that forward to as many endpoint lanes | 12 | 10 | 0 of 3 million |
| TCP is blocked for 2 s as soon as a new agent has a lane | 40 channels | 0 and 16 | 30 | 0 of 10 million |
| The same | 40 channels that forward | 12 | 8 | 0 of 1 million |

In 7 of the 38 blocks, only a part of the lanes had returned. In two, `Submit` refused some capsules, as it may during a change of relays.

**Why they stay open.** These loads have not run on a commit that had the symptom, so they do not show that it is gone. Neither bug has a test.
