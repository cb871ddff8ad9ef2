# B754: a client that polled slowly got timeouts from an idle switch

**Found by** a tester of the data path on one host. Of 3,000 capsules with 32 results each, 1,300 timed out if the client polled every 0.4 s. All of them executed later.

**Cause.** The switch stops reading a lane whose ring of replies is full, here after 560 replies. The timeouts of the unread capsules ran meanwhile, although only the caller held them up.

**Fix.** A poll that comes 10 ms or more after the last, and finds at least half of the ring filled, restarts the timeouts of the capsules that the switch has not read. The ring is first in, first out, so that
happens to a capsule only a bounded number of times. Restarting every timeout would have kept a busy caller's capsules for a dead endpoint pending without end.

**Test.** `LaneChannelTest.FullRingOfRepliesStopsTheTimeoutsOfUnreadCapsules`.

**Cost.** One comparison for each poll of a lane, and a pass over the channel's slots for such a poll.
