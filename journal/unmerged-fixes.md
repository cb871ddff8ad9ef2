# Fixes that are in the history, but not in the tree

These were written, but have not passed the whole test suite. A merge with the strategy `ours` keeps their commits, so apply them with `git cherry-pick`.

| Bugs | Commits |
|---|---|
| B143, U6, U10, B97, B415 | `72bfcd0d~8..72bfcd0d` |
| K7, B299, K12, U7 | `11ea3db2~1..11ea3db2` |
