# F1120: during an initial copy, the rows of a newly added table are never sent

- **Status:** Fixed.
- **Found by** the tester of clients and connectors.
- **Symptom:** Rows that were inserted after `ALTER PUBLICATION ... ADD TABLE` never arrived.
- **Cause:** A step scanned at the newest seal, but only the tables that were published at the stream's older position. Its range then counted as copied.
- **Fix:** A step is planned only while the stream has the catalog of that seal.
- **Cost:** After DDL, the copy pauses until the stream has reached it.
- **Test:** `TestInitialCopyHasTheRowsOfAnAddedTable`.
