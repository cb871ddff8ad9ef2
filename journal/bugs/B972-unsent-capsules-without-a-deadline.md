# B972: capsules for a restarted switch waited without a bound

**Found by** a tester's history check. A switch restarted while the allocators had no quorum. With a timeout of 1 s, capsules took up to 11 s.

**Cause.** Without a sender ID the window has two datagrams. The capsules behind it got a deadline only from a silent switch, and this one kept refusing.

**Fix.** A batch that is blocked without a sender ID is parked after 50 ms or the path timeout, whatever the switch answers, and its timeouts count from the submission.

**Test.** `BacklogTest.CapsulesThatWaitForASenderIdExpireWhileTheSwitchRefusesOthers`.
