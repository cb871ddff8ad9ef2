# B713: A request took freed memory before a lost allocation

**Found by** a review, and shown by a tester: beside 1,000 lost allocations that fitted nowhere, queued creates took 1 to 4 of 5 freed regions.

**Cause.** The pass that offers freed memory to the lost allocations ended after 64 failures.

**Fix.** The pass covers all of them. One that has failed before is only compared with the switches that have gained room, which costs about a lookup.
A pass that exceeds a tick's budget continues in the next tick, and holds requests meanwhile.

**Cost and limit.** With over about 15,000 lost allocations of which the smallest could fit, a release holds requests for 10 ms per 15,000. The first version held them for
each pass, and a neighbor's update then took 1.26 s during a mass placement. So a run of such passes holds them for 400 ms in all, and a request can come first after that.

**Tests.** `test_freed_memory_goes_to_lost_allocations_before_queued_creates` was an expected failure.
`SwitchChoiceTest.LostAllocationsThatFitNowhereLetNoRequestOvertakeAnother` is new.

`ScaleKnownIssueTest.ARequestOvertakesNoLostAllocationAmongManyThatFitNowhere` is the expected failure of that limit, with 20,000 lost allocations. No request comes first if their pass fits one tick.
