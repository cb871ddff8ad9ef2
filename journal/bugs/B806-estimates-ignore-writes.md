# B806: hit ratio estimates ignored a write that changes a value's size

**Found** by the tester of the services. Keys were read while absent, and then written with 1,000 bytes. An elastic cache stayed at a third of the size that it needed, and hit 0.25 of its reads.

**Cause.** A model kept the rows of a key's first fill for as long as the key hit. The origin also learned sizes only from misses, and none follows the refill of a written key.

**Fix.** Each applied write tells the models its size, and a model places the key again if it takes another number of rows. A read does the same, because the sample of a batch can precede
the miss that tells its size. An unknown size changes nothing.

**Failed attempt.** Placing the key again only at its next read counted a hit for keys that later refills had evicted. The estimate was 3.3 points too high, and is now 2.1.

**Tests.** The pattern `AbsentKeysGetMixedSizes` of `HitRatioTest`, and `test_hit_ratio_estimate_follows_writes_of_absent_keys`.

**Cost.** While a client samples, each write and each sample makes one more lookup in each model.
