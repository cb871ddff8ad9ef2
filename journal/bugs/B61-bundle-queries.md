# B61: Tokenless queries were answered without a limit

**Found** by the independent tester of the guards. One bundle got answers of 12 times its size, at any rate.

**Cause.** The answer repeats the body of the query, which could have any size and compressed better in the request. No
limiter covered it.

**Fix.** `Tunnel`, which switches and agents share, drops a query whose body is not one cookie. From a peer that is not
trusted it takes one query of each bundle, and 1,000 a second in all. A switch trusts an agent that has passed on a
valid token, and an agent a peer that one of its sockets has addressed. One limit for everyone was rejected: each busy
socket sends 40 queries a second.

**Test.** `TunnelTest.LimitsTheQueriesOfAPeerUntilItIsTrusted`. It failed without the fix. The script
`bundle_queries_bypass_abuse_limits` exits with 0, and so does its control.

**Cost.** One hash lookup for each bundle. During a flood of queries a new agent may not open its routes, and its
tenants use plain UDP.

**Remaining.** These answers have their own budget, beside the 10,000 a second of the pipeline. A sender that forges a
trusted agent's address is limited only in size.
