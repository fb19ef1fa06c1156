# F854: the initial copy sends NULL for a column whose type is being changed

- **Status:** Fixed.
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** One step had NULL in a `NOT NULL` column.
- **Cause:** The step read unconverted rows inside a stage, and was encoded with the definitions of its outcome.
- **Fix:** No step is planned at a seal whose catalog has a stage that writes rows.
- **Test:** `TestChangeFeedFollowsStagedChanges` copies during a conversion, but passes without the fix, since its stream has already reached the stage. The race needs a stream that lags, which the condition of [F1120](bug-f1120-initial-copy-skips-an-added-table.md) excludes too, and `TestInitialCopyHasTheRowsOfAnAddedTable` fails without that.
