# Erasing a row's new owner destroyed the former owner's backed-up value

- **Found by** the `leads` tester.
- **Symptom:** a device went from rider 2 to rider 1. After rider 1's erasure, a restore gave rider 2 the device without its token.
- **Cause:** an erasure applied the keys that it had cleared to every backup, whoever owned the row there.
- **Fix:** if a backup's own links lead from the table to the subject's, such a key counts only for a row without an owner. For a link that is newer than the backup, the row belongs to its first owner since the declaration.
- **Test:** `TestErasureReachesExactlyItsSubjectInABackup`. `TestBackupFollowsLaterDeclarationsAndKeepsDeletedValues` asserted the loss, and now asserts the value.
- **Cost:** 8 more bytes of memory for each backed-up row without an owner.
