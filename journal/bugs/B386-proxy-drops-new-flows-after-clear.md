# B386: a proxy dropped every new flow after a clear

**Found by** the independent reviewer of the connectors. The second fix of [B292](B292-bypass-follows-evicted-pin.md) caused it.

**Symptom.** After `alloc snapshot --clear`, `balancer serve` dropped all new flows until the next change of the pool.

**Cause.** The clear erased the switch's pool, so lookups named no server, and it made every pin uncertain until the next scan. That
scan waited for the pool, which no process wrote. The tests of B292 restored the pool themselves.

**Fix.** After a clear or a load, a scan that finds the pool overdue restores it, as it does after a missed version.

**Test.** `test_new_flows_open_after_a_memory_command_replaces_the_pool` in `tests/faults/test_udp_proxy_agreement.py` fails without the fix.

**Cost.** A running sender replaces a loaded earlier pool by the stored one.

**Second fix.** The independent reviewer of this fix cleared every 0.7 s, and the proxy dropped all new flows: each clear restarted the scan before the
pool was overdue. A process now restores the pool as soon as it sees a new `memory_change_count`. A clear can then interrupt a restore, which
the check of [B392](B392-loaded-pool-stays.md) repairs. `test_proxy_opens_flows_between_frequent_clears` fails without this fix. Each clear or load costs
each process up to about 4,000 capsules.
