# B38: `SetBackend` overwrote another client's endpoints

**Found by.** The independent tester of the services.

**Symptom.** An endpoint whose addition had returned was gone after another client's `SetBackend`.

**Cause.** The call writes the endpoints that it has read, but its compare-and-set covered only the metadata.

**Fix.** `metadata_version` also rises when an update changes the endpoints. That protects clients of earlier
releases too.

**Test.** `test_set_backend_keeps_an_endpoint_that_another_client_has_just_added` in
`tests/faults/test_balancer_changes.py` fails on f9d3b18. The reproduction script and its control exit with 0.

**Cost.** A compare-and-set of the metadata now also fails after a change of the endpoints, and must be repeated
with the new record.
