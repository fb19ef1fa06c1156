# F919: the snapshot does not advance if an earlier statement would draw other sequence values

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** An audit trigger with a `WHEN` clause and a `serial` key fired on one snapshot and not on the next. `FOR UPDATE` got 40001, although no result differed.
- **Cause:** `functionRepeater` requires exactly the same calls, which `COMMIT` does not.
- **Fix:** The repetition uses `callVerification`, on a function log of its own. The commit still verifies the original calls.
- **Cost:** A draw that only the repetition makes is skipped. If a later result shows that value, `COMMIT` gets 40001.
- **Test:** `TestSnapshotAdvancesAfterARowLock`.
