# F361: a backup that ran during a restore was never read for its keys

- **Found by** the `inheritance` tester, without any fault.
- **Symptom:** the earlier cluster was writing a backup during a restore, and completed it before the take-over. The successor's sequence drew keys that this backup has for other riders. Erasing the new riders destroyed those riders' names in it.
- **Cause:** the restore registered the backup, although it could not read it without a manifest. The take-over read only unregistered backups.
- **Fix:** a restore leaves a newer, incomplete backup to the take-over, which adopts it like one that started after the restore. `restore --take-over` still registers it at once, so that every erasure reaches it, and reads it in its last step.
- **Test:** `TestTakeOverReadsABackupThatWasRunningDuringTheRestore`.
- **Cost:** the take-over reads the backup instead of the restore. That exposed [F394](bug-f394-restored-holder-in-adopted-branch.md) and [F395](bug-f395-current-holder-before-take-over.md) for a backup that runs during the restore; before, both needed one that started after it. The fix stays, because those keep a value, and this bug destroyed one.
- **Limits:** a backup that completes after the take-over is not read. The manual requires that the earlier cluster has stopped by then.
- **Still open:** a restore or take-over also registers a newer backup whose row files it cannot read, and exits 0. Only the nodes log the error, and no later take-over reads that backup. If the files return and the successor reuses one of its keys, `domicile.erase` destroys the other subject's values instead of getting 55000. No fix was attempted, for lack of time. Test: the expected failure `reuseKeyOfUnreadableBackup`.

## Outcome with format 4

Fixed by [holders](../holder-rows.md): each insertion has an ID, and the key store lists them without reading rows. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.

The case that this file calls open was closed later, by the holders of keys. Commit `5ecfd585` removed its expected failure.
