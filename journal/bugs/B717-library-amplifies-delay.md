# B717: the library took a slow network for a dead one

**Found by** the main job on 27 hosts, which verified 1.4 to 2.7 of 14.4 M/s. Operations took 26 s with a timeout of 1 s.

**Cause and fix** on the library's side are in [slow-paths.md](../slow-paths.md), with the costs.

**Tests.** `tests/client/slow_path_test.cc`, the cases on jitter, starvation and held capsules in `credits_test.cc`, and `PipelineLaneTest.WaitsLongerForAFullEndpointOnAnotherHost`.
