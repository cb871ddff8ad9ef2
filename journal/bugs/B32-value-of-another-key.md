# B32: the memcached front end returned another key's value

**Found by.** The independent tester of the proxies.

**Symptom.** After a multi-get that an extstore origin lacked the memory for, other clients got, and the switch
cached, values of other keys.

**Cause.** When memcached refuses a `get`, it drops every reply that it has not sent yet, also those of earlier
commands. The front end removed one request from its queue, and its fills used `mg KEY v`, whose reply names no key.

**Fix.** Every read is now one exchange (`OriginRead`): a `gets`, whose reply names each key; an `mg KEY c t u` for
the lifetime of each fill, whose cas value must match; and `mn`, which makes memcached send its replies before it
parses on. So a refusal can drop only replies of its own `gets`. Results are delivered after the `MN`. A refused
read of several commands is repeated for each, so only the command at fault gets the error. Relayed batches have a
minimum and a maximum number of replies. Any mismatch closes the connection, with an error that quotes nothing.

**Rejected.** `me KEY` has no side effects, but up to 1.6.18 it prints the lifetime negated, so -1 means both
"never" and "in one second".

**Test.** `test_refused_read_costs_other_commands_no_reply` in `tests/faults/test_memcached_replies.py` fails on
f9d3b18. The reproduction script and its control exit with 0. `bench/memcached_suite/run` fails the same five files
as before.

**Cost.** A fill is two lookups at the origin instead of one, which `stats` corrects for but `stats slabs` and
`watch` show. Each batch of misses has an `mn`. The speed was not measured.
