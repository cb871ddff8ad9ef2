# B1135: `capsule_client_connect` crashed without memory

**Found** by the stress test of [B995](B995-lack-of-memory-in-the-c-library.md). The function is documented to return an error, but ended with SIGSEGV in `SSL_CTX_set_options`.

**Cause.** When `SSL_CTX_new` fails, Asio throws OpenSSL's error code. Without memory there is no code, so it threw nothing and used the null handle.

**Fix.** `CreateTlsContext` creates the handle itself and checks it. The error is `kResourceExhausted`.

**Test.** `test_program_recovers_from_each_failed_acquisition[c_memory]` now also fails `SSL_CTX_new`.
