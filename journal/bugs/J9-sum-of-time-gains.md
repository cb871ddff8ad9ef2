# J9: the gains of `time` added up over moves

**Found by** a review of [B413](B413-moves-advance-time.md), and measured by the independent history check: 819 ms in 40 s, at 30 to 140 ms between switches.

**Symptom.** Pins and tenants' leases ended early by the sum, which had no bound.

**Cause.** Each move between hosts advances `time` by the delay of one message, so that it never runs slow. Only the single gain was limited.

**No constant bound exists** while moves go on. The hosts cannot tell how a round trip divides, so a move that must not lose time gains some. Paying that back later
makes `time` slow in the interval of the payment, and a cache then serves expired values. What can be bounded is the rate.

| Option | Verdict |
|---|---|
| An allocation stays on a switch for 100 times what its next move may gain | Chosen. It needs no state in a transfer, and a first move never waits |
| 1,000 times, the rate error that clocks may have | A second move would wait for up to 1 s within one rack |
| A budget that travels with the allocation | It allows a burst, with the same long-term rate and a new field |
| Pins last 6% and 150 ms longer | Every fleet would pay for it, also without moves: a client that returns after its flow has ended could reach a drained server |
| A second clock that never runs fast | It needs a new instruction |

**Fix.** The source goes on sampling the clocks until the allocation has stayed that long. In any interval `time` thus gains at most 150 ms plus 1% of the interval.
With equal delays in both directions it is half of that. Switches of one host do not wait, and gain under 1 ms for each move.

**Test.** `MoveTimeTest.MovesAfterTheFirstGainAtMostAHundredthOfTheElapsedTime`.

**Cost.** A move that follows another at once waits for 100 round trips, while the allocation keeps serving. Above about 45 ms that exceeds the move's timeout, and only a
retry succeeds, at most 15 s after the earlier move.

**Still open.** A pin can end early by that bound: 450 ms of an idle timeout of 30 s.
