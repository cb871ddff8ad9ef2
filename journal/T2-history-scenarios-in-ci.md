# T2: CI runs 30 of the 49 history scenarios

**Found by** the independent review of the checks, by reading.

All 49 ran once with seed 1, on three cores of a busy machine, with the fixes up to 35904df. All passed, and none was
inconclusive. The slowest `lost` notice took 1,550 ms (`late_leader_kill`), and the slowest failover 814 ms
(`lossy_one_way_partition`).

One run does not show that the other 19 are stable, so they still do not gate CI. `availability` is still off in
`lossy_network`. `test_every_capsule_is_answered_once_at_4_percent_packet_loss` now checks answers under packet loss instead.
