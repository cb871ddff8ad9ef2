# B965, B966: an endpoint's held replies starved, or starved others

**Found by** a tester of links. With large replies and no fault, 5 to 7% of the capsules timed out after their endpoint had replied (B966). Eight stopped clients made an endpoint repeat 16 to 19 MB/s of replies,
and half of another client's capsules failed (B965).

**Cause.** One queue held both the replies that had found the ring full and those that the switch had returned. A timer sent all of it again, and new replies went ahead of it. The credits saw only those, and kept the ring full.

**Fix.** `HeldReplies` has one backlog in order, which each new reply joins and advances. Returned replies wait for each client. A round of them joins the backlog once the switch has released the last,
and has four replies for each that was delivered, or one. The stopped clients now cost 0.6 MB/s.

**Tests.** `LaneEndpointTest.NewRepliesDoNotOvertakeThoseThatWaitForRoom` and `StoppedClientGetsOneReplyAtATimeAndDelaysNoOther`.

**Cost.** A client that resumes gets 1,000 held replies in six round trips. While a lane holds any reply, each new one is copied once more.
