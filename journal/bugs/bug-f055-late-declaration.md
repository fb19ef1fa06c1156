# Erasures missed backups after a late declaration and a deletion

- **Found by** the `privacy` and `known` testers.
- **Symptom:** `purged_at` was set, and a restore returned a card's token.
- **Cause:** a link was lost if the backup lacked its parent, if its key or both its tables were dropped, or if the backup lacked its column and the live row was gone. An invalid ID for a dropped table was ignored.
- **Fix:** links live in the catalog's history, apply to the backups that precede their removal, and may lead to a table that a backup lacks. While a backup is older than a link, a row that leaves its owner records that owner. `TRUNCATE` and drops cannot, so they get 55000 while a backup lacks the column. Holding every erasure pending on such a backup was rejected: one migration would block them all.
- **Test:** `TestErasureReachesExactlyItsSubjectInABackup`.
- **Cost:** two system rows for each such deletion, which stay after the backup is gone, and one more read for each owned row of an erasure.

## Faults that the `restores` tester found in this fix

- A key that was declared before the upgrade recorded no former owners, since the history lacks it. The backups' field counts now decide. Test: `TestSubjectKeyOfVersion2RecordsFormerOwners`. Cost: deleting an owned row of such a table scans the list of backups.
- A copy and swap of the owner's table lost the former owners. An erasure now reads those of its predecessors too.
- A later link below a table voided the record of a row's first owner. Keeping the record alone would leak the newly linked rows, so those now go to the second owner, and the row itself to the first.
- Test of both: `TestErasureReachesExactlyItsSubjectInABackup`.

## A column that is filled after the backup

- **Fix:** A backup reports which fields are NULL in some row. While it precedes the declaration, a drop or `TRUNCATE` gets 55000 if the key is among them or they are unknown. Tests: the same, and `TestErasureRemovesExactlyItsSubjectAfterRandomChangesOfOwners` (removed).
- **Other values in the column:** refusing every `TRUNCATE` was tried, and broke `TestErasureFollowsLaterDeclarationsOfDroppedTables`, which is released behavior. The key's index now outlives its table, and erasures read it. Test: `TestOwnersOutliveTheirTableWhileABackupPrecedesTheirDeclaration` (removed). Cost: its disk space, until DDL follows the backup's deletion. The model of owners found that it must not count while the key is withdrawn.
- **A key that is dropped alone or withdrawn** retains its index too, and a row that then leaves that index records its owner. Erasures also read the former owners of a dropped table. Tests: `TestOwnersOutliveTheirKeyWhileABackupPrecedesTheirDeclaration` (removed), `TestDroppedKeyDoesNotApplyToALaterBackup` (removed) and `TestWithdrawnKeyDoesNotResumeWithAnotherParent` (removed). The model of owners passes 12,000 seeds, of which 1354 and 3754 leaked before.
- **Still open:** a row that takes a newer value to another owner while its key is withdrawn. Only the backup knows that its value is not the one that moved. Recording that owner too would destroy moved values (F013).
- **Cost:** one more global write for each backup. A backup of an earlier release or cluster blocks all such drops.

## Finds of the `archives` tester

- **Fixed:** after a child table was replaced and got its key, `TRUNCATE` discarded the only record of the backed-up rows' owners. It now gets 55000. Test: `TestReplacedChildKeepsTheOwnersOfItsBackup` (removed).
- **Fixed:** a key in `CREATE TABLE` recorded no former owners, so an erasure missed the backed-up row of the replaced table after a `DELETE`. Test: `TestReplacedChildRecordsTheOwnersOfItsDeletedRows` (removed).
- **Fixed:** `'both'` reached a renamed child table in the backups, but not in the cluster. Test: `TestErasureOfBothReachesARenamedChildInTheCluster` (removed). In both places it reaches only the keys that the successor has had.

## Outcome with format 4

Still open, and wider. The records of former owners are gone: a re-encryption binds a backed-up row to the owner in its column, and to that of a live row with the same value. So an owner that a value had only in between is now missed without any withdrawal. Matching the live row by its key alone, as before, destroyed other subjects' values (F284, F285).

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current tests are `TestErasureReachesExactlyItsSubjectInABackup` and `TestErasureReachesTheOwnersOfAValueAfterRandomDeclarations`. That was judged by subject, without bringing the bug back.

**No fix exists for an ordinary backup.** Take a backed-up card of rider 2. In one history it passes to rider 1 and then gets a new value, and in the other both happen in the opposite order. Rider 1's erasure must destroy the
backed-up value in the first and keep it in the second. Both leave the same rows and the same backup, and before the declaration nothing marks the column as one whose versions matter.

With the key declared, a row cannot take its values to an owner, even from NULL (`TestRowWithoutAnOwnerCannotTakeItsValueToOne`). So an owner that an ownerless row gets later never had the backed-up value, and the case "row without an owner" rightly expects it to be restored.
