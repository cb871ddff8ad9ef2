# B1325: two pages gave different hedge delays

**Found by** the tester of the [independent check](../independent-check.md#the-check-after-the-last-fixes), with seed 71002, in which a memory command took 1.33 s.

**Symptom.** A memory command takes 4.0 s if its replica is cut off from the switches, in one run of a script on `530b1e3a`. Changes took at most 0.35 s.
client.md documents that delay, but control-api.md said that the C++ client waits 400 ms.

**Cause.** The replica still answers other calls, so `RpcLoop::GetRemainingHedgeDelay` waits for up to `kBusyHedgeDelay` before it tries the next one. control-api.md omitted that case.

**Fix.** control-api.md now gives both delays. The product is unchanged, so such a command still takes 4 s, and no test was added.
