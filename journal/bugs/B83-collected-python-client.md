# B83: A Python handle missed its loss notice

**Found** by the independent tester of the clients. Its `Client` had been garbage-collected.

**Cause.** Nothing referred from a handle to its client, whose threads bring the notices.

**Fix.** A handle keeps its client alive. Caches, balancers, heavy hitters, endpoints, cache servers and pending
capsules keep the Python handle, and not only a C++ copy.

**Test.** `test_every_holder_of_a_handle_keeps_its_client_running` and
`test_handle_without_a_named_client_reports_a_crash`. Both failed on f9d3b18. The script
`python_handle_misses_loss_after_client_collected` exits with 0, and so does its control.

**Cost.** A client runs until its last handle is gone, or until `close`.
