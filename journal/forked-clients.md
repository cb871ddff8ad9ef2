# Objects that a fork inherits

Workers of a `multiprocessing.Pool` shared their parent's socket and its request IDs. In 74 of 120 cache reads a worker
took the reply to another, and returned the value of another key.

| Option | Verdict |
|---|---|
| Mix the process ID into request IDs | No wrong value, but the processes still take each other's replies, and share sequence numbers and rings |
| Reopen everything in the child | A channel could. A client's threads, TLS sessions and watch cannot be rebuilt from the middle of an operation, and a handle without them never hears of a loss. An endpoint's address can belong to one process only |
| **Fail at once, and let the child open its own** | Chosen |

A fork handler counts forks, and each object keeps the count at its creation. In a process that never forked the check
reads one global variable; `getpid` would be a system call for each capsule. Destructors in a child leak the object,
since they would join missing threads and write to the parent's connections.

New objects in the child also take process-wide locks, such as that of the route pool, which another thread may have held
at the fork. Those are `ForkSafeMutex`es, for which `fork` waits. `absl::BitGen` draws its seeds from a pool that children
inherit, so a cache origin's generation now comes from `std::random_device`.
