# B379: a tenant's metadata updates fenced the only origin

**Found by** two independent reviewers of [B357](B357-origin-at-floating-address.md)'s fix, which caused it.

**Symptom.** A tenant set the metadata twice while its cache had no switch. Reads failed after 5 s, and the origin stayed fenced in the new epoch.

**Cause.** The origin took any two foreign versions since the switch's last answer for the record of a takeover.

**Fix.** A takeover either changes the endpoints or changes nothing. The origin sees every record that its handle receives, and ignores a
version that changes the metadata and keeps the endpoints of the version before it.

**Rejected.** Ignoring one version of a larger step: an update can change both fields, so two of them can hide a successor of release 0.2.0.
Comparing at each maintenance merges updates that are under 0.25 s apart.

**Limits.** Versions that the handle skips still count, as do updates that repeat the metadata or change another endpoint. A separate counter
in the allocation's record would cover the first case, and has not been tried.

**Test.** `test_origin_outlasts_metadata_updates_without_its_switch` in `tests/faults/test_cache_availability.py` fails without the fix.
`test_metadata_updates_do_not_hide_a_takeover` checks the fence.

**Cost.** One more lock for each record that a process with an origin receives.

**Still open,** under B382 in the README. The independent reviewer of this fix fenced a connected origin with 20 sequential updates, probably because its
handle skipped versions. Updates 20 ms apart did not.
