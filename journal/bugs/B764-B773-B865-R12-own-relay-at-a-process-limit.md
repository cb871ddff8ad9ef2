# B764, B773, B865, R12: a tenant at a limit hung or aborted when its agent stopped

**Found by** a review and two testers. Without descriptors a call hung for ever (B764). Without a thread (R12), or without 8 MiB of locked memory for a stack (B865), the process aborted or kept its signals blocked.
Under `ulimit -f` the capsules in flight timed out (B773).

**Cause.** A tenant's own relay started without checking any resource, with up to two threads for each calling thread.

**Fix.** `RelayThread::Start` checks its descriptors and returns a status, and its stack has 512 KiB. An own relay needs no second thread, and the threads of a process share one if they have the same network namespace and cores.
A lane that still lacks something stays on a stalled agent or asks a restarted one, for 1 s, and then ends. A process that may create no memory file takes no lane.

Reserving the resources in advance was rejected: each tenant would hold an idle thread, and each lane five descriptors instead of two. Four for each lane had exhausted the main job's generator before.

A small reserve for the whole process was rejected too. It would save only the first few lanes, and a server at its limit takes each released descriptor in `accept`.
What remains of B764 needs a relay with a descriptor table of its own that shares the lane's doorbell, or a request over UDP for a lane's position and replies. Neither has been built.

**Tests.** `test_own_relay_limits.py`.

**Cost.** Without descriptors, or without a thread and an agent, the capsules in flight still time out before the tenant uses UDP. The tester's 120 threads with 1,024 descriptors had 34 timeouts and no hang.
