# F286: an erasure missed a truncated row after its key left another owner

- **Found by** the model of owners, at seed 9106.
- **Symptom:** a backup precedes the subject key, and a card then gets rider 1. After a `TRUNCATE`, rider 2's card takes the key and is deleted. Erasing rider 1 left the backed-up value.
- **Cause:** a retained index omitted every key that had left an owner, even after the truncation.
- **Fix:** that record has the time of the last truncation before it.
- **Test:** `TestTruncatedRowKeepsItsOwnerAfterTheNextRowLeavesAnother` (removed).

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current tests are `TestErasureReachesTheOwnersOfAValueAfterRandomDeclarations` and `TestErasureReachesExactlyItsSubjectInABackup`. That was judged by subject, without bringing the bug back.
