# F1801: one DELETE held the personal values of all its rows in memory

- **Status:** Fixed.
- **Found by** the attempt to reproduce a limit that [F069](bug-f069-personal-write-unbounded.md) admitted.
- **Symptom:** A `DELETE` of 5,000 rows with a picture of 500 kB each took all three nodes to 3,100 MiB, with `memory_mib` 1,024. A restart replays it. Setting the column to NULL takes the same path.
- **Cause:** A write loads the version that it supersedes, for older snapshots, and a checkpoint cannot hold part of a transaction. No limit counts the personal values of those versions.
- **Fix:** Once a transaction has superseded as many bytes of values as snapshots may keep, the shard loads further versions without them. A snapshot that needs one gets 72000, as it would from the bound on history. The nodes now peak at 944 MiB.
  A version keeps its values while a pending transaction below the write declares its key, since that one may copy them. So a range that is in doubt still costs the memory.
- **Rejected:** Refusing the write with 54000 needs a second read of every deleted row, and an erasure must not be refused.
- **Cost:** Beyond the bound, the rows are read in the home's turn and not prefetched. No result changes, so there is no gate.
- **Test:** `TestPersonalValuesThatATransactionSupersedesAreBounded`, `TestLowerTransactionCopiesAValueThatALargeWriteHasSuperseded`.
