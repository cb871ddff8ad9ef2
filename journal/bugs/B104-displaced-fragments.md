# B104: One tenant's fragments displaced another's

**Found** by the independent tester of the switch. The neighbor lost 1 to 2% of its large capsules.

**Cause.** First fragments waited in their tenant's queue, while second ones went straight to the shared reassembler and
filled it.

**Fix.** A second fragment follows its first into the queue. In a full reassembler a source with 64 fragments displaces
its own, which also covers fragments without a token.

**Test.** The two tests of `FragmentTest`. Both failed without the fix. The script
`large_capsules_displace_neighbor_fragments` exits with 0, and so does its control.

**Cost.** None for whole datagrams.

**Remaining.** Unmatched fragments from many source addresses can still displace others, like any flood without a
dominant sender.
