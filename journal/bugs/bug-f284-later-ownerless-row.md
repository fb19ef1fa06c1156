# F284: a former owner's erasure destroyed an ownerless row in a later backup

- **Found by** the model of owners, once it rejected the removal of a value by a rider who never had its row.
- **Symptom:** a backup precedes the subject key. A card leaves rider 1, and its key gets a value without an owner. Erasing rider 1 destroyed that value in a later backup.
- **Cause:** the record of a former owner, and a retained index, applied to every backup.
- **Fix:** they do not apply to the backups that follow them.
- **Test:** `TestErasureSparesAnOwnerlessRowThatFollowedItsSubjectsRow` (removed).
- **Cost:** further reads for each owned row of an erasure, while a backup may have rows without an owner. The rest is [F285](bug-f285-owner-across-declarations.md).
- **Still open:** after a restore, the erasure destroys that value in an inherited backup. The fix spared those too, which caused [F335](bug-f335-backup-of-another-history.md). An exact rule would look up the record of the former owner in each backup, which needs a new field in the erasure's row. Expected failure: `eraseFormerOwnerAfterRestore`.
- **The model:** the `successors` tester found that it excused every 55000 after a `TRUNCATE`. It now does so only if a backup may have an ownerless card, or after a withdrawal.

## Outcome with format 4

Fixed: an owner's secret protects only the rows that a backup has bound to it. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current test is `TestErasureReachesExactlyItsHolderAcrossATakeOver`. That was judged by subject, without bringing the bug back.

The case that this file calls open was closed later, by the holders of keys. Commit `5ecfd585` removed its expected failure.
