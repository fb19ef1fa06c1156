# F2040: `ADD PRIMARY KEY` moves rows unnoticed if its transaction then changes the publication

- **Status:** Fixed. It was a gap in the fixes of F1320 and F1685.
- **Found by** the tester of those fixes.
- **Symptom:** One transaction published `truncate`, added the key, wrote the table and restored the publication. No slot sent the move. A `TRUNCATE` before such a key was lost in the same way.
- **Cause:** The check read the publications of the statement, and the slot those of the commit.
- **Fix:** The check reads both. A truncation follows the publications of its statement even if the table is then sent again.
- **Test:** `TestAddedPrimaryKeyMovesNoRowToASlotThatCannotSendIt`.
