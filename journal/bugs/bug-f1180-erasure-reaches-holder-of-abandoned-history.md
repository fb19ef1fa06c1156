# F1180: an erasure destroys the archived values of a holder that the restore has left behind

- **Status:** Open.
- **Found by** the fix of [F930](bug-f930-erasure-destroys-archive-of-other-holder.md), whose report names it as untried.
- **Symptom:** Alice gets key 42 during a continuous backup. A successor is restored to an earlier time, gives the key to Bob, and erases him. It asks nothing, and the old archive loses Alice's values. A recovery that loses her insertion does the same.
  A key from a sequence is not affected, since a restore continues above the archive's values.
- **Cause:** Only the holder rows list the holders of the changes, and the successor has them as of its restored time. A key without another known holder is erased at all positions.
- **Considered:** Sparing the archive would silently miss a person who registers again after the restore has lost her row. Asking for every holder that is newer than the restore would give most erasures 55000 until the backup is deleted.
- **A fix** would register, at the take-over or the recovery, the holders of the changes after the restored position in the key store. Erasures would have to wait for that, as they do for a running backup. It was not built.
- **Test:** The known issue `F1180`.
