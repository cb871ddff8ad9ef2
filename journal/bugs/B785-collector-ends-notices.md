# B785: Go's garbage collector ended the loss notices

**Found** by the tester of the client libraries. A program that opened an allocation and then only waited for notices got none after a collection.

**Cause.** The library reports on an allocation while a handle exists, and a finalizer destroyed the handle after its last use.

**Fix.** The `Client` keeps one handle of each allocation until all are closed with `Allocation.Close`. It drops those of deleted
allocations whenever their table has doubled, so a program that never reads notices leaks none. Keeping every handle would have leaked one
for each `FindAllocation` of a program that closes none. `Close` leaves the destruction to the finalizer, so no call can use a freed handle.

**Tests.** Go's `TestNoticesOutlastTheLastUseOfAHandle` and `TestCloseEndsNotices`.

**Cost.** An allocation whose handles are dropped without `Close` is probed until it is deleted or the client is closed.
