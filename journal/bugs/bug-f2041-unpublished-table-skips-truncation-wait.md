# F2041: a slot skips the wait after a `TRUNCATE` if that transaction unpublishes the table

- **Status:** Fixed. It was a gap in the fix of F1685.
- **Found by** the tester of that fix.
- **Symptom:** A lagging slot's truncation removed the rows that another home's slot had sent for the same transaction.
- **Cause:** The wait covered only the tables that are published at the commit.
- **Fix:** It also covers each table whose truncation the slot sends.
- **Test:** `TestSlotAwaitsTheTruncationOfATableThatIsThenUnpublished`.
