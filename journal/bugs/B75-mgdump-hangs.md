# B75: `lru_crawler mgdump` hung its connection

**Found by.** The independent tester of the proxies.

**Symptom.** No command after the dump was answered.

**Cause.** Only `metadump` was known as a dump, so the front end appended an `mn`, which memcached does not answer
after a dump.

**Fix.** `mgdump`, and the abbreviations that 1.6.40 accepts, are dumps.

**Test.** `ParseCommandTest.BothDumpsEndWithoutANoOp`, because Debian's memcached lacks the command. It fails if
`mgdump` is no dump. The reproduction script and its control exit with 0. They ran with memcached 1.6.47.

**Cost.** None.
