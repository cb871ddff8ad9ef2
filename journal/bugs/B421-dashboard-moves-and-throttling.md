# B421: the dashboard misreported throttling, moves and the map

**Found by** an independent test in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| "100% throttled" for 8 s after a tenant at 75% had stopped | The executed rate was clamped to its last three samples, and the throttled rate only decayed | Both use one estimator |
| Moves were dropped, merged and misdated | Each replica inferred them from the difference between two lists of allocations | The leader lists the moves that it has committed, with their times. The inference is deleted (last in 4acd51a) |
| The map kept another switch's owner line | The line was written only when the pointer moved | It is drawn with the map |
| It drew a switch that does not exist | An empty list of allocations looked like free memory | The page says that the switch does not exist |

A move that no replica has read before its leader crashes is not listed. Events would survive that, but 40 moves a second would fill the log.

**Tests.** `TrafficTest`, `test_every_move_is_listed_with_its_own_time` and `test_map_shows_nothing_of_a_switch_that_is_not_selected`.
