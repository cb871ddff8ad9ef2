# B337: a proxy hashed a pinned flow to a recovered server

**Found by** the independent reviewer of B327's fix, which caused it.

**Symptom.** Two servers failed and one recovered. In a silence of 0.6 s, a second proxy sent 7 of 60 flows that were pinned to
the third server to the recovered one.

**Cause.** The proxy waited only if the predicted server itself had recovered. If that one was down, the flow was hashed again
over the usable servers.

**Fix.** If the predicted server is unusable, the flow waits while any usable server has recovered.

**Test.** `tests/faults/test_proxy_two_failures.py`, the reviewer's case, fails without the fix.

**Cost.** Those flows wait for up to 2.5 s of a silence.

[B349](B349-rehash-after-second-change.md) replaced this rule.
