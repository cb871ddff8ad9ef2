# B185: Packet loss undid a valid redirect

**Found** by an independent reviewer. It was a regression of B121.

After eight missed probes a handle returned to the switch of its record, which redirects for only 5 s. A client without
allocators then never found its switch again. That step is removed; the comparison of versions alone fixes B121.
The test is `ProberTest.SilenceDoesNotUndoARedirect`. The scripts of both bugs exit with 0.
