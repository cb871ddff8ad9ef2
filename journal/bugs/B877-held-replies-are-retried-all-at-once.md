# B877: each retry visited every held reply

**Found by** CI, before the fix of B755 was released: under ThreadSanitizer `RepliesWaitForRoomInTheRing` had not ended after 130 s.

**Cause.** That fix let an endpoint hold up to 256 MiB of replies, and a retry moved all of them to a new vector. Once a retry took longer than its delay, every `Receive` made one.
Without a sanitizer, a few hundred thousand held replies would do the same.

**Fix.** Each lane has a queue, and a retry stops at a full ring.

**Test.** The same one, under ThreadSanitizer.
