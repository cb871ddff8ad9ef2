# R2: an outage of the allocators aborted a Go program

**Found** by a review, and shown by a tester: 100 goroutines that retried with a deadline of 100 ms reached Go's limit of 10,000 threads.

**Cause.** A call whose context had ended stayed in C, with its thread, and nothing bounded their number.

**Fix.** A call first takes a slot of its object and one of the process, under its context and the client's timeout. Calls with a queue timeout have slots of their own,
or they would block the deletion that they wait for. Only one goroutine of a client waits for a notice in C.

**Tests.** `test_expired_go_calls_hold_bounded_thread_count` and `go/call_limiter_test.go`. The tester's program ends with 273 threads.

**Cost.** Beyond 256 concurrent calls of a client, one can take twice the timeout.
