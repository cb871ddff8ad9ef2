# B413: moves between slow switches made `time` run fast

**Found by** an independent test, in which two switches ran in turns of 0.25 s. Six moves added 1.56 s, so pins and tenants' leases ended early.

**Cause.** Since [K10](K10-time-across-moves.md), the destination takes an upper bound of the clock offset, so that `time` never runs backward. The bound is too high by
the delay of one acknowledgement. Nothing limited that delay, or even measured it.

| Option | Verdict |
|---|---|
| Take the lower bound | `time` runs slow instead, and a cache serves expired values |
| Take the middle | The error has no bound in either direction |
| Also keep a lower bound, and seal only once the interval is narrow | Chosen. Alone it never ends a move in the test above, whose round trips take 0.5 s |
| Stream samples both ways, and filter each direction | By calculation it ends those moves, but with a gain of about 12 ms each |
| Recognize switches that read one clock | Chosen too. The offset is then exact, and a host that starves its switches needs no fast round trip |

**Fix.** `MoveClock` keeps the interval. After the first pass, the source sends empty chunks until the destination has acknowledged an offset within the
tolerance. That starts at 10 ms and doubles to 150 ms: a fixed 10 ms would forbid moves over a long path, and a fixed 150 ms would accept a poor
sample where the next is good. Otherwise the allocator's timeout cancels the move. A clock's ID is a hash of the boot ID and the time
namespace's offsets. The samples must agree with it, because clones of a virtual machine share a boot ID.

**Tests.** `MoveTimeTest.ASlowSampleIsRepeated`, `MoveTimeTest.ALongRoundTripIsAcceptedOnlyWithinTheBound` and `tests/faults/client/test_allocation_time.py`.
`MoveTest.SendsNoChunkTwiceOverASlowLink` has a round trip of 0.5 s, so its switches now share a clock.

**Cost.** No further message on a round trip under 9 ms, and up to four more round trips on a longer one. No move over one above 149 ms.
A 0.2.1 source does not repeat its sample, so the one move that drains it has no bound.
