# B1100, B1101: large writes that waited made reads fail, and failed late themselves

**Found by** a tester of the clients, as regressions of the [job driver](../job-driver.md).

**Symptom.** Eight writes of 64 KiB waited for a silent switch or a slow store. Reads of other keys over 1 KiB on that channel then failed after the
timeout, and in Go a hit took 4 s behind 600 such writes. Only four reached a store with 32 connections at once (B1100). With a dead origin
and a switch that answered hits, the last of 100 writes failed after 28 timeouts (B1101).

**Cause.** Uploads and downloads shared one queue and one limit, and an upload counted against it until its store call had ended. C refused every
operation while 256 transfers waited. Any reply for the allocation counted as progress of the waiting transfers.

**Fix.** Each direction has its own queue, limit and time of progress. They share those only while the allocation is heavily throttled, when one could make
the other's transfer expire. C and Go refuse only the operations that may need the full queue. An upload that waits for the store makes room for the
next, within a window that starts at four and follows the store's latency. Without that window, a thousand concurrent calls would overload a slow store.

**Tests.** `JobDriverTest.UnansweredUploadsDelayNoDownload`, `WaitingUploadsFailWhileOnlyReadsGetReplies`, `UploadsUseEveryConnectionOfAStore`,
`UploadsDoNotOverloadAStore`, `DirectionsTakeTurnsAtALowRate` and `test_go_reads_while_large_writes_wait`.

**Cost.** A channel can have twice as many parts in flight, and 32 large writes in the store. The window grows only with completions,
so four writes that hang in the store still hold up further large writes for one timeout.

**B1195, B1196.** A tester of this fix found that the window grew to 256 under a fast store. If the store then slowed down, a third of the writes failed, and two clients made an origin hold 733 MiB instead of 43.
A limit of 32 alone still failed once a write took 50 ms. `UploadWindow` now grows only while a store is slow and shows no queue. The tests are `UploadWindowTest` and `AtMost32UploadsWaitForAStore`.

**Third fix.** The waiting uploads timed out just before the four hung writes did. They now wait for the outcome of those, and the first timeout counts as progress once,
so a store that hangs for every key fails them after two timeouts instead of one. A waiting download no longer allocates its value, so C and Go refuse reads at 65,536 of them instead of 256.
A C program that submits large reads until it is refused thus has more of them dropped at the origin, and read twice.
The tests are `UploadsOutlastWritesThatHangInTheStore`, `UploadsFailAfterTwoTimeoutsIfEveryWriteHangs` and `WaitingDownloadsStopNoOtherRead`.

**Still open.** If the next four writes hang too, the rest fail (`UploadsOutlastTwoRoundsOfWritesThatHang`). Starting further uploads before the timeout was rejected: a store with four
connections that takes 0.9 timeouts for a write looks the same until then, and its writes would fail.
