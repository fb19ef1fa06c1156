# F927: a snapshot that cannot advance because of a cut gives 40001

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** A block had read a home that was then cut off, and locked a local row that had changed. It got 40001 instead of 55R01, so clients retry at once.
- **Cause:** `tryRepeatCallsAt` returns only a boolean. By the code, 55P03, 53200 and 72000 are lost in the same way.
- **Fix:** The repetition returns an error that describes the server: 55R01, 55P03, or one of the classes 53, 57, 72 and XX. Any other is a changed result.
- **Test:** `TestSnapshotAdvancesAfterARowLock`.
