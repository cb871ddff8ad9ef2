# B184: Python's repeated clear ran again in a new epoch

**Found** by an independent reviewer. It erased five acknowledged increments.

The bindings sent the handle's current epoch, and a switch knows request IDs only within one. Clears and loads now take
`epoch`, and refuse a `request_id` without it after epoch 1, as the command line does. The test is
`test_repeated_clear_does_not_run_in_a_new_epoch` in `tests/faults/test_python_client.py`. It fails with the fix reverted.
The reviewer's script exits with 0.
