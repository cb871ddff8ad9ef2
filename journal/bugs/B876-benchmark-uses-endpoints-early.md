# B876: the benchmark used another shard's endpoints before the switch had them

**Found by** a run on separate machines, which counted 67 wrong answers: reads and writes of one new cache faulted with `endpoint_out_of_range`. 5569e67e does the same.

**Cause.** With `--remote-backends` a shard started its clients once its watch showed the endpoints that another shard had set. A record shows them from their commit, and only the answer to
`UpdateAllocation` says that the switch has them. The capsules got the definite error that they would have got a moment earlier, so no promise of the product was broken.

**Fix.** The shard sets the same endpoints again, and waits for that answer. The check of answers is unchanged. docs/control-api.md now says that reads can be earlier.
Hiding new endpoints until the switch confirms them, as for tokens, was rejected: clients bypass a silent switch, and need a new origin's address just then.

**Test.** `test_clients_wait_until_the_switch_has_the_endpoints_of_another_shard` failed in 3 of 3 runs without the fix, and passed 3 of 3 with it.
