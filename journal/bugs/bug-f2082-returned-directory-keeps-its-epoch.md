# F2082: a backup directory that returns after a recovery has given it up keeps its epoch

- **Status:** Fixed from cluster version 5. `a83b7af` has it too.
- **Found by** the second tester of the fixes to backups.
- **Symptom:** A recovery lost DDL and an erasure while the backup volume was absent, and the operator deleted the backup with `--force`. The volume returned, and the rider got a new name. A new backup restored NULL for it, and exited 0.
  If the lost commits had a backup instead, one erasure made that unrestorable.
- **Cause:** The checks of the recovery end without raising the repository's epoch, and nothing repeats them. The recovery has lowered the eras, so new positions sort before the lost ones of the ledger.
- **Fix:** If the global log has the time of such a recovery (F1960), a node raises the epoch before it starts a backup or records an erasure.
- **What remains:** A backup among the lost commits misses the erasures that were made while the directory was absent, and the holders of its changes are not registered. Delete it.
- **Test:** `TestLateNodeAwaitsNoErasureOfAnAbandonedDirectory`.
