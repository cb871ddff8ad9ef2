# B723, B841: the repeat of a call that had run got a definite refusal

**Found** by the testers of the ledger and of memory, and in the history check's runs with rollbacks. A create timed out and ran. Its repeat, with the
same request ID, met an overloaded replica and was told that nothing had changed. A halt did the same.

**Cause.** Several places refuse a request without looking its ID up. The library took such a refusal as definite if every attempt of *this call* had got one, and
knew nothing of earlier calls.

**Fix.** Only a stored result is definite for an ID that may have run.

| Place | Now |
|---|---|
| The library | A call with the caller's ID starts as if it had one unanswered attempt. It is never shed, and `RpcLoop::FinishCall` turns a halt, a suspension, a revoked credential and a failed discovery into `UNKNOWN` |
| A halted leader | It stored its refusal, although the first result may be among the lost writes. It now discards the request, and confirms no cancellation |
| A replica | It had turned a discarded request into a stored refusal. If it has sent a change twice, or a memory command once, a halt is `UNKNOWN` |
| The command line | It looks the allocation up first. With `--request-id`, a failure of that lookup or of a load's shape check is `UNKNOWN` |

The command line and heavy hitters make their IDs themselves, and keep definite errors through `CallOptions::is_request_id_unused`. Remembering the IDs of
`FetchRequestId` in the client would need no option, but another process may use such an ID first.

**Tests.** `RpcLoopTest.ACallWithTheCallersRequestIdCountsAsARetry`, and the cases for a halt, a suspension and the command line in `test_repeated_requests.py`.

**Cost.** A program that always passes its own IDs is no longer shed. Its tenant's call limits and the leader's admission still hold. Its first attempt gets
`UNKNOWN` for a denial or a halt, with the cause in the message. A plain gRPC client of the operator gets `UNAVAILABLE` for a change in a halt, as tenants did.
