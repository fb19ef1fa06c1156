# F1180: an erasure destroys the archived values of a holder that the restore has left behind

- **Status:** Fixed from cluster version 5.
- **Found by** the fix of [F930](bug-f930-erasure-destroys-archive-of-other-holder.md), whose report names it as untried.
- **Symptom:** Alice gets key 42 during a continuous backup. A successor is restored to an earlier time, gives the key to Bob, and erases him. It asks nothing, and the old archive loses Alice's values. A recovery that loses her insertion does the same.
  A key from a sequence is not affected, since a restore continues above the archive's values.
- **Cause:** Only the holder rows list the holders of the changes, and the successor has them as of its restored time. A key without another known holder is erased at all positions.
- **Considered:** Sparing the archive would silently miss a person who registers again after the restore has lost her row. Asking for every holder that is newer than the restore would give most erasures 55000 until the backup is deleted.
- **Fix:** A take-over reads the holder rows in the changes after the restored time, and registers those holders in the key store while the cluster is still a drill. A recovery does so for all changes, before it lets erasures proceed.
  It first appends an increment that ends the chain, so that a writer which has checked the ledger before the fence collides with it.
  The usual rule then asks. So a copy and swap that a restore has undone needs `'both'`, like any other.
- **Cost:** The take-over reads those changes once more, and each node of a recovery the whole chain. Neither was measured.
- **Limits:** Take-overs and recoveries before version 5 have registered nothing.
- **Tests:** `TestSuccessorAsksAboutTheHoldersThatFollowItsTime`, `TestContinuousBackupEndsWithARecovery`.
