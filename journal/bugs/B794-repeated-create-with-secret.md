# B794: Go could not repeat the create of heavy hitters with string keys

**Found** by the tester of the clients. The repeat got `INVALID_ARGUMENT`, with the advice to use a new ID, which made a second allocation.

**Cause.** Each call made its tables again, with a new random secret in a table's name, so the digests of the two requests differed. The same held for any
program that called `make_tables` again.

**Fix.** A create with such a secret has a second digest without it, and either may match. Replacing the digest would have refused the retries that cross
between a leader of release 0.3.0 and a newer one during an upgrade.

**Test.** `test_repeat_of_a_create_may_have_another_fingerprint_key`.

**Cost.** 10 bytes in the result of such a create.
