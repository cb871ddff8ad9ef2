# B34: a restarted front end forgot a delayed flush

**Found by.** The independent tester of the proxies.

**Symptom.** After `flush_all 8` and a restart, the front end served flushed items.

**Cause.** Only the process that relayed the command knew its time.

**Fix.** The front end computes no flush time any more. `OriginMonitor` reads it from the origin (`oldest` in `stats
settings`, against `uptime`) before the first lease, after each flush with a delay, and every 0.5 s. Fills stay
blocked from such a flush until it has been read.

**Test.** `test_delayed_flush_survives_a_restart` in `tests/faults/test_memcached_coherence.py` fails on f9d3b18.
The reproduction script and its control exit with 0.

**Cost.** One more connection to the origin, and four `stats` commands a second.
