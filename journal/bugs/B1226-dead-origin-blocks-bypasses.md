# B1226: a dead origin made the bypasses of another cache fail

**Found by** a tester of the clients, as a regression of the window for bypasses.

**Symptom.** A remote client read two caches on one channel. Both had lost their switch, and the first its origin too. At a round trip of 40 ms, 97% of the second's reads timed out.

**Cause.** One window covered the bypasses to all endpoints. Unanswered ones held it until they expired, so a later one was first sent just before its deadline.

**Fix.** Each endpoint has its own window, which only its answers widen.

**Test.** `SlowPathTest.SilentEndpointHoldsUpNoBypassForAnother`.

**Cost.** Up to three lookups in a small map for each bypass. A channel starts with 64 bypasses for each endpoint instead of 64 in all.
