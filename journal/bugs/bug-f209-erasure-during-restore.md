# A restore kept values that were erased while it ran

- **Found by** the `upgrades` tester.
- **Symptom:** the earlier cluster acknowledged an erasure during a restore, or before the take-over. The successor served the value for good.
- **Cause:** the restore read the ledger once, before its first row.
- **Fix:** the restore and the take-over end with another pass over the ledger and the backup. It sets to NULL each column that still has the reference of an erased row. Repeating the erasures by key was rejected, since that would destroy values written in the successor.
- **Test:** `TestTakeOverAppliesTheErasuresThatFollowedTheRestore`.
- **Cost:** both commands read the backup once more. `domicile.erasures` lists each table that the pass has changed.
- **Limits:** tables are visible before that pass. For copies in the successor, see [F365](bug-f365-take-over-misses-deferred-copies.md).
- **Still open:** the earlier cluster's deletion of the restored backup destroys both the ledger and the references. Newer backups lack the reach of the erasures before them, and may not exist. The take-over then exits 1 and names the backup (`TestTakeOverReportsThatTheRestoredBackupIsDeleted` (removed)). Letting a restore pin its backup was not tried: an abandoned drill would block its deletion.

## A retry lost the report

The `reruns` tester found that a take-over unregistered the deleted restored backup before it refused because of an absent one. Its retry exited 0. It now checks all names first, and each later error names the deleted backup. Test: `TestRetriedTakeOverReportsThatTheRestoredBackupIsDeleted` (removed). A command that is killed after it has unregistered the backup still loses the report, and only the nodes' logs warn in its retry.

## Outcome with format 4

Fixed: the ledger outlives backups, and a take-over repeats whole erasures. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current test is `TestTakeOverNeedsNeitherTheRestoredBackupNorAnyOther`. That was judged by subject, without bringing the bug back.

The case that this file calls open was closed later, by the holders of keys. Commit `5ecfd585` removed its expected failure.
