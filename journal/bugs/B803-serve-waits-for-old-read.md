# B803: `Serve` hung behind a read of the replaced store

**Found** by the tester of the services. A database stopped answering during a read, and the `Serve` with connections to its standby never returned.

**Cause.** `Serve` released the old stores itself, and so waited until they were idle.

**Fix.** It waits only until the old origin is closed. Stores that are busy then are released by a thread of the server once they are idle. The
thread of the sockets cannot do that, because a store's destructor is the user's code. A late write invalidates its key again, as before.
The one thread of plain `Serve` is not replaced: stores that share a connection rely on it.

**Test.** `test_serve_does_not_wait_for_a_read_of_the_replaced_store`.

**Cost.** One more thread for each server. A replaced store can be in a call after `Serve` has returned.
