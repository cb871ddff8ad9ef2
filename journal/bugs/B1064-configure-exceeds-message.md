# B1064: a switch with over 24 MiB of placements took no command

**Found by** an independent tester of the limits: 10,200 allocations on one switch, each with 64 endpoints and 35 replaced tokens. After a failover, every change on that switch timed out.

**Cause.** The complete `Configure` had 27 MB, and the bus dropped it. The limit of a message had been derived without replaced tokens, with which a `Configure` can reach about 96 MB. So can a delta that repeats a long backlog.

**Fix.** The session serializes such a `Configure` once, and sends it in parts of 4 MiB. Heartbeats tell how many bytes the switch has. The switch applies the whole at the last part, and later changes wait for that.

| Rejected | Why |
|---|---|
| A larger message | Each resend would copy 96 MB twice in one event of the leader, and a relay would parse it. Every connection could hold five times the bytes |
| Apply each part by itself | A new placement can have the blocks of a stale one that a later part removes |
| Limit the replaced tokens of a switch | A tenant's rotation would depend on its neighbors |

**Tests.** `SwitchSessionTest.SendsAConfigureThatExceedsAMessageInParts` has the real sizes. `LargeConfigureTest` runs a fleet with a small limit, through lost, duplicated and reordered parts and a second failover.

**Cost.** Three additive fields. The parts take 100 ms each, so 0.7 s for 27 MB, and a lost one 0.5 s more. A smaller `Configure` is sent as before. A switch of an earlier release ignores parts.
