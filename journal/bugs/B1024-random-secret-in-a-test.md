# B1024: a test of heavy hitters depended on a random secret

**Found by** CI: `HeavyHitterReportTest.ListsStringKeysWholeAfterAResize` listed four of its five keys. It then failed 22 of 3,000 repeats.

**Cause.** The test was wrong. Each allocation's string keys are hashed with a random secret, and keys of 104 bytes leave no stage for the table `runner_up`, so a row lists only one of the keys that share it.

**Fix.** The test uses a fixed secret, and passed 3,000 repeats. Its keys and assertions are unchanged. The bindings' tests have shorter keys, and so two keys in each row.

**Left.** Repeats of every unit test that takes under 1 s, for 2 s each, showed one more failure: `SlowPathTest.ReadsBypassInAWindow`, once, and not again in up to 30,000 repeats. Its output was not kept.
