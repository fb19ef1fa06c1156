# An erasure in a new table destroyed a renamed table's backed-up values

- **Found by** the `operator` tester. The `restores` and `repairs` testers broke the first two fixes.
- **Symptom:** after `users` became `staff`, an erasure in a new `users` removed a live staff member's value from the backup. With the earlier fixes, a swap by renames kept an erased value there instead, and a deferred erasure failed for good.
- **Cause:** both are the same DDL, and each fix guessed which was meant.
- **Fix:** the erasure [never guesses](../erasure-identity.md). It gets 55000, and `erase_reused_key` takes the answer. A deferred one commits, and stays pending on the backup. A table that is dropped and created again still counts as one, so its keys are [reused keys](bug-f015-reused-key.md).
- **Test:** `TestErasureRemovesExactlyItsSubjectAfterRandomMigrations` (removed), `TestErasureReachesExactlyItsSubjectInABackup` and `TestUncheckedErasureStaysPendingOnAnUndecidedBackup`. Four cases of the second expected a plain erasure to succeed. They now expect 55000, answer it, and require the same restored values. The bug's original script does not answer, so it now ends at the 55000, before its check.
- **A regression of `422ea6a`,** found by the `corrections` tester: after an older restore, a swap and a drop, `'former'` deleted the lost key of a table that it did not reach. It now gets 55000, which names that table for a call of its own. Test: `TestFormerHolderInASwappedTableNeedsItsOwnErasure` (removed).
- **Cost:** after a name is reused, `domicile.erase` is refused for every key of that table until the older backups are deleted. A transaction cannot tell a key that the old table never had from a deleted one. Each erasure reads the list of backups. The history has a row for each rename, drop and changed link, which never expires.

## Finds of the `archives` tester

- **Regression:** a child table that was created again with another key lost another subject's backed-up value. The erasure equated the first key columns of both tables.
- **Fix:** it gets 55000 unless they have the same name. Test: `TestChildThatIsCreatedAgainWithAnotherKeyIsAmbiguous` (removed).
- **Limit:** if they differ in meaning, the answer is `'current'`, and the old table's rows need erasures by their own keys.

## Why the refusal stays

A swap by renames and an unrelated table under the old name consist of the same statements, and differ only in personal values, which may change in either case. After the first, an acknowledged erasure must
remove the key from the old table's backups, and after the second it must not. So no acknowledgement is right for both. The original script uses a key that both tables have, so a finer test of keys would not admit it either.

**Expected failure.** `F011` erases a key that only the new table has. Two more show the refusals that the `successors` tester found, which `bd2cc5f` lacks. One follows a copy, drop and rename. The other follows the `TRUNCATE` of a child table whose backup has an ownerless row, even for a key that no backup has, because a truncation records no keys.

## Outcome with format 4

Narrowed by [holders](../holder-rows.md) to the keys that a backup has under another holder. Of the three expected failures, the copy and swap remains. The others are cases of `TestErasureReachesExactlyItsHolderAcrossATakeOver`.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current tests are `TestErasureReachesExactlyItsSubjectInABackup` and `TestRandomHistoriesNeitherLoseNorLeakAValue`. That was judged by subject, without bringing the bug back.
