# B1040: a Go server that served 700 caches at once got 188 errors

**Found** by a tester of the fix of [R2](R2-go-calls-exhaust-threads.md), which caused it.

**Cause.** After a restart each `Serve` can wait 5.6 s for a lease. Only 256 ran at once, and the others failed after 10 s.

**Fix.** A server, and the balancers of a channel, run 2,048 calls at once. Only its context ends the wait of a further one.

**Test.** `TestServerRunsHundredsOfSlowCallsAtOnce`.
