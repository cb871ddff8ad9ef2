# T9: a cache test failed in about 1 of 200 runs on idle cores

**Found by** CI, which refused a submission for it.

**How it showed.** In `CacheTakeoverTest.StaysLinearizableWhileOriginsAreReplacedUnderNetworkFaults`, some reads ended with "another
origin has replaced the one at endpoint 0". None returned a wrong value. It repeated in 5 of about 1,000 runs on idle cores, and in
none of about 2,000 on overloaded ones.

**Cause.** The test was wrong. On idle cores it replaces an origin as little as 21 ms after its start, and its network delays a
datagram by up to 20 ms on each hop. A forward with the generation of the origin's predecessor can therefore arrive after the origin
was itself replaced. A build with logging showed this in each failed read, for origins that were 35 and 43 ms old. The origin then
has no lease, and cannot tell that generation from that of a successor after a clear. `docs/cache.md` has said since 0.2.0 that a
replaced origin "answers with errors".

**Wrong guess.** That the origin had inherited writes. None of 8,000 takeovers left any.

**Fix.** The test accepts that error only for a read that spans the whole term of an origin: it was submitted before one `Serve`
returned, and failed after the next takeover began. A read that overlaps one takeover must still succeed. The workload, faults, seed
and checks of values are unchanged. `ReplacedOriginAnswersOnlyDelayedReadsOfItsOwnGeneration` checks both cases without timing.

**Review.** An independent tester accepted the replacement, and found a second cause of failures, in 1 of 112 runs with pauses: the
test's store returned views of one buffer to two origins' threads, which tore a value. Each thread now has its own.

**Considered, not built.** Answering forwards with the exact generation of the predecessor. A read can span three origins too.

**Cost.** None.
