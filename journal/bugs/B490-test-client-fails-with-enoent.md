# B490: the tests' gRPC client fails a connection with "No such file or directory"

**Problem.** A fault test that opens 40 connections at once failed once in its set-up, with `UNAVAILABLE (failed to connect to all addresses;
ipv4:127.77.1.1:7400: No such file or directory)`.

**Wrong guess.** The handshake changes of B422 were suspected. But no server can make a TCP `connect` fail with ENOENT.

**Cause.** gRPC 1.51 calls `grpc_fd_create` between `connect` and its check for `EINPROGRESS`. That locks a mutex. The first contended lock of a
process makes Abseil open `/sys/devices/system/cpu/cpu0/tsc_freq_khz`, as `strace` shows. The file is absent, and `errno` is overwritten.
The library's own channel does not use gRPC, so the product is not affected.

**Evidence.** 40 Python threads that connect to a bare listening socket, on four busy cores and without any Capsule code, got this error in
42 of 400 runs, and in none of 400 with the change below.

| Option | Verdict |
|---|---|
| `wait_for_ready`, or a retry | Tests rely on this client failing at once and never retrying |
| Make Abseil read the file when the harness is imported | Chosen |
