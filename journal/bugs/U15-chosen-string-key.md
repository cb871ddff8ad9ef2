# U15: a chosen string key counted as another

**Found** by reading. The fingerprint was a chain of invertible steps, so the last word of a key can cancel any prefix. `MakeCollidingKey` in
`tests/services/heavy_hitters_test.cc` does that, and the first addition of such a key returned 1,001.

| Option | Verdict |
|---|---|
| An unkeyed cryptographic hash | A key that shares all counters of another still takes only about 2^27 trials at 544 rows |
| A key in the allocation's metadata | A report is made from a snapshot alone, which has no metadata |
| A key in switch memory | A clear or crash loses it, and a client needs a round trip before its first capsule |
| SipHash-2-4 with a random key in a table's name | Chosen. Tables already describe a service, and a snapshot has them |

Tables without a key keep the old function, because their counters depend on it.

**Cost.** Counts of string keys are valid only under their own key. A load with another key is [refused](B440-foreign-fingerprint-key.md).
Integer keys are exact identities and stay unkeyed: their error bound assumes that nobody
chooses keys against the hash.
