# T5: too few simulator seeds after protocol changes

**Found by** the independent review of the checks, by reading.

| Commit | Seeds | Result |
|---|---|---|
| 77d0a2d | 500020 to 500258 | All 239 passed |
| bf616c8 | 510000 to 510375, 520000 to 520401, 530000 to 530392 | All 1,171 passed |

That is still short of the thousands that [simulator.md](simulator.md) asks for. The simulator's harmless pause is
still 200 ms, where 1 s is promised.
