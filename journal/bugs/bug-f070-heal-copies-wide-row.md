# F070: a heal exhausted the memory of a region

**Found by** the `stress` tester.

**Symptom.** A row of 100 kB took 25,000 bounded adds behind one that was in doubt. At the heal all three zones passed three times `memory_mib`, and again at each restart.

**Cause.** `resolveChain` wrote a whole copy of the row for every add in one step, inside which no checkpoint or cleaning can run.

**Fix.** If the copies of consecutive adds would exceed 1/512 of the limit on unsaved rows (at least 64 KiB), the log gets only the last. The others remain as
running sums, from which a snapshot read computes its row. A run ends at each pending reader of the key, because a checkpoint stores that reader's version from the log.

| Option | Why not |
|---|---|
| Merge the adds, and raise the home's collected time | Every open snapshot of the home would get 72000, and a backup or a copy of it would fail. Not built |
| Resolve in slices between checkpoints | It still writes 2.5 GB, and the row stays unreadable meanwhile. Not built |

**Tests.** `TestResolvedAddsOfAWideRowTakeBoundedMemoryAndStayReadable` (131 MB before), `TestReaderBetweenResolvedAddsKeepsItsVersionAcrossARestart`.

**Cost.** One map lookup in a read of a superseded version. After a restart, a snapshot older than the last such run gets 72000 on that node.

## The other regions

- **Found by** a rerun of the same case on `a83b7af`, where only the nodes of the regions that replay the backlog passed the limit.
- **Cause:** They execute the adds one by one, and take a checkpoint every 200 ms. Behind thousands of pending transactions, a home collected its versions less often than that, and each collection dropped only one generation.
  So the horizon fell ever further behind. The cleaner then copied the row's whole history, which doubled it.
- **Fix:** A collection drops every generation that no snapshot needs, and one follows each checkpoint. The highest resident size of a node in that case fell from over 1,536 MiB to 806 and 879 MiB in two runs, with `memory_mib` 512.
- **Cost:** One more scan of the pending transactions for each checkpoint, which scans them anyway.
- **Test:** `TestVersionsOfAWideRowDoNotGrowWithThePendingTransactions`, which fails without either half of the fix.
