# B808: a proxy pinned only about 10,000 idle flows again in 2 s

**Found** by the tester of the services. After a crash, 30,000 open flows needed 6.4 s, and a second proxy meanwhile sent half of them to another server.

**Cause.** An idle flow was renewed only while the scan for idle flows visited it, once in 2 s, and was skipped if 256 renewals were pending or
the switch was not ready. A throttled or unanswered renewal also waited for the next scan.

**Fix.** A renewal that is due and cannot be sent is queued, and each completion sends the next. One that fails transiently returns to the queue. After a loss
or another interruption, one scan takes 0.2 s. The queue also serves the ordinary renewals of flows that only their server keeps open.

**Test.** `test_many_idle_flows_are_pinned_again_within_2_s`, for a crash and a clear.

**Cost.** The queue has one entry for each due flow. The renewals use the tenant's whole packet rate until they are done, and pause for 50 ms when throttled.
