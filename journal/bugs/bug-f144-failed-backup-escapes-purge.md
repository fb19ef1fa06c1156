# A failed backup was unregistered although its files remained

- **Found by** the `operations` tester.
- **Symptom:** its volume was unmounted during the backup. After it returned, it kept an erased value past `purged_at`.
- **Cause:** the cleanup skipped a region whose directory was unreachable, and unregistered anyway.
- **Fix:** the deletion mark of `bug-f078-cut-during-backup.md` stays until every region has deleted its files.
- **Test:** `TestBackupThatLosesItsVolumeIsDeletedOnceThatReturns`.
- **Cost:** that region's erasures get 40003 until the volume returns, or `backup delete --force`.
