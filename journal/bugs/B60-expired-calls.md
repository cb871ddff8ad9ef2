# B60: calls with short deadlines passed the byte limit

Found by the independent tester of the guards.

**Symptom.** Changes of 10 KB records with a 10 ms deadline took each etcd member to 2 GiB.

**Cause.** A change was charged for its response, and one past its deadline had none although it ran. Stored results
were also limited by the number of pages, whatever their size.

**Fix.** A change that passes its deadline is charged as the largest record, 12 KiB. Stored results are limited by their
bytes.

**Test.** `faults/test_call_charges.py`, `test_change_is_charged_although_its_deadline_has_passed`.
`RetryWindowTest.LongResultsAreBoundedByTheirSize` covers the results. It failed without the fix.

**First case.** `expired_calls_bypass_byte_limit` and its control pass.

**Cost.** Each change that times out holds one of the tenant's eight slots for 0.2 s.
