# B1: A paused client got partly zeroed results

**Found** by the independent tester of the clients. After a pause of over 10 s a client got `kReplied` with zeroed
words, and a cache origin stored such a value.

**Cause.** A switch or agent that removes an idle link frees its pages. A reader that had seen the stamp of a frame then
copied zeros.

**Fix.** The reader checks the stamp again after the copy, for frames of switches, endpoints and agents. A frame lies in
one page with its stamp, so a freed frame fails the check and counts as lost. Keeping the pages was rejected: they are
charged to the switch for as long as a tenant keeps its mapping.

**Test.** `RemovedLinkTest.FrameThatIsDiscardedDuringItsCopyIsNotDelivered`. It failed without the fix. The check of
agent frames has no test of its own. `paused_origin_stores_zeroed_value` and its control exit with 0. The script
`paused_client_gets_zeroed_results` exits with 0, and so does its control.

**Cost.** One load from a cached line for each frame. The fix is in the reader, so tenants need the new library.
