# B42: the key with the highest estimate was missing from a report (partly fixed)

**Found by.** The independent tester of the services.

**Symptom.** Key A got 10,000, then many light keys raised every counter, then key B of the same top row got 9,700.
B was listed, although A has the higher count and estimate.

**Cause.** A row compares each key's estimate as of its last addition. A's estimate rose afterwards, without a
capsule for A. A capsule cannot read the row's key and then that key's counters.

**Fix.** A row has a second key in further stages. A key that is below the first, or that another displaces, competes for
that in the same capsule. The report estimates both anew. Allocations without the new tables work as before.

**No exact fix exists.** Let one party add a set of keys of one row once each, and pass the memory to another, who adds a second set.
If the sets share a key, that has the highest count. A report that always listed it would let the two decide whether sets of
`n` keys intersect, by exchanging only the memory and the listed keys. That problem needs a number of bits in proportion to `n`, even with randomness.
The argument needs nothing of the sketch or of the rows: it holds for any program and any layout whose size is independent of the number of keys, as
[the sizing](../../docs/services.md#sizing) promises. Further capsules of a client that keeps no state cannot help either, because a party can run those itself.
A third key in each row would only raise the number of rivals that it takes.

So a report states what it may lack: no omitted key has a count above `GetOmittedCountBound`. Each key that stops being
the first, or fails to become it, raises the second threshold to at least its count. A shrink evicts keys without that, and reports them itself.

**Still open.** Two later keys of A's row, both within the sketch's error of A, displace it. With one key in a row, one does.

**Rejected, from reading.** Offering an evicted key again from the client: `ParseReply` has no channel, and a reset can fall
between the two capsules.

**Test.** In `tests/faults/test_heavy_hitters.py` the case with one rival fails without the fix, and that with two is an expected
failure. `HeavyHittersTest.ListsEachKeyAboveTheBoundOnceAndWhole` compares the bound with exact counts. The tester's script
no longer finds a rival, so the test finds them with tables of the earlier layout.

**Cost.** 20% more words for the same error, or 29% with 16-byte keys. Six memory accesses instead of five. Three more stages, plus
the key's words, so [shapes whose growth that would limit](B245-sketch-growth.md) keep one key in a row. A 0.2.0 library cannot open the new tables.
