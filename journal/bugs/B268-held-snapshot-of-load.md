# B268: The command line cannot recover the held snapshot of a load

**Found** by the independent reviewer of the switch's fixes.

**Cause.** A repeat must have the body of the first request, and a crashed caller may no longer have the loaded words.

**Fix.** A request with `stored_snapshot`, or `alloc snapshot --stored`, reads and confirms the snapshot of a request ID and
changes no memory. The refusal of B251 prints that command.

**Rejected.** Answering `--clear` with the snapshot of a load: a caller that reuses an ID would believe that its clear had run.

**Test.** `test_command_line_recovers_the_snapshot_of_a_load`, which now passes `--stored` and also checks the contents, and
`test_command_in_a_refusal_recovers_the_snapshot_of_a_load`.

**Cost.** One additive field and one flag.
