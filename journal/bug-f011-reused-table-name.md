# An erasure in a new table destroyed a renamed table's backed-up values

- **Found by** the `operator` tester.
- **Symptom:** after `users` became `staff`, an erasure in a new `users` removed a live staff member's value from the backup.
- **Cause:** a backup that lacked the erased table was matched by name, even if its table of that name was alive.
- **Fix:** the catalog keeps a history of renames, drops and links. An erasure lists the live tables that may have had its name, and a name selects only a table that the cluster no longer has. The former name of a live table gets 42P01. If `staff` is dropped too, the DDL equals that of a table swap, so `users` does name it in that backup: the manual says so.
- **Test:** `TestErasureReachesExactlyItsSubjectInABackup` and `TestErasureSparesATableThatVersion2HasRenamed`.
- **Cost:** a history row for each rename, drop and changed link, which never expires. A pending erasure has about 11 bytes for each table that predates the upgrade.
