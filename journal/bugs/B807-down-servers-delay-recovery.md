# B807: each down server delayed a balancer's recovery

**Found** by the tester of the services. With 8 of 16 servers down and 1,000,000 words, the first flow of a new epoch opened after 4.5 s instead of 1.3 s.
The flows of a further server that failed got no answer for 3 s.

**Cause.** A pool update scanned all rows once for each removed or down backend. The proxy waited for the whole update of a new epoch, and the
background thread ignored a later pool until its scans had ended.

**Fix.**

- One scan serves all backends. A capsule can compare a row with only one backend, so it returns what it found, and a row with another removed backend gets a second capsule.
- An epoch is ready once the slots are written. The thread still repeats an update whose scan fails.
- A restore request during a scan writes the later pool's slots beside that scan, and the thread runs again afterwards.

**Rejected.** Skipping the scan in a new epoch: a process with an earlier pool may have written slots there, and flows may be pinned by them.
Restarting the scan for each later pool: a flapping server would keep it from ending.

**Tests.** `LoadBalancerTest.OneScanUnpinsEveryRemovedBackend` counts the capsules. In `tests/faults/balancer/test_udp_proxy_down_servers.py` a scan
takes 120 s, and both recoveries must come before its end. They replace an expected failure with a bound of 3 s on twelve scans of 0.5 s.

**Cost.** With several removed backends, up to one more capsule for each pin. `LoadBalancer::Open` still waits for the one scan of an incomplete update.
