# F1805: inserts into a global table exhausted the memory of every node

- **Status:** Fixed.
- **Found by** the attempt to reproduce the manual's exception for index builds on `global` tables.
- **Symptom:** With `memory_mib` 1,024, 500 MB of inserts beside 800,000 small rows with two indexes took the nodes to between 2,600 and 3,100 MiB. Every node of every region holds those rows, also after a restart.
- **Cause:** The manual asked for small tables, and nothing enforced that.
- **Fix:** The gateway refuses, with 54000, a client's transaction that would grow the global tables beyond half of the row cache, or 128 MiB. That includes `CREATE INDEX`. Deletions, updates that add nothing and restores are accepted at any size. No replay changes, so there is no gate.
- **Cost:** A cluster whose global tables are already larger must raise `memory_mib` before it adds to them.
- **Test:** `TestGlobalTablesCannotOutgrowTheMemory`.
