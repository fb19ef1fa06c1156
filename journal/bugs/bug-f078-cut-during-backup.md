# A cut during a backup or its deletion blocked every erasure

- **Found by** the `operator` tester.
- **Symptom:** every erasure got 40003, also after the heal.
- **Cause:** the files were deleted before the registration, and that only through the first region.
- **Fix:** the registration is first marked as deleted, through any region that reaches the global log. Nodes remove the files of a marked backup themselves, before they acknowledge an erasure. The mark also overrides a registration that is in doubt.
- **Test:** `TestBackupDeletionInACutBlocksNoErasure`.
- **Cost:** one more global write for a deletion. A backup whose registration fails waits 10 s before it cleans up.

## Faults that the `restores` tester found in this fix

- **Regression:** a foreign file made the deletion fail after the mark, so every erasure got 40003 while the backup stayed restorable. The command now refuses before the mark. If the file appears later, nodes delete the backup's own files and leave it. Tests: `TestRefusedBackupDeletionChangesNothing` and `TestDeletionRemovesABackupBesideForeignFiles`. Cost: listing the backups reads each one's directory.
