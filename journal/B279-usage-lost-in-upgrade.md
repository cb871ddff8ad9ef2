# B279: an upgrade from 0.2.0 loses capsule counts (open)

**Found by** the independent tester who repeated the check of recorded histories. In three of three upgrades, the totals of a run of 25 s were about
1% short. Contents and epochs were intact, and a rolling restart of upgraded switches lost nothing.

**Cause.** Not traced. It is probably B30, whose fix needs the new switch's report.

No fix was tried. There is no expected-failure test, because the tests have no switch of 0.2.0.
