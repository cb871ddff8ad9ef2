# B1239: the library transferred a large snapshot or load three times at once

Found by the tester of limits, with `tc tbf` on the client's path.

**Symptom.** A snapshot of 10 MiB with a clear needs 6 s at 15 Mbit/s. It failed after 10 s, and the switch held the only
copy. At 6 Mbit/s it failed with any timeout. Loads failed likewise.

**Cause.** `RpcLoop` hedged after 400 ms without an answer, even while the call's bytes were moving. The copies shared the path.

**Fix.** A call reports the progress of its request and then of its response, and `ComputeHedgeTime` counts the 400 ms from the last
bytes. The client's socket holds at most 128 KiB of unsent bytes, so that written bytes stand for sent ones. A request of one
frame reports nothing, so its failover is unchanged.

Progress alone would keep a call on a replica with a lossy path until the timeout. So a transfer postpones the hedge only
while its rate would end it within three quarters of the remaining timeout. A slower one is still hedged, and needs a longer timeout.

The first version made the failover of a 10 MiB load from a paused replica take 0.75 s instead of 0.5 s: that replica's kernel
accepts 64 KiB more after 300 ms. So bytes do not count as progress while the peer's window is closed, here and on the bus.

| Case | Before | After |
|---|---|---|
| Snapshot or load at 15 Mbit/s | Fails after 10 s | 6.0 s, 10 MiB |
| Snapshot at 6 Mbit/s, timeout 60 s | Fails, 41 MiB | Twice 14.7 s and 10 MiB. Once, on busy cores, 24.8 s and 16 MiB |

**Test.** `HedgeTimeTest`, the two progress tests of `RpcChannelTest`, and `DetectsTheClosedWindowOfAPeerThatDoesNotRead`.
They use the new interfaces, so only the tester's
script was seen to fail without the fix. A process test would depend on a host that never stalls for 400 ms.

**Cost.** A clock read for each frame of a response or of a large request. A call stays on a slow replica that will finish in time, even if another is faster.
A tester limited only one replica's path to 2.4 Mbit/s, with a timeout of 60 s. One snapshot of 10 MiB took 33 s, and the others under 1 s (seen once).
It stayed on that replica until the server's `transfer_timeout` of 30 s cancelled it, because `ComputeHedgeTime` knows only the call's deadline.

**What remains.** At a round trip of 160 ms or more, the transfer is still hedged: [B1335](B1335-transfer-hedged-in-slow-start.md).
