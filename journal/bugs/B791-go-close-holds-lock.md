# B791, B798: Go's `Close` held a lock while it waited

**Found** by the tester of the client libraries. A store that closed its server deadlocked with another `Close`, and `WaitForNotice` ignored its
context for 15 s while `Close` waited for a queued create.

**Cause.** The guard of a C object held its write lock while it waited for calls and for the destructor.

**Fix.** The guard marks the object as closed under its mutex, and waits without it. New calls fail at once, and a second `Close` returns at once.
`Close` still waits for the calls in progress, as documented.

**Tests.** Go's `TestStoreCanCloseItsServerDuringAnotherClose` and `TestCloseEndsWaitForNoticeDuringAnotherCall`.

**Cost.** Of two concurrent calls of `Close`, only the first waits.
