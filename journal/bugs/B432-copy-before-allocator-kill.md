# B432: a copy that arrived just before its allocator was killed was never verified

**Cause.** The supervisor detects a copy by the database's inode, and kept the last one only in memory.

**Fix.** It saves the inode in `etcd/database-inode`, with the directory's inode and creation time, and compares it before each start.
A hard link was rejected: most tools that copy a directory break it, so a moved disk would count as an unverified copy.

**Test.** `test_copy_that_arrives_just_before_its_allocator_is_killed_is_verified`.
