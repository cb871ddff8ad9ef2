# The signal mask of callbacks and stores

**Problem.** A thread of the library that leaves SIGTERM unblocked takes it when the program blocks it later, and the process dies (B870).
One that blocks it passes that mask to every process that the program's callback starts, and those ignore SIGTERM (B1043).
Only a thread itself can change its mask, and `posix_spawn`, `system` and `vfork` run no handler of ours.

| Option | Result |
|---|---|
| Unblock in a `pthread_atfork` handler | Misses `posix_spawn`, `system`, `popen` and Python's `subprocess` |
| Restore the mask that the creator had at `Connect` or `Serve` | B870 returns for every callback, and a busy store is always in one. `test_signal_blocked_after_connect_stays_pending_during_callbacks` is that case |
| Install a handler that forwards the signal | Changes the program's dispositions |
| **The creator's mask, plus what the main thread blocks now** | Chosen |

A signal stays pending only if every thread blocks it, so one thread's mask suffices, and only the main thread is sure to exist. The creator's mask
keeps the idiom of blocking signals around `Connect`. Outside the program's code every signal stays blocked, also in the library's own callbacks.

`/proc/self/status` has the main thread's mask, with three traps:

- During `sigwait` it shows the awaited signals as unblocked, which is B870's usual case. So `/proc/self/syscall` is read too, and the awaited set is added.
  That set is remembered while the thread is runnable, because a woken thread has not restored its mask yet.
- A thread blocks every signal while it starts a thread or a process. A mask that has just become full is therefore read again, for about 50 ms.
- Unblocking a pending signal would deliver it, so pending signals stay blocked.

When the mask cannot be read, everything stays blocked: a child that ignores SIGTERM is the smaller harm.

**Cost.** A call of a callback or of a store that may block takes 0.7 to 0.8 us more CPU time, for three system calls. That includes one reading
of 26 to 29 us each millisecond. Both are from three runs on a loaded virtual machine.

**What remains.** A callback that began before the program blocked a signal, or up to 1 ms later, can still take it, like any thread of the program.
So can one that begins while the main thread has unblocked the signal for a `ppoll` or `sigsuspend`; the signal has a handler then.
A store whose `MayBlock` is false runs with every signal blocked: it must return within microseconds, and the scope would nearly double the cost of its miss.
