# F149: a linked `personal/` was abandoned with its values

**Found by** the `operations` tester.

**Symptom.** After a snapshot, the target of the link kept erased values, and `purged_at` was set.

**Cause.** Resetting a store, retiring a virtual node and removing a set-aside log deleted only the link.

**Fix.** All three empty the target first. The link is still replaced by an ordinary directory.

**Test.** `TestResetEmptiesALinkedDirectory`, `TestRetiredFilesAreDeletedBehindLinks`.

**Cost.** None.
