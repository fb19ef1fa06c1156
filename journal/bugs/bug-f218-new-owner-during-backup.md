# A running backup lost a former owner's values

- **Found by** the `upgrades` tester.
- **Symptom:** a card moved to another rider during a backup. That rider's erasure destroyed the backed-up payment of the first.
- **Cause:** the export wrote the payment early, and the purge took its unwritten card for one without an owner.
- **Fix:** a missing row counts as no owner only once the backup is complete, and the purge then tests the rows again.
- **Tests:** `TestRowWhoseOwnerRowIsUnwrittenIsNotOwnerless` (removed) and `TestRunningBackupKnowsTheOwnersOfItsRows`.
- **Cost:** at most one more pass over the backup.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current test is `TestRunningBackupWritesNestedOwnerRowsOfOtherNodes`. That was judged by subject, without bringing the bug back.
