# B388: idle flows are not pinned after a crash soon after their proxy's pause

**Found by** the independent reviewer of the connectors. The fix of [B350](B350-returning-proxy-moves-flows-back.md) caused it.

**Symptom.** The switch crashed 0.3 s after a pause of a proxy. Its idle open flows were not pinned in the new epoch, and a second proxy
gave them other servers. A crash 4 s later moved none.

**Cause.** After a pause, a proxy needs about 2 s to check which of its flows another proxy has moved. A crash erases the pins that show it.
An unchecked flow was then pinned only by its next datagram through that proxy.

**Fix.** A pin's deadline is the time of a datagram plus the idle timeout, so it orders the proxies' entries without a new format. A proxy now pins
an unchecked flow with the deadline of its client's last datagram. A proxy that has seen a later datagram of that client replaces such a pin, in
the same capsule that reads it. The order in which they reach the switch no longer matters. A clear or a load now counts as a loss of the pins too.

**Rejected, from reading.**

- Pinning unchecked flows after a delay: a paused proxy with the newer entry would come second and lose, as in B234.
- Ordering by the last datagram in either direction: a server that keeps sending on a flow that has left it would win it back.
- Replacing older pins without a margin when no pin was lost: a capsule that waits in a paused switch would undo another proxy's move. The margin is 1 s.

**Test.** The cases `0.3` of `test_open_flows_are_pinned_in_an_epoch_that_starts_after_a_pause_of_their_proxy` and `0` of
`test_proxy_does_not_pin_the_flows_that_have_left_it_after_a_clear` in `tests/faults/test_udp_proxy_agreement.py` fail without the fix. So do
three cases of `test_lost_pin_follows_the_proxy_that_the_client_used_last` in `tests/faults/test_udp_proxy_lost_pins.py`.

**Two regressions,** which the independent reviewer found. Their tests in that file fail without the repairs.

- A proxy that had missed a server's failure replaced newer pins after a load, because only unchecked flows compared deadlines. Now every lost pin
  does (`test_proxy_that_has_missed_a_failure_keeps_newer_loaded_pins`).
- The server's datagrams never extended a restored pin, even one that had only expired in a partition. They now do from half an idle timeout after
  the client's last datagram, and 5 s after a loss (`test_datagrams_of_the_server_restore_a_pin_that_expired_in_a_partition`).

The case `clear-outdated` then failed once under load. Reading gave two races with a late record, and both were closed. A proxy took a pin that a later pool
had kept it from replacing for another proxy's move. And a retransmitted check verified a flow by the pin that its first copy had stored.
The case still failed in 2 of 56 runs. It stopped failing after two more changes, which were not measured apart: lifetimes use a fresh
reading of the clock, not one from before a pause, and a flow that never had a pin is not verified at once.

**A third regression,** from the same reviewer. A verification within 5 s of a clear or a load does not count, and each renewal refreshed its time.
A flow whose server kept sending thus lost its verification long after a pause. The proxy now keeps the time of the first one.
`test_load_keeps_the_pins_that_were_verified_long_before` fails without that.

**What that left open.** If the proxy with the newer entry is paused for longer than half of the idle timeout and 5 s, a server that keeps sending wins the flow back.
`test_lost_pin_follows_a_proxy_that_resumes_after_half_of_the_idle_timeout` is the expected failure. During those 5 s, a flow whose client has been silent for
the idle timeout has no pin. A row has no room for a second time. The reviewer also showed it without a pause: a proxy that has missed
a server's failure restores the pin with the time of that server's last datagram, which can be later than the client's.

**Cost.** One capsule for each open flow after a clear or a load. Until the proxy with the newer entry has pinned the flow, a third proxy follows
the older entry instead of the hash. A proxy of 0.2.0 does not compare deadlines.

**Final fix.** [Only the switch decides](U1-switch-decides-flows.md) now, and no deadlines are compared. A proxy does not offer a server that has been removed or down
since the switch named it, and pins its other flows at once. 4acd51a is the last commit with verifications. The expected failure passes.
