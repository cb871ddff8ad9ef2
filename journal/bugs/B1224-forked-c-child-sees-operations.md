# B1224: a forked C child saw its parent's pending operations

**Found by** a tester of the clients.

**Symptom.** The child polled an inherited channel, and got two of the parent's writes as `unavailable`. The parent then applied both. A poll without a timeout never returned.

**Cause.** Only `Channel` checked for a fork. The C channel's table and its job driver went on with the parent's operations. Python refuses every use of an inherited channel.

**Fix.** The first call in a child forgets them.

**Test.** `test_forked_child_sees_no_operation_of_its_parent`.
