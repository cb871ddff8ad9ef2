# B430: a running allocator "did not answer" for seconds after two others had restarted

**Found.** A load with faults had no leader for 7 to 10 s. A log of 120 MB reproduces it: 4.6 s from the restart to a leader.

**Cause.** A start without a quorum needs every allocator's report, and a report scans up to 128 MB of the Raft log, with a CRC of one byte
at a time. The requester's timeout starts at 100 ms, and grows to a quarter of the time waited. A late report was dropped, and each of the two requesters
had a scan of its own, in turn. So the start took about eight times as long as one scan.

**Fix.** An allocator answers at once that it is scanning, and the requester then waits for it. One scan answers every request that
has arrived before it, and the CRC takes eight bytes at a time.

**Rejected.** A longer timeout also delays the message about an allocator that is really absent. A late report cannot be used in the next attempt,
because it must be newer than that attempt's barrier.

**Test.** `test_allocator_that_reads_a_long_log_is_not_taken_for_absent`.
