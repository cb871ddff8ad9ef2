# B416: a stalled reader of a log blocks its program

**Problem.** Each program wrote its log on the thread that logged. With a full pipe, a switch lost its contents at a change of
leader, and allocators sent no loss notice. At 4acd51a the front ends and `fleet run` do not even start with a full pipe.

**Options.**
- `O_NONBLOCK` on standard error changes the open file for every process that shares it, and does nothing for a file on a stalled disk.
- spdlog's asynchronous logger joins its thread at exit, so exit would hang. It also does not serve the CLI's output or failed checks.
- Chosen: `OutputQueue`, with 1 MiB and a detached thread. Only this one was built.

The queue drops the oldest lines, so a fatal message needs no special case. Exit, a failed check and an uncaught exception wait 1 s for the
reader. The thread starts with the first line, because the switch forks its monitor, and blocks every signal, because the agent uses `sigwait`.

**Other writes.** The starvation monitor logs nothing. DPDK's log goes to the queue. etcd writes a regular file on the disk of its
own database, which has no reader to wait for. Events and audit lines have their own threads, which exit joins: a thread
inside a stalled disk write would keep the process from ending anyway. Short commands, `bench` and `alloc watch` still wait
for their reader, because their output is the result.

**Tests.** `tests/faults/fleet/test_process_limits.py` (all fail at 4acd51a), `tests/base/output_queue_test.cc`.
