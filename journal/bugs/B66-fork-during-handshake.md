# B66: A forked child's client hung

**Found** by the independent tester of the clients. It happened when the parent was in a TLS handshake at the fork.

**Cause.** The child inherited a locked mutex of OpenSSL.

**Fix.** The library's calls into OpenSSL that take its locks run under a `ForkGuard`, for which `fork` waits: contexts,
sessions, reads, writes and the RPC thread's cleanup.

**Test.** `TlsForkTest.ForkWaitsForAHandshakeStep`. It failed without the fix. In the script none of 4,892 children
hung. The script `forked_child_hangs_in_new_client` exits with 0, and so does its control.

**Cost.** A shared lock for each TLS read and write. `fork` can wait for one step of a handshake.
