# F340: only the first adopted backup could count as the restored holder's

- **Found by** a review of [F337](bug-f337-holder-of-adopted-backup.md)'s fix.
- **Symptom:** the earlier cluster takes `tuesday` and `wednesday`, reuses a key and takes `friday`. After the take-over, `'current'` leaves the restored holder's values in `wednesday`, and `'former'` destroys them.
- **Cause:** a take-over adds one event `KeysLost` for each backup. `findLostKeys` treats every backup after any one event as unlisted, and so as the former holder's.
- **Failed attempt (`6c6fabc4`):** only backups after the last event counted as unlisted. That removed the symptom, but the old rule hides some cases of [F352](bug-f352-deletion-before-adopted-backup.md), which then lost or kept values. [F339](bug-f339-holder-deleted-before-take-over.md) has the counts.
- **Fix:** after that of F352, an event also covers the backups that directly follow it and descend from the restored one. The take-over records that in the event's new optional field `IsDescendant`.
- **Still open:** the old rule stays after the backup of a drill of an older one, and if an adopted backup is unreadable or has no table with reusable keys. The symptom returns if such a backup lies between `tuesday` and `wednesday`. A drill's backup and an unreadable one both showed it, and the third form was not tried.
- **Test:** `TestSeveralAdoptedBackupsHaveTheRestoredHolder`, and the expected failure `eraseHolderAdoptedAfterOlderDrill`.

## Outcome with format 4

Fixed by [holders](../holder-rows.md): backups are never compared, and one secret serves a holder in all of them. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.

The case that this file calls open was closed later, by the holders of keys. Commit `5ecfd585` removed its expected failure.
