# Merging rows by OR and by sum

A Bloom filter in a `sketch` table lost 15,130 of 20,000 keys in one shrink, because the maximum of two
words drops the bits of the smaller. Hashed counters lost additions in the same way.

`or` is simple: OR is idempotent, so a split can copy the row and a merge can OR the copy back.
A sum is not idempotent, and a split does not know which keys made up the parent's count.

| Split | Merge | A key with count 5 after growth | After shrinking back | Words |
|---|---|---|---|---|
| Copy | Add | 5 | 10, and doubled by every further cycle | 1x |
| Zero | Add | 0 if the key moved, as half do at twice the size | 5 | 1x |
| Halve | Add | 2 or 3 | 5 | 1x |
| Copy, and record the value as the row's base | Add the child minus its base | 5 | 5 | 2x |

The last was chosen: it is the only one whose reads are right at every size. A program still makes one
access. The price is a second array, and so a second stage, for each array of counters.

The bases are ordinary arrays in the second half of the table, as the hashes of a `keyed` table are its
first array. Hidden bases would have been tidier for programs, but placement, quotas, moves, snapshots
and loads would each have needed to know about them. Visible ones travel with all of those unchanged.
The allocator refuses an odd array count; it cannot see a program that counts in a base.

The first version merged modulo 2^64. The model test showed that `add_fetch` saturates, so a wrapped merge
would have turned a saturated counter into a small one. Merges now saturate at both ends.

`tests/switch/policy_model_test.cc` gives each key its own byte of the word, which makes the expected
count exact whatever shares the row, and checks it between the slices of 480 random resizes and moves.
