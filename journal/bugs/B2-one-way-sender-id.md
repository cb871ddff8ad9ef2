# B2: A channel without replies lost every capsule

**Found** by the independent tester of the clients. After 60 s of idleness or a switch restart, no capsule with
`expect_reply = false` executed any more.

**Cause.** The slot of such a capsule is free when its refusal arrives, so `unknown_sender`, `moved` and `wrong_epoch`
were dropped as duplicates. A channel that used only `Call` never read its socket.

**Fix.** An `unknown_sender` for a capsule that is younger than the sender ID ends that ID. A table of 256 sampled
capsules maps other refusals to their allocation. Such a channel reads its socket before a send, at most once a
millisecond. Reacting alone would still lose the first burst after each idle minute, so a channel also renews an ID that
it has not used for 30 s.

**Test.** `RefusalTest.OneWayCapsulesObtainANewSenderId` and `OneWayCapsulesFollowARedirect`, which failed without the
fix, and `DestinationTest`. In the script 1,000 of 1,000 capsules execute after idleness, and 999 after a restart. The
script `one_way_capsules_dropped_forever` exits with 0, and so does its control.

**Cost.** One comparison in each poll and batch, a table lookup for each one-way capsule, and one round trip after 30 s
of idleness.

**Remaining.** What is sent between a restart and its first refusal is lost, as any capsule without a reply may be.

**Review.** The read before a send also took awaited replies. That left an event loop's descriptor unreadable, and kept
the reply arena from being freed. It now happens only while no reply is awaited:
`RefusalTest.OneWayCapsuleLeavesAwaitedRepliesInTheSocket`.
