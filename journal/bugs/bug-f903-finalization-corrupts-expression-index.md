# F903: a finalization corrupts each index whose function changes its result

- **Status:** Fixed.
- **Found by** the tester of the operator's tools, with the stand-in for the next release.
- **Symptom:** Lookups missed rows, a duplicate committed, and a scan after a deletion got XX001.
- **Cause:** Entries were computed with the evaluator of the current era.
- **Fix:** From cluster version 5 on, an index, a check, a view and a `WHEN` clause record their cluster version. One without a record has version 4. Entries are always computed at the index's version.
  `builtin.resultVersions` lists the functions whose results a version changes. In an earlier definition, such a call is pinned to the definition's version. It then equals no call of a query, so the planner skips the index.
- **Cost:** A release must list each changed function. If it does not, the entries stay consistent, but a lookup can differ from a scan. An index on a changed function serves no query until it is created again.
  Skipping every earlier expression index would need no list, but would turn all their lookups into scans at each finalization.
- **Test:** `checkVouchers` in `TestRollingUpgrade`.
