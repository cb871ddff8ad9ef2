# B961: a lane from an address that was no longer allowed dropped every capsule

**Found by** a tester of links. A host got another IP, its lane continued from there, and the operator removed the former IP from the tenant's networks. All 2,000 capsules timed out, without a notice.

**Cause.** The switch checked the address of the lane's set-up, and dropped each frame silently, as it drops a datagram. That counted as activity, so the lane never closed.

**Fix.** It closes the lane before such a frame, as it already did for a link from outside the networks. The channel takes its capsules back.

**Test.** `PipelineLaneTest.ClosesALaneThatWasSetUpFromAnAddressThatIsNoLongerAllowed`.
