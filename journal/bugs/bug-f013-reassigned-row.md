# Erasing a row's new owner destroyed the former owner's backed-up value

- **Found by** the `leads` tester.
- **Symptom:** a device went from rider 2 to rider 1. After rider 1's erasure, a restore gave rider 2 the device without its token.
- **Cause:** an erasure applied the keys that it had cleared to every backup, whoever owned the row there.
- **Fix:** if a backup's own links lead from the table to the subject's, such a key counts only for a row without an owner. For a link that is newer than the backup, the row belongs to its first owner since the declaration.
- **Test:** `TestErasureReachesExactlyItsSubjectInABackup`. `TestBackupFollowsLaterDeclarationsAndKeepsDeletedValues` asserted the loss, and now asserts the value.
- **Cost:** 8 more bytes of memory for each backed-up row without an owner.

## Faults that the `restores` tester found in this fix

- **Regression:** after a subject key was corrected, a restore returned an erased value, because the backup's withdrawn link was trusted. It now is only if the cluster has the same declaration. Test: `TestErasureReachesExactlyItsSubjectInABackup`.
- `TestBackupFollowsLaterDeclarationsAndKeepsDeletedValues` had lost its value that is sent again for a new owner. It is back with another expectation: the backed-up copy is the former owner's, and leaves with that one's erasure. Replicas cannot compare personal values, so nothing tells it from a new value.

## A key that is declared again

- **Symptom:** a row that was reassigned between the backup and a new declaration lost its backed-up value with the new owner's erasure.
- **Cause:** values may change their owner while no key is declared, so a new declaration made the erasure distrust every owner in the backup.
- **Fix:** the write that moves a value in that interval marks its row. Only marked rows override the backup's owner.
- **Test:** `TestErasureRemovesExactlyItsSubjectAfterRandomChangesOfOwners` (removed), and three cases of `TestErasureReachesExactlyItsSubjectInABackup`.
- **Cost:** one system row for each such row, and one read for each erased row of a table whose key has been withdrawn.

## Finds of the `archives` tester

- **Regression:** a value that moved while its key was withdrawn survived the new owner's erasure in a backup, unless an `UPDATE` kept its reference. Examples are `name = lower(name)`, a value that is sent again, and a `DELETE` with an `INSERT`.
- **Fix:** replicas cannot tell such a value from a new one. So the write marks its row as rewritten, the new owner's erasure gets 55000, and `erase_reused_key` takes the answer.
- **Test:** `TestRowThatIsRewrittenWithoutASubjectKeyIsAmbiguous` (removed). The model of owners now answers that error.
- **Cost:** one system row for each row that is deleted or reassigned in that interval.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current tests are `TestErasureReachesExactlyItsSubjectInABackup` and `TestErasureReachesTheOwnersOfAValueAfterRandomDeclarations`. That was judged by subject, without bringing the bug back.
