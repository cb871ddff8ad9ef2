# The signal mask of callbacks and stores

**Problem.** A thread of the library that leaves SIGTERM unblocked takes it when the program blocks it later, and the process dies (B870).
One that blocks it passes that mask to every process that the program's callback starts, and those ignore SIGTERM (B1043).
Only a thread itself can change its mask, and `posix_spawn`, `system` and `vfork` run no handler of ours.

| Option | Result |
|---|---|
| Unblock in a `pthread_atfork` handler | Misses `posix_spawn`, `system`, `popen` and Python's `subprocess` |
| Install a handler that forwards the signal | Changes the program's dispositions |
| The creator's mask, plus what the main thread blocks when the callback begins | Built, and deleted: see below |
| **The creator's mask, plus the pending signals** | Chosen |

The program's code thus runs with the mask that a thread of its own would have inherited. At all other times every signal stays blocked, also in the library's own callbacks.
Pending signals stay blocked because unblocking would deliver them.

**Deleted: reading the main thread's mask** (last in bff99619). It also protected a signal that the program blocks late, unless the callback had already begun.
But `/proc/self/status` shows awaited signals as unblocked during `sigwait`, so it also had to read `syscall`, `mem` and `wchan`. And a thread blocks everything while it starts
a thread or a process, so a full mask was read again for up to 50 ms. A reading took 26 to 29 us and a free descriptor. A review rejected that much detection on the path of every callback.

**Cost.** Three system calls for each call of a callback, or of a store that may block. With the readings that was 0.7 to 0.8 us of CPU time, in three runs on a loaded virtual machine.

**What remains of B870.** A signal that the program blocks after `Connect` or `Serve`, and that arrives while a callback or a store runs, goes to that thread, as in 0.3.0. A busy store nearly always runs.
A store whose `MayBlock` is false runs with every signal blocked: it must return within microseconds, and the scope would nearly double the cost of its miss.
