# T4: no cluster ran under a sanitizer

**Found by** the independent review of the checks, by reading.

At 77d0a2d, 36 of the 39 files of `tests/faults` ran once with `capsule`, the allocators and the switches built for ASan and
UBSan, without leak detection. The Python package and the C++ client programs were those of the release build.
**No sanitizer reported anything.**

Of the 147 tests, 4 failed. The run had four fleets at once on three cores of a busy machine.

| Test | Failure |
|---|---|
| The two that create 10,000 long records | A create timed out, or found no switch that accepted it |
| `test_restarted_replica_knows_an_allocation_between_cells` | Its set-up did not bring the allocation between the cells |
| The test of concurrent moves | A real refusal: the rest of B96 |

The first three were not investigated. To repeat the run, copy a release build, replace its `bin/` with that of `build-asan`, and
pass it to `tests/faults/run` as `CAPSULE_BUILD`.

Not done: a cluster under TSan, the recorder's 15 TSan reports, and any cluster under a sanitizer in CI.

A later attempt with the recorder and the nodes built for TSan wrote no history in any of five scenarios. The one report that was read
is in `SpawnThread`. TSan probably takes its `clone` with `CLONE_VM` for a fork; that was not confirmed.
