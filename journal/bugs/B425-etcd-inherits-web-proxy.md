# B425: with `https_proxy` set, the store did not start

**Found by** starting a fleet outside loopback with a proxy that refuses every request. Go exempts loopback, where all tests ran.

**Cause.** etcd inherited the variable, and connected to its peers through the proxy.

**Fix.** Its environment has `NO_PROXY=*` in both spellings, which needs no list of the variables that Go reads. No other program is affected: the other child processes are Capsule's own, `ip` and `nft`,
and neither the gRPC client nor cpp-httplib reads those variables. The documented `curl` call has `--noproxy`.

**Test.** `test_members_ignore_a_web_proxy`.
