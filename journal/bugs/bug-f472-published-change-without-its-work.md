# F472: `recover` kept a schema change whose index entries it had lost

- **Found** by a tester on real processes, in the new [recovery plan](../recovery-plan.md).
- **Symptom:** The global log kept the publications of `CREATE UNIQUE INDEX` and of `ADD COLUMN ... NOT NULL DEFAULT gen_random_uuid()`, and the log of eu lost their work. The command exited 0 and listed nothing.
  The index missed all old rows and accepted a duplicate, and the column was NULL.
- **Cause:** The design had the homes depend on the global log, but not the reverse. The simulation runs no DDL. The work is local, so even a proven end can lose it.
- **Fix:** Each node reports the staged changes of its retained eras. The plan lists one that was published in an era which a damaged log with its work had not entered, and needs `--accept-fork`.
  A publication that no executor has reached is listed without its tables.
- **Not built:** Repeating the work. Later commits may already violate the constraint, so it could fail after the publication.
- **Tests:** `TestRecoverListsASchemaChangeWhoseWorkIsLost` and `TestPlanListsEachSchemaChangeThatMayLackItsWork`.
