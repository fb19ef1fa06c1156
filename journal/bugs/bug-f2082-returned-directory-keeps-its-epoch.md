# F2082: a backup directory that returns after a recovery has given it up keeps its epoch

- **Status:** Open. `a83b7af` has it too.
- **Found by** the second tester of the fixes to backups.
- **Symptom:** A recovery lost DDL and an erasure while the backup volume was absent, and the operator deleted the backup with `--force`. The volume returned, and the rider got a new name. A new backup restored NULL for it, and exited 0.
  If the lost commits had a backup instead, one erasure made that unrestorable.
- **Cause:** The checks of the recovery end without raising the repository's epoch, and nothing repeats them. The recovery has lowered the eras, so new positions sort before the lost ones of the ledger.
- **A likely fix:** Raise the epoch before a backup starts or an erasure is recorded, if the global log has the time of such a recovery (F1960). It was not attempted.
- **Workaround:** Replace that directory and its mirror by empty ones, and destroy the old ones.
- **Test:** The expected failure `F2082`.
