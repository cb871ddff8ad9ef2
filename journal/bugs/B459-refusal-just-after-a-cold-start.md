# B459: a follower refused tenants just after a cold start

**Found by** one failure of `test_rack_group_stays_in_its_rack_after_another_cell_gets_a_switch`. The fleet was ready, but a plain gRPC call got `UNAVAILABLE`.

**Cause.** Tenant records wait for the voters' confirmation of the store. A follower accepts that only after it has seen the head advance, up to two
renewals after the leader, and refused calls meanwhile. The libraries retry, so only plain callers saw it.

**Fix.** Until its first confirmation, a replica holds such a call for up to 400 ms, or half of its timeout. Later it still refuses at once, so that a
client of an isolated replica changes to another without delay.

**Test.** `tests/faults/voters/test_first_call.py`.
