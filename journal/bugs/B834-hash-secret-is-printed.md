# B834: the hash secret of heavy hitters was in the audit log and the monitoring API

**Found by** the tester of the operator's tools. Whoever read either could choose colliding keys.

**Cause.** The secret is the end of a table's name, and both printed table names. The last commit with that is 6fbea85b.

**Fix.** Both pass their message through `RedactHashSecrets`, which visits every table below it. A field of its own was rejected: stored allocations and
snapshots of 0.3.0 have the secret in the name, so the redaction would be needed anyway.

**Test.** `test_hash_secret_of_heavy_hitters_is_not_published` in `tests/faults/monitoring/test_reported_figures.py`.
