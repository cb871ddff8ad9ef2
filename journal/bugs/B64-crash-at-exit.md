# B64: A program with an open client crashed at exit

**Found** by the independent tester of the clients. One run in seven crashed.

**Cause.** OpenSSL's exit handler freed its state under the RPC thread.

**Fix.** The library initializes OpenSSL with `OPENSSL_INIT_NO_ATEXIT` when it is loaded. Stopping the threads at exit
was rejected, because a global object's destructor may still make calls. That left Python with `ssl` imported first and
daemon threads in calls, where 3 of 200 runs crashed. The module's own exit handler now stops threads at their next
entry into OpenSSL.

**Test.** `test_library_works_during_exit`, whose `global` case crashed without the fix (B65 alone would do that too),
and `test_python_exits_while_daemon_threads_connect`, which depends on timing without the fix. A first version that only
slept in an exit handler passed without the fix, and was replaced. The script `global_client_crashes_at_exit` exits with
0, and so does its control.

**Cost.** OpenSSL's memory is not freed at exit.

**With `dlopen`.** A program that initializes OpenSSL before it loads the library keeps the exit handler, and still crashed.
A hook that OpenSSL runs first in its cleanup now ends every RPC thread. Blocking the threads, as in Python, would hang a later
destructor of a client. `test_program_that_loads_the_library_after_openssl_exits_during_calls` got SIGSEGV without the hook.
