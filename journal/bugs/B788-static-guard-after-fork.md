# B788: a forked worker hung in a static initializer

**Found** by the tester of the clients. A master forked while another thread first opened a balancer, and the worker waited in `__cxa_guard_acquire` for ever.

**Cause.** The child inherited the guard of a function-local static whose initializer was in progress, or Abseil's `call_once`.

**Fix.** The linker wraps the three guard functions of each shared library, so `fork` waits for every such initializer. A `ForkGuard` at each static would have
missed those in the headers of Asio and toml++, and each later one. Abseil's shared objects have global locks that this cannot reach, so the library no longer uses `BitGen`, `Now` or `Mutex`.

**Test.** `test_worker_forked_during_first_balancer_call_opens_its_own`. The tester's script had no hang in 288 starts.
