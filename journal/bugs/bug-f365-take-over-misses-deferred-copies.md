# A take-over missed erased values that a restored deferred call had copied

- **Found by** the `inheritance` tester, without any fault.
- **Symptom:** a call that was pending in the backup copied a rider's name to a receipt, right after the restore. The earlier cluster erased the rider. After the take-over the receipt still had the name.
- **Cause:** the pass of [F209](bug-f209-erasure-during-restore.md) visited only the keys of the backup.
- **Fix:** it then scans the rows under each erased subject's key prefix for the erased references, and repeats that until one snapshot has none. A copy in a table that the erasure does not reach stays. No logged call has changed.
- **Test:** `TestTakeOverErasesTheCopiesOfARestoredDeferredCall`.
- **Cost:** a restore and a take-over read one span for each table and each subject erased since the import (see [F392](bug-f392-restore-scans-erased-subjects.md)), and keep the erased references in memory.

## Still open

A computed value such as `upper(name)`, or a copy across a subject key, has a new reference, and nothing stored links that to its source. Repeating the erasure
by key would destroy the values that the successor's clients have written. A table that the backup lacks is not scanned, but only a client can create one.

**Failed attempt (`5497572c`):** no deferred call ran before the take-over. A drill never takes over, so its calls never ran, and `TestSlowBackupIsConsistentAndCoversErasures` failed.

## Outcome with format 4

Fixed: the ledger outlives backups, and a take-over repeats whole erasures. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.
