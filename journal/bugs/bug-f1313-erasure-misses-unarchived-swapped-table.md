# F1313: an erasure misses a swapped-out table whose first values are not archived yet

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** A table was created, filled and swapped out by two renames during a continuous backup. An erasure before the next increment asked nothing, and a restore returned the old table's value even after `'both'`.
- **Cause:** A live table was related only through the ledger's list of a backup's tables, which the writer extends when it archives the table's first value.
- **Fix:** The erasing transaction relates each live predecessor that the first part of a growing backup lacks under its current name. That depends on the catalog alone.
- **Cost:** `'both'` also clears the live values of such a table, as it does for one that a full backup has. While the repository is unreachable, `domicile.erase` in its successor gets 55R01.
- **Rejected:** Waiting for the archive would block erasures behind any transaction in doubt.
- **Tests:** `TestTableThatOnlyChangesHaveIsRelatedBeforeItIsArchived`, and the first erasure of `TestQuestionAfterTheCommitErasesTheLastHolderAndStaysPending`.
