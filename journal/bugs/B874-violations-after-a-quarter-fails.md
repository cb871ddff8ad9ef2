# B874: two violations after a quarter of 256 switches lost power (open)

**Found by** a tester, in one of 16 runs, whose text was not kept. A quarter of 256 switches loses power with the leader, under 2,000 tenants and 500 changes/s.

**The question for a cluster.** A run needs 32 cores of its own. What are the violations, and are they losses?

**Repeats.** Half had the first seed, and the others a new one each. The hosts had 2 to 42% steal.

| Commit | Runs | With violations | The last `lost` in the others |
|---|---|---|---|
| 5569e67e | 35 | 11, all with over 17% steal | 1.5 to 1.8 s |
| 101e97b5 | 18 | 4, with 12 to 31% steal | 1.6 to 1.9 s |

One further run of 5569e67e had no leader to stop. A report lists only its first 12 violations. **Every listed one was a late notice,** after 2.04 to 5.4 s, and a run had from 1 to 493.
No run had a wrong answer or a missing notice. The run with one violation and the two with four resemble the original, so that was probably a late notice too, and no loss.

**What remains.** The notice has only about 0.4 s to spare, and steal uses that up. The leader's bounded work did not change this: with about 500 losses, its work was not the delay.
The new runs are about 0.1 s later at similar steal, but they did not alternate with the others.
