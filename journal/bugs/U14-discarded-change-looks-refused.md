# U14: a change that a halt discarded looked refused

**Found by** reading. A plain gRPC caller got `FAILED_PRECONDITION`, and only a trailer said that an earlier copy could still run.

**Fix.** Such a change gets `UNAVAILABLE`. The trailer carries the refusal's code. The library counts its copies, so it still fails at once:
with that code if every copy was discarded, and otherwise with `UNKNOWN`.

**Rejected.** `UNKNOWN` on the wire tells the caller to use a new ID, which could apply the change twice. `UNAVAILABLE` in the library too would make
each command during a halt wait for its timeout.

**Test.** `test_change_that_a_halt_discards_has_an_unknown_outcome` in `tests/faults/control_api/test_requests_lost_by_restore.py` fails without the fix.
