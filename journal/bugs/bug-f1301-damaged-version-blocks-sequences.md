# F1301: after a recovery, a damaged format version blocks `nextval`

- **Status:** Fixed.
- **Found by** the tester of the fixes to backups.
- **Symptom:** No gateway reserved sequence values until the backup was deleted.
- **Cause:** An unknown version counted as that of a later release, so the nodes waited for the backup to become readable.
- **Fix:** After a recovery it counts as damage, since waiting cannot make it readable. The nodes log the backup and continue.
- **Test:** `TestRecoverKeepsTheResetsThatTheClusterHas`.
