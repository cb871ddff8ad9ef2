# B92: the front end did not start with memcached 1.6.40 or later

**Found by.** The independent tester of the proxies.

**Symptom.** It exited while it locked the origin.

**Cause.** The new parser refuses the flag `!` before it knows of a data block, so the lock's mark failed. It also
ends commands elsewhere: it skips the data of an invalid store, and accepts no leading space or `+` in a size. On a
shared connection that would run data as commands.

**Fix.** The mark uses the invalid mode `MX`, which every version refuses after parsing. The front end asks which
parser the origin has whenever it takes the lock, and ends commands as that one does.

**Test.** `ParseCommandTest.EndsACommandWhereAStrictOriginDoes`, which fails with the earlier parser; CI has only Debian's 1.6.18. The reproduction
script and its control exit with 0 with 1.6.47. With builds of 1.6.10, 1.6.24, 1.6.40 and 1.6.47, the random
commands of `check_commands.py` got memcached's replies, and 6,000 malformed commands disturbed no other client.
That run first showed that `gat +2 KEY` closed the shared connection: a `CLIENT_ERROR` is now a refusal too.

**Cost.** None.
