# B33: an echoed key shifted the replies of other clients

**Found by.** The independent tester of the proxies.

**Symptom.** After one `mg KEY b k N30` whose decoded key contains CRLF, `MN`, CRLF, other clients got each other's
values.

**Cause.** memcached echoes a key unencoded unless the item was stored with `ms b`. The front end took the `MN`
inside it for the end of the batch. `ma` and `me` echo keys in the same way.

**Fix.** A command that can echo a key with a line feed runs alone on a connection that is not shared, and the
line's end is found after the echoed key. A key that the front end cannot decode, and `stats` groups that may quote
keys, get a connection that is closed afterwards. The reply counts of [B32](B32-value-of-another-key.md) catch what
is left.

**Test.** `test_echoed_key_with_line_endings_is_one_reply` in `tests/faults/test_memcached_replies.py` fails on
f9d3b18 for each of three keys. The reproduction script and its control exit with 0.

**Cost.** Such a command is not pipelined.
