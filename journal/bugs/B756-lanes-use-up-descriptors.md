# B756: lanes that were set up together used up the descriptors

**Found** by the tester of the lanes. With 254 channels and a limit of 1,024, three descriptors stayed free instead of 256.

**Cause.** Only the connection was checked, and the doorbell arrives later. The check also took the lowest free number for the count of open descriptors.

**Fix.** A set-up checks again before it receives the doorbell. The check counts the free numbers with `poll`, from the highest down, which needs neither `/proc` nor Linux 6.2.

**Tests.** `test_concurrent_lane_setups_leave_quarter_of_descriptors_free` and `DescriptorLimitTest`. The tester's script now leaves 256.

**Cost.** Each check takes 9 us with a limit of 1,024, and 40 us with one of 20,000. A local lane's set-up has two. That was measured far from the limit: see [B1300](B1300-descriptor-count-collapses-a-full-process.md).
