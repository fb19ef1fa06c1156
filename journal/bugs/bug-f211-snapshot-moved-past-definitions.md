# F211: a transaction saw a routine from before a migration, and the rows from after it

- **Found by:** the `ledgers` tester.
- **Symptom:** During `UPDATE accounts ...; CREATE OR REPLACE FUNCTION get_scale() ...`, a block got the old scale and then the new balance, and committed.
- **Cause:** A snapshot from which no row had been read counted as unused, although the client had seen results of its definitions. It then moved after a staged change, at an advisory lock and for a stronger read mode. All three showed the bug.
- **Fix:** All three go through `tryMoveSnapshot`. If the catalog has changed and an earlier call depends on it, the earlier calls run again and must have the same plans and results. Never moving such a snapshot would give 40001 after any unrelated migration.
- **Test:** `TestSnapshotMovesOnlyIfEarlierResultsHold`.
- **Cost:** Those calls run twice. If their definitions have changed, the next read gets 40001, or 25001 after a change of the read mode.
