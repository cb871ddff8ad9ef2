# B571: a lane closed while an endpoint owed a reply on it

**Found** with two hosts, 30,000 requests/s, 50% writes, 3% loss of datagrams and 80 moves a second: 46 of 278,000 cache writes were stored but timed out. Plain UDP lost none.

**Cause.** Without its lane, an endpoint sends a reply by UDP, once, and the channel of a lane does not retransmit. The switch closed lanes without regard to replies:

| Event | Lane that closed |
|---|---|
| A move, a drain or a deletion removes the allocation, even if a redirect replaces it at once | The endpoint's |
| An update drops the endpoint's address | The endpoint's |
| The channel sends nothing for 10 s while it waits for a slow endpoint | The channel's |
| A capsule forwards in the moment that an idle lane closes | The channel's |

A resize and a token rotation closed nothing.

**Fix.** Each lane counts its forwards less the replies, and `LaneTable::CloseIfUnused` alone decides. A lane with a count stays for up to 60 s, because not every forward
gets a reply. Plain UDP repeats a forward for only 5 s after a move. A kept lane serves again if its allocation returns, since the endpoint accepts no second one.
The capsule of the last row gets `needs_udp`.

An earlier attempt kept the lane only while the switch redirects. That covers the first row alone, and not the second move of an allocation. Its runs had no control.

With an origin that also pauses for 250 ms twice a second, three alternating runs of 10 s had 81, 12 and 38 timeouts before the fix, and none after it.
Without the pauses, on cores of their own, neither had any: the switch waited 100 ms before a close frame.

**Tests.** `PipelineLaneTest.NoChangeOfTheAllocationClosesALaneThatOwesAReply` failed without the fix. The four tests after it cover the timeouts.
