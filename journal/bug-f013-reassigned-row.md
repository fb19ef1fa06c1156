# Erasing a row's new owner destroyed the former owner's backed-up value

- **Found by** the `leads` tester.
- **Symptom:** a device went from rider 2 to rider 1. After rider 1's erasure, a restore gave rider 2 the device without its token.
- **Cause:** an erasure applied the keys that it had cleared to every backup, whoever owned the row there.
- **Fix:** if a backup's own links lead from the table to the subject's, such a key counts only for a row without an owner. For a link that is newer than the backup, the row belongs to its first owner since the declaration.
- **Test:** `TestErasureReachesExactlyItsSubjectInABackup`. `TestBackupFollowsLaterDeclarationsAndKeepsDeletedValues` asserted the loss, and now asserts the value.
- **Cost:** 8 more bytes of memory for each backed-up row without an owner.

## Faults that the `restores` tester found in this fix

- **Regression:** after a subject key was corrected, a restore returned an erased value, because the backup's withdrawn link was trusted. It now is only if the cluster has the same declaration. Test: `TestErasureReachesExactlyItsSubjectInABackup`. **Still open:** a row that was reassigned between the backup and a new declaration loses its backed-up values with either owner's erasure, as on `bd2cc5f`.
- `TestBackupFollowsLaterDeclarationsAndKeepsDeletedValues` had lost its value that is sent again for a new owner. It is back with another expectation: the backed-up copy is the former owner's, and leaves with that one's erasure. Replicas cannot compare personal values, so nothing tells it from a new value.
