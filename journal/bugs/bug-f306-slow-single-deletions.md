# F306: single deletions of subjects are slow while a backup exists

- **Found by** the measurements of the fix of [F015](bug-f015-reused-key.md#large-deletions), whose cost it is.
- **Symptom:** A loop of 100,000 single deletions takes 2.5 s instead of 0.7 s, and one of 400,000 gets 40003 instead of taking 3.8 s.
- **Cause:** Each deleted subject gets a tombstone. Only the tombstones of one statement are merged into a row for each bucket.
- **Fix:** None. Appending each key to a row of its bucket was no faster. Without the tombstones, an erasure would destroy another subject's backed-up values.
- **Expected failure:** `F306` deletes 100,000 subjects, with a `statement_timeout` of 1.5 times what that took without a backup.

## Outcome with format 4

Fixed by [holders](../holder-rows.md): a deletion reads and writes nothing extra. Test: `TestDeletionTouchesNoSystemRow`.
