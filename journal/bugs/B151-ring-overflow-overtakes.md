# B151: A ring's overflow made its one-way capsules too old

**Found** by an independent tester of the data path. An endpoint that read 0.2 s late got 1,650 of 3,000 forwards, and a
paused switch executed 1,819 of 3,000.

**Cause.** The UDP overflow overtook the ring. A number that awaits no reply is acknowledged at once, and is refused
after 256 later ones.

**Fix.** A tenant's socket delivers its frames before its UDP datagrams, and leaves those unread while the frames fill a
whole buffer. A switch orders its input by tenant, so there the channel leaves a ring's backlog unacknowledged.

**Test.** `SocketTest.OverflowDoesNotOvertakeTheRing`, and `tests/faults/test_one_way_capsules.py`. Both failed without
the fix. The script also passes with `--switch`. The script `full_ring_discards_one_way_capsules` exits with 0, and so
does its control.

**Cost.** A socket with both kinds of input walks its frames twice. A channel that has sent a one-way capsule reads its
ring's counter for each datagram.
