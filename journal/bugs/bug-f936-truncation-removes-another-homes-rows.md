# F936: a truncation in one home's slot deletes another home's newer rows

- **Status:** Fixed.
- **Found by** the tester of problems that the documents admit.
- **Symptom:** A PostgreSQL server with subscriptions to two homes lost the rows that one had inserted after a `TRUNCATE`.
- **Cause:** Every home sends a Truncate, which a stock subscription applies to the whole table. Only slices waited for each other.
- **Fix:** From cluster version 5 on, the slots of other homes wait like slices, for tables with a home column. Their states are shared rows, so no message is needed.
  Sending deletions was rejected: the dropped rows are purged by then, and recording them would cost as much retention as a `DELETE`. Waiting only for PostgreSQL subscriptions would need a guess from the startup parameters.
- **Cost:** After a `TRUNCATE` of such a table, a stopped consumer or a cut-off region holds back the slots of all homes. A program that reads them one after another waits forever.
- **Test:** `TestTruncationRemovesNoRowOfAnotherSlot`.
