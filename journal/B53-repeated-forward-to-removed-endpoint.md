# B53: A repeated datagram reached a removed endpoint

**Found** by the independent testers of the switch and of the guards. Copies of an old datagram, with new payloads, were
forwarded to a network that was no longer allowed.

**Cause.** A stored forward has its address, and was repeated without a look at the current endpoints. By reading, the
source of a move also kept its last access for the 5 s in which it redirects, because it gets no further placement.

**Fix.** A forward is repeated only to a current endpoint. The destination of a move sends each change of the access to
the source, which passes it on to its own predecessor. Repeating nothing after a move was rejected: a forward that was
lost just before it would time out.

**Test.** `AtMostOnceTest.CopyIsNotForwardedToARemovedEndpoint` and
`RedirectTest.EveryRecentSourceFollowsAChangeOfTheAccess`. Both failed without the fix. The script
`forward_repeated_outside_allowed_networks` exits with 0, and so does its control.

**Cost.** A scan of 64 addresses for each repeated forward. A new field in `TransferAck`, which a 0.2.0 switch ignores.

**Remaining.** No call waits for the update of a former switch. If that message is lost or late, or the allocation is
deleted, the former switch can repeat forwards under the old access for up to 5 s after the move.
