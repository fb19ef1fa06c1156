# The answer `'current'` made an erasure skip a backup

- **Found by** the `identity` tester. `bd2cc5f` does not have it.
- **Symptom:** a restore returned an erased subject that only a newer backup had.
- **Cause:** one argument answers about tables and about keys, and was applied to a lost key that had never been reused.
- **Fix:** `'current'` spares those backups only for a reused key. A lost key in a possibly replaced table now appears in the error, and `'former'` reaches it.
- **Test:** `TestErasureOfAReusedKeyNamesItsHolder`, for the first.
- **Cost:** none.

## Finds of the `archives` tester

- **Regression:** `'former'` also erased the same lost key of an unrelated table that once had the name.
- **Fix:** that part is undone. The caller erases such a table by its own name. Test: `TestErasureOfAFormerHolderSparesAnAmbiguousTable` (removed).

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current tests are `TestErasureReachesExactlyItsSubjectInABackup` and `TestRuleDividesTheHoldersForEachAnswer`. That was judged by subject, without bringing the bug back.
