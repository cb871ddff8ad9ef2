# B995: a lack of memory ends a program of the C library (open)

**Found** during the fix of B789. `std::bad_alloc` leaves a C function, or the body of one of the library's threads.

**First attempt: catching it.** Abseil's hash tables are corrupt afterwards. See [B789](B789-B790-B870-threads-and-descriptors.md).

**Second attempt: a reserve, built and rejected.** The C library held 8 MiB in 16 parts, and installed a `std::new_handler`. On its own threads and inside its functions, that handler freed
one part, or else waited. Functions that can fail took no new work until the reserve was whole again. It was never merged, because a library must not install a handler for the whole process.

The test had two threads use clients, cache servers and snapshots, while a third took all memory about 70 times in 6 s.

| Version | Runs that survived |
|---|---|
| Without a reserve | 0 of 6 |
| A reserve of mappings | 4 of 6, but 98% of the calls were refused: `malloc` keeps what the program frees, so no mapping fitted again |
| Mappings, or else `malloc`; the library's threads wait without a timeout | 4 of 12. Six hung with the process still at its limit, although the program had freed everything, and two crashed from B1135 |
| The same, with B1135 fixed and an abort after a wait of 10 s | 7 of 8 under `RLIMIT_DATA`, and 8 of 8 under `RLIMIT_AS` |

Asio, OpenSSL and nghttp2 call no new handler, so each also needed a workaround. A complete fix needs containers that survive a failed allocation, on every thread of the library.

**Test.** `test_program_recovers_from_each_failed_acquisition[c_memory_calls]` is expected to fail.
