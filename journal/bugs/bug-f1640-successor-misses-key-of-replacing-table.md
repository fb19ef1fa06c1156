# F1640: a successor's erasure misses archived values if the abandoned history also replaced the subject table

- **Status:** Fixed for the archives that are written from cluster version 5, as F1595.
- **Found by** the tester of the later fixes to erasures and locks.
- **Symptom:** The erasure with `'both'` was acknowledged, and a restore of the backup's end returned a value that preceded its subject key.
- **Cause:** `listBackupsLackingLinks` took the related tables only from the successor's catalog, which lacks the replacing table.
- **Fix:** It also takes those of the retained backups, as the erasure itself does.
- **Test:** `TestSuccessorFollowsAnAbandonedSubjectKeyOfAReplacingTable`.
