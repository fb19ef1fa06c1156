# F1563: a closed cursor `WITH HOLD` keeps the snapshot from advancing

- **Status:** Fixed.
- **Found by** the tester of the fixes to locks and sessions.
- **Symptom:** After such a cursor, `FOR UPDATE` returned an outdated row, and `COMMIT` got 40001.
- **Cause:** The cursor uses a copy of its result, so the original never learned that its rows were fetched.
- **Fix:** `DECLARE` marks all rows of the original as fetched. The commit already verified them all.
- **Cost:** None.
- **Test:** `TestSnapshotAdvancesAfterARowLock`.
