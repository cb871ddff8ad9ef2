# B53: A repeated datagram reached a removed endpoint

**Found** by the independent testers of the switch and of the guards. Copies of an old datagram, with new payloads, were
forwarded to a network that was no longer allowed.

**Cause.** A stored forward has its address, and was repeated without a look at the current endpoints. The
source of a move also kept its last access for the 5 s in which it redirects, because it gets no further placement.

**Fix.** A forward is repeated only to a current endpoint. A move carries the list of the allocation's former switches. The
current switch sends each of them every change of the access, and the removal. It reports the change as pending until each has
confirmed it, or its forwarding lease (B250) has certainly ended. The list is lost if the current switch crashes, so the
switch of a new epoch completes no change until one such lease has passed.

A first fix sent each update once and did not wait. Repeating nothing after a move was rejected: a forward that was lost
just before it would time out.

**Test.** `AtMostOnceTest.CopyIsNotForwardedToARemovedEndpoint` and
`test_former_switch_repeats_no_forward_to_a_removed_network`, which both failed without the fix, and `RedirectTest`.

**Cost.** A scan of 64 addresses for each repeated forward, and that of B250. Nothing waits for a switch of 0.2.0.

**Unplaced allocations.** While no switch has the new epoch, the leader itself waits 0.67 s after the fencing before it answers the
removal of an endpoint, a token rotation, a deletion or a tenant update, if the allocation has endpoints.

An update in progress at the loss used to be answered with it, even before the fencing, while the old token still worked. It now stays
in the record, so that a new leader waits too, and is answered 0.67 s after the fencing. That delays the new epoch of this allocation by as much.
After 5 s without a fencing it gets `UNKNOWN`.

`test_former_switch_repeats_no_forward_after_a_change_of_an_unplaced_allocation` and three `TokenTest.ARotation...` tests cover these.
All three fail if the update is answered with the loss.
