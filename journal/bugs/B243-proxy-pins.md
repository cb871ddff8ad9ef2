# B243: a bypass ignored the pins that a proxy chose

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** In a pause of the switch, a second proxy moved flows that the first had pinned in a new epoch or while a
server was down.

**Cause.** The history assumed that only pools create pins.

**First fix.** A proxy that had created such a pin raised `metadata_version`, at most once in 5 s, and every process scanned again. Until
then the others bypassed by the hash.

**Second fix, which is partial.** The announcement now precedes the pin. A proxy gives a flow another server only within 250 ms of a linearizable read that showed
the override mark, a trailing comma in the metadata, which 0.2.0 parses. While the mark is there no process takes a pin for certain. A bypass
[confirms the record](K11-bypass-moves-pinned-flows.md), so it cannot miss the mark. Any proxy removes it after 5 s without a need of its
own, and a change of the pool drops it. A scan starts 500 ms later, when no proxy relies on the mark any more. So does one after `Open` or missed versions.

**Failed attempt.** At first a proxy waited without a limit, both for the mark and, under it, for a silent switch. That dropped flows after
ordinary events: [B326](B326-failed-server-without-allocators.md) and [B327](B327-failed-server-in-a-silence.md).

**What that left open.** In a silence, a proxy can miss another's override:

- after 2.5 s of the silence;
- if the other could not store the mark, or runs 0.2.0, or is a library sender that restores its pin after a bypass;
- for one update after an open flow is pinned in a new epoch, because that flow cannot wait for the mark.

**Rejected, from reading.** Holding every unknown flow in a silence: each pause of a switch would stop all new flows. An update for each batch
of pins: many writes a second for as long as a server is down.

**Test.** In `tests/faults/test_udp_proxy_flows.py`, `test_second_proxy_follows_pins_that_are_newer_than_its_scan` fails with the first fix alone.
`test_new_flows_bypass_again_after_a_server_has_recovered` shows that the mark ends.
`test_proxy_follows_an_override_that_is_newer_than_its_scan` in `tests/faults/test_udp_proxy_failover.py` is the expected failure.
In its case `unseen_failure` the flows are open in a proxy whose health checks miss the failure. That proxy asks the switch nothing about them.

**Cost.** For about 7 s after a server recovers, new flows wait up to 2.5 s for a silent switch. While it is down, a proxy reads the record 8 times a second.
The first scan starts 0.5 s later.

**Final fix.** [Only the switch decides](U1-switch-decides-flows.md) now. 4acd51a is the last commit with overrides and marks. The expected failure passes, as
`test_proxy_follows_the_flows_that_another_proxy_has_moved`.
