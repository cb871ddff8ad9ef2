# B40: an idle client bypassed a healthy switch

**Found by.** The independent tester of the services.

**Symptom.** After a crash, a client's first packets went to the hashed backend, although their flows were pinned in
the new epoch.

**Cause.** A client bypassed the switch until it had itself checked that the new epoch has the pool, and only a
packet started that check.

**Fix.** Packets go to the switch whenever it is available. Until the check has ended they carry a variant of the
program, which forwards to the client's hashed backend, without a pin, only if the switch's slot is empty.

**Rejected.** The fallback as an argument would change the forward, which backends of 0.2.0 refuse.

**Test.** `LoadBalancerTest.FirstPacketOfAnEpochFindsItsPinOrElseFollowsItsHash` fails without the fix. The
reproduction script and its control exit with 0.

**Cost.** One more assembled program for each backend.
