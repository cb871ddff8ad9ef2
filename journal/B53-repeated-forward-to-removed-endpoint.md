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

**Remaining.** A change that completes after such a crash, while no switch has the new epoch, does not wait for
the rest of the lease, which is at most 0.6 s. No fix was attempted.
`test_former_switch_repeats_no_forward_after_a_change_of_an_unplaced_allocation` is expected to fail.

In 1eb2981, changes of an unplaced allocation waited 0.67 s for the forwarding leases, and the expected failure passed. It was
reverted unreviewed, because it took `change_handler.cc` past the line limit.
