# B797: executed programs inherited the connections to the allocators

**Found** by the tester of the clients: after `popen`, `sleep` held all three, and so their watches.

**Cause.** Asio opens sockets without `SOCK_CLOEXEC`.

**Fix.** `rpc::Channel` opens the socket, and gives it to Asio.

**Tests.** `test_executed_program_inherits_no_socket`. In `test_resource_limits.py`, a descriptor that is opened without the flag aborts the program.
