# An erasure in a new table destroyed a renamed table's backed-up values

- **Found by** the `operator` tester.
- **Symptom:** after `users` became `staff`, an erasure in a new `users` removed a live staff member's value from the backup.
- **Cause:** a backup that lacked the erased table was matched by name, even if its table of that name was alive.
- **Fix:** the catalog keeps a history of renames, drops and links. An erasure lists the live tables that may have had its name, and a name selects only a table that the cluster no longer has. The former name of a live table gets 42P01. If `staff` is dropped too, the DDL equals that of a table swap, so `users` does name it in that backup: the manual says so.
- **Test:** `TestErasureReachesExactlyItsSubjectInABackup` and `TestErasureSparesATableThatVersion2HasRenamed`.
- **Cost:** a history row for each rename, drop and changed link, which never expires. A pending erasure has about 11 bytes for each table that predates the upgrade.

## Faults that the `restores` tester found in this fix

- **Regression:** after a swap by renames and a `TRUNCATE` of the old table, a restore returned an erased value, because every live renamed table was spared. It is now spared only while the subject has live values in it, and is reached if the new table references it by key prefix. Otherwise the erasure gets 55000 with the backup's name, and `erase_reused_key` takes the answer. Test: `TestErasureReachesExactlyItsSubjectInABackup`. Cost: that refusal lasts until the backup is deleted. **Still open:** if an unreferenced old table has the values at the erasure and is dropped later, the backup keeps them until the subject is erased in that table too.

## Faults that the `repairs` tester found in this fix

- **Regression:** after a swap, a deferred erasure failed for good with 55000, and its live values stayed. It now commits and leaves out the ambiguous tables. It has no `acknowledged_at` or `purged_at` until an `erase_reused_key` with its arguments is purged, or the backups are deleted. Test: `TestDeferredErasureStaysPendingOnAnUndecidedBackup`. Cost: each purge pass runs a transaction for such erasures, and the purge of an `erase_reused_key` scans the earlier pending ones.
- **Still open:** a direct call gets 55000 even for a key that the old table never had. A transaction cannot tell that key from one that was deleted after the backup, so accepting it would leak.
