# B745, B746, B784: a repeated clear failed, or ran again

**Found** by the testers of the history and of the clients. Of two overlapping copies of a managed clear, one got `DATA_LOSS` (B745). After a deletion its repeat got
`UNKNOWN` (B746). In C and Go, a repeat after a loss took the handle's new epoch and cleared that (B784).

**Cause.** The epoch and the state of the allocation chose where to look for the first result: in the ledger, on the switch, or nowhere. Both change between copies.

**Fix.** The leader looks the ID up first, when it authorizes the command.

- It stores the allocation and epoch of the first copy, and later copies are treated as naming that epoch. Another allocation gets `INVALID_ARGUMENT`.
- If it has the request as an update, it says so, and the relay fetches that result. That needs no record of the allocation.
- When the switch is ahead of the lookup, the relay asks the leader again instead of passing the error on.

Python and the command line still demand an epoch with a request ID; see [B930](B930-repeated-clear-during-upgrade.md).

Comparing the ID's time with the start of the epoch would store nothing. But an ID may lead the clock by 1 s, so that rule either lets a repeat
through or refuses fresh clears for 1 s after each loss. Sending every managed clear to the ledger first would repeat one that ran before the allocation was marked.

**Tests.** The four cases for clears in `test_repeated_requests.py`.

**Cost.** Each clear or load adds about 90 bytes to the stored results, in the commit that its lookup already waited for. So frequent clears shorten how long
results are kept beyond 12 s. A clear whose first copy reached a leader of release 0.3.0 has no stored epoch.
