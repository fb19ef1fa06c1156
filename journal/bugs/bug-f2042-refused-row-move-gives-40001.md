# F2042: a refused `ADD PRIMARY KEY` gives an interactive migration 40001 at every attempt

- **Status:** Fixed. It was a regression of the fix of F2040, which no release has.
- **Found by** the tester of that fix.
- **Symptom:** `COMMIT` got 40001 instead of 55000.
- **Cause:** Only the homed record knows the publications of the commit. There the statement failed, whose success the client had seen.
- **Fix:** The error fails the commit, as a deferred constraint does.
- **Test:** `TestAddedPrimaryKeyMovesNoRowToASlotThatCannotSendIt`.
