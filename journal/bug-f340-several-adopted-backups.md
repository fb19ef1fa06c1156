# F340: only the first adopted backup can count as the restored holder's (open)

- **Found by** a review of [F337](bug-f337-holder-of-adopted-backup.md)'s fix.
- **Symptom:** the earlier cluster takes `tuesday` and `wednesday`, reuses a key and takes `friday`. After the take-over, `'current'` leaves the restored holder's values in `wednesday`, and `'former'` destroys them.
- **Cause:** a take-over adds one event `KeysLost` for each backup. `findLostKeys` treats every backup after any one event as unlisted, and so as the former holder's.
- **Failed attempt (`6c6fabc4`):** only backups after the last event counted as unlisted. That removed the symptom, but the old rule hides some cases of [F352](bug-f352-deletion-before-adopted-backup.md), which then lost or kept values. [F339](bug-f339-holder-deleted-before-take-over.md) has the counts.
- **Test:** the expected failure `eraseHolderOfSeveralAdoptedBackups`.
