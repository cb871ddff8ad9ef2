# B1329: capsules timed out after more than twice their timeout (open, seen once)

**Found by** the tester of the [independent check](../independent-check.md#the-check-after-the-last-fixes), with seed 73008.

**Symptom.** A client's host could not send to any switch while its allocation kept moving. At a `timeout` of 1 s, two capsules ended with `kTimeout` after 4.3 s, and about 200 after 2.1 to 3.5 s.
client.md allows twice the `timeout`.

**The cause is not confirmed.** One targeted run, with seed 75001, did not reproduce it. It was not tried on release 0.3.0, so it may be a regression.

**No fix was tried, and there is no test,** because no trigger is known that repeats it.
