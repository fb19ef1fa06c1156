# F731: the old owner of a bucket keeps the rows that a transaction in doubt declares

- **Status:** Fixed from cluster version 5, except for the limit below, which the known issues list under F923. It was found by reading the code. The tester of admitted limits then showed it on real processes: 100 s after the erasures, with a deadline of 15 s, the old owners had 9 of 20 names.
- **Trigger:** A region is cut off between the commit of a switch and the end of the earlier era, which is about 2 s, and a cross-border transaction of that era stays in doubt.
- **Effect:** The old owner must execute that transaction at the heal, so it keeps the rows that it declares. It executes no later erasure. A row that the transaction writes cannot be erased meanwhile (F118),
  but one that it only reads can. The old owner then holds that value until the heal, and its purge point stays at the switch, so no later erasure of the region gets its `purged_at`. All its other rows of the home are deleted in time.
- **Rejected:** Making the new owner wait for the rows that are only read. Their readers would block for the length of the cut, against I6.
- **Fix:** A replay needs only the references of a row. A pass over the retained rows replaces their values by `txn.DiscardedValue`, which the backfill skips. It spares the rows that a new owner awaits, and each partition in which a pending transaction writes a relation that can hold a copy. The purge point advances once a pass has left no value.
- **Considered:** Deleting the rows, so that checkpoints keep them as pinned versions, which already omit the values. One scan in doubt would then move a whole table into memory and into every checkpoint.
- **Limit:** A spared partition keeps its values, and holds back `purged_at`. An erasure of the subject whose row is written waits anyway (F118), so only a subject of another table with the same key can be erased meanwhile. Telling those apart needs the subject of each relation in the catalog of the transaction's era.
- **Cost:** While a partition is spared, each node scans the retained rows once for each checkpoint.
- **Test:** `TestOldOwnerKeepsOnlyTheValuesThatATransactionInDoubtMayCopy`, `TestDiscardedValueReplacesAStoredOne`, `TestBackfillSkipsDiscardedValues`.
