# B119: Forked workers stored a mix of two values

**Found** by an independent tester of the data path. Under packet loss, an acknowledged value had the tail of another
worker's.

**Cause.** Children inherited the key and counter of the fragment IDs. A later worker on the same port was joined with
an earlier one's unmatched fragment. I had read this generator during the audit for B66, and wrongly judged that the
source address kept workers apart.

**Fix.** A child draws a new key.

**Test.** `SendBufferDeathTest.ForkedChildGeneratesFragmentIdsOfItsOwn`. It failed without the fix. The script
`forked_workers_mix_fragments` exits with 0, and so does its control.

**Cost.** None.
