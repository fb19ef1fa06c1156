# F1311: a key that is inserted again before its erasure is recorded loses both archived holders

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** Alice and then Bob had a key during a continuous backup. `'current'` or `'former'` destroyed the archived values of both if Carol got the key in the erasing transaction, or during an outage of the backup volume.
  `'current'` also destroyed Alice's if the erasing transaction itself had inserted Bob.
- **Cause:** The position that divides the two holders was that of the holder row, read when the erasure entered the ledger. Carol's insertion had replaced that row, and an unknown position meant all positions.
- **Fix:** The dry run reads the position with the holder row, and the memo entry of [F1310](bug-f1310-erasure-checks-stale-holder.md) carries it to the pending row. A marker stands for the transaction's own position.
- **Cost:** A field of about 20 bytes in the pending row.
- **Holders without a holder row** have no position, as when a row is older than its table's holder generation. An answer that selected an earlier holder destroyed their changes too, even if only a full backup had that one.
  Such a holder now shares its range with the earlier ones: their erasure leaves the changes alone if no continuous backup has them, and an answer that divides them gets 55000 otherwise.
  The holders that only the changes have are now also read from the holder rows of a former parent. Without those, a plain erasure asked nothing and destroyed all of them.
- **Rejected:** A question after the commit would have had no answer that erases only Bob. The snapshot below the erasure expires within a minute.
- **Tests:** `TestPendingErasureHasThePositionOfItsLastHolder`, `TestInsertionInTheErasingTransactionKeepsTheSparedHolder`, `TestAnswerKeepsTheChangesOfAHolderWithoutAHolderRow`, `TestErasureAsksAboutTheArchivedHoldersOfAWithdrawnLink`, and every third history with changes.
