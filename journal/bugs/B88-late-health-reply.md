# B88: a late health reply passed

**Found by.** The independent tester of the proxies.

**Symptom.** A server that answered after 5 s stayed up.

**Cause.** A reply counted for whichever check was current.

**Fix.** With `--health-request`, each round of checks has a new source port.

**Test.** `test_server_that_answers_its_checks_late_stays_down` in `tests/faults/test_udp_proxy_health.py` fails on
f9d3b18. The reproduction script and its control exit with 0.

**Cost.** Servers see a new source port for each check.
