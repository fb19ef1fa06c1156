# F830: a successor's erasure misses a table that was swapped in after the restored time

- **Status:** Fixed.
- **Found by** the tester of backups.
- **Symptom:** A copy-and-swap migration was undone by a restore with a take-over. An erasure was acknowledged, and a restore to a time after the swap returned its value.
- **Cause:** The ledger listed a table of the changes once, under the name of its first values. The successor's history lacks the rename, so nothing related the two tables.
- **Fix:** After each change of the catalog, the writer adds an entry for each table with values whose name or predecessors are new. The earlier entries stay, since a restore may return any of them.
  A writer does so at its start too, which repairs a growing archive of a83b7af. An archive that has ended before keeps its entries.
- **Test:** `TestSuccessorErasesInATableThatWasSwappedInAfterItsTime`.
