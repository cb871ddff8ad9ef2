# B866: a panic or an exception in a store ended the process

**Found** by the tester of the public interfaces, for Go, and by reading for C++.

**Cause.** A store runs on a thread of the library, where the program has no handler. Only the Python binding caught exceptions.

**Fix.** Both are an error of that one call. Go also logs the stack.

**Tests.** Go's `TestPanicOfAStoreFailsOneRequest`, and `CacheTest.ExceptionOfAStoreFailsOneRequest`.

**Cost.** None.
