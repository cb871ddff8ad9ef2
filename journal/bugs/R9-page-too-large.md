# R9: a large page could be read but never confirmed

**Found** by a review, and shown by the tester of the ledger. The results of 4,000 updates made a page of 24 MB, which no second member confirmed within 1 s at 100 Mbit/s.
No leader loaded after a restart.

**Cause.** etcd limits a page by its keys, and each attempt began again with 4,000.

**Fix.** The size of each page sets the next one's limit, for about 2 MiB. After a failure the read continues where it was, with one key, and grows eightfold from there. It fails only
if that one key fails. etcd tells no sizes before it sends the values, so a page that reaches much larger values can still time out once.

A limit that is remembered between reads was rejected: an outage would shrink it, and the next load of 100,000 records would take thousands of pages.

**Test.** `HedgingClientTest.ReadsLargeValuesInPagesThatTheLinksCanCarry`.

**Cost.** A read of a prefix reports an outage of the store after two timeouts instead of one. Records over 500 bytes take more pages.
