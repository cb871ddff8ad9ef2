# B58: Expired retries piled up in the leader

**Found by** the independent tester of the guards. Repeating one queued create took the leader to 1 GiB.

## Cause

Every copy of a request in progress waited for the result, and then got its own copy of it.

## Fix

The front end sends its remaining timeout, and the leader releases a copy after that. The limit on a tenant's calls in
progress therefore bounds them.

## Test

`AdmissionTest.TheCopiesOfAQueuedRequestAreReleasedAtTheirTimeouts` fails on f9d3b18, where it was built without the new
field. The tester's script and its control pass. After 174,000 copies the leader had grown from 24 to 27 MiB.

## Cost

One optional field between allocators.
