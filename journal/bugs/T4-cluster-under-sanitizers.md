# T4: no cluster ran under a sanitizer

**Found by** the independent review of the checks, by reading.

## Fault tests under ASan and UBSan

At 77d0a2d, 36 of the 39 files of `tests/faults` ran once with `capsule`, the allocators and the switches built for ASan and
UBSan, without leak detection. No sanitizer reported anything. Of the 147 tests, 4 failed: one showed the rest of B96, and
three, which were not investigated, timed out or missed their set-up on three cores of a busy machine.

## History scenarios

At f503792 the recorder, the allocators and the switches were built with `-DCAPSULE_SANITIZERS`, target `record_history`.
`log_path` in `ASAN_OPTIONS`, `UBSAN_OPTIONS` and `TSAN_OPTIONS` collected the reports of all processes.

| Sanitizer | Scenarios | Reports |
|---|---|---|
| ASan and UBSan, with leak detection in the processes that exit normally | `switch_exit`, `wiped_disk`, `cells_move_faults`, `cells_drain_random`, `queue`, `late_tenant_calls`, `repeated_commands`, `duplicates`, `oversized_calls`, `fanout`, `flood` | None |
| TSan, with the fix of B323 and the annotations below | `switch_exit`, `old_disk`, `cells_move_faults`, `cells_drain_faults`, `queue`, `tenant_races`, `lossy_network`, `fanout`, `flood`, and `late_commands`, which was stopped after 400 s | None |

| Earlier result under TSan | Cause | Change |
|---|---|---|
| No history | TSan treats every `clone` as a fork, and the launcher's child shared the parent's memory | A TSan build omits `CLONE_VM` |
| Races on a batch's datagrams in the switch | A real race | [B323](B323-io-thread-reads-submitted-batch.md) |
| Races on the state of `CacheServer` | `absl::Mutex` guards it, and Debian's Abseil is not instrumented | None |
| Races between the last use and the deletion of an `absl::Status`, in the audit log and the RPC client | The reference count is decremented in that library too | None |

The last two kinds vanish with a preloaded library that adds `__tsan_acquire` and `__tsan_release` to `Mutex::Lock`, `LockWhen`,
`Unlock` and `Status::UnrefNonInlined`. No report was suppressed.

The machine had a load average of 90 to 200, and most of these runs missed time limits. Three runs with two cells also failed
`idempotence`. They listed creates whose callers gave up after 30 s, and creates that one cell had as `installing` and another
granted. The guarantees allow the latter after a switch has failed. Here the leaders logged silent switches without an injected fault, which the
checker does not excuse. No check of the registers, caches, access or durability failed.

CI runs no cluster under a sanitizer.
