# B789, B790, B870: the library aborted at a limit of its process, and took its signals

**Found** by two testers. At the limit of threads, `Connect` and `CacheServer::Start` aborted (B790), and a balancer's first packet in a new epoch crashed asyncio (B789).
At the limit of descriptors a client's first call aborted (B790). SIGTERM killed a program that had blocked it after connecting (B870).

**Cause.** Eight places used `std::thread`, `std::jthread` or `std::async`, which throw, and whose threads inherit the signal mask. Asio opened its reactor on the RPC thread, and threw there.

**Fix.** Every thread starts in `Thread::Start`, which a repository test enforces. It returns a status, and blocks all signals but those of faults.
Threads that call the program's code keep the default stack. The others have 512 KiB plus the program's thread-local variables.

| Without a thread or a descriptor | Result |
|---|---|
| `Connect`, which now opens the reactor, `Start` and `Serve` | An error |
| `ServeShards` | The caller's thread serves that shard |
| The restore of a balancer's pool | Packets carry their backend, and a later one tries again after a backoff |
| A server that its own store destroys | Needs none: the server's thread destroys it |
| The timer of an endpoint's held replies, whose failure was ignored | It is opened before the first lane, and otherwise the endpoint stays on UDP |
| Python's notice thread, and asyncio's executor | `RefusedError`. The executor used to raise, and run the call later all the same |

**Failed: catching exceptions in every C function.** That was built, with a channel that failed its operations afterwards. Failing every third of the first 6,000
allocations of one program then gave a corrupt heap, an abort and a hang. Abseil's hash tables are invalid after `std::bad_alloc`, so ending the process is safer.
Only the five functions that change no existing object catch it. No other exception is left to cross the C API.

**Tests.** `test_resource_limits.py` fails each call that starts a thread or opens a descriptor in turn, in C++, C, Go, Python and asyncio, and each allocation of those five functions.
Also `test_host_process.py`, `test_balancer_routes_in_new_epoch_at_thread_limit` and `tests/base/thread_test.cc`.

**Cost.** One more descriptor for each endpoint with lanes. A child that a store started inherited the blocked signals, until the fix of B1043. Go's runtime still aborts if it gets no thread itself.
