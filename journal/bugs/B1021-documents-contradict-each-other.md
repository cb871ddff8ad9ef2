# B1021: the documents contradicted each other in 18 places

**Found by** a reader who listed every promise. The first Python example also broke its own name when it ran twice.

| Subject | Resolution |
|---|---|
| A former switch repeats replies without its lease | The stronger statement, that it does not, has been true since U10. memory.md was outdated |
| A cancelled asyncio `read(reset)` loses its report | The stronger statement is true: a later call returns it |
| Refusals move neighbors; lost allocations come first; drains finish | Bugs of the planner: B716, B713 and K18. The promises stay |
| A starved switch loses its contents | B702. The promise stays |
| Results are kept for 12 s | K28. control-api.md now names the bound of 32 MiB, without which a burst could fill the store |
| A clear of a managed allocation causes a loss notice | The tenant asks for it, and its services need the new epoch. P3 now names it |
| An elastic shrink reports no evictions | It has no caller, and a report would be a new feature. The guarantee now names requested shrinks |
| An overload refusal is not stored | Storing it would add the work that it sheds. Only a first attempt gets it as final, and allocator.md says so |
| Switches serve without allocators | A switch that no peer can reach must pause, or two epochs could answer. Both pages now link to that condition |
| Killing an agent loses no answer | A tenant that does not call the library cannot move its lane, and a switch cannot keep it forever. The sentence now has that condition |
| An added spare is not filled | Filling it would undo the spare. The runbook now says so |
| Rolling restart or a full stop | They are the steps from different releases. store.md now links to them |
| `unreachable` in the benchmark, `word_count`, `move_pause_us`, the TTL, the first idle timeout | One side misdescribed the code, and is corrected |

The Python example now creates an allocation without a name, and opens it by its ID.

**Test.** `test_manual_examples_type_check_and_run_twice`, whose second run found two allocations named `counts` before.
