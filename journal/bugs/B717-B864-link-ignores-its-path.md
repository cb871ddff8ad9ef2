# B717, B864: a link filled its path, with packets or with bytes

**Found by** the main job on 27 hosts, which verified a tenth of its load (B717), and by a tester whose flood at 1 Mbit/s timed out 10 of a neighbor's 11 calls (B864).

**Cause.** A link sent every 50 us, and kept 64 KiB in its buffer and as much in the kernel, whatever its path carried.

**Fix.** [link-pacing.md](../link-pacing.md) has the interval and the window, and [slow-paths.md](../slow-paths.md) the library's part.

**Tests.** `LinkPacerTest`, `LinkTest.SendsABoundedAmountToAPeerThatEchoesNothing`, `test_packet_rate.py` and `test_flood_on_slow_uplink_times_out_no_call_of_a_neighbor`.

**Cost.** 16 bytes for each send, and a new version of the link protocol. On a busy path a frame waits for up to one round trip. The flooding tenant's own capsules still time out in its ring.
