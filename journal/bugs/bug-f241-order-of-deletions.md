# Deletions of a key were ordered by their start

- **Found by** the `tombstones` tester.
- **Symptom:** `'former'` missed a holder whose deleting transaction had begun before the previous deletion.
- **Cause:** a tombstone has the time of `BEGIN`, and the newest one counted as the last.
- **Fix:** tombstones are ordered by the newest backup that they saw at their commit. Two commits between a backup's registration and the next one are still ordered by their start, which matters only if that backup's position is between them.
- **Test:** `TestDeletionsOfAKeyCountInTheOrderOfTheirCommits` (removed).
- **Cost:** an erasure reads ten more minutes of its key's tombstones, up to 10,000.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current tests are `TestOnlyAnotherTransactionsInsertionChangesTheHolder` and `TestRandomHistoriesNeitherLoseNorLeakAValue`. That was judged by subject, without bringing the bug back.
