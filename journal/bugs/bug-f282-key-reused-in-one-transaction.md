# F282: a key that one transaction reused and freed lost a backed-up value

- **Found by** the `loops` tester.
- **Symptom:** `ALTER TABLE` gives `c` a subject key, and a backup has its ownerless row 3. One transaction deletes that row, inserts row 3 for rider 1, and deletes or
  reassigns it. Erasing rider 1 got no 55000, and a restore had NULL for the ownerless value.
- **Cause:** the insertion cancels the tombstone. A second deletion writes it again with the time of the former owner's record, and a reassignment leaves none. So `<=` would miss the
  reassignment, and would ask after every deletion of an owned row.
- **Fix:** the deletion of an ownerless row leaves a mark unless its key has left an owner before. No insertion cancels it.
- **Test:** `TestOwnerlessKeyThatOneTransactionReusesAndReleasesIsAmbiguous` (removed).
- **Cost:** a read and a small permanent row for each such deletion, while a backup precedes the subject key.
- **Unchanged:** if the new row stays with its owner, the transaction counts as an update of that row, as the manual says.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current tests are `TestOnlyAnotherTransactionsInsertionChangesTheHolder` and `TestErasureReachesExactlyItsSubjectInABackup`. That was judged by subject, without bringing the bug back.
