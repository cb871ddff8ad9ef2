# B4: The library closed a file of the application

**Found** by the independent tester of the clients. A child closed its inherited descriptors and opened files, and its
first channel closed one of them.

**Cause.** The thread's epoll instance and the socket of `IsLocalNameBound` were cached beyond the life of every object.
The child replaced the first, which closed its number.

**Fix.** The sockets that use the epoll instance own it, and the thread has only a weak reference. Inherited sockets are
never destroyed. `IsLocalNameBound` opens a socket for each call.

**Test.** `test_library_keeps_no_descriptor_after_its_objects_are_closed` in `tests/faults/test_client_lifetime.py`. It
failed without the fix. The script `daemonized_child_loses_own_descriptor` exits with 0, and so does its control.

**Cost.** Two more system calls for the first send on a ring after 50 ms of silence.
