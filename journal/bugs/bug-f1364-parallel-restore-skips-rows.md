# F1364: `pg_restore --jobs` does not load data subjects or the tables of a publication

- **Status:** Fixed for publications. Open for a subject's table that another references.
- **Found by** the tester of the fixes to restores.
- **Symptom:** It exits 1, and leaves the subject's tables empty, and sometimes a publication without tables.
- **Cause:** A parallel restore truncates each new table before its `COPY`, which the subject link in `CREATE TABLE` forbids. The dump also seems to lack the dependency of a publication's table on the publication.
- **Fix:** A dump's `pg_depend` has the publication and the table of each member.
- **Tried:** Replacing that `TRUNCATE` by a test that the table is empty. `pg_restore` then loaded a child before its parent, and got 23503: the archive gives the rows of a table one dependency, the table itself, and so loses the order that a serial restore follows.
  Waiting for the parent can block all workers. A fix needs rows without their subject, which [backups cannot hold](../pg-dump.md#dumping).
- **Tests:** `TestParallelRestoreAddsTablesAfterTheirPublication`, and the known issue `F1364`.
