# F1651: a change that a savepoint has undone is sent as an update

- **Status:** Open. No fix has been attempted.
- **Found by** the tester of the later fixes to the change feed.
- **Symptom:** A subscriber got an update with unchanged values for each row whose update or deletion was rolled back. Its rows stay equal.
- **Cause:** `UndoLog.RollBack` writes the previous row again, so the key stays written. The decoder cannot tell that from `SET x = x`.
- **Test:** The expected failure `F1651`.
