# F1651: a change that a savepoint has undone is sent as an update

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of the later fixes to the change feed.
- **Symptom:** A subscriber got an update with unchanged values for each row whose update or deletion was rolled back. Its rows stay equal.
- **Cause:** `UndoLog.RollBack` writes the previous row again, so the key stays written. The decoder cannot tell that from `SET x = x`.
- **Fix:** The transaction's [ordered changes](bug-f1122-outbox-row-is-never-sent.md) name each published row that a rollback has written again. The slot omits the write of such a row unless it differs from the earlier row.
- **Cost:** Such a transaction writes the list of all its changes. A committed bounded add of 0 to the same row is omitted too.
- **Test:** `TestSlotSendsTheChangesOfStatementsInOrder`.
