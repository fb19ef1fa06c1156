# F1142: a slot that precedes a restore skips every restored row

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** The slot stayed healthy, and sent 1 of 4 insertions.
- **Cause:** As in [F1141](bug-f1141-backup-before-restore.md): the rows are written while the catalog is empty.
- **Fix:** A restore refuses a cluster with a slot. From cluster version 5, the transaction that begins it checks that too, and the creation of a slot gets 55000 during a restore.
- **Test:** `TestRestoreRefusesAClusterWithASlotOrABackup`, `TestRestoreExcludesBackupsAndSlots`.
