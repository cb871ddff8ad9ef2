# B399: a request that was answered `ABORTED` ran

**Found by** the independent tester of the operator's tools, in a rolling upgrade.

**Symptom.** A queued create of a tenant with a quota failed with "the quota must be checked again", and its allocation existed.

**Cause.** The library had sent copies to a new and an old front end. The leader asked both for a new word count, with an `ABORTED` that it does
not store. The front end of 0.2.0 returned that to the client, and the other one continued.

**Fix.** A copy without a home cell gets `UNAVAILABLE` instead, so its front end repeats it. The request then continues as one of 0.2.0, with that copy's count.
The first version ignored the repeat, and the independent reviewer found that the request then waited until its timeout if the new front end had given up.

**Test.** `MixedReleaseTest.ACopyFromAnOldFrontEndIsNotAskedForAWordCount` fails without the fix. The tester's script passes.

**Cost.** One more round trip for that copy.
