# B1103: a C++ write or read of a large value took 64 timeouts to fail

**Found by** a tester of the clients. A `Put` of 64 KiB to a dead origin took 18 s with a timeout of 0.2 s, if the channel had an unpolled capsule of the caller.

**Cause.** `CacheOperation::Run` then sends the parts of a step one at a time, and went on after one had failed.

**Fix.** That failure completes the remaining capsules of the step, which are not sent.

**Test.** `CacheOperationTest.SendsNoPartAfterOneHasFailed`.
