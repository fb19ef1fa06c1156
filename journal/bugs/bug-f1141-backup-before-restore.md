# F1141: a backup of a new cluster before its restore breaks every erasure

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** The restore exited 0. Every erasure then got 40003, and a continuous backup lacked all restored personal values.
- **Cause:** A backup does not change the catalog, so the cluster passed for new. The restore replaced its lineage, and wrote rows that the archiver had no catalog for.
- **Fix:** A restore refuses a cluster that has a lineage. From cluster version 5, the transaction that begins it checks that too. A backup is refused during a restore, before and after it creates the lineage.
- **Cost:** A cluster that has had a backup must be emptied before a restore.
- **Test:** `TestRestoreRefusesAClusterWithASlotOrABackup`, `TestRestoreExcludesBackupsAndSlots`.
