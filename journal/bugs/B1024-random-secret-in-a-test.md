# B1024: a test of heavy hitters depended on a random secret

**Found by** CI: `HeavyHitterReportTest.ListsStringKeysWholeAfterAResize` listed four of its five keys. It then failed 22 of 3,000 repeats.

**Cause.** The test was wrong. Each allocation's string keys are hashed with a random secret, and at depth 3 they have no table `runner_up`, so a row lists only one of the keys that share it.

**Fix.** That test and its Python counterpart use a fixed secret. Their keys and assertions are unchanged. The first then passed 3,000 repeats.

**Left.** An asyncio test, a Go test and the manual's example need two keys in distinct rows, which by calculation fails once in a thousand runs or more.
Repeats of every unit test that takes under 1 s, for 2 s each, showed one more failure: `SlowPathTest.ReadsBypassInAWindow`, once, and not again in up to 30,000 repeats. Its output was not kept.
