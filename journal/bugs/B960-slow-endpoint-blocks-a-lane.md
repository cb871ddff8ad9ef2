# B960: a slow endpoint on another host timed out the capsules of other allocations

**Found by** a tester of links. An endpoint served 450 of 800 forwards/s, and 1,143 of 8,000 capsules for another allocation of the same channels timed out.

**Cause.** A frame waited in its channel's lane for as long as the endpoint read anything within 500 ms. That time keeps a slow path from falling back to UDP, but it also held up every later frame.

**Fix.** The two times are separate. A frame waits for 20 ms, whatever the endpoint does, and is then refused as `busy`, as are the next ones for 20 ms. The channel holds refused capsules by allocation.

**Test.** `PipelineLaneTest.AFullEndpointOnAnotherHostHoldsUpALaneBrieflyAndCausesUdpLate` replaces a test that required the wait of 500 ms.

**Cost.** A refused capsule crosses its link again. One that expects no reply is forwarded by UDP instead.
