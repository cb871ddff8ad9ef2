# B313: after a growth, an empty top-key row can refuse a key (an error in the documentation)

**Found by** the independent tester of the clients, as a lead. A fixer reproduced it.

**Symptom.** After heavy hitters had grown, a key was not listed although its row was empty.

**Cause.** A split copies the row's threshold to both halves, and the key follows its hash to one. The other half accepts only a
key above that threshold.

That is no wrong answer. The key is below one with which it shared a row since the last reset, and release 0.2.0 documents that
case. It is also at most the threshold, so `GetOmittedCountBound` covers it. But the rewrite of the guarantee for
[B42](B42-highest-key-omitted.md) had dropped the words "or shared one since the last reset".

**Fix.** The guarantee has those words again.

**Rejected.** Zeroing the empty half's threshold. Keys that were omitted before the split still belong to that half, so the row would
list a key that is not its highest, and the bound would no longer be certain to cover them.

**Test.** `tests/faults/test_heavy_hitters_growth.py` shows the omission and checks the bound. It passes with and without the change.
