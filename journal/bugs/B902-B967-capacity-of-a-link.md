# B902, B967: a link carries less than plain UDP (open)

**Found by** the runs [between machines](../separate-machines.md) (B902), and by a tester of the links (B967). Neither has had an attempt at a fix.

**B902.** An endpoint gets one ring of forwards in a round trip. [slow-paths.md](../slow-paths.md) has the measurement, and why a ring would have to grow.
`LinkDelayTest.OneEndpointGetsAsManyForwardsAsSeveralAtALongRoundTrip` is the expected failure, with two links on a simulated clock. At 40 ms, 30% of 6,000 forwards/s of 1,000 bytes
find their ring full. None does if four endpoints share them on the same link.

**B967.** All lanes of a link share one Reno window, and nothing compares a link with UDP. `test_lane_on_a_lossy_path_carries_half_as_much_as_plain_udp` is the expected failure.
At 20 ms and 1% loss, a lane got 3,000 replies in 4 s and plain UDP 11,750. Without the loss they got 31,000 and 31,500. The cause is in the kernel's TCP, which no simulated clock drives, so a pass does not fail the test.
