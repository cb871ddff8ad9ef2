# B350: a proxy that had been paused moved flows back

**Found by** the independent reviewer of the connectors.

**Symptom.** While a proxy was paused, a server restarted, or was removed and added, and a second proxy moved its flows. The first then
sent all 32 back and replaced their pins.

**Cause.** A proxy asked the switch again only for flows whose server it had seen unusable itself.

**Fix.** It also asks for every open flow after 1 s without running, after 1 s without the switch in one epoch, and after a skipped
`metadata_version`. That lookup now returns the pool's generation too, because an outdated proxy had resolved a reused index to
the removed server, as in B321.

**Failed attempt.** At first such a flow was not pinned in a new epoch until its next datagram, however much later the switch crashed. The
independent reviewer found that. The proxy now checks its pin in the background within about 2 s, and restores those that have not moved
(`test_open_flows_are_pinned_in_an_epoch_that_starts_after_a_pause_of_their_proxy`).

**Rejected.** Asking again whenever the override mark appears: a new epoch sets it too, and the proxy would stop restoring its own pins.

**Test.** `test_returning_proxy_follows_the_flows_that_have_left_a_server` and `test_outdated_proxy_does_not_move_an_open_flow_to_a_removed_server`
in `tests/faults/test_udp_proxy_agreement.py` fail without the fix.

**Cost.** One lookup for each open flow after such an event. If the switch is silent by then, a flow with an uncertain pin waits up to 2.5 s.
