# B323: an I/O thread read a batch that the packet thread was changing

**Found by** the first [cluster under ThreadSanitizer](T4-cluster-under-sanitizers.md).

**Symptom.** Switches with a backlog of unbatched datagrams reported a data race on the batch's list of datagrams. No wrong
answer was seen.

**Cause.** `ReceiveAndSubmit` searched that list, to decide whether to wake another thread, after it had submitted the batch.
The packet thread removes link messages and queued datagrams from it. The search could thus pair one datagram's address with
another's size.

**Fix.** It decides before it submits. Its other reads after that point concern only counts that the packet thread does not write.

**Test.** `PacketThreadTest.IoThreadsReadNoSubmittedBatch`, under TSan. It failed in 3 of 3 runs without the fix.

**Cost.** During a backlog, a batch is submitted one scan of its datagrams later.
