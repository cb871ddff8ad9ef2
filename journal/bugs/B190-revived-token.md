# B190: a revoked token worked again during a rolling upgrade

Found by the independent reviewer of the fix for [B145](B145-second-rotation.md), which caused it.

**Symptom.** A leader of 0.2.0 revoked all tokens and rotated again. Under the next new leader the first token worked.

**Cause.** That release keeps the list of earlier tokens as an unknown field.

**Fix.** The list ends with a copy of `previous_token`, and is void if the two differ.

**Test.** `ReplacedTokensTest.ARotationByTheEarlierReleaseRevivesNoToken`, which fails without the comparison.

**First case.** `revoked_token_revives_after_upgrade` and its control pass.

**Cost.** One more token in the record during a grace period.
