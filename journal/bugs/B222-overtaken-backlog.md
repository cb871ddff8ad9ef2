# B222: a ring's overflow at an endpoint or the agent discarded one-way traffic

**Found by** the independent tester of the clients. A pause of 70 ms lost about 1,200 capsules, and none over plain UDP.

**Cause.** The ring and UDP overtake each other by more than the 256 numbers that the receiver tolerated. B151's fix had
ordered two of the paths.

**Fix.** The receiver also remembers 16 ranges of numbers that each peer has skipped, and admits each of their numbers
once, however late. That covers every path. A new range replaces the one that is shortest in relation to its age, so
that old losses displace no backlog.

**Rejected.** A bitmap: an endpoint's numbers are sparse, and it would cover only a fixed time.

**Test.** `ReplayCacheTest.AdmitsEachOvertakenBacklogOnce` failed without the fix. The tester's script exits with 0.

**Cost.** 256 bytes for each sender, and one comparison for each datagram.
