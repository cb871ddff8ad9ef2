# B243: a bypass ignored the pins that a proxy chose (partly fixed)

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** In a pause of the switch, a second proxy moved flows that the first had pinned in a new epoch or while a
server was down.

**Cause.** The history assumed that only pools create pins.

**Fix.** A proxy that creates a pin against the pool raises `metadata_version` without a change, and every process then
scans again. A pin that a reply has shown is used even if no pool explains it, until a scan contradicts it.

**Test.** `test_second_proxy_learns_the_pins_from_a_failure_of_a_server`.

**Cost and limits.** While such pins are created, each proxy makes one update in 5 s, and every process scans after it.
Others still bypass by the hash for up to 5 s plus the scans, for longer without an allocator, and for pins of a 0.2.0
proxy or those that a sender restored after a bypass. Closing that gap needs every unknown flow to wait for the switch.
`test_second_proxy_follows_pins_that_are_newer_than_its_scan` in `tests/faults/test_service_known_issues.py` is an
expected failure for the 5 s.
