# B1220: upload windows grew behind a shared queue

**Found by** a tester of the clients.

**Symptom.** 12 clients repeated batches of 64 KiB values to one store connection of 10 ms. After 15 to 25 s, 90 of 100 batches had been aborted.

**Cause.** Each batch measured its least latency anew, behind the other clients' writes. A queue of 500 ms looked like a slow store without one, and each batch added a quarter to it.

**Fix.** The window grows only while a write takes at most a quarter of the timeout.

**Test.** `UploadWindowTest.SuccessiveBatchesOfSeveralClientsBuildNoQueue`.

**Cost.** A store that needs longer than that for a write gets four of a channel's large writes at once, however many connections it has. A longer timeout lifts that.
