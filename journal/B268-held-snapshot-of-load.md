# B268: The command line cannot recover the held snapshot of a load

**Found** by the independent reviewer of the switch's fixes. **Open.**

**Cause.** A repeat must have the body of the first request, and a crashed caller may no longer have the loaded words. A call
with `released_hold_id` still frees the space. No fix was attempted. It needs a request that only reads a stored snapshot.

**Test.** `test_command_line_recovers_the_snapshot_of_a_load` is expected to fail.
