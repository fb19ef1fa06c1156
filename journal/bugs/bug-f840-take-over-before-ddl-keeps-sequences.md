# F840: a take-over does not advance sequences after a restore to just before DDL

- **Status:** Fixed.
- **Found by** the tester of backups.
- **Symptom:** The successor drew the key 3, although the archive had 20,002.
- **Cause:** The restored seal was the end of an era, whose time is `txn.NoDeadline`. That was stored as `RestorePoint.BackupTime`, so no backup was newer.
- **Fix:** `findRestoreTime` stores the time that the restore was asked for. A stored `txn.NoDeadline` counts as unknown, so the take-over reads every backup.
- **Test:** `TestSuccessorOfARestoreJustBeforeDDLKnowsTheNewerBackups`.
