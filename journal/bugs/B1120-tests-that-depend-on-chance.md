# B1120 and B1121: tests that depended on a start time or on a random secret

**Found by** reading the tests that are new since 0.3.0. Neither was seen to fail.

**B1120.** Three tests took the text after the last "allocator starting" for the log of an allocator that they had just restarted. Until the new process writes that line, it is the log of the former one.
`test_allocators_wait_for_the_release_of_a_silent_switch` would then have reported an upgrade. `test_successor_that_cannot_command_a_switch_changes_its_allocations` did not wait for the restart, so its 4 s included it.
They now use `Fleet.read_log_since_start`.

**B1121.** The three cases that [B1024](B1024-random-secret-in-a-test.md) left expected two keys in a report whose rows hold one. By their row counts, the asyncio test failed once in 3,124 runs,
the Go test once in 2,631, and the manual's example, which runs twice, about once in 700. The two tests keep their assertions and their random secret, and use tables whose rows hold two keys.
The example asks for the top key and for the estimate of the other.
