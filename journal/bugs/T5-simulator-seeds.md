# T5: too few simulator seeds after protocol changes

**Found by** the independent review of the checks, by reading.

| Commit | Seeds | Result |
|---|---|---|
| 77d0a2d | 500020 to 500258 | All 239 passed |
| bf616c8 | 510000 to 510375, 520000 to 520401, 530000 to 530392 | All 1,171 passed |
| 99504b3 | 800000 to 801230, 810000 to 811197 | All 2,429 passed |
| db26f6b | 820000 to 820999 | All 1,000 passed |

Later protocol changes had only a few hundred seeds. The simulator's harmless pause is now 999 ms instead of 200, which
exposed B228.
