# B243: a bypass ignored the pins that a proxy chose

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** In a pause of the switch, a second proxy moved flows that the first had pinned in a new epoch or while a
server was down.

**Cause.** The history assumed that only pools create pins.

**First fix.** A proxy that had created such a pin raised `metadata_version`, at most once in 5 s, and every process scanned again. Until
then the others bypassed by the hash.

**Fix.** The announcement now precedes the pin. A proxy gives a flow another server only within 250 ms of a linearizable read that showed
the override mark, a trailing comma in the metadata, which 0.2.0 parses. While the mark is there no process takes a pin for certain. A bypass
[confirms the record](K11-bypass-moves-pinned-flows.md), so it cannot miss the mark. Any proxy removes it after 5 s without a need of its
own, and a change of the pool drops it. A scan starts 500 ms later, when no proxy relies on the mark any more. So does one after `Open` or missed versions.

A flow that is already open cannot wait. Its pin in a new epoch is written at once and the mark follows, so for other proxies it is unpinned
for one more update. A 0.2.0 proxy sets no mark, nor does a library sender that restores its pin after a bypass.

**Rejected, from reading.** Holding every unknown flow in a silence: each pause of a switch would stop all new flows. An update for each batch
of pins: many writes a second for as long as a server is down.

**Test.** In `tests/faults/test_udp_proxy_flows.py`, `test_second_proxy_follows_pins_that_are_newer_than_its_scan` fails with the first fix alone.
`test_new_flows_bypass_again_after_a_server_has_recovered` shows that the mark ends.

**Cost.** While a server is down and for about 7 s afterwards, new flows wait for a silent switch or its loss, and a proxy reads the record 8 times a second.
Without a quorum of the allocators the flows of a failed server do not move. The first scan starts 0.5 s later.
