# F930: an erasure destroys another holder's values in a continuous backup

- **Status:** Fixed from cluster version 5. [F1180](bug-f1180-erasure-reaches-holder-of-abandoned-history.md) is the same after a restore.
- **Found by** the tester of the admitted limits.
- **Symptom:** Alice had key 42 during a continuous backup, and Bob after her. His erasure asked nothing, and destroyed her archived values.
- **Cause:** The key store lists only the holders of a backup's first part. Without a question, the erasure destroyed the key's secrets at all positions.
- **Fix:** While a backup may have changes, an insertion keeps up to eight earlier holders in the holder row, and the sweep spares that row. An insertion's time is at least the start of each registered backup, so it tells without a clock
  which backups may have the holder. The erasure passes the holders of its table and of the related ones to the rule. A continuous backup also registers the subjects that have no values yet.
  After a take-over or a recovery, the ledger names the archives that had ended before the last holder's insertion, and an erasure of only that holder spares them.
- **Limits:** Only the last insertion has a known position, and only in its own epoch. So an answer that separates two earlier holders, or two in an archive of an earlier epoch, gets 55000. A key that was reused before the finalization has no list.
- **Cost:** Under a continuous backup, inserting a subject reads its holder row, and the holder rows of deleted subjects stay until that backup is deleted. Neither was measured.
  A holder that was erased as the last one raises the question again after a reuse, because values may have followed its erasure.
- **Rejected:** Destroying only from the last insertion on would miss a person who was entered again, silently. Registering each replaced holder in the key store would rewrite shards at the rate of reuse, and an erasure would have to wait for the archive.
- **Tests:** `TestErasureAsksAboutTheHoldersThatOnlyChangesHave`, `TestSuccessorKeepsTheArchivedHoldersThatItsAnswerSpares`, `TestHolderRowListsTheHoldersSinceAContinuousBackup`, and `TestRandomHistoriesWithChangesNeitherLoseNorLeakAValue` with three planted defects.
