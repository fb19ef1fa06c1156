# F1311: a key that is inserted again before its erasure is recorded loses both archived holders

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** Alice and then Bob had a key during a continuous backup. `'current'` or `'former'` destroyed the archived values of both if Carol got the key in the erasing transaction, or during an outage of the backup volume.
  `'current'` also destroyed Alice's if the erasing transaction itself had inserted Bob.
- **Cause:** The position that divides the two holders was that of the holder row, read when the erasure entered the ledger. Carol's insertion had replaced that row, and an unknown position meant all positions.
- **Fix:** The dry run reads the position with the holder row, and the memo entry of [F1310](bug-f1310-erasure-checks-stale-holder.md) carries it to the pending row. A marker stands for the transaction's own position.
- **Cost:** A field of about 20 bytes in the pending row.
- **Limits:** A holder without a holder row has no position. That concerns a row that is older than its table's holder generation, as after the table has lost the foreign key of its key prefix. This case was read, and not run.
- **Rejected:** A question after the commit would have had no answer that erases only Bob. The snapshot below the erasure expires within a minute.
- **Tests:** `TestPendingErasureHasThePositionOfItsLastHolder`, `TestInsertionInTheErasingTransactionKeepsTheSparedHolder`.
