# B117: after a quorum loss the dashboard called its own allocator silent

**Found by** the independent tester of the dashboard, who killed both followers just before a poll.

**Cause.** The page waited for the tables and the memory map before its next poll, and counted that wait as silence. The map
needs a quorum, so its request hung, and the page kept showing 3 / 3 allocators.

**Fix.** Only `/api/fleet` decides whether the allocator is silent, and its polls wait for nothing else. A poll starts no second
request for a table or the map while its first is outstanding.

**Test.** `test_quorum_loss_is_not_shown_as_silence_of_the_own_allocator` failed on 0.2.0 and passes. Its first versions missed
the bug: the shown switch needs an allocation, and the poll must get a view from before the fault, so the test now holds the poll back.
