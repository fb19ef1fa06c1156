# F060: an older transaction could use an erased value

**Symptom.** Found by the `privacy`, `leads` and `histories` testers: through its own copy in another partition, a branch or an error on a derived value, a
memoized comparison, the index entry of an overwritten value, and a column that was dropped with its foreign key.

**Cause.** Only results and disclosures were checked for erasures, and only in the partition of the row that held them.

**Fix.** Every use of a reference now passes `Store.CheckValue`, before the memo is consulted. The transaction's own values in a partition that has received a
copy depend on every subject that it has read. A match in a personal index checks the matched row's values. A table that has lost a personal column counts as
dropped.

**Tests.** `TestNoResultOfAnOlderTransactionDependsOnAnErasedValue`.

**Cost.** An index match below the erasure barrier reads its row once more. After `DROP COLUMN` of a personal column, an older transaction gets 40001 for the
table's other personal columns too. For up to 60 s, an older snapshot's index lookup still tells an erased value from most others, because it gets 40001 and not
an empty result.

**Why that remains.** The lookup of the erased value can return its row, which discloses it; no row, which is wrong for the snapshot; or an error. Only an error
for every value would hide it, so any erasure would abort every open transaction that uses the index.

**Tried and failed** (`3d09da5`). An erasure wrote its time to a row of the index, and every lookup compared that row at its snapshot and at the erasure barrier. The insert
of an unrelated address then got 40001, which is promised only if a returned result would differ. Repeating the transaction on a newer snapshot would spare that one, but still
fail a read-only transaction whose rows any other write has changed.

## Why it stays listed

Take a read-only block that has read a row, which another session then changes, so that its snapshot cannot move. Its lookup of the erased value must fail: the row would
disclose the value, and an empty result is that of no position. To hide that failure, the lookup of every other value must fail too. The reference workload erases
three riders a second, so every such block that looks up a phone number would fail once it is a third of a second old. The release lets those blocks finish, and their
applications need no retry. So the only fix breaks working programs, to hide a fact that the same block could have read before the erasure. Moving the snapshot was not built.
