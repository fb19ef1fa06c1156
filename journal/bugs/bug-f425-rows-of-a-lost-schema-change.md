# F425: a new table showed the rows of one whose `CREATE` a recovery had lost

- **Found** on real processes, while checking a limit of the [recovery plan](../recovery-plan.md).
- **Symptom:** The global log lost `CREATE TABLE` and `ADD COLUMN`, and a home's log kept write sets to both. After `recover --accept-fork`, the next new table had a row, which could not be read. The next new column had the lost column's value.
- **Cause:** A write set is installed whatever the catalog, and the catalog reuses the lost IDs.
- **Fix:** `recover` refuses if a write set lies in an era that the global log has lost, unless an executor has seen that this era was empty.
- **Cost (F478):** It also refused if the lost transaction only wrote global rows. [F1740](bug-f1740-lost-global-row-blocks-recovery.md) removed that.
- **Test:** `TestRecoverRefusesAWriteSetOnlyAfterALostSchemaChange`.
