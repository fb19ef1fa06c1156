# F986: after a restore to just before DDL, an erasure reaches the wrong rows of a newer backup

- **Status:** Fixed.
- **Found by** the review of the code.
- **Symptom:** The backup kept a value of the erased rider, and lost one of another.
- **Cause:** With the time of [F840](bug-f840-take-over-before-ddl-keeps-sequences.md), `IsDescendantOf` took the newer backup for an ancestor. So a later subject key found its column by a field number that the two histories had given to different columns.
- **Fix:** That of F840. For a cluster that has stored `txn.NoDeadline`, `IsDescendantOf` compares the field counts at the restore. `ListEarlierRestores`, which DDL replays, treats that time as unknown from cluster version 5.
- **Unchanged:** A backup that was already encrypted again under the wrong column stays so.
- **Test:** `TestSuccessorOfARestoreJustBeforeDDLKnowsTheNewerBackups`, `TestRestoreWithAnUnknownTimeHasNoLaterColumnAsAnAncestor`.
