# B1102, B1104: operations fail at two limits of a cache's origin (open)

**Found by** a tester of the clients, on a healthy fleet. No fix was built.

**B1102.** 70 clients that each transfer four values of 1 MiB exceed the origin's 256 MiB, and a quarter of them fail at once. So does every large read after
256 cancelled uploads, which keep their room for two timeouts. With 100 readers, their first capsules evict each other's downloads until the three restarts are used up.
A refusal that the driver repeats like throttling would suit uploads. For a read, each repeat would call the store again, and the backoff would delay the allocation's hits.
The test is `test_cancelled_writes_leave_room_for_a_large_read`.

**B1104.** With 16 clients at a rate limit of 2,000 to 5,000 packets/s, batches of writes end with `kAborted`. By reading, the origin probes with one throttled registration at a time, and gets
fewer tokens than the writes that the switch admits. A later deadline would only turn the aborts into timeouts, so registrations need priority in the switch's bucket. It shows only at
certain rates, so it has no test.
