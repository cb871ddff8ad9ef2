# B962: a link that was stuck toward the switch counted as healthy

**Found by** a tester of links. A path dropped large packets silently, and a dozen small forwards a second still arrived. The link stalled for up to 1.8 s, and other tenants' capsules timed out.

**Cause.** Any input restarted the link's silence, until the switch had used up its 16 sends without an echo.

**Fix.** Input does not count if its heartbeats echo none of the relay's outstanding sends. Input without a heartbeat still counts, because a large send on a slow path ends late.

**Test.** `LinkTest.InputShowsNoProgressWhileTheSendsOfThisEndDoNotArrive`.
