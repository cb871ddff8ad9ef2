# B266: A snapshot above the caller's receive limit was released

**Found** by the independent reviewer of the switch's fixes. The retry with a larger limit got `UNKNOWN`.

**Cause.** gRPC discards the message and acknowledges the `PING` that follows, which the replica took for delivery. The trailers
had closed the stream by then, so the caller sent no `RST_STREAM`. Only callers without `hold_snapshot` were affected.

**Fix.** The server withholds the trailers of such an answer until a `PING` after the message is acknowledged. A caller that
rejects the message now resets an open stream, and the snapshot stays held. The second `PING`, after the trailers, gives that
reset a further round trip to arrive. This does not depend on the size of the limit.

Holding every snapshot above 4 MiB would get programs of 0.2.0, which confirm none, refused for good.

**Test.** `test_snapshot_above_the_receive_limit_of_a_plain_caller_stays_held` failed without the fix. The reviewer's script
passes. Only gRPC for Python was tried.

**Cost.** One round trip for each such answer. Rejected snapshots count towards the limits until they are fetched (B251).

**What remained (U8).** Two acknowledged pings prove only that an HTTP/2 stack has the bytes. A proxy, a library that checks the size
later, or a crash of the caller still lost the only copy.

**Final fix.** A snapshot with a clear or load is refused without `hold_snapshot`, so only the caller confirms. The pings and the
replica's release are deleted; 4acd51a was the last commit with them. `test_snapshot_with_a_change_is_refused_without_hold_snapshot`
fails without the fix. A plain gRPC caller must now confirm its snapshots.
