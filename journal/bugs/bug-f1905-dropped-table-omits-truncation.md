# F1905: `TRUNCATE`, `INSERT` and `DROP TABLE` in one transaction send the insertions without the truncation

- **Status:** Fixed. It was a regression of F1685, and never released.
- **Found by** the tester of the fixes to the change feed.
- **Symptom:** The subscription stopped for good with 23505.
- **Cause:** A table that the transaction drops gets no Truncate message, but all its changes were sent.
- **Fix:** If the publication has `truncate`, the changes after the truncation are omitted too.
- **Test:** `TestSlotOmitsTheChangesBetweenATruncationAndADrop`.
