# B729, B730: no loss notice for want of grantors

**Found** by an independent tester, on real processes.

**B729.** 34 of 96 switches lost power, one in each rack, and no tenant got `lost`. The fleet was cut into exactly 64 ranges, so 32 had one switch, which was
a grantor of every cell. With the same 32 stopped, all others paused without allocators, because no other switch of a range took over.

**B730.** One of three switches lost power, and another was removed 0.5 s later. The dead one had not confirmed the new set, so the old one counted. Nobody
probed the removed switch again, so it could have been granting for ever.

## Fix

- The range's size is chosen first: the largest that gives 64 ranges. Up to 127 switches are all grantors.
- A range's grantor is its first switch in hash order that is up. Keeping a substitute after the return of the first choice would save a set, but a rolling restart
  would then leave every cell with the same switch of each range.
- A switch took any grantor that left its set for failed, and ended its redirects to it. A substitute leaves while it runs, as did a grantor whose range
  moved when a switch was added. The membership now names those.
- A removal has two steps. The switch leaves the sets, and stays registered and probed until no earlier set has it.
- The same hole followed a forced removal: with two of three switches dead, removing one left the other unfenceable. Each set now records the grantors that the operator has
  declared powered off. Erasing them from the set would be unsafe, because their IDs could be reused while a switch still counts them.

A running grantor that a leader of 0.3.0 has removed has no such mark, and still counts as granting. That leader ignores the mark and only waits longer. Sets
change only through the stored history, so both releases can lead in turn. `spec/leases.pml` has both removals: 5.3 million states, and two more necessary safeguards.

## Cost

Without a leader, a fleet of 65 to 191 switches sends up to twice the lease requests. A removal takes a round of probes, and waits while a switch that
is up confirms no command. A switch of 0.3.0 still ends a redirect early when a substitute leaves.

## Tests

`grantor_sets_test.cc`, `ThreeSwitchLeaseTest`, `RemovalAfterCrashTest`, `RandomRemovalTest`, and `test_loss_notice_without_grantors.py`. The testers' scripts get their notices after 1.4 s.
`ARemovedPeerThatStillRunsCountsAsGranting` needed a removal that now waits. Two tests replace it: one of that wait, and one with the record that 0.3.0 leaves.

## Still open: B1015

From 128 switches on, the grantors are a sample, and a failure that takes most of one cell's sample blocks that cell's notices. [The proof of K20](K20-most-of-a-cell-silent.md#what-is-impossible)
applies to any quorum, so only a quorum of the whole fleet ends that. [It costs](../one-lease.md#options) about 1,000 requests for each renewal at 2,048 switches.

A second look built nothing either:

| Option | Why not |
|---|---|
| A grantor grants only while it holds a lease itself | A minority that has most of each of its members' samples is still sufficient. The fence would also take two leases, 2.5 s |
| All switches are grantors up to a larger size | It moves the bound. Each change of a switch would send the whole fleet's addresses to every switch |

The chance that a random minority leaves some cell without a notice, hypergeometric with independent cells:

| Switches | 25% fail | 33% | 40% | 45% |
|---|---|---|---|---|
| 128 | 0 | 0.001% | 1% | 15% |
| 256 | Under 0.001% | 0.1% | 8% | 45% |
| 2,048 | 0.01% | 4% | 71% | About 100% |
