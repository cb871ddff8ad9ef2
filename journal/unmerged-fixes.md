# Fixes that are in the history, but not in the tree

These were written, but have not passed the whole test suite. A merge with the strategy `ours` keeps their commits, so apply them with `git cherry-pick`.

| Bugs | Commits |
|---|---|
| K7, B299, K12, U7 | `11ea3db2~1..11ea3db2` |
